package dev.candor.server.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Simulates a read thread and an owner, each of which takes a fixed time for a read. */
class ReadQueueTest implements ReadQueue.Backend {
  private static final long MILLISECOND = 1_000_000;
  private static final ReadResult SERVED = new ReadResult.Served(List.of(), ReadResult.Source.MISS);

  private record Fill(long dueNanos, Consumer<ReadResult> callback) {}

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Fill> fills = new ArrayDeque<>();
  private final ArrayDeque<Fill> slowFills = new ArrayDeque<>();
  private int slowOwnerPercent;
  private int startedCount;
  private long nowNanos;
  private final ReadQueue queue = new ReadQueue(tasks::add, () -> nowNanos, this);
  private long threadCostNanos = MILLISECOND / 100;
  private long ownerCostNanos = MILLISECOND / 100;
  private long threadFreeNanos;
  private long ownerFreeNanos;
  private long pathNanos;
  private long roundTripNanos;
  private int refusedCount;
  private long maxLatencyNanos;

  @Override
  public void startRead(ReadRequest request, Consumer<ReadResult> callback) {
    threadFreeNanos = Math.max(threadFreeNanos, nowNanos) + threadCostNanos;
    ownerFreeNanos = Math.max(ownerFreeNanos, nowNanos) + ownerCostNanos;
    if (startedCount++ % 100 < slowOwnerPercent) {
      slowFills.add(new Fill(nowNanos + 1_500 * MILLISECOND, callback));
    } else {
      fills.add(new Fill(ownerFreeNanos + pathNanos, callback));
    }
    if (request.keys().contains("/defect")) {
      throw new IllegalStateException("a defect");
    }
  }

  @Override
  public int getShard(String key) {
    return 0;
  }

  @Override
  public long getRoundTripNanos(int shard) {
    return roundTripNanos;
  }

  @Test
  void pauseRefusesNoRead() {
    threadFreeNanos = 1_000 * MILLISECOND;
    assertThat(countAdmitted(4, 5_000)).isEqualTo(20_000);
    ownerFreeNanos = nowNanos + 1_500 * MILLISECOND;
    assertThat(countAdmitted(4, 5_000)).isEqualTo(20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void overloadCostsOnlyTheExcessReads(boolean isLocal) {
    threadCostNanos = MILLISECOND / (isLocal ? 20 : 100);
    ownerCostNanos = MILLISECOND / (isLocal ? 100 : 20);
    countAdmitted(60, 5_000);
    assertThat(countAdmitted(60, 5_000)).isBetween(95_000, 102_000);
    assertThat(maxLatencyNanos).isLessThan(100 * MILLISECOND);
    countAdmitted(10, 200);
    assertThat(countAdmitted(10, 1_000)).isEqualTo(10_000);
  }

  @Test
  void distantShardIsNoOverload() {
    pathNanos = 300 * MILLISECOND;
    roundTripNanos = pathNanos;
    assertThat(countAdmitted(50, 5_000)).isEqualTo(250_000);
  }

  @Test
  void slowOwnerRefusesNoReadAtALowLoad() {
    pathNanos = 1_000 * MILLISECOND;
    assertThat(countAdmitted(1, 5_000)).isEqualTo(5_000);
  }

  @Test
  void slowOwnerOfMostKeysCausesNoRefusals() {
    slowOwnerPercent = 70;

    assertThat(countAdmitted(10, 10_000)).isEqualTo(100_000);
  }

  @Test
  void slowThreadKeepsItsQueueShort() {
    threadCostNanos = MILLISECOND / 2;
    countAdmitted(4, 8_000);

    assertThat(countAdmitted(4, 5_000)).isBetween(9_000, 10_200);
    assertThat(maxLatencyNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void threadThatFinishesLessThanTheReservedRateKeepsItsQueueShort() {
    threadCostNanos = 4 * MILLISECOND;
    countAdmitted(1, 60_000);

    assertThat(countAdmitted(1, 10_000)).isBetween(2_250, 2_600);
    assertThat(maxLatencyNanos).isLessThan(400 * MILLISECOND);
  }

  /** The HTTP thread delivers 250 answers a second, so each 1,000 reads in progress cost 4 s. */
  @Test
  void starvedEdgeIsLimitedBeforeItsBacklogIsAFlood() {
    ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
    int maxBacklogCount = 0;
    for (int step = 0; step < 5_000; step++) {
      for (int read = 0; read < 3; read++) {
        int deliveryCount = deliveries.size();
        queue.submit(new ReadRequest(List.of("/a"), List.of()), deliveries::add, _ -> {});
        if (deliveries.size() > deliveryCount) {
          deliveries.removeLast().run();
        }
      }
      countAdmitted(0, 1);
      if (step % 4 == 0 && !deliveries.isEmpty()) {
        deliveries.removeFirst().run();
      }
      maxBacklogCount = Math.max(maxBacklogCount, deliveries.size());
    }

    assertThat(maxBacklogCount).isLessThan(2_500);
  }

  @Test
  void stallUnderASteadyDelayIsNoStarvation() {
    for (int pause = 0; pause < 50; pause++) {
      int periodMillis = pause == 40 ? 400 : 100;
      threadFreeNanos = nowNanos + (periodMillis - 10) * MILLISECOND;
      assertThat(countAdmitted(10, periodMillis)).isEqualTo(10 * periodMillis);
    }
  }

  @Test
  void starvedThreadRefusesNoReadAtALowLoad() {
    pathNanos = 500 * MILLISECOND;
    for (int pause = 0; pause < 100; pause++) {
      threadFreeNanos = nowNanos + 90 * MILLISECOND;
      assertThat(countAdmitted(1, 100)).isEqualTo(100);
    }
  }

  /** A JVM that is still compiling waits for its processors, but keeps up. */
  @Test
  void delayThatDoesNotGrowRefusesNoReadAtAHighLoad() {
    assertAdmittedBetweenPauses();
  }

  @Test
  void limitEndsAfterAnOverloadAlthoughASteadyDelayRemains() {
    threadCostNanos = MILLISECOND / 2;
    countAdmitted(6, 8_000);
    threadCostNanos = MILLISECOND / 100;
    for (int pause = 0; pause < 100; pause++) {
      countAdmittedAroundPause();
    }
    assertAdmittedBetweenPauses();
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 450})
  void limitEndsAfterAnOverloadAlthoughThePathIsSlowerThanItsEstimate(long pathMillis) {
    pathNanos = pathMillis * MILLISECOND;
    ownerCostNanos = MILLISECOND / 2;
    assertThat(countAdmitted(6, 8_000)).isLessThan(48_000);
    ownerCostNanos = MILLISECOND / 100;
    countAdmitted(6, 10_000);

    assertThat(countAdmitted(6, 5_000)).isEqualTo(30_000);
  }

  /** The reserve alone keeps more keys in progress than the lowest limit allows. */
  @ParameterizedTest
  @ValueSource(longs = {450, 650})
  void limitEndsAfterAnOverloadOfADistantShard(long pathMillis) {
    pathNanos = pathMillis * MILLISECOND;
    roundTripNanos = (pathMillis - 100) * MILLISECOND;
    ownerCostNanos = MILLISECOND / 2;
    assertThat(countAdmitted(6, 8_000)).isLessThan(48_000);
    ownerCostNanos = MILLISECOND / 100;
    countAdmitted(6, 10_000);

    assertThat(countAdmitted(6, 5_000)).isEqualTo(30_000);
  }

  @Test
  void overloadAfterASlowPathHasAShortQueueAgain() {
    pathNanos = 450 * MILLISECOND;
    ownerCostNanos = MILLISECOND / 2;
    countAdmitted(6, 15_000);
    pathNanos = 0;
    countAdmitted(1, 5_000);
    countAdmitted(6, 10_000);

    assertThat(countAdmitted(6, 5_000)).isBetween(9_000, 10_200);
    assertThat(maxLatencyNanos).isLessThan(200 * MILLISECOND);
  }

  @Test
  void lastingOverloadOfASlowPathDoesNotRaiseItsLatencyToTheTimeout() {
    pathNanos = 300 * MILLISECOND;
    ownerCostNanos = MILLISECOND / 2;
    countAdmitted(6, 120_000);

    assertThat(countAdmitted(6, 20_000)).isGreaterThan(30_000);
    assertThat(maxLatencyNanos).isLessThan(ReadRequest.TIMEOUT_NANOS * 2 / 3);
  }

  /** The owner finishes little more than the reserve admits, so its queue drains slowly. */
  @ParameterizedTest
  @ValueSource(longs = {750_000, 900_000})
  void drainingQueueDoesNotRaiseTheTarget(long costNanos) {
    ownerCostNanos = costNanos;
    countAdmitted(6, 60_000);
    countAdmitted(6, 20_000);

    assertThat(maxLatencyNanos).isLessThan(200 * MILLISECOND);
  }

  @Test
  void shortStallUnderASteadyDelayIsNoFlood() {
    for (int pause = 0; pause < 50; pause++) {
      threadFreeNanos = nowNanos + (pause == 40 ? 190 : 90) * MILLISECOND;
      assertThat(countAdmitted(30, pause == 40 ? 200 : 100)).isEqualTo(pause == 40 ? 6_000 : 3_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 700, 2_000, 10_000})
  void limitEndsWithTimeAlthoughOnlyBurstsFollowTheOverload(int periodMillis) {
    threadCostNanos = 4 * MILLISECOND;
    countAdmitted(1, 30_000);
    threadCostNanos = MILLISECOND / 100;
    pathNanos = 80 * MILLISECOND;
    for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += periodMillis) {
      countAdmitted(400, 1);
      countAdmitted(0, periodMillis);
    }

    assertThat(countAdmitted(400, 1)).isEqualTo(400);
  }

  @Test
  void limitEndsAlthoughBurstsOverlapALowLoad() {
    threadCostNanos = 4 * MILLISECOND;
    countAdmitted(1, 30_000);
    threadCostNanos = MILLISECOND / 100;
    pathNanos = 80 * MILLISECOND;
    for (int burst = 0; burst < 14; burst++) {
      countAdmitted(3_000, 1);
      for (int read = 0; read < 14; read++) {
        countAdmitted(0, 49);
        countAdmitted(1, 1);
      }
    }

    assertThat(countAdmitted(3_000, 1)).isEqualTo(3_000);
  }

  private int countAdmittedAroundPause() {
    threadFreeNanos = nowNanos + 90 * MILLISECOND;
    return countAdmitted(6, 100);
  }

  private void assertAdmittedBetweenPauses() {
    for (int pause = 0; pause < 100; pause++) {
      assertThat(countAdmittedAroundPause()).isEqualTo(600);
    }
  }

  /** The thread that reads the sockets submits 2 of the 6 reads that arrive each millisecond. */
  @Test
  @ExpectedToFail(
      value = "The limiter times a read only from its submission, and not from its arrival",
      withExceptions = AssertionError.class)
  void backlogBeforeAdmissionStartsTheLimit() {
    int socketBacklogCount = 0;
    for (int step = 0; step < 10_000; step++) {
      socketBacklogCount += 6;
      // Refusing a read takes a quarter of the time of serving one.
      for (int budget = 8; budget > 0 && socketBacklogCount > 0; socketBacklogCount--) {
        List<ReadResult> results = new ArrayList<>();
        queue.submit(new ReadRequest(List.of("/a"), List.of()), Runnable::run, results::add);
        budget -= results.isEmpty() ? 4 : 1;
      }
      countAdmitted(0, 1);
    }

    assertThat(socketBacklogCount).isLessThan(6_000);
  }

  @Test
  @ExpectedToFail(
      value = "The reads need more processor time than the compilers leave",
      withExceptions = AssertionError.class)
  void coldEdgeOnSharedProcessorsAdmitsItsLoadAfterTenSeconds() {
    countAdmittedWhileCompiling(0, 10);

    assertThat(countAdmittedWhileCompiling(10, 25)).isEqualTo(15 * 250);
  }

  @Test
  void coldEdgeOnSharedProcessorsAdmitsItsLoadOnceItHasCompiled() {
    countAdmittedWhileCompiling(0, 30);

    assertThat(countAdmittedWhileCompiling(30, 45)).isEqualTo(15 * 250);
  }

  /**
   * Submits 250 reads a second. The time of each, with the wait for a processor, falls from 8 ms to
   * 2 ms in 30 s (journal/bugs/cold-cluster-refuses-as-overloaded.md).
   */
  private int countAdmittedWhileCompiling(int startSecond, int endSecond) {
    int admittedCount = 0;
    for (int millis = 1_000 * startSecond; millis < 1_000 * endSecond; millis += 4) {
      threadCostNanos = Math.max(2 * MILLISECOND, 8 * MILLISECOND - millis * MILLISECOND / 5_000);
      admittedCount += countAdmitted(1, 1);
      countAdmitted(0, 3);
    }
    return admittedCount;
  }

  @Test
  void stalledThreadHoldsBoundedQueue() {
    threadFreeNanos = Long.MAX_VALUE;
    assertThat(countAdmitted(100, 1_000)).isEqualTo(ReadLimiter.MAX_KEY_COUNT);
  }

  @Test
  void readThatThrowsIsRefusedOnceAndItsBatchContinues() {
    List<ReadResult> results = new ArrayList<>();
    for (String key : List.of("/a", "/defect", "/b")) {
      queue.submit(new ReadRequest(List.of(key), List.of()), Runnable::run, results::add);
    }
    countAdmitted(0, 5);
    assertThat(results)
        .containsExactly(
            new ReadResult.Refused(ReadResult.Cause.INTERNAL_ERROR, 0), SERVED, SERVED);
  }

  private int countAdmitted(int readsPerMillisecond, int durationMillis) {
    refusedCount = 0;
    maxLatencyNanos = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      long submittedNanos = nowNanos;
      for (int read = 0; read < readsPerMillisecond; read++) {
        queue.submit(
            new ReadRequest(List.of("/a"), List.of()),
            Runnable::run,
            result -> {
              refusedCount += result.equals(SERVED) ? 0 : 1;
              maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - submittedNanos);
            });
      }
      if (threadFreeNanos <= nowNanos && !tasks.isEmpty()) {
        tasks.remove().run();
      }
      for (ArrayDeque<Fill> ownerFills : List.of(fills, slowFills)) {
        while (!ownerFills.isEmpty() && ownerFills.peek().dueNanos <= nowNanos) {
          ownerFills.remove().callback.accept(SERVED);
        }
      }
    }
    return readsPerMillisecond * durationMillis - refusedCount;
  }
}
