package dev.candor.core.causal;

import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Decides what each delta and epoch chain proves, and applies it to the cache and the streams. */
public final class DeltaReceiver implements DeltaSink {
  private final CausalState state;
  private final Invalidator invalidator;
  private final long startNanos;
  private final AtomicLong invalidationCount = new AtomicLong();

  public DeltaReceiver(CausalState state, Invalidator invalidator, long startNanos) {
    this.state = state;
    this.invalidator = invalidator;
    this.startNanos = startNanos;
  }

  /** Returns the key IDs in all deltas that advanced a stream. Thread-safe. */
  public long getInvalidationCount() {
    return invalidationCount.get();
  }

  @Override
  public Outcome acceptDelta(Delta delta, long nowNanos) {
    ShardStream stream = state.getStream(delta.shard());
    Position position = new Position(delta.lineage(), delta.toTick());
    if (!stream.isInHistory(position)) {
      EpochChain chain = stream.getChain();
      return chain != null && delta.lineage().incarnation() < chain.incarnation()
          ? Outcome.REJECTED
          : Outcome.UNKNOWN_EPOCH;
    }
    // An earlier run of this edge may have served any write that was sealed before this one began.
    long stampNanos =
        Math.max(
            stream.stampNanos, delta.stampNanos() >= startNanos ? delta.stampNanos() : Stamps.NONE);
    long receivedTick = stream.receivedTick;
    Outcome outcome = Outcome.ADVANCED;
    if (receivedTick == 0) {
      if (!Stamps.isFresh(stampNanos, nowNanos) || invalidator.isDropping(delta.shard())) {
        return Outcome.REJECTED;
      }
      // The dependencies of earlier ticks are unknown, but none is above toTick.
      state.raiseFloor(delta.toTick());
      stream.recentDeltas.reset(delta.toTick());
      outcome = Outcome.JOINED;
    } else if (delta.toTick() > receivedTick) {
      invalidator.invalidate(delta);
      if (delta.fromTick() > receivedTick) {
        stream.recentDeltas.addOutOfOrder(delta);
        outcome = Outcome.GAP;
      }
    } else if (stampNanos == stream.stampNanos || !stream.isCurrentEpoch(delta.lineage())) {
      // A deposed leader's commit times do not describe the ticks that came from its successor.
      return Outcome.DUPLICATE;
    }
    if (outcome != Outcome.GAP) {
      state.advance(delta, stampNanos, nowNanos);
      int idCount = delta.toTick() > receivedTick ? delta.keyIds().size() : 0;
      invalidationCount.setOpaque(invalidationCount.getPlain() + idCount);
    }
    stream.highestTick = Math.max(stream.highestTick, delta.toTick());
    stream.acceptPosition(position);
    return outcome;
  }

  @Override
  public boolean acceptChain(int shard, EpochChain chain, long nowNanos) {
    ShardStream stream = state.getStream(shard);
    EpochChain current = stream.getChain();
    if (chain.contradicts(stream.getSeenPosition())
        || (current != null && isSuperseded(chain, current))) {
      return false;
    }
    if (current != null
        && (chain.incarnation() > current.incarnation()
            || chain.hasDropped(stream.getSeenPosition()))) {
      resetStream(shard);
    }
    stream.setChain(chain);
    return true;
  }

  /** Drops what is held of {@code shard}, whose stream is then joined anew. */
  public void resetStream(int shard) {
    ShardStream stream = state.getStream(shard);
    stream.stampNanos = Stamps.NONE;
    invalidator.dropShard(shard);
    state.raiseFloor(stream.receivedTick);
    stream.recentDeltas.reset(Long.MAX_VALUE);
    stream.receivedTick = 0;
    stream.highestTick = 0;
    stream.setSeenPosition(Position.NONE);
  }

  @Override
  public @Nullable EpochChain getChain(int shard) {
    return state.getStream(shard).getChain();
  }

  @Override
  public long getReceivedTick(int shard) {
    return state.getStream(shard).receivedTick;
  }

  @Override
  public long getStampNanos(int shard) {
    return state.getStream(shard).stampNanos;
  }

  @Override
  public Position getSeenPosition(int shard) {
    return state.getStream(shard).getSeenPosition();
  }

  private static boolean isSuperseded(EpochChain offered, EpochChain current) {
    if (offered.incarnation() != current.incarnation()) {
      return offered.incarnation() < current.incarnation();
    }
    int index = current.links().lastIndexOf(offered.links().getLast());
    return index >= 0 && index < current.links().size() - 1;
  }
}
