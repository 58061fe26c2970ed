package dev.candor.server.postgres;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The standbys that have been connected to the primary on its timeline. A promotion ends the WAL
 * receiver, so a standby that acknowledges a commit was not promoted before it. Thread-safe.
 *
 * <p>Two connections with one {@link StandbyIdentity} are two standbys only if the older one
 * acknowledges WAL from after the newer one appeared. Otherwise the standby has reconnected, and
 * the older one awaits {@code wal_sender_timeout}.
 */
final class ConnectedStandbys {
  /** {@code startMicros} is on the clock of its server, or 0 if the role may not see it. */
  record ConnectionId(int pid, long startMicros) {}

  /** A row of {@code pg_stat_replication}. {@code writeLsn} is 0 if the role may not see it. */
  record Sender(
      ConnectionId connectionId, StandbyIdentity identity, long writeLsn, long primaryLsn) {}

  private final List<StandbyIdentity> expected;
  private final Map<String, StandbyIdentity> identitiesByHost;
  private final Map<String, String> endpointsByHost = new HashMap<>();

  /** The primary's LSN when an identity became expected, if that was in this session. */
  private final Map<StandbyIdentity, Long> additionLsns = new HashMap<>();

  /** The highest LSN that all standbys with an identity have exceeded in this session. */
  private final Map<StandbyIdentity, Long> acknowledgedLsns = new HashMap<>();

  /** Each has the identity and the {@code primaryLsn} of its first poll. The oldest is first. */
  private List<Sender> senders = List.of();

  ConnectedStandbys(List<StandbyIdentity> stored, Map<String, StandbyIdentity> storedByHost) {
    expected = new ArrayList<>(stored);
    identitiesByHost = new HashMap<>(storedByHost);
  }

  synchronized void recordSenders(List<Sender> current) {
    Map<ConnectionId, Sender> previousById = new HashMap<>();
    senders.forEach(sender -> previousById.put(sender.connectionId, sender));
    long primaryLsn = current.stream().mapToLong(Sender::primaryLsn).max().orElse(0);
    senders =
        current.stream()
            .map(
                sender -> {
                  // A sender releases its slot before its row disappears.
                  Sender first = previousById.get(sender.connectionId);
                  return first == null
                      ? new Sender(
                          sender.connectionId, sender.identity, sender.writeLsn, primaryLsn)
                      : new Sender(
                          first.connectionId, first.identity, sender.writeLsn, first.primaryLsn);
                })
            .sorted(
                Comparator.comparingLong(Sender::primaryLsn)
                    .thenComparingLong(sender -> sender.connectionId.startMicros))
            .toList();
    for (int index = 0; index < senders.size(); index++) {
      Sender sender = senders.get(index);
      Sender previous = previousById.get(sender.connectionId);
      long olderCount =
          countAcknowledging(senders.subList(0, index), sender.identity, sender.primaryLsn);
      boolean mayBeLive = previous == null || previous.writeLsn < sender.writeLsn || olderCount > 0;
      if (mayBeLive && Collections.frequency(expected, sender.identity) <= olderCount) {
        addStandby(sender);
      }
    }
    for (Sender sender : senders) {
      if (isAcknowledged(sender.identity, sender.writeLsn - 1)) {
        acknowledgedLsns.merge(sender.identity, sender.writeLsn, Math::max);
      }
    }
  }

  /**
   * Records that {@code host} of the URL has the connection that satisfies {@code isOwn}. A load
   * balancer can lead to another standby, so the host's earlier identity is forgotten only if the
   * name or the {@code endpoint} is unchanged, and the two were never live at once.
   */
  synchronized void recordHost(String host, String endpoint, Predicate<StandbyIdentity> isOwn) {
    List<StandbyIdentity> matches =
        senders.stream().map(Sender::identity).filter(isOwn).distinct().toList();
    if (matches.size() != 1) {
      return;
    }
    StandbyIdentity current = matches.getFirst();
    StandbyIdentity earlier = identitiesByHost.put(host, current);
    boolean isSameServer = endpoint.equals(endpointsByHost.put(host, endpoint));
    if (earlier != null
        && !earlier.equals(current)
        && (isSameServer || earlier.name().equals(current.name()))
        && acknowledgedLsns.getOrDefault(earlier, 0L) <= additionLsns.getOrDefault(current, -1L)) {
      expected.remove(earlier);
    }
  }

  /** Returns one identity for each standby. */
  synchronized List<StandbyIdentity> getExpected() {
    return List.copyOf(expected);
  }

  synchronized Map<String, StandbyIdentity> getIdentitiesByHost() {
    return Map.copyOf(identitiesByHost);
  }

  /**
   * Returns a standby that has acknowledged no WAL after {@code lsn}, or null.
   *
   * @param recoveringHosts distinct servers that have proven themselves that they were not promoted
   */
  synchronized @Nullable StandbyIdentity findMissing(long lsn, Collection<String> recoveringHosts) {
    List<StandbyIdentity> recovering =
        recoveringHosts.stream()
            .filter(identitiesByHost::containsKey)
            .map(identitiesByHost::get)
            .toList();
    // If only some standbys of an identity are listed, an acknowledgement may come from those.
    return expected.stream()
        .filter(
            identity ->
                !isAcknowledged(identity, lsn)
                    && Collections.frequency(recovering, identity)
                        < Collections.frequency(expected, identity))
        .findFirst()
        .orElse(null);
  }

  private void addStandby(Sender sender) {
    StandbyIdentity added = sender.identity;
    if (added.address().isEmpty()
        && expected.stream().anyMatch(identity -> identity.name().equals(added.name()))) {
      return; // No fence counts until the role can see which standby this is.
    }
    expected.stream()
        .filter(identity -> !identity.equals(added) && identity.isContinuedBy(added))
        .filter(identity -> !isAcknowledged(identity, -1))
        .findFirst()
        .ifPresent(
            replaced -> {
              expected.remove(replaced);
              identitiesByHost.values().removeIf(replaced::equals);
            });
    expected.add(added);
    additionLsns.put(added, sender.primaryLsn);
  }

  private boolean isAcknowledged(StandbyIdentity identity, long lsn) {
    return countAcknowledging(senders, identity, lsn) >= Collections.frequency(expected, identity);
  }

  private static long countAcknowledging(
      List<Sender> candidates, StandbyIdentity identity, long lsn) {
    return candidates.stream()
        .filter(sender -> sender.identity.equals(identity) && sender.writeLsn > lsn)
        .count();
  }
}
