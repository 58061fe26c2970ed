package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.PathMonitor;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.summary.Count;
import dev.candor.bench.workload.Failover;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.Fault;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The loss of one origin host, which the operator cuts off in the network and heals within {@code
 * window}. No worker knows the instant, so an outage is the longest gap between two acknowledged
 * writes of a shard, or between two new values at an edge. The worker of {@code host} writes no
 * shard, and confirms the cut.
 */
public record HostLossScenario(String host, Duration window, InetSocketAddress collector)
    implements Scenario {
  private static final Duration MIN_WINDOW = Duration.ofSeconds(5);

  @Override
  public String getName() {
    return "loss of the origin host " + host;
  }

  @Override
  public Duration getDuration() {
    return window.plus(HealScenario.TIME_AFTER_HEAL);
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    LeaderLossScenario.requireReplicas(cluster, "host-loss");
    if (listLostOrigins(cluster).isEmpty()
        || Objects.requireNonNull(cluster.fleet()).hosts().getFirst().equals(host)) {
      throw new IllegalArgumentException(
          "--host must run origins and not be the first host, but is " + host);
    }
    if (window.compareTo(MIN_WINDOW) < 0) {
      throw new IllegalArgumentException(
          "--window must be at least "
              + MIN_WINDOW.toSeconds()
              + " s, but is "
              + window.toMillis()
              + " ms");
    }
  }

  @Override
  public List<Failover> planFailovers(Cluster cluster, Interval measured) {
    return List.of(
        new Failover(
            listLostOrigins(cluster).stream().map(Node::shard).collect(Collectors.toSet()),
            new Interval(measured.startNanos(), measured.startNanos() + window.toNanos())));
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    RunPlan plan = context.plan();
    Failover failover = plan.failovers().getFirst();
    long startNanos = failover.interval().startNanos();
    long endNanos = failover.interval().endNanos();
    if (plan.assignment().workerIndex() == 0) {
      List<String> names = listLostOrigins(plan.cluster()).stream().map(Node::name).toList();
      context
          .thread()
          .history()
          .events()
          .accept(
              new Fault(
                  Fault.Kind.DEGRADE, names, List.of(), startNanos, endNanos, endNanos, endNanos));
      context.thread().summary().incrementCount(Count.FAULTS);
      context.thread().summary().incrementCount(Count.FAILOVER_ROUNDS);
      context
          .progress()
          .accept(
              "cut off %s after %s for at least 3 s, and heal before %s"
                  .formatted(
                      host,
                      Instant.EPOCH.plusNanos(startNanos),
                      Instant.EPOCH.plusNanos(endNanos)));
    }
    try (TaskGroup tasks = new TaskGroup()) {
      for (int shard : failover.shards()) {
        GapProbe probe = new GapProbe(context, shard);
        if (plan.assignment().shards().contains(shard)) {
          tasks.startTask(probe::measureWrites);
        }
        plan.selectPolledEdges().stream()
            .limit(1)
            .forEach(edge -> tasks.startTask(() -> probe.measureReads(edge.node())));
      }
      if (Objects.requireNonNull(plan.cluster().fleet()).ownHost().equals(host)) {
        context.clock().sleepUntil(startNanos);
        var _ = PathMonitor.awaitHeal(collector, context.clock(), endNanos, () -> {});
      }
      tasks.awaitTasks();
    }
  }

  private List<Node> listLostOrigins(Cluster cluster) {
    return cluster.origins().stream().filter(origin -> origin.isOnHost(host)).toList();
  }
}
