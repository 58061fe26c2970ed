package dev.candor.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A detour is faster than the direct path, so a region gets each delta before its pushes. */
class EarlyStreamSnapshotTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final long DIRECT_DELAY_NANOS = 110 * MILLISECOND;
  private static final int KEY_COUNT = 16;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(0, 2, 2),
              new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
              new Geography(0.01, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          random.split());
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<ReadResult> results = new ArrayList<>();
  private final List<Long> latenciesNanos = new ArrayList<>();

  @Test
  void snapshotsOfHotKeysWaitOnlyForThePushes() {
    BiPredicate<Host, Host> directPath =
        (source, destination) ->
            Math.abs(source.getRegionIndex() - destination.getRegionIndex()) == 2;
    cluster
        .getNetwork()
        .injectFault(
            new LinkFault(directPath, new LinkFault.Delay(DIRECT_DELAY_NANOS, 0)), 60 * SECOND);
    cluster.startOrigins();
    cluster.startEdges();
    scheduler.runFor(5 * SECOND);
    // A longer cut would move the value log to the detour too.
    cluster
        .getNetwork()
        .injectFault(new LinkFault(directPath, new LinkFault.Cut()), 200 * MILLISECOND);
    scheduler.scheduleRepeatedly(() -> 2 * MILLISECOND, this::writeKey);
    scheduler.scheduleRepeatedly(() -> 20 * MILLISECOND, this::readSnapshot);
    scheduler.runFor(5 * SECOND);
    results.clear();
    latenciesNanos.clear();

    scheduler.runFor(10 * SECOND);

    assertThat(getReceivedTick(cluster.getEdges().getFirst()))
        .as("the detour keeps the far region's stream level with the near one's")
        .isLessThan(getReceivedTick(cluster.getEdges().getLast()) + 50);
    assertThat(results).hasSizeGreaterThan(400);
    assertThat(results.stream().filter(ReadResult.Refused.class::isInstance).count()).isZero();
    assertThat(latenciesNanos.stream().mapToLong(Long::longValue).max().orElseThrow())
        .isLessThan(2 * DIRECT_DELAY_NANOS);
  }

  private static long getReceivedTick(SimulatedEdge edge) {
    return edge.getNode().getCausalState().getStream(0).getReceivedTick();
  }

  private void writeKey() {
    var change = new Change("/hot/" + random.nextInt(KEY_COUNT), "", new byte[150]);
    cluster.getShards().getFirst().writeKeys(new WriteRequest(List.of(change), List.of()), _ -> {});
  }

  private void readSnapshot() {
    List<String> keys =
        random.ints(0, KEY_COUNT).distinct().limit(3).mapToObj(index -> "/hot/" + index).toList();
    long startNanos = scheduler.getNowNanos();
    cluster
        .getEdges()
        .getLast()
        .readKeys(
            new ReadRequest(keys, List.of()),
            result -> {
              results.add(result);
              latenciesNanos.add(scheduler.getNowNanos() - startNanos);
            });
  }
}
