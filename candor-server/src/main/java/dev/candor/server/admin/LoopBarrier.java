package dev.candor.server.admin;

import java.util.Set;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs an action at a moment when none of some event loops is running anything else. */
final class LoopBarrier {
  private LoopBarrier() {}

  /**
   * Runs {@code action}, which must be short and must not block.
   *
   * @throws IllegalStateException without running it, if a loop was busy for {@code timeoutMillis}
   */
  static void runExclusively(Set<Executor> executors, long timeoutMillis, Runnable action) {
    CyclicBarrier barrier = new CyclicBarrier(executors.size() + 1, action);
    executors.forEach(executor -> executor.execute(() -> awaitBarrier(barrier, timeoutMillis)));
    if (!awaitBarrier(barrier, timeoutMillis)) {
      throw new IllegalStateException("an HTTP thread was busy for " + timeoutMillis + " ms");
    }
  }

  private static boolean awaitBarrier(CyclicBarrier barrier, long timeoutMillis) {
    try {
      barrier.await(timeoutMillis, TimeUnit.MILLISECONDS);
      return true;
    } catch (BrokenBarrierException | TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
