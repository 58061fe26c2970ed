package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Response;
import dev.candor.bench.scenario.FaultInjector.Action;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * In each round, kills or pauses the busiest gateway or relay of a region, and measures the window
 * at the other edges.
 */
public record FailoverScenario(Duty duty, Action action, Rounds rounds, FaultInjector injector)
    implements Scenario {
  /** A gateway receives the stream from origins; a relay receives it from another edge. */
  public enum Duty {
    GATEWAY,
    RELAY
  }

  private static final Duration DOWNTIME = Duration.ofSeconds(2);
  private static final Duration SELECTION_LEAD = Duration.ofSeconds(1);
  private static final Duration PROBE_TAIL = Duration.ofMillis(500);

  @Override
  public String getName() {
    return ("failover (" + action + " " + duty + ")").toLowerCase(Locale.ROOT);
  }

  @Override
  public Duration getDuration() {
    return rounds.getDuration();
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    if (cluster.fleet() != null) {
      throw new IllegalArgumentException(
          "failover needs a local cluster; on a fleet, use the outage scenario");
    }
  }

  @Override
  public List<Interval> getProbeIntervals(Interval measured) {
    return rounds.getIntervals(measured, ProcessFault.IN_FLIGHT_TIME, PROBE_TAIL);
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    RunPlan plan = context.plan();
    List<String> regions = plan.cluster().getEdgeRegions().reversed();
    try (TaskGroup tasks = new TaskGroup()) {
      for (int round = 0; round < rounds.count(); round++) {
        String region = regions.get(round % regions.size());

        List<Node> edges =
            plan.assignment().edges().stream()
                .filter(edge -> edge.region().equals(region))
                .toList();
        if (!edges.isEmpty()) {
          long faultNanos = rounds.getStartNanos(plan.measured(), round);
          context.clock().sleepUntil(faultNanos - SELECTION_LEAD.toNanos());
          Node target = findForwarder(context.thread().loop(), edges);
          context.clock().sleepUntil(faultNanos);
          tasks.startTask(
              () -> new ProcessFault(injector, action, DOWNTIME).applyTo(target, context));
        }
      }
      tasks.awaitTasks();
    }
  }

  private Node findForwarder(ClientLoop loop, List<Node> edges)
      throws IOException, InterruptedException {
    List<Node> candidates = new ArrayList<>();
    for (Node edge : edges) {
      if (hasDuty(loop.sendGet(edge.adminUrl(), "/status").join())) {
        candidates.add(edge);
      }
    }
    Map<Node, Metrics> before = Metrics.scrapeNodes(loop, candidates);
    Thread.sleep(SELECTION_LEAD.dividedBy(4));
    Map<Node, Double> sentBytes = new HashMap<>();
    Metrics.scrapeNodes(loop, candidates)
        .forEach(
            (edge, after) ->
                sentBytes.put(
                    edge,
                    after
                        .subtract(before.getOrDefault(edge, after))
                        .getCounter("candor_mesh_bytes_total.sent.delta")));
    return sentBytes.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .orElseThrow(
            () ->
                new IOException(
                    "no edge of "
                        + edges.getFirst().region()
                        + " forwards the stream as a "
                        + duty
                        + "; use more edges in each region"))
        .getKey();
  }

  private boolean hasDuty(Response status) throws IOException {
    return status.status() == 200
        && Json.MAPPER.readTree(status.body()).findValuesAsText("is_gateway").contains("true")
            == (duty == Duty.GATEWAY);
  }
}
