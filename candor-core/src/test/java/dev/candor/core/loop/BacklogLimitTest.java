package dev.candor.core.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A control thread that starts 50 tasks in each step of 10 ms. */
class BacklogLimitTest {
  private static final int TASKS_PER_STEP = 50;

  private final BacklogLimit limit = new BacklogLimit(100);
  private long nowNanos;
  private int queuedCount;
  private int startedCount;
  private int refusedCount;

  @Test
  void burstThatDrainsWithinALeaseIsAdmitted() {
    runSteps(1, 4_000);
    runSteps(300, 40);
    assertThat(refusedCount).isZero();
  }

  @Test
  void backlogOfAPauseIsAdmitted() {
    runSteps(10, 30);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    runSteps(1, 3_000);
    runSteps(300, 30);
    assertThat(refusedCount).isZero();
  }

  @Test
  void overloadLeavesAShortQueueAndNoIdleStep() {
    runSteps(300, 3 * TASKS_PER_STEP);
    assertThat(queuedCount).isLessThanOrEqualTo(5 * TASKS_PER_STEP);
    assertThat(startedCount).isEqualTo(300 * TASKS_PER_STEP);
  }

  @Test
  void burstIsAdmittedAgainAfterAnOverload() {
    runSteps(300, 3 * TASKS_PER_STEP);
    runSteps(30, 10);
    refusedCount = 0;
    runSteps(1, 4_000);
    assertThat(refusedCount).isZero();
  }

  @Test
  void burstsThatTheThreadDrainsDoNotSustainTheLimit() {
    runSteps(300, 3 * TASKS_PER_STEP);

    for (int burst = 0; burst < 20; burst++) {
      refusedCount = 0;
      runSteps(1, 400);
      runSteps(9, 0);
    }

    assertThat(refusedCount).isZero();
  }

  private void runSteps(int stepCount, int arrivalsPerStep) {
    for (int step = 0; step < stepCount; step++) {
      for (int index = 0; index < arrivalsPerStep; index++) {
        if (limit.tryAdmit(queuedCount)) {
          queuedCount++;
        } else {
          refusedCount++;
        }
      }
      int taskCount = Math.min(TASKS_PER_STEP, queuedCount);
      queuedCount -= taskCount;
      startedCount += taskCount;
      nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
      limit.recordStep(taskCount, queuedCount, nowNanos);
    }
  }
}
