package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ConcurrentSnapshotsTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void snapshotsOfOneLargeValueAreAllServed() {
    var cluster =
        new Cluster(
            new ClusterSpec(
                List.of(1, 1),
                new ClusterSpec.Origins(1, 1, 1, 10, SECOND / 1_000),
                new Geography(0.5, 1_000_000_000, 0),
                EdgeSettings.DEFAULT,
                1_000,
                CpuCosts.NONE),
            new SplittableRandom(1));
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(10 * SECOND);
    var write = new WriteRequest(List.of(new Change("/large", "", new byte[600_000])), List.of());
    cluster.getShards().getFirst().writeKeys(write, _ -> {});
    cluster.getScheduler().runFor(2 * SECOND);
    List<ReadResult> results = new ArrayList<>();
    var request = new ReadRequest(List.of("/large", "/absent"), List.of());
    for (int index = 0; index < 1_000; index++) {
      cluster.getEdges().getLast().readKeys(request, results::add);
    }
    cluster.getScheduler().runFor(3 * SECOND);
    assertThat(results).hasSize(1_000);
    assertThat(results.stream().filter(ReadResult.Refused.class::isInstance).count()).isZero();
  }
}
