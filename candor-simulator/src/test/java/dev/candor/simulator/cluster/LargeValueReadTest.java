package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Geography.Site;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of a rewritten value, by default over a round trip of 600 ms with 1% loss. */
class LargeValueReadTest {
  private static final int LARGE_VALUE_BYTES = 200_000;
  private static final int READ_COUNT = 200;

  @Test
  void smallValueThatChangesOftenIsServed() {
    assertThat(countServedSnapshots(100, 100 * MILLISECOND)).isEqualTo(READ_COUNT);
  }

  @Test
  void largeValueThatDoesNotChangeIsServed() {
    assertThat(countServedSnapshots(LARGE_VALUE_BYTES, 60 * SECOND)).isEqualTo(READ_COUNT);
  }

  @Test
  void largeValueThatChangesOftenIsServed() {
    assertThat(countServedSnapshots(LARGE_VALUE_BYTES, 100 * MILLISECOND)).isEqualTo(READ_COUNT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01})
  void largeValueThatChanges50TimesASecondIsServedAt300Millis(double lossRatio) {
    assertThat(countServedSnapshots(LARGE_VALUE_BYTES, 20 * MILLISECOND, 2, lossRatio))
        .isEqualTo(READ_COUNT);
  }

  private static long countServedSnapshots(int valueBytes, long writeIntervalNanos) {
    return countServedSnapshots(valueBytes, writeIntervalNanos, 4, 0.01);
  }

  private static long countServedSnapshots(
      int valueBytes, long writeIntervalNanos, double distanceScale, double lossRatio) {
    var cluster =
        new Cluster(
            new ClusterSpec(
                List.of(1, 3),
                new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
                new Geography(
                    distanceScale, 1_000_000_000, lossRatio, List.of(Site.VIRGINIA, Site.TOKYO)),
                EdgeSettings.DEFAULT,
                1_000,
                CpuCosts.NONE),
            new SplittableRandom(1));
    Scheduler scheduler = cluster.getScheduler();
    cluster.startOrigins();
    cluster.startEdges();
    scheduler.runFor(10 * SECOND);
    var write = new WriteRequest(List.of(new Change("/key", "", new byte[valueBytes])), List.of());
    Runnable writer = () -> cluster.getShards().getFirst().writeKeys(write, _ -> {});
    writer.run();
    scheduler.scheduleRepeatedly(() -> writeIntervalNanos, writer);
    scheduler.runFor(5 * SECOND);

    List<ReadResult> results = new ArrayList<>();
    var request = new ReadRequest(List.of("/key", "/absent"), List.of());
    for (int index = 0; index < READ_COUNT; index++) {
      cluster.getEdges().get(1 + index % 3).readKeys(request, results::add);
      scheduler.runFor(37 * MILLISECOND);
    }
    scheduler.runFor(2 * SECOND);
    return results.stream().filter(ReadResult.Served.class::isInstance).count();
  }
}
