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
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A remote region of two edges serves 8,000 reads a second, which a storm turns into misses. */
class WriteStormReadTest {
  private static final int KEY_COUNT = 12_000;
  private static final int STARVED_SLOWDOWN = 20;

  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(1, 2),
              new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              2 * KEY_COUNT,
              CpuCosts.DEFAULT),
          new SplittableRandom(1));
  private final List<SimulatedEdge> edges = cluster.getEdges().subList(1, 3);

  @BeforeEach
  void fillCaches() {
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(5 * SECOND);
    writeAllKeys();
    cluster.getScheduler().runFor(2 * SECOND);
    countServedReads();
  }

  @Test
  void edgesWithSpareProcessorTimeServeDuringAStorm() {
    writeAllKeys();

    assertThat(countServedReads()).isEqualTo(2L * KEY_COUNT);
  }

  @Test
  void starvedEdgesServeWithoutAStorm() {
    edges.forEach(edge -> edge.getHost().setSlowdown(STARVED_SLOWDOWN));

    assertThat(countServedReads()).isEqualTo(2L * KEY_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "The misses of a storm need more processor time than the edges have",
      withExceptions = AssertionError.class)
  void starvedEdgesServeDuringAStorm() {
    edges.forEach(edge -> edge.getHost().setSlowdown(STARVED_SLOWDOWN));
    writeAllKeys();

    assertThat(countServedReads()).isEqualTo(2L * KEY_COUNT);
  }

  private void writeAllKeys() {
    List<Change> changes =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> new Change("/" + index, "", new byte[150]))
            .toList();
    cluster.getShards().getFirst().writeKeys(new WriteRequest(changes, List.of()), _ -> {});
  }

  /** Reads each key once at each edge. */
  private long countServedReads() {
    List<ReadResult> results = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      var request = new ReadRequest(List.of("/" + index), List.of());
      edges.forEach(edge -> edge.readKeys(request, results::add));
      cluster.getScheduler().runFor(MILLISECOND / 4);
    }
    cluster.getScheduler().runFor(3 * SECOND);
    return results.stream().filter(ReadResult.Served.class::isInstance).count();
  }
}
