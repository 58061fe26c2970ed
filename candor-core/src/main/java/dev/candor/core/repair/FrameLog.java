package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.lease.Stamps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The frames that a node has relayed. For each shard their rows are a contiguous suffix of its
 * stream, before which there may be one older row from upstream: the backfill.
 *
 * <p>Rows are appended one at a time, and {@link #sealRows} turns them into frames. That is the
 * frame in which they arrived, unless some of its rows were duplicates or they came in many.
 */
public final class FrameLog {
  /** How far before the requested tick an answer may start. The excess costs revalidations. */
  public static final long SLACK_TICKS = 500;

  /**
   * This many rows a shard are kept whatever their size, so that every child can read a long gap.
   */
  private static final int MIN_ROW_COUNT = 160;

  private static final int MAX_ROW_COUNT = 2_048;

  /** Merging fewer rows costs the sender more time than it saves the receiver. */
  private static final int MIN_MERGE_COUNT = 9;

  /** Bounds the input of one merge, and with it the stall of this thread, to milliseconds. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private static final int BULK_BYTES = 8 << 10;

  private record Backfill(DeltaRow row, long expiryRowCount) {}

  private final int shardCount;
  private final long maxBytes;
  private final ArrayDeque<DeltaFrame> frames = new ArrayDeque<>();
  private final Map<Integer, Backfill> backfillsByShard = new HashMap<>();
  private List<DeltaRow> openRows = new ArrayList<>();

  // By shard: the suffix is the ticks (tailTicks, headTicks], in the frames from firstNumbers on.
  private final long[] tailTicks;
  private final long[] headTicks;
  private final long[] firstNumbers;

  /** By shard, the end of the last row that has many IDs or ticks. */
  private final long[] largeTicks;

  /** The frames ever sealed, which is the number of the next one. */
  private long frameCount;

  private long sealedRowCount;
  private long rowCount;
  private long byteCount;

  /**
   * Creates a log of the shards {@code [firstShard, endShard)}, which exceeds {@code maxBytes} only
   * by its last {@value #MIN_ROW_COUNT} rows a shard.
   */
  public FrameLog(int firstShard, int endShard, long maxBytes) {
    this.maxBytes = maxBytes;
    shardCount = endShard - firstShard;
    tailTicks = new long[endShard];
    headTicks = new long[endShard];
    firstNumbers = new long[endShard];
    largeTicks = new long[endShard];
  }

  /** Returns whether {@code row} fills a long gap. It is sent only on request, and never merged. */
  public static boolean isBulk(DeltaRow row) {
    return row.toTick() - row.fromTick() > 4 * SLACK_TICKS
        && row.getLargeKeySet().getEncodedBytes() > BULK_BYTES;
  }

  /** Returns whether {@code row} advances {@code tick} without starting much earlier. */
  public static boolean continues(DeltaRow row, long tick) {
    return row.fromTick() <= tick
        && tick < row.toTick()
        && tick - row.fromTick() <= SLACK_TICKS + (row.toTick() - tick) / 8;
  }

  /** Returns whether {@code row} may be appended without a {@link #clear}. */
  public boolean continuesHead(DeltaRow row) {
    long headTick = headTicks[row.shard()];
    return headTick == 0 || (row.fromTick() <= headTick && headTick <= row.toTick());
  }

  public void append(DeltaRow row) {
    int shard = row.shard();
    if (row.fromTick() != headTicks[shard]) {
      tailTicks[shard] =
          headTicks[shard] == 0 ? row.fromTick() : Math.min(tailTicks[shard], row.fromTick());
    }
    if (row.isLarge() || row.toTick() - row.fromTick() > SLACK_TICKS) {
      largeTicks[shard] = row.toTick();
    }
    headTicks[shard] = row.toTick();
    openRows.add(row);
  }

  /** Returns the rows since the last {@link #sealRows}, which does not change the list. */
  public List<DeltaRow> getOpenRows() {
    return openRows;
  }

  /**
   * Returns the open rows as frames, and drops old frames.
   *
   * @param isRelay false to keep only the minimum, which suffices for a failover
   */
  public List<DeltaFrame> sealRows(boolean isRelay) {
    List<DeltaFrame> sealed = FrameBuilder.packRows(openRows);
    for (DeltaFrame frame : sealed) {
      frames.add(frame);
      byteCount += frame.estimateHeapBytes();
    }
    frameCount += sealed.size();
    rowCount += openRows.size();
    sealedRowCount += openRows.size();
    // A list that is kept would make the collector scan it for each row that it holds.
    openRows = new ArrayList<>(openRows.size());
    while (frames.size() > sealed.size()
        && rowCount - frames.getFirst().getRowCount()
            >= (long) shardCount
                * (isRelay && byteCount <= maxBytes ? MAX_ROW_COUNT : MIN_ROW_COUNT)) {
      removeOldestFrame();
    }
    if (!backfillsByShard.isEmpty()) {
      backfillsByShard.values().removeIf(backfill -> sealedRowCount > backfill.expiryRowCount);
    }
    return sealed;
  }

  /** Keeps an answer from upstream that starts before the suffix does. */
  public void setBackfill(DeltaRow row) {
    backfillsByShard.put(
        row.shard(), new Backfill(row, sealedRowCount + (long) shardCount * MIN_ROW_COUNT));
  }

  /** Discards the rows of {@code shard}, none of which may be open. */
  public void clear(int shard) {
    headTicks[shard] = 0;
    tailTicks[shard] = 0;
    largeTicks[shard] = 0;
    firstNumbers[shard] = frameCount;
    backfillsByShard.remove(shard);
  }

  public long getHeadTick(int shard) {
    return headTicks[shard];
  }

  public long getRetainedBytes() {
    long retainedBytes = byteCount;
    for (Backfill backfill : backfillsByShard.values()) {
      retainedBytes += backfill.row.frame().estimateHeapBytes();
    }
    return retainedBytes;
  }

  /** Returns whether {@link #readSince} has an answer for {@code tick}. */
  public boolean reaches(int shard, long tick) {
    return isShortGap(shard, tick) || !listRows(shard, tick).isEmpty();
  }

  /** Returns whether the ticks after {@code tick} are a few small rows, for {@link #readFrames}. */
  public boolean isShortGap(int shard, long tick) {
    return tick < headTicks[shard]
        && tick >= Math.max(tailTicks[shard], largeTicks[shard])
        && tick >= headTicks[shard] - SLACK_TICKS;
  }

  /**
   * Returns the sealed rows of the {@linkplain #isShortGap short gaps} after {@code ticksByShard},
   * in which 0 means no gap. A frame that lies inside the gaps is returned as it is.
   */
  public List<DeltaFrame> readFrames(long[] ticksByShard) {
    long[] openTicks = ticksByShard.clone();
    long openCount = Arrays.stream(openTicks).filter(tick -> tick > 0).count();
    List<DeltaRow> rows = new ArrayList<>();
    for (DeltaFrame frame : frames.reversed()) {
      for (int index = frame.getRowCount() - 1; index >= 0 && openCount > 0; index--) {
        int shard = frame.getShard(index);
        if (openTicks[shard] > 0) {
          rows.add(frame.getRow(index));
          if (rows.getLast().fromTick() <= openTicks[shard]) {
            openTicks[shard] = 0;
            openCount--;
          }
        }
      }
      if (openCount == 0) {
        break;
      }
    }
    return FrameBuilder.packRows(rows.reversed());
  }

  /**
   * Returns contiguous rows from at most {@code tick}, merged if they are many, or none if the log
   * does not reach it. They end at the head, with its stamp, unless they are the backfill or take
   * more than {@value #MAX_READ_BYTES} bytes.
   */
  public List<DeltaRow> readSince(int shard, long tick) {
    List<DeltaRow> rows = new ArrayList<>();
    List<DeltaRow> run = new ArrayList<>();
    int readBytes = 0;
    for (DeltaRow row : listRows(shard, tick)) {
      if (readBytes >= MAX_READ_BYTES) {
        break;
      } else if (isBulk(row)) {
        rows.addAll(mergeRun(run));
        rows.add(row);
        run.clear();
      } else {
        run.add(row);
      }
      readBytes += row.estimateWireBytes();
    }
    rows.addAll(mergeRun(run));
    return rows;
  }

  /** Lists the suffix after {@code tick}, or else the backfill, if either continues that tick. */
  private List<DeltaRow> listRows(int shard, long tick) {
    if (tick >= tailTicks[shard] && tick < headTicks[shard]) {
      List<DeltaRow> rows = listSuffix(shard, tick);
      if (!rows.isEmpty() && continues(rows.getFirst(), tick)) {
        return rows;
      }
    }
    Backfill backfill = backfillsByShard.get(shard);
    return backfill != null && continues(backfill.row, tick) ? List.of(backfill.row) : List.of();
  }

  /** Lists the retained rows of {@code shard} that end after {@code tick}. */
  private List<DeltaRow> listSuffix(int shard, long tick) {
    List<DeltaRow> rows = new ArrayList<>();
    for (DeltaRow row : openRows.reversed()) {
      if (row.shard() == shard && row.toTick() > tick) {
        rows.add(row);
      }
    }
    long number = frameCount;
    for (DeltaFrame frame : frames.reversed()) {
      if (--number < firstNumbers[shard]) {
        break;
      }
      for (int index = frame.findEndRow(shard) - 1;
          index >= 0 && frame.getShard(index) == shard;
          index--) {
        if (frame.getToTick(index) <= tick) {
          return rows.reversed();
        }
        rows.add(frame.getRow(index));
        // A row that reaches back to the tick makes the earlier ones redundant.
        if (continues(rows.getLast(), tick)) {
          return rows.reversed();
        }
      }
    }
    return rows.reversed();
  }

  /** A row without ticks adds only its stamp to a merge. */
  private static List<DeltaRow> mergeRun(List<DeltaRow> run) {
    if (run.size() < MIN_MERGE_COUNT) {
      return run;
    }
    List<Delta> deltas = new ArrayList<>();
    long stampNanos = Stamps.NONE;
    for (DeltaRow row : run) {
      stampNanos = Math.max(stampNanos, row.stampNanos());
      if (deltas.isEmpty() || row.toTick() > deltas.getLast().toTick()) {
        deltas.add(row.toDelta());
      }
    }
    return List.of(DeltaRow.of(Delta.merge(deltas).withStamp(stampNanos)));
  }

  private void removeOldestFrame() {
    long number = frameCount - frames.size();
    DeltaFrame oldest = frames.removeFirst();
    rowCount -= oldest.getRowCount();
    byteCount -= oldest.estimateHeapBytes();
    for (int index = 0; index < oldest.getRowCount(); index++) {
      int shard = oldest.getShard(index);
      if (number >= firstNumbers[shard]) {
        tailTicks[shard] = oldest.getToTick(index);
      }
    }
  }
}
