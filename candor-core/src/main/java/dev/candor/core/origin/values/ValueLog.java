package dev.candor.core.origin.values;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.LogSender;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The entries that a leader has sent to one edge, until they are acknowledged and for at least 4 s.
 * They show whether a requested version is already in transit, and what a standby may lack.
 */
final class ValueLog {
  private static final long RETENTION_NANOS = Copy.MAX_DELAY_NANOS + 5 * Report.IDLE_INTERVAL_NANOS;

  /** The entries of a record. Cursors from {@code end} include it. */
  private record Appended(List<Fill> fills, long end, long appendNanos) {}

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
    for (int first = 0, next; first < fills.size(); first = next) {
      next =
          first + sender.append(new LogRecord(kind, position, fills.subList(first, fills.size())));
      if (kind != LogRecord.Kind.SUFFIX) {
        List<Fill> appended = new ArrayList<>(fills.subList(first, next));
        appended.replaceAll(Fill::omitBody);
        records.add(new Appended(appended, sender.getState().end(), nowNanos));
      }
    }
  }

  /**
   * Visits each entry after {@code cursor}, without its body, with the lowest cursor that includes
   * it.
   */
  void forEachAfter(long cursor, ObjLongConsumer<Fill> visitor) {
    for (Appended record : records.reversed()) {
      if (record.end <= cursor) {
        return;
      }
      record.fills.forEach(fill -> visitor.accept(fill, record.end));
    }
  }

  void removeExpired(long nowNanos) {
    while (!records.isEmpty()
        && records.getFirst().end <= sender.getCursor()
        && nowNanos - records.getFirst().appendNanos > RETENTION_NANOS) {
      start = records.removeFirst().end;
    }
  }
}
