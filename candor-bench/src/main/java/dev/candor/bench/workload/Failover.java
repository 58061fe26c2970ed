package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import java.time.Duration;
import java.util.Set;

/**
 * A scheduled loss of replicas of {@code shards}. The guards skip the requests to those shards that
 * overlap {@code interval}, and no others.
 */
public record Failover(Set<Integer> shards, Interval interval) {
  public static final Duration MAX_DURATION = Duration.ofSeconds(1);

  public Failover(Set<Integer> shards, long faultNanos) {
    this(shards, new Interval(faultNanos, faultNanos + MAX_DURATION.toNanos()));
  }
}
