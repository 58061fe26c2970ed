package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaCodec;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A queue of deltas that keeps runs of small ones in their wire encoding. As objects, a second of
 * the whole stream is 40,000 survivors that every young collection copies (journal/mesh-tuning.md).
 * Their buffers are reused for the same reason. Stamps are rounded down, as on the wire.
 */
final class DeltaLog {
  private static final int SEGMENT_DELTA_COUNT = 32;

  /** Consecutive deltas that are removed together. */
  private record Segment(
      long fromTick,
      long toTick,
      int deltaCount,
      int heapBytes,
      Supplier<List<Delta>> deltas,
      @Nullable WireWriter buffer) {}

  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final boolean encodesDeltas;

  /** The deltas after the last segment. */
  private WireWriter tail = new WireWriter();

  private @Nullable WireWriter spareBuffer;
  private int tailDeltaCount;
  private long tailFromTick;
  private long tailToTick;
  private int segmentDeltaCount;
  private long segmentBytes;

  DeltaLog(boolean encodesDeltas) {
    this.encodesDeltas = encodesDeltas;
  }

  void add(Delta delta) {
    if (!encodesDeltas
        || !delta.keyIds().isSmall()
        || delta.toTick() - delta.fromTick() > DeltaHistory.SLACK_TICKS) {
      closeTail();
      addSegment(
          new Segment(
              delta.fromTick(),
              delta.toTick(),
              1,
              delta.estimateHeapBytes(),
              () -> List.of(delta),
              null));
      return;
    }
    tailFromTick = tailDeltaCount == 0 ? delta.fromTick() : tailFromTick;
    tailToTick = delta.toTick();
    DeltaCodec.encode(List.of(delta), tail);
    if (++tailDeltaCount == SEGMENT_DELTA_COUNT) {
      closeTail();
    }
  }

  int size() {
    return segmentDeltaCount + tailDeltaCount;
  }

  long getRetainedBytes() {
    return segmentBytes + tail.size();
  }

  /**
   * Returns the start of the first delta that ends after {@code tick}, or {@code Long.MAX_VALUE},
   * without decoding. An encoded delta is short, and counts as starting no earlier than {@code
   * tick}.
   */
  long findStartTick(long tick) {
    for (Segment segment : segments) {
      if (segment.toTick > tick) {
        return segment.deltaCount == 1 ? segment.fromTick : Math.max(segment.fromTick, tick);
      }
    }
    return tailDeltaCount > 0 && tailToTick > tick ? Math.max(tailFromTick, tick) : Long.MAX_VALUE;
  }

  /** Removes the oldest segment if it ends before {@code tick}, and returns whether it did. */
  boolean removeSegmentBefore(long tick) {
    if (segments.isEmpty() || segments.getFirst().toTick >= tick) {
      return false;
    }
    removeSegment();
    return true;
  }

  /**
   * Removes segments with at least {@code deltaCount} deltas; the result decodes them until the
   * next {@link #add}.
   */
  Supplier<List<Delta>> removeOldest(int deltaCount) {
    List<Segment> removed = new ArrayList<>();
    int remainingCount = Math.max(0, segmentDeltaCount - deltaCount);
    while (segmentDeltaCount > remainingCount) {
      removed.add(removeSegment());
    }
    return () -> removed.stream().flatMap(segment -> segment.deltas.get().stream()).toList();
  }

  /** Returns the deltas that end after {@code tick}, oldest first, decoding them on demand. */
  Stream<Delta> streamSince(long tick) {
    Supplier<List<Delta>> tailDeltas = () -> decodeDeltas(tail);
    return Stream.concat(
            segments.stream().filter(segment -> segment.toTick > tick).map(Segment::deltas),
            Stream.of(tailDeltas))
        .flatMap(deltas -> deltas.get().stream())
        .filter(delta -> delta.toTick() > tick);
  }

  void clear() {
    segments.clear();
    segmentDeltaCount = 0;
    segmentBytes = 0;
    tail.clear();
    tailDeltaCount = 0;
  }

  private void closeTail() {
    if (tailDeltaCount > 0) {
      WireWriter buffer = tail;
      addSegment(
          new Segment(
              tailFromTick,
              tailToTick,
              tailDeltaCount,
              buffer.size(),
              () -> decodeDeltas(buffer),
              buffer));
      tail = spareBuffer == null ? new WireWriter(buffer.size() * 9 / 8) : spareBuffer;
      spareBuffer = null;
      tail.clear();
      tailDeltaCount = 0;
    }
  }

  private void addSegment(Segment segment) {
    segments.add(segment);
    segmentDeltaCount += segment.deltaCount;
    segmentBytes += segment.heapBytes;
  }

  private Segment removeSegment() {
    Segment segment = segments.removeFirst();
    segmentDeltaCount -= segment.deltaCount;
    segmentBytes -= segment.heapBytes;
    spareBuffer = segment.buffer;
    return segment;
  }

  private static List<Delta> decodeDeltas(WireWriter buffer) {
    List<Delta> deltas = new ArrayList<>();
    WireReader reader = new WireReader(buffer.getBuffer(), 0, buffer.size());
    while (reader.getRemainingBytes() > 0) {
      deltas.addAll(DeltaCodec.decode(reader));
    }
    return deltas;
  }
}
