package dev.candor.bench.report;

import dev.candor.bench.cluster.FailedReads;
import dev.candor.bench.cluster.HostUsage;
import dev.candor.bench.cluster.MachineTimes;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.WorkerLoad;
import java.time.Instant;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Formatter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a report for a terminal. */
public final class TextReport {
  private static final int MAX_NAME_COUNT = 3;
  private static final int MAX_MACHINE_COUNT = 16;
  private static final int LOW_STEAL_PERCENT = 3;

  private TextReport() {}

  public static String formatReport(Report report) {
    Formatter text = new Formatter(Locale.ROOT);
    Report.Setup setup = report.setup();
    text.format(
        "%s: %,d edges, %d shards, %,d keys, %.0f s, seed %d%n",
        setup.scenario(),
        setup.edgeCount(),
        setup.shardCount(),
        setup.workload().keyCount(),
        setup.seconds(),
        setup.seed());
    text.format(
        "%,.0f writes/s acknowledged, %,.0f reads/s served, %.1f%% hits, %,d reads refused while connected and %,d while disconnected%n%n",
        report.getCount(Count.WRITES_ACKNOWLEDGED) / setup.seconds(),
        report.getCount(Count.READS_SERVED) / setup.seconds(),
        100.0 * report.getCount(Count.READS_HIT) / report.getCount(Count.READS_SERVED),
        report.getCount(Count.READS_REFUSED),
        report.getCount(Count.DISCONNECTED_READS_REFUSED));
    appendDistributions(report, text);
    appendPhases(report.phases(), text);
    Resources resources = report.resources();
    text.format(
        "%nmesh: %.2f B per invalidation (%.0f%% repair and control), %,.0f invalidations/s per edge%n",
        resources.bytesPerInvalidation(),
        100 * resources.controlBytesShare(),
        resources.invalidationsPerSecond());
    text.format(
        "CPU cores: %.3f per edge, %.3f per origin, %.2f for the load generator%n",
        resources.coresPerEdge(), resources.coresPerOrigin(), resources.generatorCores());
    appendMachines(report.machines(), text);
    appendFailedReads(report.machines(), text);
    appendUsage(report.machines(), text);
    report.errors().stream()
        .distinct()
        .limit(MAX_MACHINE_COUNT)
        .forEach(error -> text.format("error of a worker: %s%n", error));
    report.maxima().forEach((name, value) -> text.format("highest %s: %,.3f%n", name, value));
    text.format(
        "%nhistory of 1 key in %d:%n%s%n%n",
        setup.historySamplingPeriod(), report.verdict().description().strip());
    for (Guard guard : report.guards()) {
      text.format(
          "%-6s%-36s%12.3f  %s%n",
          guard.passed() ? "pass" : "FAIL", guard.name(), guard.value(), guard.limit());
    }
    text.format(
        "%s%n",
        report.valid()
            ? "All guards passed."
            : "A guard failed, so the speed figures of this run do not count.");
    return text.toString();
  }

  private static void appendDistributions(Report report, Formatter text) {
    Windows windows = report.windows();
    Map<String, Distribution> rows = new LinkedHashMap<>();
    rows.put("stale window", windows.staleWindow());
    rows.put("excess", windows.excess());
    Windows.Comparison comparison = windows.comparison();
    if (comparison != null) {
      rows.put("excess from the scheduled write", windows.excessFromSchedule());
      rows.put("excess of polled edges, by polls", comparison.polledExcess());
      rows.put("excess of polled edges, by records", comparison.recordedExcess());
    }
    rows.put(
        comparison == null ? "time to visible everywhere" : "time to visible at polled edges",
        windows.visible());
    for (Latency latency : Latency.values()) {
      report.findLatency(latency).ifPresent(row -> rows.put(latency.getLabel(), row));
    }
    text.format("%s", Distribution.formatTable(rows));
    if (report.getCount(Count.POLLS_REFUSED) > 0) {
      text.format(
          "%,d pairs of a write and an edge stopped being stale by a refusal; %,d refused polls count as unserved reads.%n",
          report.getCount(Count.PAIRS_ENDED_BY_REFUSAL), report.getCount(Count.POLLS_REFUSED));
    }
    if (windows.unmeasuredWriteCount() > 0) {
      text.format(
          "%d probe writes were not acknowledged, or not seen at every connected edge, and count as infinite.%n",
          windows.unmeasuredWriteCount());
    }
    text.format(
        "Of %,d pairs of a write and an edge that were read, %,d were not cached and %,d waited in the load generator.%n",
        report.getCount(Count.PAIRS_READ),
        report.getCount(Count.PAIRS_NOT_CACHED),
        report.getCount(Count.PAIRS_DELAYED_IN_GENERATOR));
    Report.RecordChecks checks = report.setup().recordChecks();
    if (comparison != null && checks != null) {
      text.format(
          "The window is from the edges' records; %.0f%% were polled. %d probes were read at every edge %.1f ms after the scheduled write and the delay: %d were stale somewhere, and the records predict %d.%n",
          checks.polledPercent(),
          comparison.spotProbeCount(),
          checks.claimedP99Millis(),
          comparison.staleSpotProbeCount(),
          comparison.predictedSpotProbeCount());
    }
  }

  private static void appendPhases(List<Phase> phases, Formatter text) {
    text.format(
        "%n%-34s%10s%10s%10s  %s%n",
        "milliseconds until finished at", "50%", "90%", "all", "last nodes; last hosts");
    for (Phase phase : phases) {
      text.format(
          "%-34s%10.1f%10.1f%10.1f  %s%n",
          phase.name(),
          phase.halfMillis(),
          phase.ninetyPercentMillis(),
          phase.lastMillis(),
          phase.lastNodes().isEmpty()
              ? ""
              : joinNames(phase.lastNodes()) + "; " + joinNames(phase.lastHosts()));
    }
  }

  private static String joinNames(List<Phase.Straggler> stragglers) {
    return stragglers.stream()
        .limit(MAX_NAME_COUNT)
        .map(Phase.Straggler::name)
        .collect(Collectors.joining(", "));
  }

  /** Shows the busiest machine of each kind, which is the name of its busiest process. */
  private static void appendUsage(List<WorkerLoad> machines, Formatter text) {
    Set<String> kinds = new HashSet<>();
    for (WorkerLoad machine :
        machines.stream()
            .sorted(Comparator.comparingDouble(WorkerLoad::cpuPercent).reversed())
            .toList()) {
      HostUsage usage = machine.usage();
      if (usage == null
          || usage.processes().isEmpty()
          || !kinds.add(usage.processes().getFirst().name())) {
        continue;
      }
      text.format(
          "%n%-34s%8s%8s%10s%12s%n",
          "busiest: " + getName(machine), "cores", "kernel", "waiting", "wake-ups/s");
      usage.processes().stream()
          .limit(MAX_NAME_COUNT)
          .forEach(
              group ->
                  text.format(
                      "%-34s%8.2f%8.2f%n", group.name(), group.cores(), group.systemCores()));
      usage
          .threads()
          .forEach(
              group ->
                  text.format(
                      "  %-32s%8.2f%8.2f%10.1f%,12d%n",
                      group.name(),
                      group.cores(),
                      group.systemCores(),
                      group.waitingThreads(),
                      group.wakeUpsPerSecond()));
      text.format(
          "network, a second: %s; %,d sockets%nmesh, a second: %s%n",
          usage.network(), usage.connectionCount(), machine.messagesPerSecond());
    }
  }

  /** Lists the largest groups of failed reads, each with its machine's steal and idle time. */
  private static void appendFailedReads(List<WorkerLoad> machines, Formatter text) {
    record Row(WorkerLoad machine, FailedReads.Group group) {}
    machines.stream()
        .flatMap(machine -> machine.failedReads().stream().map(group -> new Row(machine, group)))
        .sorted(Comparator.comparingLong(row -> -row.group.count()))
        .limit(MAX_MACHINE_COUNT)
        .forEach(
            row ->
                text.format(
                    "failed on %s (%.0f%% steal, %.0f%% idle): %,d %s, from %s for %.1f s, on %d shards and %d edges, most at %s%n",
                    getName(row.machine),
                    row.machine.cpuShares().steal(),
                    row.machine.cpuShares().idle(),
                    row.group.count(),
                    row.group.cause(),
                    Instant.ofEpochMilli(row.group.firstMillis()),
                    (row.group.lastMillis() - row.group.firstMillis()) / 1e3,
                    row.group.shards().size(),
                    row.group.edgeCount(),
                    row.group.worstEdge()));
  }

  private static String getName(WorkerLoad machine) {
    return Objects.requireNonNullElse(machine.host(), "worker " + machine.workerIndex());
  }

  /** Lists the machines from the busiest; of many, only the busiest and the median. */
  private static void appendMachines(List<WorkerLoad> machines, Formatter text) {
    List<WorkerLoad> sorted =
        machines.stream()
            .sorted(Comparator.comparingDouble(machine -> machine.cpuShares().idle()))
            .toList();
    text.format(
        "%n%-26s%8s%8s%8s%8s%8s%8s%11s%12s%n",
        "% of the time with probes",
        "user",
        "system",
        "softirq",
        "iowait",
        "steal",
        "idle",
        "write p99",
        "excess p99");
    for (int index = 0; index < sorted.size(); index++) {
      WorkerLoad machine = sorted.get(index);
      MachineTimes.Shares shares = machine.cpuShares();
      if (index < MAX_MACHINE_COUNT || index == sorted.size() / 2) {
        text.format(
            "%-26s%8.1f%8.1f%8.1f%8.1f%8.1f%8.1f%11s%12s%n",
            getName(machine) + (index < MAX_MACHINE_COUNT ? "" : " (median)"),
            shares.user(),
            shares.system(),
            shares.softirq(),
            shares.iowait(),
            shares.steal(),
            shares.idle(),
            formatP99(machine, Latency.WRITE),
            formatP99(machine, Latency.PAIR_EXCESS));
      }
    }
    text.format(
        "highest CPU steal: %.0f%%%n",
        machines.stream().mapToDouble(WorkerLoad::stealPercent).max().orElse(0));
    DoubleSummaryStatistics writeMillis =
        machines.stream()
            .filter(machine -> machine.stealPercent() <= LOW_STEAL_PERCENT)
            .flatMap(machine -> Stream.ofNullable(machine.p99Millis().get(Latency.WRITE)))
            .mapToDouble(Double::doubleValue)
            .summaryStatistics();
    if (machines.size() > 1 && writeMillis.getCount() > 0) {
      text.format(
          "highest write p99 of the %d machines with writes and at most %d%% steal: %.1f ms%n",
          writeMillis.getCount(), LOW_STEAL_PERCENT, writeMillis.getMax());
    }
  }

  private static String formatP99(WorkerLoad machine, Latency latency) {
    Double millis = machine.p99Millis().get(latency);
    return millis == null ? "" : String.format(Locale.ROOT, "%.1f", millis);
  }
}
