package dev.candor.bench.scenario;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.scenario.FaultInjector.Action;
import dev.candor.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Edges of {@code region} alternately crash and leave gracefully; each joins again with an empty
 * cache.
 *
 * @param restartsProcesses whether all edges of a process depart together and return in a new JVM,
 *     instead of one at a time in a JVM that keeps running
 */
public record ChurnScenario(
    String region,
    double departuresPerHour,
    Duration duration,
    boolean restartsProcesses,
    FaultInjector injector)
    implements Scenario {
  private static final Duration DOWNTIME = Duration.ofSeconds(2);

  /** The time that one process needs to leave, restart and count as connected again. */
  private static final Duration MIN_CYCLE = Duration.ofSeconds(24);

  @Override
  public String getName() {
    return restartsProcesses ? "process-churn" : "edge-churn";
  }

  @Override
  public Duration getDuration() {
    return duration;
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    long edgeCount = countEdges(cluster);
    long maxRate = edgeCount * Duration.ofHours(1).dividedBy(MIN_CYCLE);
    if (!(departuresPerHour > 0 && departuresPerHour <= maxRate)) {
      throw new IllegalArgumentException(
          "region "
              + region
              + " has "
              + edgeCount
              + " edges, which allow up to "
              + maxRate
              + " departures an hour, not "
              + departuresPerHour);
    }
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    List<Node> targets = new ArrayList<>(listTargets(context.plan().cluster()));
    Collections.shuffle(targets, new SplittableRandom(context.plan().seed()));
    Duration gap =
        Duration.ofNanos(
            (long)
                (Duration.ofHours(1).toNanos()
                    / departuresPerHour
                    * countEdges(context.plan().cluster())
                    / targets.size()));
    try (TaskGroup tasks = new TaskGroup()) {
      for (int i = 0; i < targets.size(); i++) {
        int firstEvent = i;
        Node target = targets.get(i);
        if (context.plan().assignment().edges().contains(target)) {
          tasks.startTask(
              () -> {
                for (int event = firstEvent;
                    gap.multipliedBy(event).compareTo(duration) < 0;
                    event += targets.size()) {
                  context.clock().sleepUntil(context.getTimeAt(gap.multipliedBy(event)));
                  new ProcessFault(
                          injector,
                          event % 2 == 0 ? Action.KILL : Action.STOP,
                          DOWNTIME,
                          restartsProcesses)
                      .applyTo(target, context);
                }
              });
        }
      }
      tasks.awaitTasks();
    }
  }

  private long countEdges(Cluster cluster) {
    return cluster.getEdges(region).size();
  }

  private List<Node> listTargets(Cluster cluster) {
    return cluster.getEdgeProcesses().stream()
        .flatMap(edges -> edges.stream().limit(restartsProcesses ? 1 : edges.size()))
        .filter(edge -> edge.region().equals(region))
        .toList();
  }
}
