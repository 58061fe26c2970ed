package dev.candor.bench.run;

import com.sun.management.OperatingSystemMXBean;
import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.FleetStart;
import dev.candor.bench.cluster.MachineTimes;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.report.Distribution;
import dev.candor.bench.report.Resources;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.summary.WorkerLoad;
import dev.candor.bench.workload.RunPlan;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Adds the increase of the counters of one worker's nodes, and that worker's own CPU time, to a
 * summary.
 */
final class ResourceMeter {
  /** Scraping hundreds of edges at once would delay the probes around the interval's ends. */
  private static final long SCRAPE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final RunPlan plan;
  private final ClientLoop loop;
  private final List<Node> origins;
  private Map<Node, Metrics> initialMetrics = Map.of();
  private double initialCpuSeconds;
  private MachineTimes initialTimes = MachineTimes.readTimes();
  private double cpuPercent;
  private double stealPercent;
  private MachineTimes probedTimes = MachineTimes.ZERO;

  ResourceMeter(RunPlan plan, ClientLoop loop) {
    this.plan = plan;
    this.loop = loop;
    origins = plan.getOrigins();
  }

  /** Returns how long before each end of the measured interval its scrape begins. */
  long getScrapeLeadNanos() {
    return SCRAPE_GAP_NANOS * (origins.size() + plan.edges().size());
  }

  void readInitialValues() {
    initialCpuSeconds = getCpuSeconds();
    initialMetrics = scrapeNodes();
    initialTimes = MachineTimes.readTimes();
    var _ = pollMachineCpuPercent();
  }

  void recordIncrease(Summary summary) {
    summary.addToSum(Resources.GENERATOR_CPU_SECONDS, getCpuSeconds() - initialCpuSeconds);
    cpuPercent = pollMachineCpuPercent();
    stealPercent = MachineTimes.readTimes().subtract(initialTimes).computeShares().steal();
    Map<Node, Metrics> finalMetrics = scrapeNodes();
    // A restart resets an edge's counters.
    plan.edges().stream()
        .filter(edge -> edge.connectivity().getRestartNanos() != 0)
        .map(Edge::node)
        .forEach(finalMetrics::remove);
    Map<String, Long> edgesPerProcess =
        plan.cluster().edges().stream()
            .collect(Collectors.groupingBy(Node::getProcessKey, Collectors.counting()));
    finalMetrics.forEach(
        (node, metrics) -> {
          Metrics initial = initialMetrics.get(node);
          if (initial != null) {
            String prefix =
                origins.contains(node) ? Resources.ORIGIN_PREFIX : Resources.EDGE_PREFIX;
            long nodeCount = edgesPerProcess.getOrDefault(node.getProcessKey(), 1L);
            summary.addToSum(prefix + Resources.SCRAPED_NODES, 1);
            metrics
                .subtract(initial)
                .counters()
                .forEach(
                    (name, value) ->
                        summary.addToSum(
                            prefix + name,
                            name.startsWith("process_") ? value / nodeCount : value));
          }
        });
  }

  /** Blocks until the last of {@code intervals} has ended, and sums the machine's times in them. */
  void measureIntervals(List<Interval> intervals, RunClock clock) throws InterruptedException {
    for (Interval interval : intervals) {
      clock.sleepUntil(interval.startNanos());
      MachineTimes before = MachineTimes.readTimes();
      clock.sleepUntil(interval.endNanos());
      probedTimes = probedTimes.add(MachineTimes.readTimes().subtract(before));
    }
  }

  /** Adds the machine's load, with the latencies that {@code summary} holds by now. */
  void recordWorkerLoad(Summary summary) {
    Cluster.Fleet fleet = plan.cluster().fleet();
    FleetStart start = fleet == null ? null : fleet.start();
    if (start != null) {
      for (Node edge : plan.assignment().edges()) {
        long millis = Objects.requireNonNull(start.servingMillis().get(edge.name()));
        summary.recordFinish(Latency.START_TO_SERVING, edge, TimeUnit.MILLISECONDS.toNanos(millis));
      }
    }
    Map<Latency, Double> p99Millis = new EnumMap<>(Latency.class);
    summary
        .getLatencies()
        .forEach(
            (latency, micros) -> p99Millis.put(latency, Distribution.fromMicros(micros).p99()));
    summary.addWorkerLoad(
        new WorkerLoad(
            plan.assignment().workerIndex(),
            fleet == null ? null : fleet.ownHost(),
            cpuPercent,
            stealPercent,
            probedTimes.computeShares(),
            start == null ? null : start.cpuShares(),
            p99Millis));
  }

  private Map<Node, Metrics> scrapeNodes() {
    return Metrics.scrapeNodes(
        loop,
        Stream.concat(origins.stream(), plan.assignment().edges().stream()).toList(),
        SCRAPE_GAP_NANOS);
  }

  /** Returns the whole machine's CPU use since the previous call. */
  private static double pollMachineCpuPercent() {
    return 100 * ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
