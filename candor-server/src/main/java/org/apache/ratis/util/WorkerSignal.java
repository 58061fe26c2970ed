package org.apache.ratis.util;

import java.util.concurrent.TimeUnit;

/**
 * The signal on which one worker thread waits. While the worker waits, another thread may run its
 * work inline, which saves two wake-ups (journal/write-latency.md). The worker does not resume
 * before that work has ended. Unlike the superclass, this keeps a signal that precedes the wait.
 */
public class WorkerSignal extends AwaitForSignal {
  private boolean isSignaled;
  private boolean isWorkerWaiting;
  private boolean isRunningInline;

  public WorkerSignal(String name) {
    super(name);
  }

  @Override
  public synchronized void signal() {
    isSignaled = true;
    notifyAll();
  }

  @Override
  public synchronized boolean await(long timeout, TimeUnit unit) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + unit.toNanos(timeout);
    isWorkerWaiting = true;
    try {
      while (isRunningInline || (!isSignaled && deadlineNanos - System.nanoTime() > 0)) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        TimeUnit.NANOSECONDS.timedWait(
            this, remainingNanos > 0 ? remainingNanos : unit.toNanos(timeout));
      }
    } finally {
      isWorkerWaiting = false;
    }
    boolean wasSignaled = isSignaled;
    isSignaled = false;
    return wasSignaled;
  }

  /** Runs {@code work} if the worker waits and has no signal. Otherwise signals the worker. */
  public void runInlineOrSignal(Runnable work) {
    synchronized (this) {
      if (!isWorkerWaiting || isSignaled || isRunningInline) {
        signal();
        return;
      }
      isRunningInline = true;
    }
    try {
      work.run();
    } finally {
      synchronized (this) {
        isRunningInline = false;
        if (isSignaled) {
          notifyAll();
        }
      }
    }
  }
}
