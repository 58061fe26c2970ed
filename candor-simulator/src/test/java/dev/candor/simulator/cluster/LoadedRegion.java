package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A remote region whose clients send an open-loop load of misses. Half of them need the leader. The
 * seed draws the region's size and distance, and whether there are write storms.
 */
final class LoadedRegion {
  /** High costs, so that a load which is cheap to simulate takes a large share of an owner. */
  private static final CpuCosts COSTS = new CpuCosts(40_000, 100_000, 30, 1_200_000);

  private static final int LOAD_SECONDS = 60;
  private static final int STORM_KEY_COUNT = 10_000;

  /** The clients' requests. The reads of one burst go to one edge at the same time. */
  enum Load {
    BURSTS(1_600, 200, 150),
    LARGE_VALUES(400, 10, 8_000),
    SMOOTH(1_200, 1, 150);

    final int readsPerSecond;
    final int burstSize;
    final int valueBytes;

    Load(int readsPerSecond, int burstSize, int valueBytes) {
      this.readsPerSecond = readsPerSecond;
      this.burstSize = burstSize;
      this.valueBytes = valueBytes;
    }
  }

  /** A read that was refused. */
  record Failure(long sentNanos, SimulatedEdge edge, ReadResult.Refused refusal) {}

  final Cluster cluster;
  final Scheduler scheduler;

  final List<Failure> failures = new ArrayList<>();

  /** The edges that get no reads. The other edges keep their own rates. */
  final Set<SimulatedEdge> excludedEdges = new HashSet<>();

  private final Load load;
  private final SplittableRandom random;
  private int nextKeyIndex;
  private int servedCount;

  LoadedRegion(Load load, SplittableRandom random) {
    this.load = load;
    this.random = random;
    cluster =
        new Cluster(
            new ClusterSpec(
                List.of(0, random.nextInt(4, 8)),
                new ClusterSpec.Origins(random.nextInt(1, 3), 1, 1, 10, MILLISECOND),
                new Geography(random.nextDouble(0.3, 2.2), 1_000_000_000, 0),
                EdgeSettings.DEFAULT,
                100_000,
                COSTS),
            random.split());
    scheduler = cluster.getScheduler();
  }

  void startLoad() {
    cluster.startOrigins();
    scheduler.runFor(3 * SECOND);
    writeKeys(LOAD_SECONDS * load.readsPerSecond / 2);
    scheduler.runFor(SECOND);
    cluster.startEdges();
    scheduler.runFor(2 * SECOND);
    List<SimulatedEdge> edges = cluster.getEdges();
    int[] burstCount = new int[1];
    scheduler.scheduleRepeatedly(
        () -> load.burstSize * SECOND / load.readsPerSecond,
        () -> sendBurst(edges.get(burstCount[0]++ % edges.size())));
    if (load != Load.LARGE_VALUES && random.nextBoolean()) {
      scheduler.scheduleRepeatedly(() -> 7 * SECOND, () -> writeKeys(STORM_KEY_COUNT));
    }
  }

  int getServedCount() {
    return servedCount;
  }

  /** Lists the edges by their duties: the owner of shard 0 first, then those with most values. */
  List<SimulatedEdge> listHolders() {
    return cluster.getEdges().stream()
        .sorted(
            Comparator.comparing(
                    (SimulatedEdge edge) -> !edge.getNode().listOwnedShards().contains(0))
                .thenComparing(edge -> edge.getNode().getSlotLogs().findLog(0) == null)
                .thenComparingLong(edge -> -edge.getNode().getSlotLogs().getKeyCount()))
        .toList();
  }

  private void sendBurst(SimulatedEdge edge) {
    long sentNanos = scheduler.getNowNanos();
    for (int index = 0; index < load.burstSize && !excludedEdges.contains(edge); index++) {
      int keyIndex = random.nextBoolean() ? nextKeyIndex++ : random.nextInt(nextKeyIndex + 1);
      edge.readKeys(
          new ReadRequest(List.of("/" + keyIndex), List.of()),
          result -> {
            if (result instanceof ReadResult.Refused refusal) {
              failures.add(new Failure(sentNanos, edge, refusal));
            } else {
              servedCount++;
            }
          });
    }
  }

  private void writeKeys(int keyCount) {
    byte[] body = new byte[load.valueBytes];
    IntStream.range(0, keyCount)
        .mapToObj(index -> new Change("/" + index, "", body))
        .collect(Collectors.groupingBy(change -> cluster.getTopology().getShard(change.key())))
        .forEach(
            (shard, changes) ->
                cluster
                    .getShards()
                    .get(shard)
                    .writeKeys(new WriteRequest(changes, List.of()), _ -> {}));
  }
}
