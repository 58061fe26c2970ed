package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.Node;
import java.util.List;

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
      if (failover.getInterval().overlaps(fromNanos, toNanos)
          && failover.shards().contains(shard)) {
        return true;
      }
    }
    return false;
  }
}
