package dev.candor.core.status;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Counts the reads of the last {@link #WINDOW_SECONDS} at one edge, since it has had all leases. A
 * lapsed lease is reported as such, and its refusals must not outlast it.
 *
 * <p>The stream's thread calls {@link #advance}; the other methods are thread-safe.
 */
public final class ReadWindow {
  public static final int WINDOW_SECONDS = 5;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(WINDOW_SECONDS);
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Totals(ReadCounts counts, long timeNanos) {}

  private final Deque<Totals> history = new ArrayDeque<>();
  private volatile Supplier<ReadCounts> source = () -> ReadCounts.NONE;
  private volatile ReadCounts start = ReadCounts.NONE;

  /** Whether {@link #start} is from a time with all leases. */
  private volatile boolean hasStart;

  void setSource(Supplier<ReadCounts> totalsSource) {
    source = totalsSource;
  }

  void advance(EdgeSample sample, long nowNanos) {
    boolean hasLeases = sample.lapsedShards().isEmpty();
    history.removeIf(totals -> !hasLeases || nowNanos - totals.timeNanos > WINDOW_NANOS);
    if (hasLeases) {
      if (history.isEmpty() || nowNanos - history.getLast().timeNanos >= STEP_NANOS) {
        history.add(new Totals(source.get(), nowNanos));
      }
      start = history.getFirst().counts;
    }
    hasStart = hasLeases;
  }

  ReadCounts countReads(EdgeSample sample) {
    return hasStart && sample.lapsedShards().isEmpty()
        ? source.get().subtract(start, sample.name())
        : ReadCounts.NONE;
  }
}
