package dev.candor.server.transport;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.IgnoredMessage;
import dev.candor.core.wire.Message;
import dev.candor.server.output.FatalErrors;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a state machine on an event loop. A batch is whatever the loop reads and runs in one
 * iteration; it ends with one poll and one flush.
 */
final class MachineDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineDriver.class);
  private static final long FAILED_POLL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Held while the state machine runs. Another thread may only try it. */
  final Lock lock = new ReentrantLock();

  private final SingleThreadEventLoop loop;
  private final LeaseClock clock;
  private final Runnable flush;
  private final Runnable endBatchTask = this::endBatch;
  private final Runnable timerTask = this::onTimer;
  private @Nullable StateMachine machine;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos = Long.MAX_VALUE;
  private long pollNanos;

  /** The time by which another batch is likely, by the distance between the last two polls. */
  private long nextBatchNanos;

  private boolean isBatchOpen;
  private boolean isPollDue;
  private final AtomicLong batchCount = new AtomicLong();

  MachineDriver(EventLoop loop, LeaseClock clock, Runnable flush) {
    this.loop = (SingleThreadEventLoop) loop;
    this.clock = clock;
    this.flush = flush;
  }

  void start(StateMachine machine) {
    this.machine = machine;
    requestPoll();
  }

  /** Ends the current batch, and never calls the state machine again. */
  void stop() {
    endBatch();
    machine = null;
    setTimer(Long.MAX_VALUE);
  }

  void deliverMessage(Peer sender, Message message) {
    if (machine == null || message instanceof IgnoredMessage) {
      return;
    }
    lock.lock();
    try {
      machine.onMessage(sender, message, clock.readNanos());
    } catch (RuntimeException e) {
      LOGGER.error("Failed to handle {} from {}", message.getClass().getName(), sender, e);
    } catch (Error e) {
      throw FatalErrors.reportError(e);
    } finally {
      lock.unlock();
    }
    requestPoll();
  }

  void runTask(Runnable task) {
    lock.lock();
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("A task failed on the mesh thread", e);
    } catch (Error e) {
      throw FatalErrors.reportError(e);
    } finally {
      lock.unlock();
    }
    requestPoll();
  }

  void requestFlush() {
    if (!isBatchOpen && !loop.isShuttingDown()) {
      isBatchOpen = true;
      loop.executeAfterEventLoopIteration(endBatchTask);
    }
  }

  void requestPoll() {
    isPollDue = true;
    requestFlush();
  }

  long getBatchCount() {
    return batchCount.get();
  }

  private void onTimer() {
    timer = null;
    timerDeadlineNanos = Long.MAX_VALUE;
    requestPoll();
  }

  private void endBatch() {
    try {
      pollAndFlush();
    } catch (Error e) {
      throw FatalErrors.reportError(e);
    }
  }

  private void pollAndFlush() {
    long deadlineNanos = timerDeadlineNanos;
    if (isPollDue && machine != null) {
      isPollDue = false;
      long previousNanos = pollNanos;
      lock.lock();
      try {
        pollNanos = clock.readNanos();
        deadlineNanos = machine.poll(pollNanos);
      } catch (RuntimeException e) {
        LOGGER.error("Failed to poll {}", machine.getClass().getName(), e);
        deadlineNanos = pollNanos + FAILED_POLL_RETRY_NANOS;
      } finally {
        lock.unlock();
      }
      nextBatchNanos = pollNanos + 2 * (pollNanos - previousNanos);
    }
    isBatchOpen = false;
    batchCount.setOpaque(batchCount.getPlain() + 1);
    flush.run();
    setTimer(deadlineNanos);
    if (isPollDue && machine != null) {
      // A send buffer became writable during the poll, while this batch was still open.
      requestFlush();
    }
  }

  private void setTimer(long deadlineNanos) {
    // Arming the timer costs less than the wake-up of an early poll, but more than nothing, so a
    // deadline is postponed only if the timer would otherwise fire before the next batch.
    if (machine != null
        && (deadlineNanos == timerDeadlineNanos
            || (deadlineNanos > timerDeadlineNanos && timerDeadlineNanos > nextBatchNanos))) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    timerDeadlineNanos = deadlineNanos;
    if (deadlineNanos != Long.MAX_VALUE) {
      long nowNanos = clock.readNanos();
      timer =
          loop.schedule(
              timerTask, Math.max(deadlineNanos, nowNanos) - nowNanos, TimeUnit.NANOSECONDS);
    }
  }
}
