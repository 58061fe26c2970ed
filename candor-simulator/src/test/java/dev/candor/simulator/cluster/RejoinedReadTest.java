package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads in a region that has been cut off for 15 s, in which a quarter of its keys changed. */
class RejoinedReadTest {
  private static final List<String> KEYS = IntStream.range(0, 40).mapToObj(n -> "/k" + n).toList();
  private static final List<String> CHANGED_KEYS = KEYS.subList(0, 10);

  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(1, 5),
              new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          new SplittableRandom(1));
  private final List<String> sentBodyKeys = new ArrayList<>();

  @Test
  void readsAtTheHealFetchOnlyChangedBodiesAndLaterReadsAreHits() {
    cluster.setFillObserver(
        (_, key, _, result, _) -> {
          if (result == FillObserver.Result.VALUE || result == FillObserver.Result.PUSHED) {
            sentBodyKeys.add(key);
          }
        });
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(SECOND);
    writeKeys(KEYS, 1);
    List<SimulatedEdge> edges = cluster.getEdges().subList(1, 6);
    edges.forEach(edge -> readKeys(edge, KEYS));
    cluster
        .getNetwork()
        .injectFault(
            new LinkFault(
                (from, to) -> from.getRegionIndex() != to.getRegionIndex(), new LinkFault.Cut()),
            15 * SECOND);
    writeKeys(CHANGED_KEYS, 2);
    sentBodyKeys.clear();

    SimulatedEdge first = edges.getFirst();
    assertThat(cluster.getScheduler().runUntil(() -> hasMissedTicks(first), 16 * SECOND)).isTrue();
    List<ReadResult.Served> early = readKeys(first, KEYS.subList(5, 15));

    assertThat(early)
        .map(RejoinedReadTest::getBodyLength)
        .containsExactly(2, 2, 2, 2, 2, 1, 1, 1, 1, 1);
    assertThat(early.subList(5, 10))
        .map(ReadResult.Served::source)
        .containsOnly(ReadResult.Source.REVALIDATED);
    for (SimulatedEdge edge : edges) {
      assertThat(readKeys(edge, KEYS.subList(10, 40)))
          .map(ReadResult.Served::source)
          .containsOnly(ReadResult.Source.HIT);
      assertThat(readKeys(edge, CHANGED_KEYS)).map(RejoinedReadTest::getBodyLength).containsOnly(2);
    }
    assertThat(sentBodyKeys).doesNotHaveDuplicates().isSubsetOf(CHANGED_KEYS);
  }

  private static boolean hasMissedTicks(SimulatedEdge edge) {
    return edge.getNode().getCausalState().getStream(0).getMissedTicks().toTick() > 0;
  }

  private static int getBodyLength(ReadResult.Served served) {
    return served.values().getFirst().getBodyLength();
  }

  private void writeKeys(List<String> keys, int bodyLength) {
    List<Change> changes =
        keys.stream().map(key -> new Change(key, "", new byte[bodyLength])).toList();
    cluster.getShards().getFirst().writeKeys(new WriteRequest(changes, List.of()), _ -> {});
    cluster.getScheduler().runFor(SECOND);
  }

  /** Reads all {@code keys} at once, and returns the answers in their order. */
  private List<ReadResult.Served> readKeys(SimulatedEdge edge, List<String> keys) {
    ReadResult[] results = new ReadResult[keys.size()];
    for (String key : keys) {
      edge.readKeys(
          new ReadRequest(List.of(key), List.of()), result -> results[keys.indexOf(key)] = result);
    }
    cluster.getScheduler().runFor(SECOND);
    assertThat(results).doesNotContainNull().hasOnlyElementsOfType(ReadResult.Served.class);
    return List.of(results).stream().map(ReadResult.Served.class::cast).toList();
  }
}
