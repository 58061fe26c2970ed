package dev.candor.server.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.ReadRequest;
import dev.candor.core.edge.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Simulates a thread that starts 20 reads a millisecond. */
class ReadQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long READ_COST_NANOS = MILLISECOND / 20;
  private static final ReadQueue.Read READ =
      new ReadQueue.Read(new ReadRequest(List.of("/a"), List.of()), _ -> {});

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;
  private int refusedCount;
  private long busyUntilNanos;
  private final ReadQueue queue =
      new ReadQueue(
          tasks::add,
          () -> nowNanos,
          _ -> busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + READ_COST_NANOS,
          (_, _) -> refusedCount++);

  @Test
  void pauseRefusesNoRead() {
    busyUntilNanos = 1_000 * MILLISECOND;

    assertThat(countAdmitted(4, 5_000)).isEqualTo(20_000);
  }

  @Test
  void overloadCostsOnlyTheExcessReads() {
    countAdmitted(60, 5_000);

    assertThat(countAdmitted(60, 5_000)).isBetween(95_000, 102_000);
    assertThat(busyUntilNanos - nowNanos).isLessThan(2 * ReadQueue.TARGET_DELAY_NANOS);

    countAdmitted(10, 200);
    assertThat(countAdmitted(10, 1_000)).isEqualTo(10_000);
  }

  @Test
  void stalledThreadHoldsBoundedQueue() {
    busyUntilNanos = Long.MAX_VALUE;

    assertThat(countAdmitted(100, 1_000)).isEqualTo(ReadQueue.MAX_KEY_COUNT);
  }

  @Test
  void readThatThrowsIsRefusedOnceAndItsBatchContinues() {
    ReadResult served = new ReadResult.Served(List.of(), ReadResult.Source.MISS);
    ReadQueue failing =
        new ReadQueue(
            tasks::add,
            () -> nowNanos,
            read -> {
              if (read.request.keys().contains("/defect")) {
                tasks.add(() -> read.accept(served));
                throw new IllegalStateException("a defect");
              }
              read.accept(served);
            },
            (read, cause) -> read.accept(new ReadResult.Refused(cause, 0)));
    List<ReadResult> results = new ArrayList<>();
    for (String key : List.of("/a", "/defect", "/b")) {
      failing.submit(new ReadQueue.Read(new ReadRequest(List.of(key), List.of()), results::add));
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    assertThat(results)
        .containsExactly(
            served, new ReadResult.Refused(ReadResult.Cause.INTERNAL_ERROR, 0), served);
  }

  private int countAdmitted(int readsPerMillisecond, int durationMillis) {
    refusedCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      for (int read = 0; read < readsPerMillisecond; read++) {
        queue.submit(READ);
      }
      if (busyUntilNanos <= nowNanos && !tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
    return readsPerMillisecond * durationMillis - refusedCount;
  }
}
