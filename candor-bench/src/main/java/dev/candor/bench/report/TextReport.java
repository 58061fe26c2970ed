package dev.candor.bench.report;

import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Formats a report for a terminal. */
public final class TextReport {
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
    Resources resources = report.resources();
    text.format(
        "%nmesh: %.2f B per invalidation (%.0f%% repair and control), %,.0f invalidations/s per edge%n",
        resources.bytesPerInvalidation(),
        100 * resources.controlBytesShare(),
        resources.invalidationsPerSecond());
    text.format(
        "CPU cores: %.3f per edge, %.3f per origin, %.2f for the load generator%n",
        resources.coresPerEdge(), resources.coresPerOrigin(), resources.generatorCores());
    double[] loads =
        report.machines().stream().mapToDouble(Machines.Machine::cpuPercent).sorted().toArray();
    if (loads.length > 0) {
      text.format(
          "CPU load of the workers' machines: median %.0f%%, highest %.0f%%; highest CPU steal %.0f%%%n",
          loads[loads.length / 2],
          loads[loads.length - 1],
          report.machines().stream()
              .mapToDouble(Machines.Machine::stealPercent)
              .max()
              .orElseThrow());
    }
    report.maxima().forEach((name, value) -> text.format("highest %s: %,.3f%n", name, value));
    text.format(
        "%nhistory of 1 key in %d:%n%s%n%n",
        setup.historySamplingPeriod(), report.verdict().description().strip());
    for (Guard guard : report.guards()) {
      text.format(
          "%-6s%-34s%12.3f  %s%n",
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
    rows.put("excess per write and edge", windows.pairExcess());
    rows.put("time to visible everywhere", windows.visible());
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
          "%d probe writes were not measured at every connected edge and count as infinite.%n",
          windows.unmeasuredWriteCount());
    }
  }
}
