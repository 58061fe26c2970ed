package dev.candor.server.edge;

import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Hands the reads that the {@link ReadLimiter} admits to the read thread, in batches, and times
 * them.
 */
final class ReadQueue {
  /** For the way to the read thread and back. Hits wait in the same event loops. */
  private static final long MAX_LOCAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Beyond the round trip to the read's farthest shard. */
  private static final long MAX_REMOTE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The edge's read rule. */
  interface Backend {
    /** Runs on the read thread, as does {@code callback}. */
    void startRead(ReadRequest request, Consumer<ReadResult> callback);

    int getShard(String key);

    /** Returns an estimate from any thread. */
    long getRoundTripNanos(int shard);
  }

  private final Executor thread;
  private final LongSupplier clock;
  private final Backend backend;
  private final ReadLimiter limiter = new ReadLimiter();
  private final Runnable drainTask = this::drainBatch;
  private List<Read> batch = new ArrayList<>();

  ReadQueue(Executor thread, LongSupplier clock, Backend backend) {
    this.thread = thread;
    this.clock = clock;
    this.backend = backend;
  }

  /** Queues or refuses a read, and runs {@code callback} once on {@code executor}. Thread-safe. */
  void submit(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
    if (!limiter.tryAcquire(request.keys().size(), clock.getAsLong())) {
      executor.execute(() -> callback.accept(createRefusal(request, ReadResult.Cause.OVERLOADED)));
    } else if (addRead(new Read(request, executor, callback))) {
      thread.execute(drainTask);
    }
  }

  /** Returns whether {@code read} begins a batch. */
  private synchronized boolean addRead(Read read) {
    batch.add(read);
    return batch.size() == 1;
  }

  private synchronized List<Read> takeBatch() {
    List<Read> reads = batch;
    batch = new ArrayList<>();
    return reads;
  }

  private void drainBatch() {
    takeBatch().forEach(Read::start);
  }

  private ReadResult createRefusal(ReadRequest request, ReadResult.Cause cause) {
    return new ReadResult.Refused(cause, backend.getShard(request.keys().getFirst()));
  }

  private final class Read implements Consumer<ReadResult> {
    private final ReadRequest request;
    private final Executor executor;
    private final Consumer<ReadResult> callback;
    private final long submittedNanos = clock.getAsLong();
    private long startedNanos;
    private boolean isAnswered;

    Read(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
      this.request = request;
      this.executor = executor;
      this.callback = callback;
    }

    void start() {
      startedNanos = clock.getAsLong();
      try {
        backend.startRead(request, this);
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(ReadQueue.class).error("The read of {} failed", request.keys(), e);
        accept(createRefusal(request, ReadResult.Cause.INTERNAL_ERROR));
      }
    }

    /** Passes on only the first result, because a read that has thrown may still time out. */
    @Override
    public void accept(ReadResult result) {
      if (!isAnswered) {
        isAnswered = true;
        long remoteNanos = clock.getAsLong() - startedNanos;
        executor.execute(() -> deliver(result, remoteNanos));
      }
    }

    private void deliver(ReadResult result, long remoteNanos) {
      long nowNanos = clock.getAsLong();
      long localNanos = nowNanos - submittedNanos - remoteNanos;
      long fillDelayNanos = computeFillDelayNanos(result, remoteNanos);
      limiter.release(
          request.keys().size(),
          classifyDelay(result, localNanos, fillDelayNanos),
          localNanos + fillDelayNanos,
          nowNanos - submittedNanos,
          nowNanos);
      callback.accept(result);
    }

    private static ReadLimiter.Delay classifyDelay(
        ReadResult result, long localNanos, long fillDelayNanos) {
      if (localNanos > ReadLimiter.WINDOW_NANOS) {
        return ReadLimiter.Delay.SEVERE;
      }
      if (isTimeout(result)) {
        return ReadLimiter.Delay.TIMEOUT;
      }
      if (localNanos > MAX_LOCAL_DELAY_NANOS) {
        return ReadLimiter.Delay.LOCAL;
      }
      return fillDelayNanos > MAX_REMOTE_DELAY_NANOS
          ? ReadLimiter.Delay.REMOTE
          : ReadLimiter.Delay.NONE;
    }

    /**
     * Returns the wait beyond the round trip to the farthest shard. A wait for an unreachable shard
     * or a client's unknown version is no sign of overload.
     */
    private long computeFillDelayNanos(ReadResult result, long remoteNanos) {
      if (!(result instanceof ReadResult.Served)) {
        return isTimeout(result) ? remoteNanos : 0;
      }
      long delayNanos = remoteNanos;
      // Most reads end at the first key, which took less than its round trip.
      for (int index = 0; index < request.keys().size() && delayNanos > 0; index++) {
        int shard = backend.getShard(request.keys().get(index));
        delayNanos = Math.min(delayNanos, remoteNanos - backend.getRoundTripNanos(shard));
      }
      return Math.max(0, delayNanos);
    }

    private static boolean isTimeout(ReadResult result) {
      return result instanceof ReadResult.Refused refused
          && refused.cause() == ReadResult.Cause.TIMEOUT;
    }
  }
}
