package dev.candor.core.causal;

import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What an edge knows of one shard. The mesh thread writes it, after the invalidations that each
 * value implies; the volatile fields may be read on any thread. Readers rely only on the order of
 * those writes, so each delta is published with release stores, which need no fence.
 */
public final class ShardStream {
  /** Reads wait for a catch-up until the lease has this age, and are refused at once after it. */
  private static final long UNREACHABLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_300);

  private static final AtomicLongFieldUpdater<ShardStream> RECEIVED_TICK =
      AtomicLongFieldUpdater.newUpdater(ShardStream.class, "receivedTick");
  private static final AtomicLongFieldUpdater<ShardStream> APPLIED_TICK =
      AtomicLongFieldUpdater.newUpdater(ShardStream.class, "appliedTick");
  private static final AtomicLongFieldUpdater<ShardStream> STAMP_NANOS =
      AtomicLongFieldUpdater.newUpdater(ShardStream.class, "stampNanos");

  private static final AtomicLongFieldUpdater<ShardStream> HIGHEST_TICK =
      AtomicLongFieldUpdater.newUpdater(ShardStream.class, "highestTick");

  final RecentDeltas recentDeltas;
  final ShardHistory history = new ShardHistory();

  /** Null until a delta names commit times. */
  volatile @Nullable CommitTimeline timeline;

  volatile long receivedTick;
  volatile long appliedTick;
  volatile long stampNanos = Stamps.NONE;
  volatile long resumedNanos = Stamps.NONE;
  volatile long highestTick;
  volatile MissedTicks missedTicks = MissedTicks.NONE;
  long advancedNanos = Stamps.NONE;

  /** When the stream was joined, or last got changes while its lease was not live. */
  long lapsedChangeNanos = Stamps.NONE;

  private volatile @Nullable EpochChain chain;

  // The seen position is primitives: following a reference misses the CPU's cache, and storing one
  // makes the collector scan this object.
  private long seenPositionIncarnation;
  private long seenPositionEpoch;
  private long seenPositionWriteCount;
  private long seenPositionTick;

  private final long startNanos;
  private final int shard;
  private final ShardFilters filters;

  ShardStream(int shard, RecentDeltas.Logs logs, ShardFilters filters, long startNanos) {
    this.shard = shard;
    this.filters = filters;
    this.recentDeltas = new RecentDeltas(logs);
    this.startNanos = startNanos;
  }

  /** Returns the highest tick with no gap since the last join; 0 before the first. Thread-safe. */
  public long getReceivedTick() {
    return receivedTick;
  }

  /** Thread-safe. Call it after loading the received tick, and before loading a validity. */
  public MissedTicks getMissedTicks() {
    return missedTicks;
  }

  /** Returns a lower bound of {@link CausalState#getAppliedTick}. Thread-safe. */
  public long getPublishedAppliedTick() {
    return appliedTick;
  }

  /** Thread-safe. */
  public boolean isLeaseLive(long nowNanos) {
    return Stamps.isFresh(stampNanos, nowNanos);
  }

  /** Returns the provable age of the stream; without a stamp, the edge's uptime. Thread-safe. */
  public long getLeaseAgeNanos(long nowNanos) {
    return nowNanos - Math.max(stampNanos, startNanos);
  }

  /** Returns whether the lease lapsed so long ago that waiting is pointless. Thread-safe. */
  public boolean isUnreachable(long nowNanos) {
    return getLeaseAgeNanos(nowNanos) > UNREACHABLE_AGE_NANOS
        && nowNanos - resumedNanos > UNREACHABLE_AGE_NANOS - Stamps.LEASE_NANOS;
  }

  /** Records the end of a pause of this edge, which says nothing about the shard's reachability. */
  public void recordResumption(long nowNanos) {
    CommitTimeline current = timeline;
    if (current != null) {
      current.clock.excludePause(nowNanos - Math.max(advancedNanos, resumedNanos));
    }
    resumedNanos = nowNanos;
  }

  /**
   * Returns whether a pause has ended after {@code nanos}. It may have been a jump of the clock,
   * which ends a timeout although no time has passed. Thread-safe.
   */
  public boolean hasResumedSince(long nanos) {
    return resumedNanos > nanos;
  }

  /**
   * Returns whether the shard follows a database, so that a snapshot needs a {@link CommitCut}.
   * Thread-safe.
   */
  public boolean hasDatabase() {
    return timeline != null;
  }

  /**
   * Returns whether a delta that arrived at or after {@code sinceNanos} may have rows of a copy of
   * the shard's database. A copy splits transactions and omits their dependencies. It begins once
   * all leases have expired, so only ticks that are fresh after such a delta cover their past.
   */
  public boolean mayHaveCopiedRows(long sinceNanos) {
    return hasDatabase() && lapsedChangeNanos >= sinceNanos;
  }

  /** Returns whether deltas still arrive from an origin that follows a database. */
  public boolean hasLiveDatabaseOrigin(long nowNanos) {
    return hasDatabase() && getSilenceNanos(nowNanos) < UNREACHABLE_AGE_NANOS / 4;
  }

  /** Returns the highest tick of any delta, including those beyond a gap. */
  public long getHighestTick() {
    return highestTick;
  }

  /** Returns the time since the received tick or its stamp last advanced. */
  public long getSilenceNanos(long nowNanos) {
    return nowNanos - advancedNanos;
  }

  /** Returns the furthest position seen in any delta or fill. */
  public Position getSeenPosition() {
    return new Position(
        new Lineage(seenPositionIncarnation, seenPositionEpoch, seenPositionWriteCount),
        seenPositionTick);
  }

  /** Returns whether a value that was current at {@code tick} is provably fresh. */
  public boolean isFreshAt(long tick, long nowNanos) {
    return Stamps.isFresh(findStampNanos(tick), nowNanos);
  }

  /** Returns the latest stamp that accompanied {@code tick} or an earlier one. */
  public long findStampNanos(long tick) {
    return tick >= receivedTick ? stampNanos : recentDeltas.getStampNanos(tick);
  }

  /** Returns a stamp that vouches for every later load of the received tick. Thread-safe. */
  public long getStampNanos() {
    return stampNanos;
  }

  /** Returns whether a delta beyond a gap has arrived. Thread-safe. */
  public boolean hasGap() {
    return highestTick > receivedTick;
  }

  /**
   * Returns false only if no delta after {@code tick} has named {@code keyId}. It revokes the
   * shard's filter, so the caller may then open a version until it releases the control lock.
   */
  public boolean mayHaveChanged(int keyId, long tick) {
    revokeFilter();
    return tick < filters.getFilteredTick(shard) || recentDeltas.mayHaveChanged(keyId, tick);
  }

  /**
   * Returns the highest tick, from {@code tick} on, through which the received deltas prove that
   * {@code keyId} has not changed after {@code tick}. It revokes the shard's filter.
   */
  public long findUnchangedThrough(int keyId, long tick) {
    revokeFilter();
    return tick < filters.getFilteredTick(shard)
        ? tick
        : recentDeltas.findUnchangedThrough(keyId, tick);
  }

  /** Requires whole rows from now on, against which a fill can be checked. Thread-safe. */
  public void revokeFilter() {
    filters.revoke(shard, receivedTick);
  }

  /** Keeps enough deltas from now on to check the fills of an origin. */
  public void extendRetention() {
    recentDeltas.extendRetention();
  }

  /**
   * Returns whether data read at {@code position} belongs to the history that this stream follows,
   * and if so adds it to the seen position.
   */
  public boolean acceptPosition(Position position) {
    if (receivedTick == 0 || !ShardHistory.contains(chain, position)) {
      return false;
    }
    if (position.tick() >= seenPositionTick) {
      // The stream may have accepted a later chain, which this thread has yet to apply.
      if (!history.acceptFill(position)) {
        return false;
      }
      setSeenPosition(position);
    }
    return true;
  }

  /** Records a row of this stream's history, in or out of order. */
  void recordSeenRow(DeltaRow row) {
    HIGHEST_TICK.lazySet(this, Math.max(highestTick, row.toTick()));
    if (row.toTick() >= seenPositionTick) {
      seenPositionIncarnation = row.incarnation();
      seenPositionEpoch = row.epoch();
      seenPositionWriteCount = row.getWriteCount();
      seenPositionTick = row.toTick();
    }
  }

  void setSeenPosition(Position position) {
    seenPositionIncarnation = position.lineage().incarnation();
    seenPositionEpoch = position.lineage().epoch();
    seenPositionWriteCount = position.lineage().writeCount();
    seenPositionTick = position.tick();
  }

  /** Returns the same instance until the chain changes. Thread-safe. */
  public @Nullable EpochChain getChain() {
    return chain;
  }

  void setChain(EpochChain chain) {
    this.chain = chain;
  }

  void addCommitTimes(
      Delta delta, CommitTimes times, boolean isJoin, long newStampNanos, long nowNanos) {
    CommitTimeline current = timeline;
    if (current == null || isJoin) {
      current = new CommitTimeline(delta, times);
      timeline = current;
    }
    current.addDelta(delta, times, receivedTick, nowNanos);
    current.stamps.addSample(Math.max(receivedTick, delta.toTick()), newStampNanos, nowNanos);
  }

  void publishReceived(long tick, long newStampNanos) {
    RECEIVED_TICK.lazySet(this, tick);
    STAMP_NANOS.lazySet(this, newStampNanos);
  }

  void publishApplied(long tick) {
    APPLIED_TICK.lazySet(this, tick);
  }
}
