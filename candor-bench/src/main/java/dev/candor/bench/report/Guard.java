package dev.candor.bench.report;

import dev.candor.bench.history.Verdict;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.Failover;
import dev.candor.checker.Promise;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.HdrHistogram.Histogram;

/** A condition that a run must meet for its speed figures to count. A guard without data fails. */
public record Guard(String name, double value, String limit, boolean passed) {
  static final String READS_SERVED = "connected reads served, %";
  private static final int MIN_PROBE_COUNT = 500;

  /** The promises that every run tests. The others have cases only around a fault, or with SQL. */
  private static final Set<Promise> REQUIRED_PROMISES =
      EnumSet.complementOf(
          EnumSet.of(
              Promise.NO_BLIND_SERVING,
              Promise.CONVERGENCE,
              Promise.NO_COORDINATOR,
              Promise.COMMIT_ORDER));

  private static final String DROPPED_FILLS = Resources.ORIGIN_PREFIX + Metrics.DROPPED_FILLS;

  static List<Guard> evaluateGuards(
      Report.Setup setup,
      Summary summary,
      Windows windows,
      Verdict verdict,
      int missingWorkerCount) {
    boolean hasStorm = summary.getCount(Count.STORM_KEYS_SCHEDULED) > 0;
    List<Guard> guards = new ArrayList<>();
    guards.add(requireAtMost("violated promises", (double) verdict.violationCount(), 0));
    guards.add(requireAtMost("errors of workers", summary.getErrors().size(), 0));
    for (Promise promise : REQUIRED_PROMISES) {
      guards.add(
          requireAtLeast(
              "cases of " + promise.getLabel(), (double) verdict.getCheckedCount(promise), 1));
    }
    guards.add(
        requireAtLeast(
            "decisive cases of causal order", (double) verdict.decisiveCausalCaseCount(), 1));
    guards.add(
        requireAtMost(
            "fills missing from fill logs", summary.getSums().getOrDefault(DROPPED_FILLS, 0.0), 0));
    if (summary.getCount(Count.FAILOVER_ROUNDS) > 0) {
      Histogram failovers = summary.getLatencies().get(Latency.LEADER_LOSS_TO_READS);
      guards.add(
          requireAtMost(
              "slowest failover, ms",
              failovers == null ? Double.NaN : Distribution.fromMicros(failovers).max(),
              (int) Failover.MAX_DURATION.toMillis()));
    }
    for (Latency latency :
        hasStorm
            ? List.of(Latency.WRITE, Latency.PROBE_WRITE, Latency.STORM_BATCH)
            : List.of(Latency.WRITE, Latency.PROBE_WRITE)) {
      Histogram histogram = summary.getLatencies().get(latency);
      guards.add(
          requireAtMost(
              latency.getLabel() + " p99, ms",
              histogram == null ? Double.NaN : Distribution.fromMicros(histogram).p99(),
              hasStorm ? 100 : 25));
    }
    guards.add(
        requireAtLeast(
            "writes acknowledged, %",
            100.0
                * summary.getCount(Count.WRITES_ACKNOWLEDGED)
                / (summary.getCount(Count.WRITES_SCHEDULED)
                    - summary.getCount(Count.FAILOVER_WRITES)),
            99.9));
    if (hasStorm) {
      guards.add(
          requireAtLeast(
              "storm keys acknowledged, %",
              getPercent(summary, Count.STORM_KEYS_ACKNOWLEDGED, Count.STORM_KEYS_SCHEDULED), 100));
      guards.add(
          requireAtMost(
              "storm batches refused", (double) summary.getCount(Count.STORM_BATCHES_REFUSED), 0));
    }
    long connectedReadCount =
        summary.getCount(Count.READS_SCHEDULED)
            - summary.getCount(Count.DISCONNECTED_READS)
            - summary.getCount(Count.FAILOVER_READS)
            + summary.getCount(Count.POLLS_REFUSED);
    guards.add(
        requireAtLeast(
            READS_SERVED, 100.0 * summary.getCount(Count.READS_SERVED) / connectedReadCount, 99.9));
    guards.add(
        requireAtLeast(
            "repeat reads that hit, %",
            getPercent(summary, Count.REPEAT_READS_HIT, Count.REPEAT_READS), 98));
    if (setup.workload().ordersPerSecond() > 0) {
      guards.add(
          requireAtLeast(
              "repeat order reads that hit, %",
              getPercent(summary, Count.REPEAT_ORDER_READS_HIT, Count.REPEAT_ORDER_READS), 98));
    }
    if (summary.getCount(Count.RETAINED_READS) > 0) {
      guards.add(
          requireAtLeast(
              "keys still cached after heal, %",
              getPercent(summary, Count.RETAINED_READS_HIT, Count.RETAINED_READS), 98));
    }
    Histogram heals = summary.getLatencies().get(Latency.HEAL_TO_SERVING);
    if (heals != null) {
      // The checker only knows the scheduled end of a partition, and a fleet may be healed earlier.
      guards.add(requireAtMost("slowest heal, ms", Distribution.fromMicros(heals).max(), 10_000));
    }
    guards.add(requireAtLeast("probe writes", setup.probeCount(), MIN_PROBE_COUNT));
    guards.addAll(evaluateMeasurement(setup, summary, windows));
    if (setup.workerCount() > 1) {
      guards.add(requireAtMost("workers without a summary", missingWorkerCount, 0));
    }
    return guards;
  }

  /**
   * A polled window needs every edge of a probe. Records need only enough reads that check them.
   */
  private static List<Guard> evaluateMeasurement(
      Report.Setup setup, Summary summary, Windows windows) {
    if (setup.recordChecks() == null) {
      return List.of(
          requireAtMost(
              "probes with a failed measurement, %",
              100.0 * windows.failedProbeCount() / setup.probeCount(), 1));
    }
    long missingCount = summary.getCount(Count.PAIRS_WITHOUT_RECORD);
    return List.of(
        requireAtMost(
            "failed checks of records, %",
            getPercent(summary, Count.PAIRS_NOT_CACHED, Count.PAIRS_READ)
                + getPercent(summary, Count.PAIRS_DELAYED_IN_GENERATOR, Count.PAIRS_READ),
            1),
        requireAtMost(
            "records lost in faults, %",
            100.0 * missingCount / (missingCount + windows.pairExcess().count()), 1),
        requireAtMost(
            "records that a read contradicts",
            (double) summary.getCount(Count.RECORDS_CONTRADICTED),
            0));
  }

  private static double getPercent(Summary summary, Count part, Count total) {
    return 100.0 * summary.getCount(part) / summary.getCount(total);
  }

  private static Guard requireAtMost(String name, double value, int limit) {
    return new Guard(name, value, "<= " + limit, value <= limit);
  }

  private static Guard requireAtLeast(String name, double value, double limit) {
    return new Guard(name, value, ">= " + limit, value >= limit);
  }
}
