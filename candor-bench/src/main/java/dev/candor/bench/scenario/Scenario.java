package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.workload.Failover;
import dev.candor.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** What happens on top of the steady workload during the measured interval. */
public interface Scenario {
  String getName();

  /** Returns the length of the measured interval. */
  Duration getDuration();

  /** Returns how long the load continues afterwards. Its history is checked, but not measured. */
  default Duration getLoadExtension() {
    return Duration.ZERO;
  }

  /** Throws {@link IllegalArgumentException} if this scenario cannot run as configured. */
  default void validate(Cluster cluster, Workload workload) {}

  /** Returns when probes are written, so that quiet periods do not dilute the percentiles. */
  default List<Interval> getProbeIntervals(Interval measured) {
    return List.of(measured);
  }

  /** Returns the scheduled losses of replicas, which must be the same in every worker. */
  default List<Failover> planFailovers(Cluster cluster, Interval measured) {
    return List.of();
  }

  /** Runs one worker's part on a thread of its own, from the start of the warm-up. */
  void execute(ScenarioContext context) throws IOException, InterruptedException;
}
