package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.CheckReport;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Promise;
import dev.candor.client.Version;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedDatabase;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Snapshots of shards whose writers commit to databases, each with its own decoding delay. */
class CommitOrderTest {
  private static final int SNAPSHOT_COUNT = 500;

  /** Of the 333 snapshots after the step, about twice as many lack the first shard. */
  private static final int MIN_SERVED_COUNT = 33;

  private final HistoryChecker checker = new HistoryChecker();
  private int refusedCount;
  private int unansweredCount;
  private int servedAfterStepCount;
  private int writeIntervalMillis = 1;

  @ParameterizedTest
  @CsvSource({"1, NONE, false", "2, MIXED, true", "3, LAG, false", "4, FAILOVER, false"})
  void everyPromiseHoldsUnderFaults(long seed, Profile profile, boolean hasPages) {
    ScenarioReport report =
        ScenarioRun.runScenario(new Scenario(seed, null, null, 3, null, profile, hasPages, true));
    assertThat(report.passed()).as(report.formatText()).isTrue();
    assertThat(report.history().getCheckedCount(Promise.COMMIT_ORDER)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 12, 0", "3, 60, 0", "4, 3, 30"})
  void snapshotsFollowCommitTime(long seed, long commitMillis, int dependentPercent) {
    CheckReport report = runWorkload(seed, commitMillis, dependentPercent, 0, 0);
    assertThat(report.violations()).isEmpty();
    assertThat(report.getCheckedCount(Promise.COMMIT_ORDER)).isGreaterThan(SNAPSHOT_COUNT / 2);
    assertThat(refusedCount).isZero();
  }

  /** An offset of 0 stands for an origin that shares its database's wrong clock. */
  @ParameterizedTest
  @CsvSource({
    "5, 3600000, 0",
    "6, -3600000, 0",
    "7, 600, 0",
    "8, -200, 0",
    "9, 60, 60",
    "10, -5, -5"
  })
  void provenSkewRefusesOnlyWhatStampsCannotOrder(long seed, long stepMillis, long offsetMillis) {
    CheckReport report = runWorkload(seed, 1, 30, stepMillis, offsetMillis);
    assertThat(report.violations()).isEmpty();
    assertThat(refusedCount).isPositive();
    assertThat(servedAfterStepCount).isGreaterThan(MIN_SERVED_COUNT);
  }

  /**
   * Each key changes about every 240 ms, or once per round trip. The step is 0 if only the origin
   * is wrong.
   */
  @ParameterizedTest
  @CsvSource({"12, 5, 5", "13, -20, -20", "14, 0, 10", "15, 40, 40"})
  void smallOffsetIsOrderedByInstants(long seed, long stepMillis, long offsetMillis) {
    writeIntervalMillis = 20;
    assertThat(runWorkload(seed, 1, 30, stepMillis, offsetMillis).violations()).isEmpty();
    assertThat(refusedCount).isZero();
  }

  @Test
  void wrongOriginClockRefusesNothingIfStampsExcludeItsOffset() {
    assertThat(runWorkload(11, 1, 30, 0, -86_400_000).violations()).isEmpty();
    assertThat(refusedCount).isZero();
  }

  /** Commits are 1 ms apart, so the step inverts the timestamps of consecutive ones. */
  @ParameterizedTest
  @CsvSource({"17, 2", "18, -2", "19, 2"})
  void unmeasuredSkewOfSynchronizedClocksInvertsNothing(long seed, long stepMillis) {
    assertThat(runWorkload(seed, 1, 0, stepMillis, 0).violations()).isEmpty();
    assertThat(refusedCount).isZero();
  }

  /** The inversions also show that the checker detects them. */
  @ParameterizedTest
  @CsvSource({"9, 5"})
  void unmeasuredSkewKeepsDeclaredDependencies(long seed, long stepMillis) {
    assertThat(runWorkload(seed, 1, 30, stepMillis, 0).violations())
        .isNotEmpty()
        .allMatch(violation -> violation.promise() == Promise.COMMIT_ORDER);
    assertThat(refusedCount).isZero();
  }

  @Test
  @ExpectedToFail(
      value =
          "Dependencies that contradict the clocks make an edge refuse (journal/bugs/skew-test-passed-by-its-seed.md)",
      withExceptions = AssertionError.class)
  void unmeasuredSkewBesideDependenciesRefusesNoSnapshot() {
    for (long seed = 1; seed <= 32; seed++) {
      CommitOrderTest run = new CommitOrderTest();
      run.runWorkload(seed, 1, 30, 20, 0);
      assertThat(run.refusedCount).as("refusals with seed %d", seed).isZero();
    }
  }

  /** Only a declared dependency can prove so small a skew, and then the edge must refuse. */
  @ParameterizedTest
  @ValueSource(longs = {8, 9, 13})
  void unprovableSkewRefusesNoSnapshot(long seed) {
    assertThat(runWorkload(seed, 1, 0, 20, 0).violations())
        .isNotEmpty()
        .allMatch(violation -> violation.promise() == Promise.COMMIT_ORDER);
    assertThat(refusedCount).isZero();
  }

  /** No origin measures this skew, but some edges prove it from stamps or dependencies. */
  @ParameterizedTest
  @CsvSource({"9, 20", "9, 30", "9, 60"})
  void partlyDetectedSkewKeepsDeclaredDependencies(long seed, long stepMillis) {
    assertThat(runWorkload(seed, 1, 30, stepMillis, 0).violations())
        .isNotEmpty()
        .allMatch(violation -> violation.promise() == Promise.COMMIT_ORDER);
    assertThat(servedAfterStepCount).isGreaterThan(MIN_SERVED_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "An edge cannot tell a small error of an origin's clock from one of its database's",
      withExceptions = AssertionError.class)
  void smallErrorOfAnOriginsClockRefusesNoRowsThatChangeInEveryInstant() {
    runWorkload(16, 1, 30, 0, 10);
    assertThat(refusedCount).isZero();
  }

  /**
   * Commits every {@link #writeIntervalMillis} to one of 12 keys. The first database's clock steps
   * by {@code stepMillis}, and its origin then measures {@code offsetMillis}.
   */
  private CheckReport runWorkload(
      long seed, long commitMillis, int dependentPercent, long stepMillis, long offsetMillis) {
    SplittableRandom random = new SplittableRandom(seed);
    Cluster cluster =
        new Cluster(
            new ClusterSpec(
                List.of(2, 2, 2),
                new ClusterSpec.Origins(4, 1, 3, 10, commitMillis * MILLISECOND),
                new Geography(1, 1_000_000_000, 0.01),
                EdgeSettings.DEFAULT,
                1_000,
                CpuCosts.NONE),
            random.split());
    cluster
        .getShards()
        .forEach(shard -> shard.createDatabase((1 + 3L * shard.getIndex()) * MILLISECOND));
    cluster.startOrigins();
    cluster.startEdges();
    Scheduler scheduler = cluster.getScheduler();
    scheduler.runFor(10 * SECOND);
    RecordingClient client = new RecordingClient(cluster, checker);
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "/rows/" + index).toList();
    List<Version> sealedVersions = new ArrayList<>();
    List<Long> latencies = new ArrayList<>();
    for (int millis = 0; latencies.size() + refusedCount < SNAPSHOT_COUNT; millis++) {
      if (millis == 2_500) {
        SimulatedDatabase database = cluster.getShards().getFirst().getDatabase();
        database.stepClock(stepMillis * MILLISECOND);
        database.setMeasuredOffset(new ClockOffset(1_000 * offsetMillis, 1_000 * offsetMillis));
      }
      byte[] body = Integer.toString(millis).getBytes(StandardCharsets.UTF_8);
      List<Version> after =
          !sealedVersions.isEmpty() && random.nextInt(100) < dependentPercent
              ? List.of(sealedVersions.getLast())
              : List.of();
      if (millis % writeIntervalMillis == 0) {
        client.writeKeys(
            List.of(new Change(keys.get(random.nextInt(keys.size())), "", body)),
            after,
            sealedVersions::add);
      }
      if (millis >= 500 && millis < 2_000 + 3 * SNAPSHOT_COUNT && millis % 3 == 0) {
        long startNanos = scheduler.getNowNanos();
        boolean isWarm = millis >= 2_000;
        boolean isAfterStep = millis >= 2_500;
        SimulatedEdge edge = cluster.getEdges().get(random.nextInt(cluster.getEdges().size()));
        List<String> inputs =
            random
                .ints(0, keys.size())
                .distinct()
                .limit(random.nextInt(2, 7))
                .mapToObj(keys::get)
                .toList();
        unansweredCount++;
        client.readThrough(
            (request, callback) -> edge.readKeys(request, callback.andThen(this::countRefusal)),
            edge,
            new ReadRequest(inputs, List.of()),
            _ -> {
              servedAfterStepCount += isAfterStep ? 1 : 0;
              if (isWarm) {
                latencies.add((scheduler.getNowNanos() - startNanos) / MILLISECOND);
              }
            });
      }
      scheduler.runFor(MILLISECOND);
    }
    // The writes have ended, so every snapshot must be served whatever the clocks show.
    client.requireAvailability();
    cluster
        .getEdges()
        .forEach(edge -> client.readKeys(edge, new ReadRequest(keys, List.of()), _ -> {}));
    scheduler.runFor(2 * SECOND);
    assertThat(client.isIdle()).isTrue();
    assertThat(unansweredCount).isZero();
    latencies.sort(null);
    System.out.printf(
        "%d ms commits, %d%% dependent, step of %d ms: simulated snapshot p50 %d ms, p99 %d ms; %d refused%n",
        commitMillis,
        dependentPercent,
        stepMillis,
        latencies.get(latencies.size() / 2),
        latencies.get(latencies.size() * 99 / 100),
        refusedCount);
    return checker.check();
  }

  private void countRefusal(ReadResult result) {
    unansweredCount--;
    if (result instanceof ReadResult.Refused refused) {
      assertThat(refused.cause()).isEqualTo(ReadResult.Cause.CLOCK_SKEW);
      refusedCount++;
    }
  }
}
