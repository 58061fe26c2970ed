package dev.candor.server.postgres.failover;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of a URL that lists several, and the last answer of each host that has given one.
 * Immutable.
 */
record ListedHosts(List<String> hosts, Map<String, HostAnswer> answersByHost) {
  static final ListedHosts NONE = new ListedHosts(List.of(), Map.of());
  private static final int DEFAULT_PORT = 5432;

  /** Returns why a host may have replaced {@code primary} before {@code nanos}, or null. */
  @Nullable String findProblem(ServerState primary, List<String> primaryHosts, long nanos) {
    for (String host : hosts) {
      HostAnswer answer = answersByHost.get(host);
      if (answer != null && !answer.server().systemId().equals(primary.systemId())) {
        return "host %s has the system identifier %s, and the followed primary has %s; remove it from the URL, or see postgres.system_identifiers"
            .formatted(host, answer.server().systemId(), primary.systemId());
      }
      boolean isSilent = answer == null || answer.sentNanos() < nanos;
      if ((isSilent && !primaryHosts.contains(host))
          || (answer != null && answer.server().mayReplace(primary))) {
        return "host "
            + host
            + " does not answer as a standby of this timeline, so it or its upstream server may have been promoted; if it is gone, remove it from the URL and add its name to postgres.ignored_standbys";
      }
    }
    return null;
  }

  /** Returns {@link Members#primaryHosts}, given its {@code previous} value. */
  List<String> listPrimaryHosts(ServerState primary, List<String> previous) {
    return hosts.stream()
        .filter(
            host -> {
              HostAnswer answer = answersByHost.get(host);
              return answer == null
                  ? previous.contains(host)
                  : answer.server().isPrimary() && !answer.server().mayReplace(primary);
            })
        .toList();
  }

  /**
   * Returns each known {@code HOST:PORT} of {@code primary} and of the listed standbys. The last
   * answer of {@code primary} may be from before its restart.
   */
  Set<String> listEndpoints(ServerState primary) {
    Set<String> endpoints = new HashSet<>();
    answersByHost.forEach(
        (host, answer) -> {
          if (!answer.server().isPrimary() || answer.server().timeline() == primary.timeline()) {
            endpoints.add(
                (host.matches(".*:[0-9]+") ? host : host + ":" + DEFAULT_PORT)
                    .replaceAll("[\\[\\]]", ""));
            endpoints.add(answer.server().endpoint());
          }
        });
    return endpoints;
  }

  /**
   * Returns {@code primarySenders} and the connections of the listed standbys of {@code primary},
   * by their answers since {@code nanos}.
   */
  List<WalSender> listSenders(ServerState primary, List<WalSender> primarySenders, long nanos) {
    // Two hosts can lead to one server.
    Map<String, WalSender> sendersById = new LinkedHashMap<>();
    answersByHost.values().stream()
        .filter(
            answer ->
                answer.sentNanos() >= nanos
                    && answer.server().systemId().equals(primary.systemId())
                    && answer.server().recoveryTimeline() == primary.timeline())
        .flatMap(answer -> answer.senders().stream())
        .forEach(sender -> sendersById.put(sender.connectionId(), sender));
    return Stream.concat(primarySenders.stream(), sendersById.values().stream()).toList();
  }
}
