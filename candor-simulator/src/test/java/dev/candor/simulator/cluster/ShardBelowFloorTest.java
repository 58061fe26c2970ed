package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only edges that subscribe to no origin have seen the ticks of a stopped shard's fast clock. */
class ShardBelowFloorTest {
  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(8),
              new ClusterSpec.Origins(2, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          new SplittableRandom(1));

  @Test
  void everyEdgeServesAShardThatStartsBelowItsFloor() {
    SimulatedShard fastShard = cluster.getShards().getFirst();
    SimulatedShard shard = cluster.getShards().getLast();
    Host fastHost = fastShard.getHosts().getFirst();
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(5 * SECOND);
    shard.killReplica(shard.getHosts().getFirst());
    fastShard.killReplica(fastHost);
    fastHost.getHostClock().stepWallClock(3_600 * SECOND);
    fastShard.startReplica(fastHost);
    cluster.getScheduler().runFor(10 * SECOND);
    fastShard.killReplica(fastHost);
    for (SimulatedEdge edge : cluster.getEdges()) {
      if (edge.getNode().getDisseminator().getStatus().stripes().getFirst().isGateway()) {
        edge.killNode();
        edge.startNode();
      }
    }
    cluster.getScheduler().runFor(40 * SECOND);
    shard.startReplica(shard.getHosts().getFirst());
    cluster.getScheduler().runFor(10 * SECOND);

    String key =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "/k" + number)
            .filter(candidate -> cluster.getShardOf(candidate).equals(shard))
            .findFirst()
            .orElseThrow();
    List<ReadResult> results = new ArrayList<>();
    for (SimulatedEdge edge : cluster.getEdges()) {
      edge.readKeys(new ReadRequest(List.of(key), List.of()), results::add);
    }
    cluster.getScheduler().runFor(2 * SECOND);

    assertThat(results).hasSize(8).hasOnlyElementsOfType(ReadResult.Served.class);
  }
}
