package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaCodec;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded, contiguous suffix of one shard's stream, and one older delta from upstream: the
 * backfill.
 *
 * <p>A relay keeps runs of small deltas in their wire encoding. As objects, a second of the whole
 * stream is 40,000 survivors that every young collection copies (journal/mesh-tuning.md). Their
 * buffers are reused for the same reason.
 */
public final class DeltaLog {
  /** How far before the requested tick an answer may start. The excess costs revalidations. */
  public static final long SLACK_TICKS = 500;

  private static final int SEGMENT_DELTA_COUNT = 32;

  /** This many deltas are kept whatever their size, so that every child can read a long gap. */
  private static final int MIN_DELTA_COUNT = 160;

  private static final int MAX_DELTA_COUNT = 2_048;

  /** Merging fewer deltas costs the sender more time than it saves the receiver. */
  private static final int MIN_MERGE_COUNT = 9;

  /** Bounds the input of one merge, and with it the stall of this thread, to milliseconds. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private static final int BULK_BYTES = 8 << 10;

  /** Consecutive deltas that are removed together: objects, or a buffer of encoded ones. */
  private record Segment(
      long fromTick,
      long toTick,
      int deltaCount,
      int byteCount,
      List<Delta> deltas,
      @Nullable WireWriter buffer) {}

  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final long maxBytes;

  /** The deltas after the last segment. */
  private List<Delta> tail = new ArrayList<>(SEGMENT_DELTA_COUNT);

  private @Nullable WireWriter spareBuffer;
  private int tailBytes;
  private int segmentDeltaCount;
  private long segmentBytes;
  private long headTick;
  private long headStampNanos = Stamps.NONE;
  private @Nullable Delta backfill;
  private int appendCountSinceBackfill;

  /**
   * Creates a log that exceeds {@code maxBytes} only by its last {@value #MIN_DELTA_COUNT} deltas.
   */
  public DeltaLog(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Returns whether {@code delta} fills a long gap. It is sent only on request, and never merged.
   */
  public static boolean isBulk(Delta delta) {
    return delta.toTick() - delta.fromTick() > 4 * SLACK_TICKS
        && delta.keyIds().getEncodedBytes() > BULK_BYTES;
  }

  /**
   * Appends a delta. One that does not continue the head restarts the log.
   *
   * @param isRelay false to keep only the minimum, which suffices for a failover
   */
  public void append(Delta delta, boolean isRelay) {
    if (delta.fromTick() > headTick || delta.toTick() < headTick) {
      clear();
    }
    headStampNanos = Math.max(headStampNanos, delta.stampNanos());
    if (delta.toTick() == headTick) {
      return;
    }
    if (delta.keyIds().isSmall() && delta.toTick() - delta.fromTick() <= SLACK_TICKS) {
      tail.add(delta);
      tailBytes += delta.estimateHeapBytes();
    } else {
      closeTail(isRelay);
      addSegment(
          new Segment(
              delta.fromTick(),
              delta.toTick(),
              1,
              delta.estimateHeapBytes(),
              List.of(delta),
              null));
    }
    headTick = delta.toTick();
    if (tail.size() == SEGMENT_DELTA_COUNT) {
      closeTail(isRelay);
    }
    while (segmentDeltaCount
        > (isRelay && segmentBytes <= maxBytes ? MAX_DELTA_COUNT : MIN_DELTA_COUNT)) {
      Segment oldest = segments.removeFirst();
      segmentDeltaCount -= oldest.deltaCount;
      segmentBytes -= oldest.byteCount;
      spareBuffer = oldest.buffer;
    }
    if (backfill != null && ++appendCountSinceBackfill > MIN_DELTA_COUNT) {
      backfill = null;
    }
  }

  /** Keeps an answer from upstream that starts before this log does. */
  public void setBackfill(Delta delta) {
    backfill = delta;
    appendCountSinceBackfill = 0;
  }

  /** Returns whether {@link #readSince} has an answer for {@code tick}. */
  public boolean reaches(long tick) {
    return isInSuffix(tick) || (backfill != null && continues(backfill, tick));
  }

  /** Returns whether {@code delta} advances {@code tick} without starting much earlier. */
  public static boolean continues(Delta delta, long tick) {
    return continues(delta.fromTick(), delta.toTick(), tick);
  }

  private static boolean continues(long fromTick, long toTick, long tick) {
    return fromTick <= tick
        && tick < toTick
        && tick - fromTick <= SLACK_TICKS + (toTick - tick) / 8;
  }

  /**
   * Returns contiguous deltas from at most {@code tick}, or none if the log does not reach it. They
   * end at the head, with its stamp, unless they are the backfill or take more than {@value
   * #MAX_READ_BYTES} bytes.
   */
  public List<Delta> readSince(long tick) {
    if (!isInSuffix(tick)) {
      return backfill != null && continues(backfill, tick) ? List.of(backfill) : List.of();
    }
    List<Delta> deltas = new ArrayList<>();
    List<Delta> run = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<Delta> iterator = streamSince(tick).iterator();
        iterator.hasNext() && byteCount < MAX_READ_BYTES; ) {
      Delta stored = iterator.next();
      Delta delta = stored.toTick() == headTick ? stored.withStamp(headStampNanos) : stored;
      if (isBulk(delta)) {
        deltas.addAll(mergeRun(run));
        deltas.add(delta);
        run.clear();
      } else {
        run.add(delta);
      }
      byteCount += delta.keyIds().getEncodedBytes();
    }
    deltas.addAll(mergeRun(run));
    return deltas;
  }

  public long getHeadTick() {
    return headTick;
  }

  public long getRetainedBytes() {
    return segmentBytes + tailBytes + (backfill == null ? 0 : backfill.estimateHeapBytes());
  }

  public void clear() {
    segments.clear();
    segmentDeltaCount = 0;
    segmentBytes = 0;
    tail.clear();
    tailBytes = 0;
    headTick = 0;
    headStampNanos = Stamps.NONE;
    backfill = null;
  }

  private static List<Delta> mergeRun(List<Delta> run) {
    return run.size() < MIN_MERGE_COUNT ? run : List.of(Delta.merge(run));
  }

  private boolean isInSuffix(long tick) {
    for (Segment segment : segments) {
      if (segment.toTick > tick) {
        return segment.deltaCount == 1
            ? continues(segment.fromTick, segment.toTick, tick)
            : segment.fromTick <= tick;
      }
    }
    return !tail.isEmpty() && tail.getFirst().fromTick() <= tick && tick < headTick;
  }

  private Stream<Delta> streamSince(long tick) {
    return Stream.concat(
            segments.stream()
                .filter(segment -> segment.toTick > tick)
                .map(
                    segment ->
                        segment.buffer == null ? segment.deltas : decodeDeltas(segment.buffer)),
            Stream.of(tail))
        .flatMap(List::stream)
        .filter(delta -> delta.toTick() > tick);
  }

  private void closeTail(boolean isRelay) {
    if (tail.isEmpty()) {
      return;
    }
    long fromTick = tail.getFirst().fromTick();
    if (isRelay) {
      WireWriter buffer = spareBuffer == null ? new WireWriter() : spareBuffer;
      spareBuffer = null;
      buffer.clear();
      DeltaCodec.encode(tail, buffer);
      addSegment(new Segment(fromTick, headTick, tail.size(), buffer.size(), List.of(), buffer));
    } else {
      addSegment(new Segment(fromTick, headTick, tail.size(), tailBytes, tail, null));
    }
    tail = new ArrayList<>(SEGMENT_DELTA_COUNT);
    tailBytes = 0;
  }

  private void addSegment(Segment segment) {
    segments.add(segment);
    segmentDeltaCount += segment.deltaCount;
    segmentBytes += segment.byteCount;
  }

  private static List<Delta> decodeDeltas(WireWriter buffer) {
    return DeltaCodec.decode(new WireReader(buffer.getBuffer(), 0, buffer.size()));
  }
}
