package dev.candor.core.causal;

import dev.candor.client.Version;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An edge's position in every shard's stream: {@code received}, {@code applied}, the leases and the
 * floor.
 *
 * <p>The floor is one tick that counts as applied on every shard. A shard whose stream is below it
 * serves nothing until it catches up, which is why raising it to any tick that an origin has
 * reached is safe, and why a dead shard cannot stall the shards that depend on it.
 */
public final class CausalState {
  /** Past this many unapplied deltas of one shard, the floor rises over them. */
  private static final int MAX_UNAPPLIED_COUNT = 1_024;

  /** No read waits for the scan of all leases, so it need not run in every poll. */
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  final ShardFilters filters;

  private final ShardStream[] streams;
  private final AppliedVector applied;
  private final DependencyHistory dependencies;
  private volatile long floor;
  private long[] rowDependencies = new long[0];
  private long revision;
  private long appliedRevision;
  private long nextScanNanos = Stamps.NONE;
  private Runnable publicationListener = () -> {};
  private TickListener tickListener = (_, _) -> {};

  public CausalState(int shardCount, long startNanos) {
    streams = new ShardStream[shardCount];
    filters = new ShardFilters(shardCount);
    RecentDeltas.Logs logs = new RecentDeltas.Logs();
    Arrays.setAll(streams, shard -> new ShardStream(shard, logs, filters, startNanos));
    applied = new AppliedVector(streams);
    dependencies = new DependencyHistory(streams);
  }

  /** Replaces the listener. Call it before the first delta. */
  public void setTickListener(TickListener listener) {
    tickListener = listener;
  }

  /** Sets an action that follows each {@link #publishApplied} after a change. Call it as early. */
  public void setPublicationListener(Runnable listener) {
    publicationListener = listener;
  }

  /**
   * Sets an action that wakes the stream's thread after a filter was revoked, on any thread. Until
   * the parent knows that, each of its pushes needs a repair.
   */
  public void setRevocationListener(Runnable listener) {
    filters.revocationListener = listener;
  }

  public int getShardCount() {
    return streams.length;
  }

  /** Thread-safe. */
  public ShardStream getStream(int shard) {
    return streams[shard];
  }

  public DependencyHistory getDependencies() {
    return dependencies;
  }

  /** Thread-safe. */
  public long getFloor() {
    return floor;
  }

  /** Returns a number that changes whenever a stream, a lease or the floor advances. */
  public long getRevision() {
    return revision;
  }

  /** Returns the tick at or after which the answer to a read that arrives now must be current. */
  public long getRequiredTick(int shard) {
    return Math.max(streams[shard].receivedTick, floor);
  }

  /** Returns the highest tick of {@code shard} whose whole past is invalidated or fenced. */
  public long getAppliedTick(int shard) {
    publishApplied();
    return streams[shard].appliedTick;
  }

  /** Brings the published applied ticks up to date. Call it after each batch of deltas. */
  public void publishApplied() {
    if (appliedRevision != revision) {
      appliedRevision = revision;
      applied.update(floor);
      publicationListener.run();
    }
  }

  /**
   * Returns a causally closed vector of applied ticks, indexed by shard, that is at or above every
   * earlier result. Nobody may modify it. Thread-safe.
   */
  public long[] getPublishedAppliedTicks() {
    return applied.getPublishedTicks();
  }

  /** Returns whether {@code version} may be shown. */
  public boolean isApplied(Version version) {
    return version.tick() <= floor || version.tick() <= getAppliedTick(version.shard());
  }

  /**
   * Returns whether the stream of {@code shard} has all its writes in the past of {@code version}.
   * By Lamport's rule none has a higher tick. The ticks of an unreachable shard can stay ahead, but
   * its version's past was sealed before {@code arrivalNanos}, so a later stamp covers it too.
   * After a jump of the clock, only a stamp after the jump is known to be later.
   */
  public boolean coversPast(int shard, Version version, long arrivalNanos, long nowNanos) {
    return streams[shard].receivedTick >= version.tick()
        || (streams[version.shard()].isUnreachable(nowNanos)
            && streams[shard].getLeaseAgeNanos(nowNanos)
                < nowNanos - Math.max(arrivalNanos, streams[shard].resumedNanos));
  }

  /**
   * Returns a tick of {@code shard} that has every database commit that returned before one of
   * {@code versions} was committed on another shard. This needs no database's clock: a commit
   * precedes its receipt, and a tick has every commit that returned before its stamp. After a jump
   * of the clock, only a stamp after the jump is known to be later than a receipt before it.
   *
   * @return 0 if there are no such commits; {@link Long#MAX_VALUE} until a stamp is late enough
   */
  public long findCommitOrderTick(int shard, List<Version> versions) {
    long receivedNanos = Stamps.NONE;
    for (Version version : versions) {
      CommitTimeline other = streams[version.shard()].timeline;
      if (other != null && version.shard() != shard) {
        receivedNanos = Math.max(receivedNanos, other.stamps.findReceivedNanos(version.tick()));
      }
    }
    CommitTimeline timeline = streams[shard].timeline;
    return timeline == null || receivedNanos == Stamps.NONE
        ? 0
        : timeline.stamps.findTickStampedAfter(
            Math.max(receivedNanos, streams[shard].resumedNanos));
  }

  /** Returns whether the store of the version's shard lacks it. Thread-safe. */
  public boolean isLost(Version version) {
    // A chain is published before its ticks, so it is loaded after them.
    long receivedTick = streams[version.shard()].receivedTick;
    EpochChain chain = streams[version.shard()].getChain();
    return chain != null && chain.excludes(version, receivedTick);
  }

  /** Raises the floor to {@code tick}, which must come from an origin and never from a reader. */
  public void raiseFloor(long tick) {
    if (tick > floor) {
      floor = tick;
      revision++;
    }
  }

  /** Raises the floor as far as it can go without fencing a shard whose lease is live. */
  public void raiseFloorToLiveShards(long nowNanos) {
    if (nowNanos < nextScanNanos) {
      return;
    }
    nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    long lowestTick = Long.MAX_VALUE;
    for (ShardStream stream : streams) {
      if (stream.isLeaseLive(nowNanos)) {
        lowestTick = Math.min(lowestTick, stream.receivedTick);
      }
    }
    if (lowestTick != Long.MAX_VALUE) {
      raiseFloor(lowestTick);
    }
  }

  /**
   * Publishes a row that leaves no gap, or that joins the stream. Its keys must be invalidated
   * already. If it has new ticks and is not large, they are {@code keyIds[0, idCount)}.
   */
  void advance(DeltaRow row, int[] keyIds, int idCount, long stampNanos, long nowNanos) {
    ShardStream stream = streams[row.shard()];
    long previousTick = stream.receivedTick;
    boolean isJoin = previousTick == 0 || row.fromTick() > previousTick;
    boolean hasNewTicks = row.toTick() > previousTick;
    // The stamp of an earlier tick also holds for every later one.
    long tick = Math.max(previousTick, row.toTick());
    DeltaRow largeRow = hasNewTicks && row.isLarge() ? row : null;
    stream.recentDeltas.addInOrder(tick, largeRow, keyIds, idCount, stampNanos, nowNanos);
    CommitTimes times = row.getCommitTimes();
    if (times != null) {
      stream.addCommitTimes(row.toDelta(KeySet.EMPTY), times, isJoin, stampNanos, nowNanos);
    }
    if (row.getDependencyCount() > rowDependencies.length) {
      rowDependencies = new long[row.getDependencyCount()];
    }
    int dependencyCount = row.readDependencies(rowDependencies);
    if (hasNewTicks) {
      dependencies.addRow(tick, rowDependencies, dependencyCount, isJoin);
      if (isJoin || (!stream.isLeaseLive(nowNanos) && row.getIdCount() > 0)) {
        stream.lapsedChangeNanos = nowNanos;
      }
    }
    stream.advancedNanos = nowNanos;
    stream.publishReceived(tick, stampNanos);
    tickListener.onTick(row.shard(), tick);
    if (hasNewTicks
        && applied.add(row.shard(), previousTick, tick, rowDependencies, dependencyCount)
            > MAX_UNAPPLIED_COUNT) {
      raiseFloor(previousTick);
      applied.update(floor);
    }
    revision++;
  }

  /** Follows the rows of one update. */
  void finishRows(long nowNanos) {
    tickListener.finishTicks();
    dependencies.finishRows(nowNanos);
    if (applied.isUpdateDue()) {
      publishApplied();
    }
  }
}
