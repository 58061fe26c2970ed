package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog.Task;
import org.apache.ratis.util.DataBlockingQueue;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.PrivateMembers;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.WorkerSignal;
import org.apache.ratis.util.function.CheckedRunnable;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Replaces the queue of Ratis's log worker, so that the thread which appends an entry can also
 * write and sync it. The worker still runs every task that is not alone in the queue, such as those
 * of a new segment, and handles every failure.
 */
public final class InlineLogQueue extends DataBlockingQueue<Task> {
  private final WorkerSignal signal = new WorkerSignal("log-worker");

  /** Bound during {@link #appendAndSync}, to the first task that its thread has queued. */
  private final ScopedValue<AtomicReference<Task>> deferredTask = ScopedValue.newInstance();

  // These fields are confined to whichever thread the signal lets run tasks.
  private Task workerTask;
  private Task failureReport;
  private boolean hasFailed;

  /** A task that runs {@code action}, and otherwise stands for {@code original}. */
  private static final class SubstituteTask extends Task {
    private final Task original;
    private final CheckedRunnable<IOException> action;

    SubstituteTask(Task original, CheckedRunnable<IOException> action) {
      this.original = original;
      this.action = action;
    }

    @Override
    void execute() throws IOException {
      action.run();
    }

    @Override
    long getEndIndex() {
      return original.getEndIndex();
    }

    @Override
    void done() {
      original.done();
    }

    @Override
    void failed(IOException cause) {
      original.failed(cause);
    }
  }

  /** The limits are Ratis's defaults. */
  public InlineLogQueue() {
    super("log-tasks", SizeInBytes.valueOf("64MB"), 4096, Task::getSerializedSize);
  }

  /**
   * Makes the worker of {@code log} use this queue. Nothing may be appended meanwhile.
   *
   * @param flushListener replaces the event that the worker submits after each sync
   */
  public void install(RaftLog log, Runnable flushListener) throws IOException {
    Object worker = PrivateMembers.readField(log, "fileLogWorker");
    Task replacement =
        new Task() {
          @Override
          void execute() {
            PrivateMembers.writeField(worker, "queue", InlineLogQueue.this);
            PrivateMembers.writeField(worker, "submitUpdateCommitEvent", flushListener);
          }

          @Override
          long getEndIndex() {
            return Long.MAX_VALUE;
          }
        };
    @SuppressWarnings("unchecked")
    var original = (DataBlockingQueue<Task>) PrivateMembers.readField(worker, "queue");
    if (!original.offer(replacement)) {
      throw new IOException("the queue of the Raft log is full");
    }
    var _ = IOUtils.getFromFuture(replacement.getFuture(), () -> "replacing the log's queue");
  }

  /**
   * Runs {@code append}, and then its task if the worker is idle. No lock of Ratis is held at that
   * point, so a slow disk blocks no reader of the log.
   */
  public <T> T appendAndSync(CheckedSupplier<T, IOException> append) throws IOException {
    var task = new AtomicReference<Task>();
    return ScopedValue.where(deferredTask, task)
        .call(
            () -> {
              try {
                return append.get();
              } finally {
                if (task.get() != null) {
                  signal.runInlineOrSignal(() -> runTask(task.get()));
                }
              }
            });
  }

  /** Returns whether the current thread is inside {@link #appendAndSync}. */
  public boolean isAppendingThread() {
    return deferredTask.isBound();
  }

  @Override
  public boolean offer(Task task) {
    return super.offer(task) && announceTask(task);
  }

  @Override
  public boolean offer(Task task, TimeDuration timeout) throws InterruptedException {
    return super.offer(task, timeout) && announceTask(task);
  }

  @Override
  public Task poll(TimeDuration timeout) throws InterruptedException {
    hasFailed |= workerTask != null && workerTask.getFuture().isCompletedExceptionally();
    workerTask = poll();
    if (workerTask == null) {
      var _ = signal.await(timeout.toLong(TimeUnit.NANOSECONDS), TimeUnit.NANOSECONDS);
      workerTask = failureReport == null ? poll() : failureReport;
      failureReport = null;
    }
    return workerTask;
  }

  private boolean announceTask(Task task) {
    if (!isAppendingThread() || !deferredTask.get().compareAndSet(null, task)) {
      signal.signal();
    }
    return true;
  }

  /** An interrupted thread would close the log's file. */
  private void runTask(Task task) {
    if (hasFailed || !task.equals(peek()) || Thread.currentThread().isInterrupted()) {
      signal.signal();
      return;
    }
    var _ = poll();
    try {
      task.execute();
      task.done();
    } catch (IOException | RuntimeException e) {
      hasFailed = true;
      failureReport =
          new SubstituteTask(
              task,
              () -> {
                throw e;
              });
      signal.signal();
    }
  }
}
