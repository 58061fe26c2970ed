package org.apache.ratis.server.raftlog.segmented;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog.Task;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InlineLogQueueTest {
  private final InlineLogQueue queue = new InlineLogQueue();
  private final Thread worker = Thread.ofPlatform().daemon().unstarted(this::runWorker);
  private volatile boolean isWorkerPolling;

  private static final class RecordingTask extends Task {
    final CompletableFuture<Thread> executor = new CompletableFuture<>();
    private final CheckedRunnable<IOException> action;

    RecordingTask(CheckedRunnable<IOException> action) {
      this.action = action;
    }

    @Override
    void execute() throws IOException {
      executor.complete(Thread.currentThread());
      action.run();
    }

    @Override
    long getEndIndex() {
      return 1;
    }
  }

  @BeforeEach
  void startWorker() {
    worker.start();
    waitUntilWorkerIsIdle();
  }

  @AfterEach
  void stopWorker() {
    worker.interrupt();
  }

  @Test
  void appendingThreadRunsItsOnlyTaskAfterTheAppend() throws IOException {
    var task = new RecordingTask(() -> {});

    boolean ranDuringAppend =
        queue.appendAndSync(() -> queue.offer(task) && task.executor.isDone());

    assertThat(ranDuringAppend).isFalse();
    assertThat(task.getFuture()).isCompleted();
    assertThat(task.executor).isCompletedWithValue(Thread.currentThread());
  }

  @Test
  void workerRunsATaskThatFollowsARunningOne() throws IOException {
    var released = new CompletableFuture<Boolean>();
    var first = new RecordingTask(released::join);
    var second = new RecordingTask(() -> {});
    queue.offer(first);
    first.executor.join();

    queue.appendAndSync(() -> queue.offer(second));

    assertThat(second.executor).isNotDone();
    released.complete(true);
    assertThat(second.executor.join()).isEqualTo(worker);
  }

  @Test
  void workerWaitsForAnInlineTask() throws Exception {
    var released = new CompletableFuture<Boolean>();
    var first = new RecordingTask(released::join);
    var second = new RecordingTask(() -> {});
    var append = new FutureTask<>(() -> queue.appendAndSync(() -> queue.offer(first)));
    Thread.ofPlatform().daemon().start(append);
    assertThat(first.executor.join()).isNotEqualTo(worker);

    queue.offer(second);

    await().during(Duration.ofMillis(200)).until(() -> !second.executor.isDone());
    released.complete(true);
    assertThat(second.executor.join()).isEqualTo(worker);
    assertThat(append.get()).isTrue();
  }

  /** A later sync could succeed although the pages of the failed one are lost. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noTaskRunsAfterAFailedOne(boolean failsInline) throws IOException {
    var failing =
        new RecordingTask(
            () -> {
              throw new IOException("Input/output error");
            });
    var later = new RecordingTask(() -> {});
    var _ = failsInline ? queue.appendAndSync(() -> queue.offer(failing)) : queue.offer(failing);
    await().until(failing.getFuture()::isCompletedExceptionally);
    waitUntilWorkerIsIdle();

    queue.appendAndSync(() -> queue.offer(later));

    await().until(later.getFuture()::isDone);
    assertThat(later.getFuture()).isCompletedExceptionally();
    assertThat(later.executor).isNotDone();
    assertThat(failing.executor.join().equals(worker)).isEqualTo(!failsInline);
  }

  private void waitUntilWorkerIsIdle() {
    await()
        .during(Duration.ofMillis(20))
        .until(() -> isWorkerPolling && worker.getState() == Thread.State.TIMED_WAITING);
  }

  /** The loop of {@link SegmentedRaftLogWorker}, which fails every task after a failed one. */
  private void runWorker() {
    IOException failure = null;
    while (true) {
      Task task;
      try {
        isWorkerPolling = true;
        task = queue.poll(TimeDuration.valueOf(1, TimeUnit.HOURS));
        isWorkerPolling = false;
      } catch (InterruptedException _) {
        return;
      }
      try {
        if (task != null && failure != null) {
          task.failed(failure);
        } else if (task != null) {
          task.execute();
          task.done();
        }
      } catch (IOException e) {
        failure = e;
        task.failed(e);
      }
    }
  }
}
