package dev.candor.bench.scenario;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks on virtual threads and passes their failures to the thread that waits. */
public final class TaskGroup implements AutoCloseable {
  /** A blocking task. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A blocking task with an argument. */
  interface ItemTask<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
  private int runningCount;

  /** Runs {@code task} for all {@code items} concurrently, and waits for them. */
  static <T> void runForEach(Collection<T> items, ItemTask<T> task)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      items.forEach(item -> tasks.startTask(() -> task.run(item)));
      tasks.awaitTasks();
    }
  }

  public void startTask(Task task) {
    runningCount++;
    var _ =
        completions.submit(
            () -> {
              task.run();
              return true;
            });
  }

  /** Waits until all tasks have finished or one has failed. */
  public void awaitTasks() throws IOException, InterruptedException {
    for (; runningCount > 0; runningCount--) {
      try {
        completions.take().get();
      } catch (ExecutionException e) {
        throw new IOException(
            e.getCause() instanceof IOException cause ? cause.getMessage() : e.getMessage(), e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
