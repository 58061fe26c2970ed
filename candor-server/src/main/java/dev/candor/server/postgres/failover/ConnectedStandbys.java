package dev.candor.server.postgres.failover;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether every standby that has been connected to a listed server is itself listed. It
 * counts the standbys of each name, and that count must not exceed the listed hosts with the name.
 * A count falls only if its name is ignored, since a standby that has left may have been promoted.
 *
 * <p>A connection proves one standby. More than one needs a {@link Census}, because a standby that
 * reconnects leaves its old connection behind until {@code wal_sender_timeout}. Thread-safe.
 */
final class ConnectedStandbys {
  /**
   * Taken once for each connection, after all hosts with its name have answered since it appeared.
   * A connection that acknowledges WAL after {@code lsn} was live during those answers. It is thus
   * another standby than each other such connection, and than each host that had none.
   */
  private record Census(long lsn, int disconnectedHostCount) {}

  private record Connection(WalSender sender, long firstSeenNanos, @Nullable Census census) {}

  private final ServerState primary;
  private final Map<String, Integer> countsByName = new TreeMap<>();
  private Map<String, Members.ListedStandby> standbysByHost;
  private Map<String, Connection> connectionsById = Map.of();
  private List<WalSender> senders = List.of();

  /** The last result of {@link #listUnlistedNames}, which runs for each transaction. */
  private Map.@Nullable Entry<ListedHosts, List<String>> cachedNames;

  ConnectedStandbys(
      ServerState primary, List<String> names, Map<String, Members.ListedStandby> standbysByHost) {
    this.primary = primary;
    this.standbysByHost = standbysByHost;
    names.forEach(name -> countsByName.merge(name, 1, Integer::sum));
  }

  /**
   * Records the connections of all listed servers, as queried before {@code nowNanos}.
   *
   * @param primaryLsn the end of the WAL, queried after all answers of {@code listed}
   */
  synchronized void recordPoll(
      ListedHosts listed,
      List<WalSender> allSenders,
      Predicate<String> isIgnored,
      long primaryLsn,
      long nowNanos) {
    cachedNames = null;
    countsByName.keySet().removeIf(isIgnored);
    senders = allSenders.stream().filter(sender -> !isIgnored.test(sender.name())).toList();
    standbysByHost = identifyHosts(listed);
    Map<String, Connection> current = new HashMap<>();
    for (WalSender sender : senders) {
      Connection previous =
          connectionsById.getOrDefault(
              sender.connectionId(), new Connection(sender, nowNanos, null));
      current.put(
          sender.connectionId(),
          new Connection(
              sender,
              previous.firstSeenNanos,
              previous.census != null
                  ? previous.census
                  : takeCensus(previous, listed, primaryLsn)));
    }
    connectionsById = current;
    for (Connection connection : current.values()) {
      countsByName.merge(connection.sender.name(), countStandbys(connection), Math::max);
    }
  }

  /** Returns each name that more standbys have had than hosts of {@code listed} have. */
  synchronized List<String> listUnlistedNames(ListedHosts listed) {
    if (cachedNames == null || !cachedNames.getKey().equals(listed)) {
      List<String> listedNames =
          identifyHosts(listed).values().stream().map(Members.ListedStandby::name).toList();
      cachedNames =
          Map.entry(
              listed,
              countsByName.entrySet().stream()
                  .filter(
                      entry ->
                          entry.getValue() > Collections.frequency(listedNames, entry.getKey()))
                  .map(Map.Entry::getKey)
                  .toList());
    }
    return cachedNames.getValue();
  }

  synchronized Members getMembers(List<String> primaryHosts) {
    List<String> names = new ArrayList<>();
    countsByName.forEach((name, count) -> names.addAll(Collections.nCopies(count, name)));
    return new Members(primary.systemId(), names, primaryHosts, standbysByHost);
  }

  /**
   * Returns the standbys of {@code listed}, with one host for each server. A disconnected one keeps
   * its name while its host leads to the same endpoint.
   */
  private Map<String, Members.ListedStandby> identifyHosts(ListedHosts listed) {
    Set<String> endpoints = listed.listEndpoints(primary);
    Set<String> startTimes = new HashSet<>();
    Map<String, Members.ListedStandby> standbys = new HashMap<>();
    for (String host : listed.hosts()) {
      HostAnswer answer = listed.answersByHost().get(host);
      Members.ListedStandby standby = standbysByHost.get(host);
      if (answer != null) {
        ServerState server = answer.server();
        WalReceiver receiver = answer.receiver();
        if (server.isPrimary() || !startTimes.add(server.startTime())) {
          continue;
        } else if (receiver != null && receiver.hasListedUpstream(endpoints, senders)) {
          standby = new Members.ListedStandby(receiver.name(), server.endpoint());
        } else if (standby != null
            && (!standby.endpoint().equals(server.endpoint())
                || (receiver != null && !receiver.name().equals(standby.name())))) {
          continue;
        }
      }
      if (standby != null) {
        standbys.put(host, standby);
      }
    }
    return standbys;
  }

  /** Returns null while a host with the name of {@code connection} has not answered since. */
  private @Nullable Census takeCensus(Connection connection, ListedHosts listed, long primaryLsn) {
    Set<String> endpoints = listed.listEndpoints(primary);
    int disconnectedHostCount = 0;
    for (var entry : standbysByHost.entrySet()) {
      if (entry.getValue().name().equals(connection.sender.name())) {
        HostAnswer answer = listed.answersByHost().get(entry.getKey());
        if (answer == null || answer.sentNanos() < connection.firstSeenNanos) {
          return null;
        }
        WalReceiver receiver = answer.receiver();
        if (receiver == null || !receiver.hasListedUpstream(endpoints, senders)) {
          disconnectedHostCount++;
        }
      }
    }
    return new Census(primaryLsn, disconnectedHostCount);
  }

  /** Returns how many standbys with its name {@code connection} proves. */
  private int countStandbys(Connection connection) {
    Census census = connection.census;
    if (census == null || connection.sender.writeLsn() <= census.lsn) {
      return 1;
    }
    return census.disconnectedHostCount
        + (int)
            connectionsById.values().stream()
                .filter(
                    other ->
                        other.sender.name().equals(connection.sender.name())
                            && other.firstSeenNanos <= connection.firstSeenNanos
                            && other.sender.writeLsn() > census.lsn)
                .count();
  }
}
