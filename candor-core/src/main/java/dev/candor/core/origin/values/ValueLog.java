package dev.candor.core.origin.values;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.LogSender;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;

/**
 * The entries that a leader has sent to one edge, until they are acknowledged and for at least 4 s.
 * They show whether a requested version is already in transit, and what a standby may lack.
 */
final class ValueLog {
  private static final long RETENTION_NANOS = Copy.MAX_DELAY_NANOS + 5 * Report.IDLE_INTERVAL_NANOS;

  /**
   * The entries of one append, without their bodies.
   *
   * @param keyHashes the hash code of each entry's key, so that a search reads no other entry
   * @param ends for each entry, the lowest cursor that includes it
   */
  private record Appended(List<Fill> fills, int[] keyHashes, long[] ends, long appendNanos) {
    long getEnd() {
      return ends[ends.length - 1];
    }
  }

  private final LogSender sender;
  private final ArrayDeque<Appended> records = new ArrayDeque<>();
  private long start;

  ValueLog(LogSender sender) {
    this.sender = sender;
  }

  /** Returns whether every entry after {@code cursor} is still known. */
  boolean containsCursor(long cursor) {
    return cursor >= start;
  }

  void append(LogRecord.Kind kind, Position position, List<Fill> fills, long nowNanos) {
    List<Fill> withoutBodies = new ArrayList<>(fills);
    withoutBodies.replaceAll(Fill::omitBody);
    append(kind, position, fills, withoutBodies, nowNanos);
  }

  /**
   * Sends {@code fills}, and retains {@code withoutBodies}, which has {@link Fill#omitBody} of
   * each. Regions share those of a push, because the collector traces each retained object.
   */
  void append(
      LogRecord.Kind kind,
      Position position,
      List<Fill> fills,
      List<Fill> withoutBodies,
      long nowNanos) {
    long[] ends = new long[fills.size()];
    for (int first = 0, next; first < fills.size(); first = next) {
      next =
          first + sender.append(new LogRecord(kind, position, fills.subList(first, fills.size())));
      Arrays.fill(ends, first, next, sender.getState().end());
    }
    if (kind != LogRecord.Kind.SUFFIX && !fills.isEmpty()) {
      int[] keyHashes = new int[fills.size()];
      for (int index = 0; index < keyHashes.length; index++) {
        keyHashes[index] = fills.get(index).key().hashCode();
      }
      records.add(new Appended(withoutBodies, keyHashes, ends, nowNanos));
    }
  }

  /**
   * Visits each entry after {@code cursor} whose key's hash code passes {@code keyHashFilter},
   * without its body, with the lowest cursor that includes it.
   */
  void forEachAfter(long cursor, IntPredicate keyHashFilter, ObjLongConsumer<Fill> visitor) {
    for (Appended record : records.reversed()) {
      if (record.getEnd() <= cursor) {
        return;
      }
      for (int index = 0; index < record.keyHashes.length; index++) {
        if (keyHashFilter.test(record.keyHashes[index]) && record.ends[index] > cursor) {
          visitor.accept(record.fills.get(index), record.ends[index]);
        }
      }
    }
  }

  void removeExpired(long nowNanos) {
    while (!records.isEmpty()
        && records.getFirst().getEnd() <= sender.getCursor()
        && nowNanos - records.getFirst().appendNanos > RETENTION_NANOS) {
      start = records.removeFirst().getEnd();
    }
  }
}
