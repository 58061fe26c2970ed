package dev.candor.bench.report;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.summary.Latency;
import java.util.Collection;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of a fleet's whole plan.
 *
 * @param valid whether every step has a report that passed every guard
 */
public record FleetReport(Layout layout, boolean valid, List<Step> steps) {
  /** The size of the fleet, and how densely its edges are packed. */
  public record Layout(
      int hostCount,
      int regionCount,
      int shardCount,
      int originCount,
      int edgeCount,
      int maxEdgesPerHost,
      int maxEdgesPerProcess) {}

  /** One scenario; {@code report} is null if it ended with an error. */
  public record Step(String name, List<String> arguments, int exitCode, @Nullable Report report) {}

  public static FleetReport create(Cluster cluster, int hostCount, List<Step> steps) {
    return new FleetReport(
        new Layout(
            hostCount,
            cluster.getEdgeRegions().size(),
            cluster.getShardCount(),
            cluster.origins().size(),
            cluster.edges().size(),
            findMaxSize(
                cluster.edges().stream()
                    .collect(Collectors.groupingBy(edge -> edge.url().getHost()))
                    .values()),
            findMaxSize(cluster.getEdgeProcesses())),
        steps.stream().allMatch(step -> step.report != null && step.report.valid()),
        List.copyOf(steps));
  }

  public String formatTable() {
    Formatter text = new Formatter(Locale.ROOT);
    text.format(
        "%-14s%11s%10s%11s%11s%11s%11s  %s%n",
        "step",
        "violations",
        "served %",
        "cores/edge",
        "window p99",
        "excess p99",
        "read p99",
        "failed guards");
    for (Step step : steps) {
      Report report = step.report;
      if (report == null) {
        text.format("%-14sno report; exit code %d%n", step.name, step.exitCode);
        continue;
      }
      text.format(
          "%-14s%,11d%10.3f%11.4f%11.1f%11.1f%11.1f  %s%n",
          step.name,
          report.verdict().violationCount(),
          report.getGuardValue(Guard.READS_SERVED),
          report.resources().coresPerEdge(),
          report.windows().staleWindow().p99(),
          report.windows().excess().p99(),
          report.getP99(Latency.READ),
          report.listFailedGuards());
    }
    return text.toString();
  }

  private static int findMaxSize(Collection<List<Node>> groups) {
    return groups.stream().mapToInt(List::size).max().orElseThrow();
  }
}
