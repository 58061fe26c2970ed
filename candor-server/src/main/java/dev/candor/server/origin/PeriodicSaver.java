package dev.candor.server.origin;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that saves some state of the mesh thread once a second. */
final class PeriodicSaver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicSaver.class);
  private static final long SAVE_INTERVAL_MILLIS = 1_000;

  /** Waits for the state, and writes it if it has changed. */
  interface Task {
    void saveState() throws InterruptedException, ExecutionException;
  }

  private final ScheduledExecutorService thread;

  PeriodicSaver(String fileName, Task task) {
    thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(fileName).daemon().factory());
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runTask(fileName, task),
            SAVE_INTERVAL_MILLIS,
            SAVE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      var _ = thread.awaitTermination(SAVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void runTask(String fileName, Task task) {
    try {
      task.saveState();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | RuntimeException e) {
      LOGGER.debug("The transport has stopped, and reports no state for {}", fileName, e);
    }
  }
}
