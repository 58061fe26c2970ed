package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An event loop on a virtual clock, on which a refusal costs a tenth of a miss. */
class ReadAdmissionTest {
  private static final long MILLISECOND = 1_000_000;

  private final ArrayDeque<Runnable> tailTasks = new ArrayDeque<>();
  private long nowNanos;
  private final ReadAdmission admission = new ReadAdmission(tailTasks::add, () -> nowNanos);
  private final List<ReadAdmission.Share> shares =
      Stream.generate(ReadAdmission.Share::new).limit(4_096).toList();
  private long missNanos = 10_000;

  @Test
  void floodIsLimitedToShortIterationsUntilItEnds() {
    for (int iteration = 0; iteration < 20; iteration++) {
      runIteration(64, 200);
    }
    long startNanos = nowNanos;
    assertThat(runIteration(64, 100)).isBetween(64 * 50, 64 * 90);
    assertThat(nowNanos - startNanos).isLessThan(2 * ReadAdmission.TARGET_NANOS);
    assertThat(runIteration(64, 10)).isZero();
    nowNanos += ReadAdmission.WINDOW_NANOS;
    assertThat(runIteration(64, 200)).isZero();
  }

  @Test
  void iterationThatOutgrowsALongOneIsCutShort() {
    runIteration(512, 20);
    long startNanos = nowNanos;
    assertThat(runIteration(512, 200)).isGreaterThan(512 * 100);
    assertThat(nowNanos - startNanos).isLessThan(2 * ReadAdmission.GROWN_ITERATION_NANOS);
    assertThat(admission.isShedding(shares.get(511))).isTrue();
  }

  @Test
  void connectionShedsOnlyBesideAnotherOverdueOne() {
    admission.recordOverdue(shares.get(0), nowNanos);
    admission.recordOverdue(shares.get(0), nowNanos);
    assertThat(admission.isShedding(shares.get(0))).isFalse();
    admission.recordOverdue(shares.get(1), nowNanos);
    assertThat(shares.subList(0, 3)).map(admission::isShedding).containsExactly(false, true, false);
  }

  @Test
  void refusedBurstsDoNotSustainAFloodOnAMostlyIdleLoop() {
    admission.recordOverdue(shares.get(0), nowNanos);
    admission.recordOverdue(shares.get(1), nowNanos);
    for (int burst = 0; burst < 5; burst++) {
      runIteration(8, 600);
      nowNanos += 100 * MILLISECOND;
    }
    assertThat(runIteration(8, 600)).isZero();
  }

  @Test
  void singleBulkReaderIsNeverRefused() {
    missNanos = MILLISECOND;
    for (int iteration = 0; iteration < 20; iteration++) {
      assertThat(runIteration(1, HttpOptions.MAX_PIPELINED_REQUESTS)).isZero();
    }
  }

  @Test
  void clientsWithoutDeepPipelinesAreNeverRefused() {
    missNanos = MILLISECOND;
    for (int iteration = 0; iteration < 20; iteration++) {
      assertThat(runIteration(shares.size(), 4)).isZero();
    }
  }

  @Test
  void pauseAndItsBacklogAreNoOverload() {
    runIteration(16, 100);
    missNanos = MILLISECOND;
    runIteration(16, 100);
    missNanos = 10_000;
    assertThat(runIteration(16, 1_000)).isZero();
    assertThat(runIteration(16, 200)).isZero();
    assertThat(runIteration(16, 200)).isZero();
  }

  /** Returns the number of refusals. */
  private int runIteration(int connectionCount, int missesPerConnection) {
    int refusedCount = 0;
    for (ReadAdmission.Share share : shares.subList(0, connectionCount)) {
      for (int index = 0; index < missesPerConnection; index++) {
        boolean isAdmitted = admission.tryAdmit(share, true, nowNanos);
        nowNanos += isAdmitted ? missNanos : missNanos / 10;
        refusedCount += isAdmitted ? 0 : 1;
      }
    }
    while (!tailTasks.isEmpty()) {
      tailTasks.remove().run();
    }
    return refusedCount;
  }
}
