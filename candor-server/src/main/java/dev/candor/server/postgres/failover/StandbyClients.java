package dev.candor.server.postgres.failover;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The distinct slots of the connections, and the addresses of those without a slot. Each is a
 * further standby from its first poll until it is matched with a listed host, so it counts even if
 * it is promoted before a census. A listed standby's new slot or address is matched within the
 * lease, and then replaces its former one.
 */
final class StandbyClients {
  /** The {@link Members.Client#endpoint} of a matched client without a slot. */
  private static final String ANY_ENDPOINT = "*";

  /** The oldest is first. */
  private final List<Members.Client> clients;

  StandbyClients(List<Members.Client> stored) {
    clients = new ArrayList<>(stored);
  }

  List<Members.Client> listClients() {
    return List.copyOf(clients);
  }

  /**
   * Records the client of each of {@code senders}.
   *
   * @param answers those of the hosts that replicate from a listed server
   * @param isCounted whether a census has counted a connection with no host silent
   */
  void recordSenders(
      List<WalSender> senders,
      List<HostAnswer> answers,
      Predicate<WalSender> isCounted,
      Collection<Members.ListedStandby> listed) {
    for (WalSender sender : senders) {
      String endpoint = findEndpoint(sender, answers, isCounted);
      if (sender.writeLsn() == 0 || (endpoint == null && hasReleasedSlot(sender, senders))) {
        continue;
      }
      Members.Client known =
          clients.stream().filter(client -> client.matches(sender)).findAny().orElse(null);
      var current =
          new Members.Client(
              sender.name(),
              sender.address(),
              sender.slotName(),
              endpoint != null ? endpoint : known != null ? known.endpoint() : "");
      if (known == null) {
        clients.add(current);
      } else if (endpoint != null) {
        clients.set(clients.indexOf(known), current);
      }
    }
    for (Members.Client former : listClients()) {
      if (senders.stream().noneMatch(former::matches) && isReplaced(former, answers, listed)) {
        clients.remove(former);
      }
    }
  }

  void removeClients(Predicate<String> isIgnored) {
    clients.removeIf(client -> isIgnored.test(client.name()));
  }

  /** Returns how many standbys with {@code name} the clients prove. */
  int countStandbys(String name, Collection<Members.ListedStandby> listed) {
    long matchedCount = countMatched(name, listed);
    long clientCount = clients.stream().filter(client -> client.name().equals(name)).count();
    return (int) (clientCount - matchedCount + Math.min(matchedCount, countHosts(name, listed)));
  }

  /** A sender releases its slot before its row disappears. */
  private boolean hasReleasedSlot(WalSender sender, List<WalSender> senders) {
    return sender.slotName().isEmpty()
        && clients.stream()
            .anyMatch(
                client ->
                    !client.slotName().isEmpty()
                        && client.name().equals(sender.name())
                        && client.address().equals(sender.address())
                        && senders.stream().noneMatch(client::matches));
  }

  /** Behind address translation, only the census matches a connection without a slot. */
  private static @Nullable String findEndpoint(
      WalSender sender, List<HostAnswer> answers, Predicate<WalSender> isCounted) {
    boolean hasSlot = !sender.slotName().isEmpty();
    for (HostAnswer answer : answers) {
      WalReceiver receiver = Objects.requireNonNull(answer.receiver());
      if (receiver.name().equals(sender.name())
          && receiver.slotName().equals(sender.slotName())
          && (hasSlot || receiver.address().equals(sender.address()))) {
        return hasSlot ? answer.server().endpoint() : ANY_ENDPOINT;
      }
    }
    return !hasSlot && isCounted.test(sender) ? ANY_ENDPOINT : null;
  }

  private boolean isReplaced(
      Members.Client former, List<HostAnswer> answers, Collection<Members.ListedStandby> listed) {
    return former.endpoint().equals(ANY_ENDPOINT)
        ? countMatched(former.name(), listed) > countHosts(former.name(), listed)
        : answers.stream()
            .filter(answer -> answer.server().endpoint().equals(former.endpoint()))
            .map(answer -> Objects.requireNonNull(answer.receiver()))
            .anyMatch(receiver -> !receiver.slotName().equals(former.slotName()));
  }

  private long countMatched(String name, Collection<Members.ListedStandby> listed) {
    return clients.stream()
        .filter(client -> client.name().equals(name) && isMatched(client, listed))
        .count();
  }

  /** A host with a new endpoint and a new slot leads to another standby than before. */
  private static boolean isMatched(
      Members.Client client, Collection<Members.ListedStandby> listed) {
    return client.endpoint().equals(ANY_ENDPOINT)
        || listed.contains(new Members.ListedStandby(client.name(), client.endpoint()));
  }

  private static long countHosts(String name, Collection<Members.ListedStandby> listed) {
    return listed.stream().filter(standby -> standby.name().equals(name)).count();
  }
}
