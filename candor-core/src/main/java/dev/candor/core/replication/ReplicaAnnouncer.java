package dev.candor.core.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaDirectory.Announcement;
import dev.candor.core.node.ReplicaDirectory.Revision;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An origin's part in the {@link ReplicaGossip}. It also makes offers to nodes that it does not
 * hear from, which may know none of its shard's addresses. Confined to the mesh thread.
 */
public final class ReplicaAnnouncer {
  /** Each offer may need a handshake, and a burst of those would delay the commits. */
  private static final long OFFER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long ROTATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Several of these fit the time for which a starting origin listens before it serves. */
  private static final long REMINDER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Address ownAddress;
  private final int shard;
  private final Topology topology;
  private final ReplicaGossip gossip;
  private final Supplier<ReplicaSet> ownSet;
  private final BooleanSupplier isServing;
  private final SequencedSet<Address> dueReceivers = new LinkedHashSet<>();
  private long changeCount;
  private @Nullable Revision offeredRevision;

  /** A peer's revision that outranked this shard's set while this replica did not serve. */
  private @Nullable Revision outrankingRevision;

  private long nextOfferNanos = Long.MIN_VALUE;
  private long nextRotationNanos = Long.MIN_VALUE;
  private int rotationIndex;
  private long nextReminderNanos = Long.MIN_VALUE;

  public ReplicaAnnouncer(
      Address ownAddress,
      int shard,
      Topology topology,
      Network network,
      Supplier<ReplicaSet> ownSet,
      BooleanSupplier isServing) {
    this.ownAddress = ownAddress;
    this.shard = shard;
    this.topology = topology;
    this.ownSet = ownSet;
    this.isServing = isServing;
    gossip = new ReplicaGossip(Role.ORIGIN, topology.replicas(), network);
    rotationIndex = ownAddress.hashCode();
  }

  /** Takes any message that the origin receives. */
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof ReplicaMessage.Summary summary) {
      summary.revisions().stream()
          .filter(revision -> revision.shard() == shard)
          .forEach(this::raiseGeneration);
    }
    gossip.onMessage(sender, message, nowNanos);
  }

  /** Returns whether a peer knows a later set of this origin's history. Thread-safe. */
  public boolean hasOutdatedSet() {
    return topology.replicas().getHighestOwnVersion() > ownSet.get().version();
  }

  /** Sends the next offer if it is due. The origin's other timers cause enough polls. */
  public void poll(long nowNanos) {
    Revision outranking = outrankingRevision;
    if (outranking != null) {
      outrankingRevision = null;
      raiseGeneration(outranking);
    }
    ReplicaDirectory directory = topology.replicas();
    if (directory.getChangeCount() == 0 || nowNanos < nextOfferNanos) {
      return;
    }
    nextOfferNanos = nowNanos + OFFER_INTERVAL_NANOS;
    remindReplicas(nowNanos);
    if (!isServing.getAsBoolean()) {
      return;
    }
    if (directory.getChangeCount() != changeCount) {
      changeCount = directory.getChangeCount();
      dueReceivers.addAll(topology.origins().get(shard));
      Announcement own = directory.findAnnouncement(shard);
      if (own != null && own.getRevision().supersedes(offeredRevision)) {
        offeredRevision = own.getRevision();
        dueReceivers.addAll(listReceivers());
      }
    } else if (nowNanos >= nextRotationNanos) {
      nextRotationNanos = nowNanos + ROTATION_INTERVAL_NANOS;
      List<Address> receivers = listReceivers();
      dueReceivers.add(receivers.get(Math.floorMod(rotationIndex++, receivers.size())));
    }
    dueReceivers.remove(ownAddress);
    if (!dueReceivers.isEmpty()) {
      gossip.sendOffer(dueReceivers.removeFirst());
    }
  }

  /**
   * Makes an offer to each replica that the set or the settings list, also without a leader. One
   * that has returned to a disk from when it was the only voter knows no address to ask.
   */
  private void remindReplicas(long nowNanos) {
    ReplicaSet set = ownSet.get();
    if (set.version() > 1
        && set.findByAddress(ownAddress) != null
        && nowNanos >= nextReminderNanos) {
      nextReminderNanos = nowNanos + REMINDER_INTERVAL_NANOS;
      Stream.concat(
              set.listAddresses().stream(),
              topology.replicas().listConfiguredSets().get(shard).listAddresses().stream()
                  .filter(set::wasRemoved))
          .filter(address -> !address.equals(ownAddress))
          .forEach(gossip::sendOffer);
    }
  }

  /**
   * Keeps this shard's set ahead of {@code seen}. Another history or a later version is left from
   * before a restore or an accepted loss if this replica serves. Otherwise this one may be the old
   * copy.
   */
  private void raiseGeneration(Revision seen) {
    ReplicaSet set = ownSet.get();
    topology.replicas().recordRevision(seen);
    Announcement own = topology.replicas().findAnnouncement(shard);
    if (seen.historyId() == set.historyId() && seen.version() <= set.version()) {
      topology.replicas().publishOwnSet(set, seen.generation());
    } else if (own == null || seen.supersedes(own.getRevision())) {
      if (isServing.getAsBoolean()) {
        topology.replicas().publishOwnSet(set, seen.generation() + 1);
      } else if (seen.supersedes(outrankingRevision)) {
        outrankingRevision = seen;
      }
    }
  }

  private List<Address> listReceivers() {
    return Stream.concat(
            IntStream.range(0, topology.shardCount())
                .mapToObj(topology.replicas()::listContacts)
                .flatMap(List::stream),
            topology.seeds().stream())
        .toList();
  }
}
