package dev.candor.core.causal;

import dev.candor.core.causal.DeltaApplier.Decision;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what each row and epoch chain proves. It runs on the stream's thread and keeps its own
 * positions, so an edge relays without waiting for its cache. A {@link DeltaApplier} then carries
 * the decisions out, and takes none of its own.
 */
public final class DeltaReceiver implements DeltaSink {
  /**
   * A gap of more ticks and more time than this is skipped, and fetched behind the live stream. A
   * shorter one arrives sooner than the revalidations that skipping it would cause. This exceeds
   * the stalls of an overloaded edge, for which those would be further work.
   */
  public static final long DEFAULT_MAX_GAP_MILLIS = 10_000;

  /** Two ticks of a storm of 3 million keys a second. */
  private static final int MAX_QUICK_ID_COUNT = 65_536;

  /** Listing a filter takes up to 0.2 ms. */
  private static final int MAX_QUICK_FILTER_COUNT = 4;

  private static final long FILTER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final CausalState state;
  private final ShardHistory[] histories;
  private final DeltaApplier applier;
  private final UpdateQueue updates;
  private final long maxGapMillis;
  private final long startNanos;

  // By shard. A frame reads each array in order, where an object per shard would miss the cache.
  private final @Nullable EpochChain[] chains;
  private final long[] incarnations;
  private final long[] epochs;
  private final long[] receivedTicks;
  private final long[] stampsNanos;
  private final long[] seenTicks;
  private final long[] seenEpochs;
  private final long[] seenWriteCounts;
  private final MissedTicks[] missedTicks;

  private List<Decision> decisions = new ArrayList<>();
  private long largeIdCount;
  private long nextFilterNanos = Stamps.NONE;
  private final AtomicLong totalOmittedIdCount = new AtomicLong();

  /** Creates a receiver for the thread that owns {@code state}. */
  public DeltaReceiver(CausalState state, Invalidator invalidator, long startNanos) {
    this(state, invalidator, UpdateQueue.IMMEDIATE, DEFAULT_MAX_GAP_MILLIS, startNanos);
  }

  public DeltaReceiver(
      CausalState state,
      Invalidator invalidator,
      UpdateQueue updates,
      long maxGapMillis,
      long startNanos) {
    int shardCount = state.getShardCount();
    this.state = state;
    this.updates = updates;
    this.maxGapMillis = maxGapMillis;
    this.startNanos = startNanos;
    applier = new DeltaApplier(state, invalidator);
    histories = new ShardHistory[shardCount];
    Arrays.setAll(histories, shard -> state.getStream(shard).history);
    chains = new EpochChain[shardCount];
    incarnations = new long[shardCount];
    Arrays.fill(incarnations, -1);
    epochs = new long[shardCount];
    receivedTicks = new long[shardCount];
    stampsNanos = new long[shardCount];
    Arrays.fill(stampsNanos, Stamps.NONE);
    seenTicks = new long[shardCount];
    seenEpochs = new long[shardCount];
    seenWriteCounts = new long[shardCount];
    missedTicks = new MissedTicks[shardCount];
    Arrays.fill(missedTicks, MissedTicks.NONE);
  }

  /** Returns the key IDs of all rows that advanced a stream, before any filter. Thread-safe. */
  public long getInvalidationCount() {
    return applier.getInvalidationCount() + totalOmittedIdCount.get();
  }

  /** Takes {@code delta} as a push of one row. */
  public Outcome acceptDelta(Delta delta, long nowNanos) {
    Outcome outcome = acceptRow(DeltaRow.of(delta), nowNanos);
    finishRows(nowNanos);
    return outcome;
  }

  @Override
  public Outcome acceptRow(DeltaRow row, long nowNanos) {
    int shard = row.shard();
    if (row.incarnation() < incarnations[shard] || !row.isSupported() || updates.isFull()) {
      return Outcome.REJECTED;
    }
    if (!isInHistory(row)) {
      return Outcome.UNKNOWN_EPOCH;
    }
    long stampNanos = combineStamps(stampsNanos[shard], row.stampNanos());
    long receivedTick = receivedTicks[shard];
    Outcome outcome = Outcome.ADVANCED;
    if (receivedTick == 0) {
      if (!Stamps.isFresh(stampNanos, nowNanos)) {
        return Outcome.REJECTED;
      }
      outcome = Outcome.JOINED;
    } else if (endsLongGap(row, stampNanos, nowNanos)) {
      missedTicks[shard] = missedTicks[shard].addGap(receivedTick, row.fromTick());
      outcome = Outcome.JOINED;
    } else if (row.toTick() > receivedTick) {
      outcome = row.fromTick() > receivedTick ? Outcome.GAP : Outcome.ADVANCED;
    } else if (stampNanos == stampsNanos[shard] || row.epoch() != epochs[shard]) {
      // A deposed leader's commit times do not describe the ticks that came from its successor.
      return Outcome.DUPLICATE;
    }
    if (outcome != Outcome.GAP) {
      receivedTicks[shard] = Math.max(receivedTick, row.toTick());
      stampsNanos[shard] = stampNanos;
    }
    recordSeenRow(row.frame(), row.index(), shard, row.toTick());
    largeIdCount += row.isLarge() ? row.getIdCount() : 0;
    decisions.add(new Decision(row, outcome == Outcome.GAP, receivedTick, stampNanos));
    return outcome;
  }

  @Override
  public boolean tryAcceptFrame(DeltaFrame frame, long nowNanos) {
    if (!continuesStreams(frame) || !frame.isSupported() || updates.isFull()) {
      return false;
    }
    finishRows(nowNanos);
    long[] previousTicks = new long[frame.getRowCount()];
    long[] rowStampsNanos = new long[frame.getRowCount()];
    for (int row = 0; row < rowStampsNanos.length; row++) {
      int shard = frame.getShard(row);
      long toTick = frame.getToTick(row);
      long stampNanos = combineStamps(stampsNanos[shard], frame.getStampNanos(row));
      if (toTick == receivedTicks[shard] && stampNanos == stampsNanos[shard]) {
        continue;
      }
      previousTicks[row] = receivedTicks[shard];
      receivedTicks[shard] = toTick;
      stampsNanos[shard] = stampNanos;
      rowStampsNanos[row] = stampNanos;
      recordSeenRow(frame, row, shard, toTick);
    }
    updates.addUpdate(
        applyNanos -> applier.applyFrame(frame, previousTicks, rowStampsNanos, applyNanos),
        rowStampsNanos.length,
        frame.getLargeIdCount() > MAX_QUICK_ID_COUNT,
        nowNanos);
    return true;
  }

  @Override
  public void acceptMissedRow(DeltaRow row, long nowNanos) {
    MissedTicks missed = missedTicks[row.shard()];
    if (missed.isContinuedBy(row) && row.isSupported() && isInHistory(row) && !updates.isFull()) {
      missedTicks[row.shard()] = missed.removeThrough(row.toTick());
      finishRows(nowNanos);
      updates.addUpdate(
          _ -> applier.applyMissedRow(row), 1, row.getIdCount() > MAX_QUICK_ID_COUNT, nowNanos);
    }
  }

  @Override
  public void requestFilters(long nowNanos) {
    if (nowNanos < nextFilterNanos) {
      return;
    }
    nextFilterNanos = nowNanos + FILTER_INTERVAL_NANOS;
    int[] shards =
        IntStream.range(0, receivedTicks.length)
            .filter(shard -> state.filters.isDue(shard, receivedTicks[shard]))
            .toArray();
    if (shards.length > 0) {
      updates.addUpdate(
          _ -> Arrays.stream(shards).forEach(applier::publishFilter),
          1,
          shards.length > MAX_QUICK_FILTER_COUNT,
          nowNanos);
    }
  }

  @Override
  public long getFilterRevision() {
    return state.filters.revision.get();
  }

  @Override
  public IdFilter getFilter(int shard) {
    return state.filters.getFilter(shard);
  }

  @Override
  public boolean acceptFilteredRows(int shard, long version, long toTick, long omittedIdCount) {
    if (!state.filters.acceptRows(shard, version, toTick)) {
      return false;
    }
    if (toTick > receivedTicks[shard]) {
      totalOmittedIdCount.setOpaque(totalOmittedIdCount.getPlain() + omittedIdCount);
    }
    return true;
  }

  @Override
  public void finishRows(long nowNanos) {
    List<Decision> batch = decisions;
    if (!batch.isEmpty()) {
      decisions = new ArrayList<>(batch.size());
      updates.addUpdate(
          applyNanos -> applier.applyDecisions(batch, applyNanos),
          batch.size(),
          largeIdCount > MAX_QUICK_ID_COUNT,
          nowNanos);
      largeIdCount = 0;
    }
  }

  @Override
  public boolean acceptChain(int shard, EpochChain chain, long nowNanos) {
    if (chain.equals(chains[shard])) {
      return true;
    }
    ShardHistory.Verdict verdict = histories[shard].acceptChain(chain, getStreamPosition(shard));
    if (verdict == ShardHistory.Verdict.REFUSED) {
      return false;
    }
    boolean replacesHistory = verdict == ShardHistory.Verdict.REPLACED;
    if (replacesHistory) {
      receivedTicks[shard] = 0;
      stampsNanos[shard] = Stamps.NONE;
      seenTicks[shard] = 0;
      missedTicks[shard] = MissedTicks.NONE;
    }
    chains[shard] = chain;
    incarnations[shard] = chain.incarnation();
    epochs[shard] = chain.getCurrentEpoch();
    finishRows(nowNanos);
    updates.addUpdate(
        _ -> applier.applyChain(shard, chain, replacesHistory), 1, replacesHistory, nowNanos);
    return true;
  }

  @Override
  public @Nullable EpochChain getChain(int shard) {
    return chains[shard];
  }

  @Override
  public long getEpoch(int shard) {
    return epochs[shard];
  }

  @Override
  public long getReceivedTick(int shard) {
    return receivedTicks[shard];
  }

  @Override
  public long getFloor() {
    return state.getFloor();
  }

  @Override
  public long getMissedTick(int shard) {
    return missedTicks[shard].fromTick();
  }

  @Override
  public long getStampNanos(int shard) {
    return stampsNanos[shard];
  }

  @Override
  public Position getSeenPosition(int shard) {
    return histories[shard].getSeenPosition(getStreamPosition(shard));
  }

  private boolean continuesStreams(DeltaFrame frame) {
    int previousShard = -1;
    long tick = 0;
    for (int row = 0; row < frame.getRowCount(); row++) {
      int shard = frame.getShard(row);
      if (shard >= receivedTicks.length
          || receivedTicks[shard] == 0
          || frame.getIncarnation(row) != incarnations[shard]
          || frame.getEpoch(row) != epochs[shard]) {
        return false;
      }
      if (shard != previousShard) {
        previousShard = shard;
        tick = receivedTicks[shard];
      }
      long fromTick = frame.getFromTick(row);
      long toTick = frame.getToTick(row);
      if (toTick > tick ? fromTick > tick : fromTick != tick) {
        return false;
      }
      tick = toTick;
    }
    return true;
  }

  /**
   * An earlier run of this edge may have served any write that was sealed before this one began.
   */
  private long combineStamps(long stampNanos, long rowStampNanos) {
    return Math.max(stampNanos, rowStampNanos >= startNanos ? rowStampNanos : Stamps.NONE);
  }

  private void recordSeenRow(DeltaFrame frame, int row, int shard, long toTick) {
    if (toTick >= seenTicks[shard]) {
      seenTicks[shard] = toTick;
      seenEpochs[shard] = frame.getEpoch(row);
      seenWriteCounts[shard] = frame.getWriteCount(row);
    }
  }

  /** Returns whether {@code row} follows a long gap, and would renew the lease. */
  private boolean endsLongGap(DeltaRow row, long stampNanos, long nowNanos) {
    int shard = row.shard();
    return row.fromTick() - receivedTicks[shard] > maxGapMillis
        && stampNanos - stampsNanos[shard] > TimeUnit.MILLISECONDS.toNanos(maxGapMillis)
        && Stamps.isFresh(stampNanos, nowNanos);
  }

  private boolean isInHistory(DeltaRow row) {
    int shard = row.shard();
    return row.toTick() > 0
        && row.incarnation() == incarnations[shard]
        && (row.epoch() == epochs[shard]
            || ShardHistory.contains(chains[shard], new Position(row.getLineage(), row.toTick())));
  }

  private Position getStreamPosition(int shard) {
    return seenTicks[shard] == 0
        ? Position.NONE
        : new Position(
            new Lineage(incarnations[shard], seenEpochs[shard], seenWriteCounts[shard]),
            seenTicks[shard]);
  }
}
