package dev.candor.server.http;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the misses that one event loop starts in an iteration (journal/read-admission.md).
 *
 * <p>An iteration reads what arrived during the one before, so its duration is the delay in the
 * sockets. After {@link #ONSET_COUNT} long iterations in a row, each admits what fits {@link
 * #TARGET_NANOS}, in equal shares for the connections. The limit ends with the first iteration that
 * refuses nothing. The time that a read waits for the network is no input, so a slow shard or peer
 * causes no refusal here.
 */
final class ReadAdmission {
  static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long LONG_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A pause makes one iteration long, and its backlog one or two more. */
  static final int ONSET_COUNT = 4;

  /** One connection's full pipeline, so that a single bulk reader is only slowed down. */
  static final int MIN_LIMIT = HttpOptions.MAX_PIPELINED_REQUESTS;

  /** Without a deep pipeline, a refusal costs nearly as much as an answer. */
  static final int MIN_SHARE = 16;

  /** One connection's misses in its latest iteration. */
  static final class Share {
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
  private long endNanos;
  private int longCount;
  private int admittedCount;
  private int connectionCount;
  private boolean hasRefused;
  private boolean isLimiting;
  private int limit = MIN_LIMIT;
  private int shareLimit = MIN_LIMIT;

  ReadAdmission(Executor afterIteration, LongSupplier clock) {
    this.afterIteration = afterIteration;
    this.clock = clock;
    postponeTask = () -> afterIteration.execute(endTask);
    endNanos = clock.getAsLong();
  }

  boolean tryAdmit(Share share, long nowNanos) {
    if (!isIterationOpen) {
      openIteration(nowNanos);
    }
    if (share.iterationIndex != iterationIndex) {
      share.iterationIndex = iterationIndex;
      share.admittedCount = 0;
      connectionCount++;
    }
    if (isLimiting && share.admittedCount >= shareLimit) {
      hasRefused = true;
      return false;
    }
    share.admittedCount++;
    admittedCount++;
    return true;
  }

  private void openIteration(long nowNanos) {
    isIterationOpen = true;
    startNanos = nowNanos;
    if (nowNanos - endNanos > IDLE_NANOS) {
      isLimiting = false;
      longCount = 0;
    }
    afterIteration.execute(postponeTask);
  }

  private void endIteration() {
    endNanos = clock.getAsLong();
    long durationNanos = Math.max(1, endNanos - startNanos);
    boolean isLong = durationNanos >= LONG_ITERATION_NANOS && admittedCount > MIN_LIMIT;
    longCount = isLong ? longCount + 1 : 0;
    isLimiting = isLimiting ? hasRefused : longCount >= ONSET_COUNT;
    if (isLimiting) {
      long fittingCount = admittedCount * TARGET_NANOS / durationNanos;
      limit = Math.clamp((3L * limit + fittingCount) / 4, MIN_LIMIT, Integer.MAX_VALUE);
      shareLimit = Math.max(MIN_SHARE, limit / connectionCount);
    }
    iterationIndex++;
    isIterationOpen = false;
    admittedCount = 0;
    connectionCount = 0;
    hasRefused = false;
  }
}
