package dev.candor.simulator.startup;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.node.Peer;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JoinTest {
  private static final int EDGE_COUNT = 8;
  private static final int REGION_INDEX = 1;

  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(0, EDGE_COUNT),
              new ClusterSpec.Origins(4, 1, 1, 30, 2 * MILLISECOND),
              new Geography(1, 250_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              new CpuCosts(15_000, 15_000, 15, 2 * MILLISECOND)),
          new SplittableRandom(1));
  private final Scheduler scheduler = cluster.getScheduler();
  private final SimulatedEdge seed = cluster.getEdges().getFirst();

  @BeforeEach
  void startOrigins() {
    cluster.startOrigins();
    scheduler.runFor(2 * SECOND);
  }

  @Test
  void stallingJoinerDelaysNoReadOfAnotherEdge() {
    cluster.startEdges();
    SimulatedEdge joiner = startJoiner();
    for (int index = 0; index < 3; index++) {
      scheduler.scheduleAfter(
          2 * SECOND * index, () -> joiner.stallMeshThread(1_950 * MILLISECOND));
    }
    List<ReadResult> results = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      seed.readKeys(new ReadRequest(List.of("/key/" + index), List.of()), results::add);
      scheduler.runFor(10 * MILLISECOND);
    }
    scheduler.runFor(3 * SECOND);
    assertThat(results).hasSize(600).hasOnlyElementsOfType(ReadResult.Served.class);
    assertThat(listMembers(seed)).contains(joiner.getHost().getPeer());
  }

  @Test
  @ExpectedToFail(
      value =
          "An edge cannot tell a seed that starts later from one that is lost, and serves alone",
      withExceptions = AssertionError.class)
  void edgesThatStartBeforeTheirSeedsShareAnOwner() {
    List<SimulatedEdge> edges = cluster.getEdges().subList(2, EDGE_COUNT);
    edges.forEach(SimulatedEdge::startNode);
    scheduler.runFor(15 * SECOND);

    assertThat(edges)
        .filteredOn(SimulatedEdge::isReady)
        .allMatch(edge -> listMembers(edge).size() == edges.size());
  }

  @Test
  void joinerServesBeforeItHasDuties() {
    cluster.startEdges();
    ReadRequest request = new ReadRequest(List.of("/key"), List.of());
    seed.readKeys(request, _ -> {});
    scheduler.runFor(2 * SECOND);
    SimulatedEdge joiner = startJoiner();
    assertThat(scheduler.runUntil(joiner::isReady, 2 * SECOND)).isTrue();
    List<ReadResult> results = new ArrayList<>();
    joiner.readKeys(request, results::add);
    assertThat(scheduler.runUntil(() -> !results.isEmpty(), 2 * SECOND)).isTrue();
    assertThat(results).hasOnlyElementsOfType(ReadResult.Served.class);
    assertThat(listMembers(joiner)).hasSize(EDGE_COUNT).isEqualTo(listMembers(seed));
  }

  @Test
  void joinerBecomesEligibleWhileAShardIsDown() {
    cluster.startEdges();
    var shard = cluster.getShards().getFirst();
    shard.killReplica(shard.getHosts().getFirst());
    SimulatedEdge joiner = startJoiner();
    scheduler.runFor(5 * SECOND);
    assertThat(listMembers(seed)).doesNotContain(joiner.getHost().getPeer());
    scheduler.runFor(16 * SECOND);
    assertThat(listMembers(seed)).contains(joiner.getHost().getPeer());
  }

  @Test
  void seedsThatRestartTogetherAddNoGateway() {
    cluster.startEdges();
    scheduler.runFor(5 * SECOND);
    List<SimulatedEdge> restarted = cluster.getEdges().subList(0, EDGE_COUNT / 2 - 1);
    long expectedCount = countGateways(restarted);
    restarted.forEach(SimulatedEdge::killNode);
    scheduler.runFor(12 * SECOND);
    restarted.forEach(SimulatedEdge::startNode);
    assertThat(scheduler.runUntil(() -> countGateways(restarted) > expectedCount, 5 * SECOND))
        .isFalse();
    assertThat(cluster.isReady()).isTrue();
  }

  private static long countGateways(List<SimulatedEdge> edges) {
    return edges.stream()
        .flatMap(edge -> edge.getNode().getDisseminator().getStatus().stripes().stream())
        .filter(BroadcastStatus.Stripe::isGateway)
        .count();
  }

  private SimulatedEdge startJoiner() {
    SimulatedEdge joiner = cluster.addEdge(REGION_INDEX);
    joiner.startNode();
    assertThat(scheduler.runUntil(joiner.getNode().getMembership()::isJoined, SECOND)).isTrue();
    return joiner;
  }

  private static List<Peer> listMembers(SimulatedEdge edge) {
    return edge.getNode().getMembership().getMembers();
  }
}
