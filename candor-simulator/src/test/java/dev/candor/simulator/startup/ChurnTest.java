package dev.candor.simulator.startup;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Geography.Site;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Edges 200 ms from their origins alternately crash and leave, 3,000 times an hour. */
@ParameterizedClass
@MethodSource("listSeeds")
class ChurnTest {
  private static final int EDGE_COUNT = Integer.getInteger("candor.churn.edges", 24);
  private static final int SHARD_COUNT = Integer.getInteger("candor.churn.shards", 16);
  private static final long DEPARTURE_INTERVAL_NANOS = 1_200 * MILLISECOND;
  private static final long ROUND_TRIP_MILLIS = 200;
  private static final long DOWNTIME_NANOS = 2 * SECOND;

  private final SplittableRandom random;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final List<SimulatedEdge> readyEdges = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private final List<Long> readMillis = new ArrayList<>();
  private final List<Long> joinMillis = new ArrayList<>();

  ChurnTest(long seed) {
    random = new SplittableRandom(seed);
    cluster =
        new Cluster(
            new ClusterSpec(
                List.of(0, EDGE_COUNT, 2),
                new ClusterSpec.Origins(SHARD_COUNT, 1, 1, 30, 2 * MILLISECOND),
                new Geography(1, 250_000_000, 0, List.of(Site.VIRGINIA, Site.SYDNEY, Site.TOKYO)),
                EdgeSettings.DEFAULT,
                1_000,
                new CpuCosts(15_000, 15_000, 15, 2 * MILLISECOND)),
            random.split());
    scheduler = cluster.getScheduler();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("candor.churn.seeds", 2));
  }

  @Test
  void readyEdgesRefuseNoRead() {
    cluster.startOrigins();
    scheduler.runFor(2 * SECOND);
    cluster.startEdges();
    readyEdges.addAll(cluster.getEdges().subList(0, EDGE_COUNT));
    scheduler.scheduleRepeatedly(() -> 2 * MILLISECOND, this::readUncachedKey);
    scheduler.runFor(4 * SECOND);
    readMillis.clear();

    List<SimulatedEdge> targets = new ArrayList<>(readyEdges);
    Collections.shuffle(targets, random);
    for (int index = 0; index < targets.size(); index++) {
      restartEdge(targets.get(index), index % 2 == 0);
      scheduler.runFor(DEPARTURE_INTERVAL_NANOS);
    }
    scheduler.runFor(5 * SECOND);

    System.out.println(
        "read " + formatPercentiles(readMillis) + "; join " + formatPercentiles(joinMillis));
    assertThat(refusals).isEmpty();
    // In simulated time, a fill that waits for handshakes with the origin takes three round trips.
    assertThat(readMillis.stream().filter(millis -> millis >= 3 * ROUND_TRIP_MILLIS).count())
        .isLessThan(readMillis.size() / 1_000);
    assertThat(readyEdges).hasSize(EDGE_COUNT);
  }

  private void readUncachedKey() {
    SimulatedEdge edge = readyEdges.get(random.nextInt(readyEdges.size()));
    long startNanos = scheduler.getNowNanos();
    edge.readKeys(
        new ReadRequest(List.of("/key/" + random.nextLong()), List.of()),
        result -> {
          readMillis.add((scheduler.getNowNanos() - startNanos) / MILLISECOND);
          if (result instanceof ReadResult.Refused) {
            refusals.add(
                edge.getHost().getName() + " at " + startNanos / MILLISECOND + " ms: " + result);
          }
        });
  }

  private void restartEdge(SimulatedEdge edge, boolean crashes) {
    readyEdges.remove(edge);
    if (!crashes) {
      edge.getHost().executeTask(edge.getNode()::leave);
    }
    long exitNanos = crashes ? 0 : 500 * MILLISECOND;
    scheduler.scheduleAfter(exitNanos, edge::killNode);
    scheduler.scheduleAfter(
        exitNanos + DOWNTIME_NANOS,
        () -> {
          edge.startNode();
          pollReadiness(edge, scheduler.getNowNanos());
        });
  }

  private void pollReadiness(SimulatedEdge edge, long startNanos) {
    if (edge.isReady()) {
      readyEdges.add(edge);
      joinMillis.add((scheduler.getNowNanos() - startNanos) / MILLISECOND);
    } else {
      scheduler.scheduleAfter(10 * MILLISECOND, () -> pollReadiness(edge, startNanos));
    }
  }

  private static String formatPercentiles(List<Long> millis) {
    Collections.sort(millis);
    int count = millis.size();
    return "p50 %d, p99 %d, p99.9 %d, max %d ms"
        .formatted(
            millis.get(count / 2),
            millis.get(count * 99 / 100),
            millis.get(count * 999 / 1000),
            millis.getLast());
  }
}
