package dev.candor.core.repair;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a node has relayed. For each shard their rows are a contiguous suffix of its
 * stream, before which there may be contiguous older rows from upstream: the backfill.
 *
 * <p>A frame is appended as it arrived. If some of its rows were duplicates, or the rows came in
 * many frames, they are appended one at a time and stay open until they are packed into one.
 */
public final class FrameLog {
  /** How far before the requested tick an answer may start. The excess costs revalidations. */
  public static final long SLACK_TICKS = 500;

  /**
   * After a bulk row, this many rows a shard are kept whatever their size, so that every child can
   * read a long gap.
   */
  private static final int MIN_ROW_COUNT = 160;

  /** The span of those rows at the default tick, for which a full log keeps any other rows. */
  private static final long MIN_RETAINED_TICKS = 1_600;

  private static final int MAX_ROW_COUNT = 2_048;

  /** Merging fewer rows costs the sender more time than it saves the receiver. */
  private static final int MIN_MERGE_COUNT = 9;

  /** Bounds the input of one merge, and with it the stall of this thread, to milliseconds. */
  private static final int MAX_READ_BYTES = 256 << 10;

  /**
   * The IDs of one shard in 150 ms of a storm. Dense IDs take few bytes, so bytes alone do not
   * bound the time of a merge.
   */
  private static final int MAX_OPEN_MERGE_ID_COUNT = 8_192;

  private static final int BULK_BYTES = 8 << 10;

  private static final int ROW_BITS = Integer.numberOfTrailingZeros(DeltaFrame.MAX_ROW_COUNT);
  private static final long NO_ADDRESS = -1;

  /**
   * A row's address is {@code number of its frame << ROW_BITS | index}.
   *
   * @param previousAddresses by row, the address of the previous row of its shard
   */
  private record Entry(DeltaFrame frame, long[] previousAddresses) {}

  /** A row of over {@link #SLACK_TICKS}, which alone has the ticks after {@code previousTick}. */
  private record LongRow(long fromTick, long previousTick, long toTick) {}

  /** {@code startRowCount} is the {@link #sealedRowCount} when the last of the rows was added. */
  private record Backfill(List<DeltaRow> rows, long startRowCount) {}

  private final int shardCount;

  private final Map<Integer, ArrayDeque<LongRow>> longRowsByShard = new HashMap<>();
  private final Map<Integer, Backfill> backfillsByShard = new HashMap<>();
  private final List<DeltaRow> openRows = new ArrayList<>();

  /** A ring of the frames {@code [firstNumber, frameCount)}, whose length is a power of two. */
  private @Nullable Entry[] entries = new Entry[256];

  private long firstNumber;
  private long maxBytes;

  // By shard: the suffix is the ticks (tailTicks, headTicks], in the frames from firstNumbers on.
  private final long[] tailTicks;
  private final long[] headTicks;
  private final long[] firstNumbers;
  private final long[] lastAddresses;

  /** By shard, the end of the last {@linkplain #isBulk bulk} row. */
  private final long[] bulkRowTicks;

  /** By shard, the end of the last row that has many IDs or ticks. */
  private final long[] largeTicks;

  /** The frames ever sealed, which is the number of the next one. */
  private long frameCount;

  /** The first frame that {@link #sealRows} has not returned. */
  private long unsentNumber;

  private int unsentRowCount;
  private boolean hasUnsentBulkRow;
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
    lastAddresses = new long[endShard];
    Arrays.fill(lastAddresses, NO_ADDRESS);
    bulkRowTicks = new long[endShard];
    largeTicks = new long[endShard];
  }

  public void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code row} fills a long gap. It is sent only on request, and never merged. */
  public static boolean isBulk(DeltaRow row) {
    return row.toTick() - row.fromTick() > 4 * SLACK_TICKS
        && row.getLargeKeySetBytes() > BULK_BYTES;
  }

  /** Returns whether {@code row} advances {@code tick} without starting much earlier. */
  public static boolean continues(DeltaRow row, long tick) {
    return continues(row.fromTick(), row.toTick(), tick);
  }

  private static boolean continues(long fromTick, long toTick, long tick) {
    return fromTick <= tick
        && tick < toTick
        && tick - fromTick <= SLACK_TICKS + (toTick - tick) / 8;
  }

  /** Returns whether {@code row} may be appended without a {@link #clear}. */
  public boolean continuesHead(DeltaRow row) {
    long headTick = headTicks[row.shard()];
    return headTick == 0 || (row.fromTick() <= headTick && headTick <= row.toTick());
  }

  public void append(DeltaRow row) {
    recordRow(row.frame(), row.index());
    openRows.add(row);
  }

  /** Appends a frame whose rows all {@linkplain #continuesHead continue the heads}. */
  public void appendFrame(DeltaFrame frame) {
    packOpenRows();
    for (int index = 0; index < frame.getRowCount(); index++) {
      recordRow(frame, index);
    }
    addFrame(frame);
  }

  /**
   * Replaces the open rows of each shard that has a large one by their merge, unless they span more
   * than {@link #SLACK_TICKS} or have more than {@value #MAX_OPEN_MERGE_ID_COUNT} IDs.
   */
  public void mergeOpenRows() {
    Map<Integer, List<DeltaRow>> rowsByShard =
        openRows.stream().collect(Collectors.groupingBy(DeltaRow::shard));
    openRows.clear();
    for (List<DeltaRow> rows : rowsByShard.values()) {
      long toTick = rows.getLast().toTick();
      boolean isMerged =
          rows.size() > 1
              && rows.stream().anyMatch(DeltaRow::isLarge)
              && rows.stream().mapToLong(DeltaRow::getIdCount).sum() <= MAX_OPEN_MERGE_ID_COUNT
              && rows.stream().allMatch(row -> toTick - row.fromTick() <= SLACK_TICKS);
      openRows.addAll(isMerged ? List.of(DeltaRow.merge(rows)) : rows);
    }
  }

  /** Returns the number of rows since the last {@link #sealRows}. */
  public int getUnsentRowCount() {
    return unsentRowCount;
  }

  /** Returns whether one of those rows is {@linkplain #isBulk bulk}. */
  public boolean hasUnsentBulkRow() {
    return hasUnsentBulkRow;
  }

  /** Returns whether one of those rows is of {@code shard}. */
  public boolean hasUnsentRow(int shard) {
    return lastAddresses[shard] >> ROW_BITS >= unsentNumber
        || (!openRows.isEmpty() && openRows.stream().anyMatch(row -> row.shard() == shard));
  }

  /**
   * Returns the rows since the last call as frames, and drops old frames.
   *
   * @param isRelay false to keep only the minimum, which suffices for a failover
   */
  public List<DeltaFrame> sealRows(boolean isRelay) {
    packOpenRows();
    List<DeltaFrame> sealed = new ArrayList<>((int) (frameCount - unsentNumber));
    for (; unsentNumber < frameCount; unsentNumber++) {
      sealed.add(getEntry(unsentNumber).frame);
    }
    unsentRowCount = 0;
    hasUnsentBulkRow = false;
    while (frameCount - firstNumber > sealed.size()
        && isExpired(getEntry(firstNumber).frame, isRelay)) {
      removeOldestFrame();
    }
    if (!backfillsByShard.isEmpty()) {
      long lifetimeRowCount = (long) shardCount * (isRelay ? MAX_ROW_COUNT : MIN_ROW_COUNT);
      backfillsByShard
          .values()
          .removeIf(backfill -> sealedRowCount - backfill.startRowCount > lifetimeRowCount);
    }
    return sealed;
  }

  /**
   * Keeps an answer from upstream that starts before the suffix does. It replaces a backfill that
   * it does not continue.
   */
  public void addBackfill(DeltaRow row) {
    Backfill previous = backfillsByShard.get(row.shard());
    List<DeltaRow> rows =
        previous != null && continues(row, previous.rows.getLast().toTick())
            ? previous.rows
            : new ArrayList<>();
    rows.add(row);
    backfillsByShard.put(row.shard(), new Backfill(rows, sealedRowCount));
  }

  /** Discards the rows of {@code shard}, none of which may be unsent. */
  public void clear(int shard) {
    headTicks[shard] = 0;
    tailTicks[shard] = 0;
    bulkRowTicks[shard] = 0;
    largeTicks[shard] = 0;
    firstNumbers[shard] = frameCount;
    lastAddresses[shard] = NO_ADDRESS;
    longRowsByShard.remove(shard);
    backfillsByShard.remove(shard);
  }

  /** Makes the empty suffix of a cleared shard end at {@code tick}. */
  public void startAt(int shard, long tick) {
    headTicks[shard] = tick;
    tailTicks[shard] = tick;
  }

  public long getHeadTick(int shard) {
    return headTicks[shard];
  }

  /** Stores the head of each shard in {@code ticksByShard}. */
  public void copyHeadTicks(long[] ticksByShard) {
    System.arraycopy(headTicks, 0, ticksByShard, 0, headTicks.length);
  }

  public long getRetainedBytes() {
    long retainedBytes = byteCount;
    for (Backfill backfill : backfillsByShard.values()) {
      retainedBytes +=
          backfill.rows.stream().mapToLong(row -> row.frame().estimateHeapBytes()).sum();
    }
    return retainedBytes;
  }

  /** Returns whether {@link #readSince} has an answer for {@code tick}. It reads no frame. */
  public boolean reaches(int shard, long tick) {
    Backfill backfill = backfillsByShard.get(shard);
    return isInSuffix(shard, tick)
        || (backfill != null && backfill.rows.stream().anyMatch(row -> continues(row, tick)));
  }

  /**
   * Returns whether the ticks after {@code tick} are a few small rows, which a merge would hardly
   * shrink.
   */
  public boolean isShortGap(int shard, long tick) {
    return tick < headTicks[shard]
        && tick >= Math.max(tailTicks[shard], largeTicks[shard])
        && tick >= headTicks[shard] - SLACK_TICKS;
  }

  /** Returns whether {@link #readFrames} has the ticks after {@code tick}. */
  public boolean hasFramesSince(int shard, long tick) {
    return tick >= bulkRowTicks[shard] && isInSuffix(shard, tick);
  }

  /**
   * Returns the sealed rows after {@code ticksByShard}, in which 0 means none, and advances those
   * ticks to the end of the result. That ends with the frame that exceeds {@code maxBytes}. A frame
   * that lies inside the gaps is returned as it is.
   */
  public List<DeltaFrame> readFrames(long[] ticksByShard, int maxBytes) {
    long[] firstAddresses = new long[ticksByShard.length];
    long number = frameCount;
    for (int shard = 0; shard < ticksByShard.length; shard++) {
      firstAddresses[shard] =
          ticksByShard[shard] > 0 ? findFirstAddress(shard, ticksByShard[shard]) : Long.MAX_VALUE;
      number = Math.min(number, firstAddresses[shard] >> ROW_BITS);
    }
    List<DeltaFrame> frames = new ArrayList<>();
    List<DeltaRow> looseRows = new ArrayList<>();
    for (long byteCount = 0; number < frameCount && byteCount < maxBytes; number++) {
      DeltaFrame frame = getEntry(number).frame;
      BitSet indexes = new BitSet(frame.getRowCount());
      for (int index = 0; index < frame.getRowCount(); index++) {
        int shard = frame.getShard(index);
        if ((number << ROW_BITS | index) >= firstAddresses[shard]) {
          indexes.set(index);
          ticksByShard[shard] = Math.max(ticksByShard[shard], frame.getToTick(index));
        }
      }
      if (indexes.cardinality() == frame.getRowCount()) {
        frames.addAll(FrameBuilder.packRows(looseRows));
        looseRows.clear();
        frames.add(frame);
        byteCount += frame.estimateWireBytes();
        continue;
      }
      for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
        looseRows.add(frame.getRow(index));
        byteCount += looseRows.getLast().estimateWireBytes();
      }
    }
    frames.addAll(FrameBuilder.packRows(looseRows));
    return frames;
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
    if (isInSuffix(shard, tick)) {
      List<DeltaRow> rows = listSuffix(shard, tick);
      if (!rows.isEmpty() && continues(rows.getFirst(), tick)) {
        return rows;
      }
    }
    Backfill backfill = backfillsByShard.get(shard);
    return backfill == null
        ? List.of()
        : backfill.rows.stream().dropWhile(row -> !continues(row, tick)).toList();
  }

  /** Lists the retained rows of {@code shard} that end after {@code tick}. */
  private List<DeltaRow> listSuffix(int shard, long tick) {
    List<DeltaRow> rows = new ArrayList<>();
    for (DeltaRow row : openRows.reversed()) {
      if (row.shard() == shard && row.toTick() > tick) {
        rows.add(row);
      }
    }
    long firstAddress = findFirstAddress(shard, tick);
    for (long address = lastAddresses[shard];
        address >= firstAddress;
        address = getPreviousAddress(address)) {
      rows.add(getEntry(address >> ROW_BITS).frame.getRow(getIndex(address)));
    }
    return rows.reversed();
  }

  /**
   * Returns the address of the last sealed row that continues {@code tick}, or else of the oldest
   * one after that tick, or else {@link Long#MAX_VALUE}.
   */
  private long findFirstAddress(int shard, long tick) {
    long firstAddress = Long.MAX_VALUE;
    for (long address = lastAddresses[shard];
        address >> ROW_BITS >= firstNumber;
        address = getPreviousAddress(address)) {
      DeltaFrame frame = getEntry(address >> ROW_BITS).frame;
      long toTick = frame.getToTick(getIndex(address));
      if (toTick <= tick) {
        break;
      }
      firstAddress = address;
      if (continues(frame.getFromTick(getIndex(address)), toTick, tick)) {
        break;
      }
    }
    return firstAddress;
  }

  private boolean isInSuffix(int shard, long tick) {
    if (tick < tailTicks[shard] || tick >= headTicks[shard]) {
      return false;
    }
    ArrayDeque<LongRow> longRows = longRowsByShard.get(shard);
    return longRows == null
        || longRows.stream().noneMatch(row -> row.previousTick <= tick && tick < row.toTick)
        || longRows.stream().anyMatch(row -> continues(row.fromTick, row.toTick, tick));
  }

  private static List<DeltaRow> mergeRun(List<DeltaRow> run) {
    return run.size() < MIN_MERGE_COUNT ? run : List.of(DeltaRow.merge(run));
  }

  private static int getIndex(long address) {
    return (int) address & ((1 << ROW_BITS) - 1);
  }

  private long getPreviousAddress(long address) {
    return getEntry(address >> ROW_BITS).previousAddresses[getIndex(address)];
  }

  private Entry getEntry(long number) {
    return Objects.requireNonNull(entries[(int) number & (entries.length - 1)]);
  }

  private void recordRow(DeltaFrame frame, int index) {
    int shard = frame.getShard(index);
    long fromTick = frame.getFromTick(index);
    long toTick = frame.getToTick(index);
    if (fromTick != headTicks[shard]) {
      tailTicks[shard] = headTicks[shard] == 0 ? fromTick : Math.min(tailTicks[shard], fromTick);
    }

    if (frame.isLarge(index)) {
      largeTicks[shard] = toTick;
    }
    if (toTick - fromTick > SLACK_TICKS) {
      largeTicks[shard] = toTick;
      recordLongRow(frame.getRow(index));
    }
    headTicks[shard] = toTick;
    unsentRowCount++;
  }

  private void recordLongRow(DeltaRow row) {
    int shard = row.shard();
    if (isBulk(row)) {
      bulkRowTicks[shard] = row.toTick();
      hasUnsentBulkRow = true;
    }
    ArrayDeque<LongRow> longRows = longRowsByShard.computeIfAbsent(shard, _ -> new ArrayDeque<>());
    longRows.removeIf(old -> old.toTick <= tailTicks[shard]);
    longRows.add(new LongRow(row.fromTick(), headTicks[shard], row.toTick()));
  }

  private void packOpenRows() {
    if (!openRows.isEmpty()) {
      // A frame has a fixed cost at each edge below, so a gateway joins those of its aggregators.
      FrameBuilder.packRows(openRows, shardCount).forEach(this::addFrame);
      openRows.clear();
    }
  }

  private void addFrame(DeltaFrame frame) {
    if (frameCount - firstNumber == entries.length) {
      @Nullable Entry[] larger = new Entry[2 * entries.length];
      for (long number = firstNumber; number < frameCount; number++) {
        larger[(int) number & (larger.length - 1)] = getEntry(number);
      }
      entries = larger;
    }
    long[] previousAddresses = new long[frame.getRowCount()];
    for (int index = 0; index < previousAddresses.length; index++) {
      int shard = frame.getShard(index);
      previousAddresses[index] = lastAddresses[shard];
      lastAddresses[shard] = frameCount << ROW_BITS | index;
    }
    entries[(int) frameCount++ & (entries.length - 1)] = new Entry(frame, previousAddresses);
    rowCount += frame.getRowCount();
    sealedRowCount += frame.getRowCount();
    byteCount += frame.estimateHeapBytes() + (long) Long.BYTES * frame.getRowCount();
  }

  private boolean isExpired(DeltaFrame oldest, boolean isRelay) {
    boolean isFull = byteCount > maxBytes;
    if (rowCount - oldest.getRowCount()
        >= (long) shardCount * (isRelay && !isFull ? MAX_ROW_COUNT : MIN_ROW_COUNT)) {
      return true;
    }
    // Merged rows have many ticks each, so their count alone would not bound a long storm.
    return isFull
        && headTicks[oldest.getShard(0)] - oldest.getToTick(0) > MIN_RETAINED_TICKS
        && followsAllBulkRows(oldest);
  }

  private boolean followsAllBulkRows(DeltaFrame frame) {
    for (int index = 0; index < frame.getRowCount(); index++) {
      if (frame.getToTick(index) <= bulkRowTicks[frame.getShard(index)]) {
        return false;
      }
    }
    return true;
  }

  private void removeOldestFrame() {
    long number = firstNumber++;
    DeltaFrame oldest = getEntry(number).frame;
    entries[(int) number & (entries.length - 1)] = null;
    rowCount -= oldest.getRowCount();
    byteCount -= oldest.estimateHeapBytes() + (long) Long.BYTES * oldest.getRowCount();
    for (int index = 0; index < oldest.getRowCount(); index++) {
      int shard = oldest.getShard(index);
      if (number >= firstNumbers[shard]) {
        tailTicks[shard] = oldest.getToTick(index);
      }
    }
  }
}
