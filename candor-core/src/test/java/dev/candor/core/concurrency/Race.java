package dev.candor.core.concurrency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Two tasks of different threads, for a test that is extended with {@link SwitchPoints}.
 *
 * <p>Each task is preempted once at every one of its memory accesses in turn, and the other then
 * runs to its end. Both run on the test's thread, so the result depends on no clock or scheduler.
 *
 * @param isViolated runs after both
 */
public record Race(Runnable controlTask, Runnable loopTask, BooleanSupplier isViolated) {
  private static final ThreadLocal<@Nullable Preemption> PREEMPTION = new ThreadLocal<>();

  private static final class Preemption {
    final Runnable task;
    int remainingCount;

    Preemption(Runnable task, int pointIndex) {
      this.task = task;
      remainingCount = pointIndex;
    }
  }

  /** Runs a new race of {@code setup} for each interleaving. */
  public static void checkInterleavings(Supplier<Race> setup) {
    // Class initializers have switch points too, so they run first.
    var _ = setup.get().runOnce(true, Integer.MAX_VALUE);
    var _ = setup.get().runOnce(false, Integer.MAX_VALUE);
    for (boolean isLoopFirst : new boolean[] {true, false}) {
      int pointIndex = 0;
      while (setup.get().runOnce(isLoopFirst, pointIndex)) {
        pointIndex++;
      }
      assertThat(pointIndex).as("switch points of a task").isGreaterThan(2);
    }
  }

  /** Instrumented code calls this before each memory access. */
  public static void onSwitchPoint() {
    Preemption preemption = PREEMPTION.get();
    if (preemption != null && preemption.remainingCount-- == 0) {
      PREEMPTION.remove();
      preemption.task.run();
    }
  }

  /** Returns whether the first task has reached the switch point {@code pointIndex}. */
  private boolean runOnce(boolean isLoopFirst, int pointIndex) {
    Preemption preemption = new Preemption(isLoopFirst ? controlTask : loopTask, pointIndex);
    PREEMPTION.set(preemption);
    try {
      (isLoopFirst ? loopTask : controlTask).run();
    } finally {
      PREEMPTION.remove();
    }
    boolean wasPreempted = preemption.remainingCount < 0;
    if (!wasPreempted) {
      preemption.task.run();
    }
    assertThat(isViolated.getAsBoolean())
        .as(
            "violation with the %s task preempted at switch point %d",
            isLoopFirst ? "loop" : "control", pointIndex)
        .isFalse();
    return wasPreempted;
  }
}
