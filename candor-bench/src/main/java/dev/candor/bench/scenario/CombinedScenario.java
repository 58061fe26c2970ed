package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Runs {@code addition} concurrently with {@code base}, which decides the duration and the probes.
 * The load continues for {@code extension} longer than in {@code base}.
 */
public record CombinedScenario(Scenario base, Scenario addition, Duration extension)
    implements Scenario {
  @Override
  public String getName() {
    return base.getName() + " and " + addition.getName();
  }

  @Override
  public Duration getDuration() {
    return base.getDuration();
  }

  @Override
  public Duration getLoadExtension() {
    return extension;
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    base.validate(cluster, workload);
    addition.validate(cluster, workload);
  }

  @Override
  public List<Interval> getProbeIntervals(Interval measured) {
    return base.getProbeIntervals(measured);
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.startTask(() -> base.execute(context));
      tasks.startTask(() -> addition.execute(context));
      tasks.awaitTasks();
    }
  }
}
