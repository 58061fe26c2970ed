package dev.candor.core.edge;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Invalidator;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes deltas from the stream thread to the thread that owns the cache.
 *
 * <p>The stream thread tracks its own positions, so it relays without waiting for the cache. The
 * other thread applies the deltas in order, between its reads and fills, and checks each one again.
 * Caching a fill therefore never races with an invalidation.
 */
final class DeltaQueue implements DeltaSink {
  /** About 10 s of the reference stream. Beyond it deltas are dropped, and repaired as a gap. */
  private static final int MAX_QUEUED_COUNT = 65_536;

  private final DeltaSink positions;
  private final DeltaReceiver target;
  private final Topology topology;
  private final Network network;
  private final Queue<LongConsumer> updates = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();

  /** The target's seenPositiones, which include the positions of fills. */
  private volatile List<Position> seenPositiones;

  private long nextPublicationNanos = Stamps.NONE;
  private final BitSet divergedShards = new BitSet();

  private static final class NoCache implements Invalidator {
    @Override
    public void invalidate(Delta delta) {}

    @Override
    public void dropShard(int shard) {}
  }

  DeltaQueue(DeltaReceiver target, Topology topology, Network network, long startNanos) {
    this.target = target;
    this.topology = topology;
    this.network = network;
    positions =
        new DeltaReceiver(
            new CausalState(topology.shardCount(), startNanos), new NoCache(), startNanos);
    seenPositiones = Collections.nCopies(topology.shardCount(), Position.NONE);
  }

  /** Thread-safe. */
  boolean isEmpty() {
    return updates.isEmpty();
  }

  /** Applies what is queued. Runs on the target's thread. */
  void applyUpdates(long nowNanos) {
    for (LongConsumer update = updates.poll(); update != null; update = updates.poll()) {
      queuedCount.decrementAndGet();
      update.accept(nowNanos);
    }
    if (nowNanos >= nextPublicationNanos) {
      nextPublicationNanos = nowNanos + PeerClocks.PING_INTERVAL_NANOS;
      seenPositiones =
          IntStream.range(0, topology.shardCount()).mapToObj(target::getSeenPosition).toList();
      divergedShards.stream().forEach(this::sendSeenPosition);
      divergedShards.clear();
    }
  }

  @Override
  public Outcome acceptDelta(Delta delta, long nowNanos) {
    if (queuedCount.get() >= MAX_QUEUED_COUNT) {
      return Outcome.REJECTED;
    }
    Outcome outcome =
        positions.acceptDelta(
            new Delta(
                delta.shard(),
                delta.lineage(),
                delta.fromTick(),
                delta.toTick(),
                KeySet.EMPTY,
                Dependencies.NONE,
                delta.stampNanos()),
            nowNanos);
    if (outcome == Outcome.JOINED || outcome == Outcome.ADVANCED || outcome == Outcome.GAP) {
      boolean isOlder = delta.toTick() < positions.getReceivedTick(delta.shard());
      addUpdate(
          applyNanos -> {
            // The target defers its join while it drops the shard. A join below the stream's tick
            // would leave a gap that nobody repairs.
            if (isOlder && target.getReceivedTick(delta.shard()) == 0) {
              return;
            }
            // applyNanos can precede the delta's arrival, and commit order needs a later time.
            long acceptNanos =
                outcome == Outcome.JOINED ? nowNanos : Math.max(nowNanos, applyNanos);
            if (target.acceptDelta(delta, acceptNanos) == Outcome.UNKNOWN_EPOCH) {
              divergedShards.set(delta.shard());
            }
          });
    }
    return outcome;
  }

  @Override
  public boolean acceptChain(int shard, EpochChain chain, long nowNanos) {
    if (chain.equals(positions.getChain(shard))) {
      return true;
    }
    boolean isAccepted = positions.acceptChain(shard, chain, nowNanos);
    boolean isJoined = positions.getReceivedTick(shard) != 0;
    // The target's history differs if it has refused a chain because of a fill.
    if (isAccepted || queuedCount.get() < MAX_QUEUED_COUNT) {
      addUpdate(
          applyNanos -> {
            // A fill can link the target to a chain that has dropped the stream's last epoch.
            // Nobody would repair its gap.
            if (target.acceptChain(shard, chain, applyNanos)
                && !isJoined
                && target.getReceivedTick(shard) != 0) {
              target.resetStream(shard);
            }
          });
    }
    return isAccepted;
  }

  @Override
  public @Nullable EpochChain getChain(int shard) {
    return positions.getChain(shard);
  }

  @Override
  public long getReceivedTick(int shard) {
    return positions.getReceivedTick(shard);
  }

  @Override
  public long getStampNanos(int shard) {
    return positions.getStampNanos(shard);
  }

  @Override
  public Position getSeenPosition(int shard) {
    Position published = seenPositiones.get(shard);
    Position received = positions.getSeenPosition(shard);
    return published.tick() > received.tick() ? published : received;
  }

  private void addUpdate(LongConsumer update) {
    queuedCount.incrementAndGet();
    updates.add(update);
  }

  /** Reports a rollback that only a fill proves, and that the stream thread therefore missed. */
  private void sendSeenPosition(int shard) {
    Position seenPosition = target.getSeenPosition(shard);
    topology
        .origins()
        .get(shard)
        .forEach(
            origin ->
                network.send(
                    origin,
                    new BroadcastMessage.SeenPosition(shard, seenPosition, seenPosition.tick())));
  }
}
