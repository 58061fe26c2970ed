package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.Node;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one worker does in one run. All workers agree on everything but {@code assignment} and
 * {@code edges}.
 *
 * @param load when the load runs: the warm-up and then {@code measured}
 */
public record RunPlan(
    Cluster cluster,
    Assignment assignment,
    List<Edge> edges,
    Workload workload,
    long seed,
    Interval load,
    Interval measured,
    List<Failover> failovers) {
  /** Above this, polling every edge would take most of the CPU. */
  public static final int MAX_FULLY_POLLED_EDGES = 200;

  public static final double DEFAULT_POLLED_PERCENT = 2;

  /**
   * Returns the edges at which this worker polls for a recovery: all of them, or a sample in a
   * large cluster.
   */
  public List<Edge> selectPolledEdges() {
    int period =
        cluster.edges().size() > MAX_FULLY_POLLED_EDGES ? (int) (100 / DEFAULT_POLLED_PERCENT) : 1;
    int offset = Math.floorMod(seed, Math.clamp(edges.size(), 1, period));
    return IntStream.iterate(offset, index -> index < edges.size(), index -> index + period)
        .mapToObj(edges::get)
        .toList();
  }

  /** Returns the replicas of this worker's shards. */
  public List<Node> getOrigins() {
    return assignment.shards().stream()
        .flatMap(shard -> cluster.getReplicas(shard).stream())
        .toList();
  }

  public KeySpace getKeySpace() {
    return new KeySpace(workload.keyCount());
  }

  Orders getOrders() {
    return new Orders(
        workload.ordersPerSecond(),
        (long) (workload.orderLifetimeSeconds() * 1e9),
        load.startNanos());
  }

  boolean overlapsFailover(int shard, long fromNanos, long toNanos) {
    for (Failover failover : failovers) {
      if (failover.interval().overlaps(fromNanos, toNanos) && failover.shards().contains(shard)) {
        return true;
      }
    }
    return false;
  }
}
