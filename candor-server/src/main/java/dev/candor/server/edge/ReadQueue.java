package dev.candor.server.edge;

import dev.candor.core.edge.ReadRequest;
import dev.candor.core.edge.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Hands reads to the thread that runs them, in batches, and refuses at once those that the thread
 * could not start in time.
 *
 * <p>The thread is overloaded when the first read of every batch has waited longer than the target
 * for a whole interval, as in CoDel. One pause or burst therefore refuses nothing. The queue is
 * then limited to the keys that the thread takes within the target delay, by Little's law.
 */
final class ReadQueue {
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final int MAX_KEY_COUNT = 32_768;
  private static final long INTERVAL_NANOS = 5 * TARGET_DELAY_NANOS;

  /** Passes on only its first result, because a read that has thrown may still time out. */
  static final class Read implements Consumer<ReadResult> {
    final ReadRequest request;
    private final Consumer<ReadResult> callback;
    private boolean isAnswered;

    Read(ReadRequest request, Consumer<ReadResult> callback) {
      this.request = request;
      this.callback = callback;
    }

    @Override
    public void accept(ReadResult result) {
      if (!isAnswered) {
        isAnswered = true;
        callback.accept(result);
      }
    }
  }

  private final Executor thread;
  private final LongSupplier clock;
  private final Consumer<Read> starter;
  private final BiConsumer<Read, ReadResult.Cause> refuser;
  private final Runnable drainTask = this::drainBatch;
  private List<Read> batch = new ArrayList<>();
  private int keyCount;
  private int keyLimit = MAX_KEY_COUNT;
  private long batchStartNanos;
  private long lateNanos;

  ReadQueue(
      Executor thread,
      LongSupplier clock,
      Consumer<Read> starter,
      BiConsumer<Read, ReadResult.Cause> refuser) {
    this.refuser = refuser;
    this.thread = thread;
    this.clock = clock;
    this.starter = starter;
  }

  /** Queues or refuses {@code read}. Thread-safe. */
  void submit(Read read) {
    if (!offer(read)) {
      refuser.accept(read, ReadResult.Cause.OVERLOADED);
    }
  }

  private boolean offer(Read read) {
    synchronized (this) {
      if (keyCount >= keyLimit) {
        return false;
      }
      keyCount += read.request.keys().size();
      batch.add(read);
      if (batch.size() > 1) {
        return true;
      }
      batchStartNanos = clock.getAsLong();
    }
    thread.execute(drainTask);
    return true;
  }

  private void drainBatch() {
    for (Read read : takeBatch()) {
      try {
        starter.accept(read);
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(ReadQueue.class)
            .error("The read of {} failed", read.request.keys(), e);
        refuser.accept(read, ReadResult.Cause.INTERNAL_ERROR);
      }
    }
  }

  private synchronized List<Read> takeBatch() {
    long delayNanos = clock.getAsLong() - batchStartNanos;
    if (delayNanos <= TARGET_DELAY_NANOS) {
      keyLimit = Math.min(MAX_KEY_COUNT, keyLimit + keyLimit / 4);
      lateNanos = keyLimit == MAX_KEY_COUNT ? 0 : lateNanos;
    } else if (lateNanos < INTERVAL_NANOS) {
      lateNanos += Math.min(delayNanos, INTERVAL_NANOS / 2);
    } else {
      keyLimit =
          (int) Math.max(ReadRequest.MAX_KEY_COUNT, keyCount * TARGET_DELAY_NANOS / delayNanos);
    }
    List<Read> reads = batch;
    batch = new ArrayList<>();
    keyCount = 0;
    return reads;
  }
}
