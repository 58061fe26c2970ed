package dev.candor.bench.run;

import com.sun.management.OperatingSystemMXBean;
import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.FailedReads;
import dev.candor.bench.cluster.FleetStart;
import dev.candor.bench.cluster.HostCounters;
import dev.candor.bench.cluster.HostUsage;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the increase of the counters of one worker's nodes, and that worker's own CPU time, to a
 * summary.
 */
final class ResourceMeter {
  /** Scraping hundreds of edges at once would delay the probes around the interval's ends. */
  private static final long SCRAPE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final Pattern MESSAGE_COUNTER =
      Pattern.compile("candor_mesh_(messages|packets)_total(.*)");
  private static final int MAX_MESSAGE_COUNTERS = 30;

  private final RunPlan plan;

  private final List<Node> origins;
  private Map<Node, Metrics> initialMetrics = Map.of();
  private double initialCpuSeconds;
  private HostCounters initialCounters = HostCounters.readCounters();
  private @Nullable HostUsage usage;
  private final Map<String, Double> messageCounts = new HashMap<>();
  private double cpuPercent;

  private MachineTimes probedTimes = MachineTimes.ZERO;

  ResourceMeter(RunPlan plan) {
    this.plan = plan;

    origins = plan.getOrigins();
  }

  /** Returns how long before each end of the measured interval its scrape begins. */
  long getScrapeLeadNanos() {
    return SCRAPE_GAP_NANOS * (origins.size() + plan.edges().size());
  }

  void readInitialValues(ClientLoop loop) {
    initialCpuSeconds = getCpuSeconds();
    initialMetrics = scrapeNodes(loop);
    initialCounters = HostCounters.readCounters();
    var _ = pollMachineCpuPercent();
  }

  void recordIncrease(ClientLoop loop, Summary summary) {
    summary.addToSum(Resources.GENERATOR_CPU_SECONDS, getCpuSeconds() - initialCpuSeconds);
    cpuPercent = pollMachineCpuPercent();
    usage = HostUsage.compute(initialCounters, HostCounters.readCounters());
    Map<Node, Metrics> finalMetrics = scrapeNodes(loop);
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
                    (name, value) -> {
                      summary.addToSum(
                          prefix + name, name.startsWith("process_") ? value / nodeCount : value);
                      Matcher matcher = MESSAGE_COUNTER.matcher(name);
                      if (value > 0 && matcher.matches()) {
                        messageCounts.merge(
                            matcher.group(1) + matcher.group(2), value, Double::sum);
                      }
                    });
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
  void recordWorkerLoad(Summary summary, List<FailedReads.Group> failedReads) {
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
            usage == null ? 0 : usage.cpuShares().steal(),
            probedTimes.computeShares(),
            start == null ? null : start.cpuShares(),
            p99Millis,
            usage,
            computeMessageRates(),
            failedReads));
  }

  private Map<String, Long> computeMessageRates() {
    Map<String, Long> rates = new LinkedHashMap<>();
    messageCounts.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MAX_MESSAGE_COUNTERS)
        .forEach(
            entry ->
                rates.put(
                    entry.getKey(),
                    Math.round(1e9 * entry.getValue() / plan.measured().getLengthNanos())));
    return rates;
  }

  private Map<Node, Metrics> scrapeNodes(ClientLoop loop) {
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
