package dev.candor.server.postgres.failover;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
public final class ConnectedStandbys {
  /** {@code startMicros} is on the clock of its server, or 0 if the role may not see it. */
  record ConnectionId(int pid, long startMicros) {}

  /**
   * A row of {@code pg_stat_replication}.
   *
   * @param writeLsn 0 if the role may not see it
   * @param isBackup whether a role without that privilege can tell by now that it is no standby
   */
  record Sender(
      ConnectionId connectionId,
      StandbyIdentity identity,
      long writeLsn,
      long primaryLsn,
      boolean isBackup) {}

  /**
   * The standby to which a host of the URL has led.
   *
   * @param endpoint see {@link PrimaryWatcher.Server#endpoint}
   * @param upstream the {@code HOST:PORT} from which it replicates
   * @param isProven false if {@code identity} may be that of the standby's upstream server
   */
  public record ListedStandby(
      String endpoint, String upstream, StandbyIdentity identity, boolean isProven) {
    public static ListedStandby decode(WireReader reader) {
      return new ListedStandby(
          reader.readString(),
          reader.readString(),
          StandbyIdentity.decode(reader),
          reader.readBoolean());
    }

    public void encode(WireWriter writer) {
      writer.writeString(endpoint);
      writer.writeString(upstream);
      identity.encode(writer);
      writer.writeBoolean(isProven);
    }

    /** Returns whether {@code later} may be this server. A load balancer can lead to another. */
    private boolean mayBeContinuedBy(ListedStandby later) {
      boolean isReconfigured = !identity.hasNameAndSlotOf(later.identity);
      return endpoint.equals(later.endpoint)
          ? (isReconfigured && upstream.equals(later.upstream))
          : (isProven && !isReconfigured);
    }
  }

  private final List<StandbyIdentity> expected;
  private final Map<String, ListedStandby> standbysByHost;

  /** The hosts whose last receiver had another name or slot than their {@link ListedStandby}. */
  private final Set<String> changedHosts = new HashSet<>();

  private final Set<ConnectionId> backupIds = new HashSet<>();

  /** The connections of this session that the role could not tell from a backup. */
  private final Map<String, Set<ConnectionId>> hiddenIdsByName = new HashMap<>();

  /** The primary's LSN when an identity became expected, if that was in this session. */
  private final Map<StandbyIdentity, Long> additionLsns = new HashMap<>();

  /** The highest LSN that all standbys with an identity have exceeded in this session. */
  private final Map<StandbyIdentity, Long> acknowledgedLsns = new HashMap<>();

  /** Each has the identity and the {@code primaryLsn} of its first poll. The oldest is first. */
  private List<Sender> senders = List.of();

  ConnectedStandbys(List<StandbyIdentity> stored, Map<String, ListedStandby> storedByHost) {
    expected = new ArrayList<>(stored);
    standbysByHost = new HashMap<>(storedByHost);
  }

  /** Returns the {@code current} senders that are no backups. */
  synchronized List<Sender> recordSenders(List<Sender> current) {
    recordBackups(current);
    Map<ConnectionId, Sender> previousById = new HashMap<>();
    senders.forEach(sender -> previousById.put(sender.connectionId, sender));
    long primaryLsn = current.stream().mapToLong(Sender::primaryLsn).max().orElse(0);
    senders =
        current.stream()
            .filter(sender -> !backupIds.contains(sender.connectionId))
            .map(
                sender -> {
                  // A sender releases its slot before its row disappears.
                  Sender first = previousById.get(sender.connectionId);
                  return first == null
                      ? new Sender(
                          sender.connectionId, sender.identity, sender.writeLsn, primaryLsn, false)
                      : new Sender(
                          first.connectionId,
                          first.identity,
                          sender.writeLsn,
                          first.primaryLsn,
                          false);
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
    return senders;
  }

  /**
   * Matches the {@code receiver} of {@code host} with a connection. If the host's server has
   * changed its identity, the earlier one is forgotten.
   *
   * @param endpoints see {@link WalReceiver#isSeenAs}
   */
  synchronized void recordHost(String host, WalReceiver receiver, Set<String> endpoints) {
    StandbyIdentity proven = findOnlyIdentity(client -> receiver.isSeenAs(client, endpoints));
    StandbyIdentity identity =
        proven != null ? proven : findOnlyIdentity(receiver.identity()::hasNameAndSlotOf);
    ListedStandby earlier = standbysByHost.get(host);
    if (identity == null
        && earlier != null
        && !earlier.identity.hasNameAndSlotOf(receiver.identity())) {
      changedHosts.add(host);
    } else {
      changedHosts.remove(host);
    }
    if (identity == null
        || (proven == null
            && earlier != null
            && earlier.isProven
            && earlier.identity.hasNameAndSlotOf(identity))) {
      return;
    }
    var current =
        new ListedStandby(
            receiver.formatEndpoint(), receiver.formatUpstream(), identity, proven != null);
    standbysByHost.put(host, current);
    if (earlier == null || earlier.identity.equals(identity)) {
      return;
    }
    boolean isSameServer = earlier.isProven && earlier.endpoint.equals(current.endpoint);
    boolean wereLiveAtOnce =
        acknowledgedLsns.getOrDefault(earlier.identity, 0L)
            > additionLsns.getOrDefault(identity, -1L);
    // Containers can share an endpoint, but a match without a slot has proven that address unique.
    boolean isUnique =
        earlier.identity.slotName().isEmpty()
            || (current.isProven && identity.slotName().isEmpty());
    if ((isSameServer && isUnique)
        || ((isSameServer || earlier.mayBeContinuedBy(current)) && !wereLiveAtOnce)) {
      expected.remove(earlier.identity);
    }
  }

  /**
   * Like {@link #recordHost}, for a {@code receiver} with an ignored name, whose connection is not
   * recorded. The earlier identity is forgotten if nothing but the name has changed.
   */
  synchronized void recordIgnoredHost(String host, WalReceiver receiver) {
    ListedStandby earlier = standbysByHost.get(host);
    if (earlier != null
        && earlier.isProven
        && !changedHosts.contains(host)
        && earlier.endpoint.equals(receiver.formatEndpoint())
        && earlier.upstream.equals(receiver.formatUpstream())
        && earlier.identity.slotName().equals(receiver.identity().slotName())) {
      expected.remove(earlier.identity);
      standbysByHost.remove(host);
    } else {
      changedHosts.add(host);
    }
  }

  /** Returns one identity for each standby. */
  synchronized List<StandbyIdentity> getExpected() {
    return List.copyOf(expected);
  }

  /** Omits {@link #changedHosts}: a later session sees no receiver of one that does not stream. */
  synchronized Map<String, ListedStandby> getStandbysByHost() {
    Map<String, ListedStandby> unchanged = new HashMap<>(standbysByHost);
    unchanged.keySet().removeAll(changedHosts);
    return unchanged;
  }

  /**
   * Returns a standby that has acknowledged no WAL after {@code lsn}, or null.
   *
   * @param recoveringEndpointsByHost distinct servers that have answered in recovery since then
   */
  synchronized @Nullable StandbyIdentity findMissing(
      long lsn, Map<String, String> recoveringEndpointsByHost) {
    List<StandbyIdentity> recovering = new ArrayList<>();
    standbysByHost.forEach(
        (host, standby) -> {
          if (standby.isProven
              && !changedHosts.contains(host)
              && standby.endpoint.equals(recoveringEndpointsByHost.get(host))) {
            recovering.add(standby.identity);
          }
        });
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

  /** Forgets a name once every connection that had it has turned out to be a backup. */
  private void recordBackups(List<Sender> current) {
    backupIds.retainAll(current.stream().map(Sender::connectionId).toList());
    for (Sender sender : current) {
      if (sender.writeLsn != 0 || backupIds.contains(sender.connectionId)) {
        continue;
      }
      String name = sender.identity.name();
      Set<ConnectionId> hiddenIds = hiddenIdsByName.computeIfAbsent(name, _ -> new HashSet<>());
      if (!sender.isBackup) {
        hiddenIds.add(sender.connectionId);
        continue;
      }
      backupIds.add(sender.connectionId);
      if (hiddenIds.remove(sender.connectionId) && hiddenIds.isEmpty()) {
        expected.removeIf(
            identity ->
                identity.name().equals(name)
                    && additionLsns.containsKey(identity)
                    && acknowledgedLsns.getOrDefault(identity, 0L) == 0);
      }
    }
  }

  private @Nullable StandbyIdentity findOnlyIdentity(Predicate<StandbyIdentity> condition) {
    List<StandbyIdentity> matches =
        senders.stream().map(Sender::identity).filter(condition).distinct().toList();
    return matches.size() == 1 ? matches.getFirst() : null;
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
              standbysByHost.values().removeIf(standby -> standby.identity.equals(replaced));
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
