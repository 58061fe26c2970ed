package dev.candor.server.http;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the pipelined requests that one event loop starts in an iteration
 * (journal/read-admission.md). Each of these signs begins a flood:
 *
 * <ul>
 *   <li>{@link #ONSET_COUNT} iterations in a row are long, or one outlasts a long one and {@link
 *       #GROWN_ITERATION_NANOS}. An iteration reads what arrived during the one before, so its
 *       duration is a delay in the sockets.
 *   <li>The input of two connections is overdue ({@link SocketBacklog}). A single one may be a bulk
 *       reader that needs every answer, and is only slowed down.
 * </ul>
 *
 * <p>In a flood, an iteration admits what fits {@link #TARGET_NANOS}, in equal shares for the
 * connections. One that is overdue, or whose misses exceed its share, sheds: its socket is read
 * empty, and its hits count too. A flood ends after a window in which nothing was refused or the
 * loop was mostly idle.
 */
final class ReadAdmission {
  static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long LONG_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final long GROWN_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A pause makes one iteration long, and its backlog one or two more, each shorter. */
  static final int ONSET_COUNT = 4;

  /** One connection's full pipeline, so that a single bulk reader is only slowed down. */
  static final int MIN_LIMIT = HttpOptions.MAX_PIPELINED_REQUESTS;

  /** Without a deep pipeline, a refusal costs nearly as much as an answer. */
  static final int MIN_SHARE = 16;

  /** One connection's misses in its latest iteration, or all its requests while it sheds. */
  static final class Share {
    private long floodIndex = -1;
    private long iterationIndex = -1;
    private int admittedCount;
  }

  private final Executor afterIteration;
  private final LongSupplier clock;
  private final Runnable endTask = this::endIteration;

  /** Runs the end behind the writes that the iteration has queued there in the meantime. */
  private final Runnable postponeTask;

  private long iterationIndex;
  private boolean isIterationOpen;
  private long startNanos;
  private long lastDurationNanos;
  private int longCount;
  private int admittedCount;
  private int connectionCount;
  private int lastConnectionCount = 1;
  private int limit;

  /** Identifies the current flood, or else the next one. */
  private long floodIndex;

  private boolean isFlooded;
  private @Nullable Share overdueShare;
  private long overdueNanos;
  private long windowStartNanos;
  private long windowBusyNanos;
  private boolean hasWindowRefused;

  ReadAdmission(Executor afterIteration, LongSupplier clock) {
    this.afterIteration = afterIteration;
    this.clock = clock;
    postponeTask = () -> afterIteration.execute(endTask);
  }

  /** Records that the input of the connection with {@code share} is overdue. */
  void recordOverdue(Share share, long nowNanos) {
    if (overdueShare != null
        && !share.equals(overdueShare)
        && nowNanos - overdueNanos < SocketBacklog.MAX_WAIT_NANOS) {
      beginFlood(nowNanos);
    }
    overdueShare = share;
    overdueNanos = nowNanos;
    share.floodIndex = isFlooded ? floodIndex : -1;
  }

  boolean isShedding(Share share) {
    return share.floodIndex == floodIndex;
  }

  /** Returns whether a request may start. Without {@code hasCapacity} it may not. */
  boolean tryAdmit(Share share, boolean hasCapacity, long nowNanos) {
    if (!isIterationOpen) {
      openIteration(nowNanos);
    }
    if (share.iterationIndex != iterationIndex) {
      share.iterationIndex = iterationIndex;
      share.admittedCount = 0;
      connectionCount++;
    }
    if (longCount > 0
        && connectionCount > 1
        && admittedCount > MIN_LIMIT
        && nowNanos - startNanos > Math.max(lastDurationNanos, GROWN_ITERATION_NANOS)) {
      beginFlood(nowNanos);
    }
    if (!hasCapacity || (isFlooded && share.admittedCount >= getShareLimit())) {
      share.floodIndex = isFlooded ? floodIndex : -1;
      hasWindowRefused = true;
      return false;
    }
    share.admittedCount++;
    admittedCount++;
    return true;
  }

  private int getShareLimit() {
    return Math.max(MIN_SHARE, limit / Math.max(lastConnectionCount, connectionCount));
  }

  private void beginFlood(long nowNanos) {
    if (!isFlooded) {
      isFlooded = true;
      limit = 4 * MIN_LIMIT;
      startWindow(nowNanos);
    }
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    windowBusyNanos = 0;
    hasWindowRefused = false;
  }

  private void openIteration(long nowNanos) {
    if (nowNanos - startNanos - lastDurationNanos > WINDOW_NANOS) {
      longCount = 0;
    }
    isIterationOpen = true;
    startNanos = nowNanos;
    if (isFlooded && nowNanos - windowStartNanos >= WINDOW_NANOS) {
      isFlooded = hasWindowRefused && 2 * windowBusyNanos >= nowNanos - windowStartNanos;
      floodIndex += isFlooded ? 0 : 1;
      startWindow(nowNanos);
    }
    afterIteration.execute(postponeTask);
  }

  private void endIteration() {
    long endNanos = clock.getAsLong();
    lastDurationNanos = Math.max(1, endNanos - startNanos);
    boolean isLong = lastDurationNanos >= LONG_ITERATION_NANOS && admittedCount > MIN_LIMIT;
    longCount = isLong ? longCount + 1 : 0;
    if (isFlooded) {
      windowBusyNanos += endNanos - Math.max(startNanos, windowStartNanos);
      long fittingCount = admittedCount * TARGET_NANOS / lastDurationNanos;
      limit = Math.clamp((3L * limit + fittingCount) / 4, MIN_LIMIT, Integer.MAX_VALUE);
    } else if (longCount >= ONSET_COUNT) {
      beginFlood(endNanos);
    }
    iterationIndex++;
    isIterationOpen = false;
    lastConnectionCount = connectionCount;
    admittedCount = 0;
    connectionCount = 0;
  }
}
