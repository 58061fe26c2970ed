package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.node.Role;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge's first reads, 10 s into a fault that leaves it a path to their shards. */
class OutageReadTest {
  private Cluster cluster = createCluster(1);

  private static Cluster createCluster(long seed) {
    return new Cluster(
        new ClusterSpec(
            List.of(8),
            new ClusterSpec.Origins(4, 1, 1, 10, MILLISECOND),
            new Geography(1, 1_000_000_000, 0),
            EdgeSettings.DEFAULT,
            1_000,
            CpuCosts.NONE),
        new SplittableRandom(seed));
  }

  @BeforeEach
  void startCluster() {
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"2, true, false", "5, true, false", "3, false, true", "7, true, true"})
  void edgeThatReachesNoCandidateLearnsTheOwnerFromTheLeader(
      int index, boolean cutsOutbound, boolean cutsInbound) {
    SimulatedEdge edge = cluster.getEdges().get(index);
    cutLinks(
        (from, to) ->
            from.getPeer().role() == Role.EDGE
                && to.getPeer().role() == Role.EDGE
                && ((cutsOutbound && from.equals(edge.getHost()))
                    || (cutsInbound && to.equals(edge.getHost()))));

    List<ReadResult> results = new ArrayList<>();
    for (int shard = 0; shard < 4; shard++) {
      edge.readKeys(new ReadRequest(List.of(findKey(shard)), List.of()), results::add);
    }
    cluster.getScheduler().runFor(2 * SECOND);

    assertThat(results).hasSize(4).hasOnlyElementsOfType(ReadResult.Served.class);
  }

  /** With most seeds, the edge hears an owner that is none of its neighbors. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  void isolatedEdgeGivesUpOnAnOwnerThatItHears(long seed) {
    cluster = createCluster(seed);
    startCluster();

    edgeThatReachesNoCandidateLearnsTheOwnerFromTheLeader(5, true, false);
  }

  @Test
  void pageIsServedAfterAVersionOfAnUnreachableShardWhoseTicksAreAhead() {
    List<Host> lostHosts = cluster.getShards().getFirst().getHosts();
    cutLinks((from, to) -> lostHosts.contains(from) != lostHosts.contains(to));
    SimulatedEdge edge = cluster.getEdges().getFirst();
    Version after = new Version(0, edge.getNode().getCausalState().getFloor() + 60_000, 0);
    Renderer renderer =
        (ticks, _, callback) -> {
          var outcome =
              new RenderOutcome.Unshared(
                  List.of(
                      new Dependency(
                          findKey(1),
                          new Version(1, 0, 0),
                          ticks.toVector().getVersion(1).tick())));
          edge.getHost().scheduleTask(MILLISECOND, now -> callback.onRendered(outcome, now));
        };

    List<PageResult> results = new ArrayList<>();
    edge.getHost()
        .executeTask(
            now -> edge.getPages().read(null, List.of(after), renderer, results::add, now));
    cluster.getScheduler().runFor(2 * SECOND);

    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  /** Only edges that subscribe to no origin have seen the ticks of a stopped shard's fast clock. */
  @Test
  void everyEdgeServesAShardThatStartsBelowItsFloor() {
    cluster.getShards().forEach(shard -> shard.killReplica(shard.getHosts().getFirst()));
    SimulatedShard fastShard = cluster.getShards().getLast();
    Host fastHost = fastShard.getHosts().getFirst();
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
    SimulatedShard shard = cluster.getShards().getFirst();
    shard.startReplica(shard.getHosts().getFirst());
    cluster.getScheduler().runFor(10 * SECOND);

    List<ReadResult> results = new ArrayList<>();
    for (SimulatedEdge edge : cluster.getEdges()) {
      edge.readKeys(new ReadRequest(List.of(findKey(0)), List.of()), results::add);
    }
    cluster.getScheduler().runFor(2 * SECOND);

    assertThat(results).hasSize(8).hasOnlyElementsOfType(ReadResult.Served.class);
  }

  private void cutLinks(BiPredicate<Host, Host> selector) {
    cluster.getNetwork().injectFault(new LinkFault(selector, new LinkFault.Cut()), 20 * SECOND);
    cluster.getScheduler().runFor(10 * SECOND);
  }

  private String findKey(int shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "/k" + number)
        .filter(key -> cluster.getShardOf(key).getIndex() == shard)
        .findFirst()
        .orElseThrow();
  }
}
