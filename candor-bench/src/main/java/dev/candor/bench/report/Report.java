package dev.candor.bench.report;

import dev.candor.bench.history.Verdict;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.summary.WorkerLoad;
import dev.candor.bench.workload.Workload;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run over all workers.
 *
 * @param maxima the largest value over all workers or edges of figures such as the clock error
 * @param metrics the increase of each counter, summed over all edges or all origins
 * @param errors the stages that workers could not finish
 */
public record Report(
    Setup setup,
    boolean valid,
    List<Guard> guards,
    Windows windows,
    Map<String, Distribution> latencies,
    Map<String, Long> counts,
    Resources resources,
    List<Phase> phases,
    List<WorkerLoad> machines,
    Map<String, Double> maxima,
    Map<String, Double> metrics,
    Verdict verdict,
    List<String> errors) {
  /** The parameters of a run. */
  public record Setup(
      String scenario,
      long seed,
      int edgeCount,
      int shardCount,
      int workerCount,
      Workload workload,
      double seconds,
      int probeCount,
      @Nullable RecordChecks recordChecks,
      int historySamplingPeriod) {}

  /** The HTTP reads that check the edges' records, if the window comes from those. */
  public record RecordChecks(double polledPercent, double claimedP99Millis) {}

  public static Report create(
      Setup setup, Summary summary, Verdict verdict, int missingWorkerCount) {
    Map<String, Distribution> latencies = new LinkedHashMap<>();
    summary
        .getLatencies()
        .forEach(
            (latency, histogram) ->
                latencies.put(toKey(latency), Distribution.fromMicros(histogram)));
    Map<String, Long> counts = new LinkedHashMap<>();
    for (Count count : Count.values()) {
      counts.put(toKey(count), summary.getCount(count));
    }
    Windows windows = Windows.compute(setup.probeCount(), setup.recordChecks() != null, summary);
    List<Guard> guards = Guard.evaluateGuards(setup, summary, windows, verdict, missingWorkerCount);
    return new Report(
        setup,
        guards.stream().allMatch(Guard::passed),
        guards,
        windows,
        latencies,
        counts,
        Resources.compute(summary.getSums(), setup.seconds()),
        Phase.listPhases(summary),
        summary.getWorkerLoads().stream()
            .sorted(Comparator.comparingInt(WorkerLoad::workerIndex))
            .toList(),
        summary.getMaxima(),
        summary.getSums(),
        verdict,
        summary.getErrors());
  }

  public long getCount(Count count) {
    return counts.getOrDefault(toKey(count), 0L);
  }

  public Optional<Distribution> findLatency(Latency latency) {
    return Optional.ofNullable(latencies.get(toKey(latency)));
  }

  double getP99(Latency latency) {
    return findLatency(latency).map(Distribution::p99).orElse(Double.NaN);
  }

  double getGuardValue(String name) {
    return guards.stream()
        .filter(guard -> guard.name().equals(name))
        .findAny()
        .orElseThrow()
        .value();
  }

  String listFailedGuards() {
    return guards.stream()
        .filter(guard -> !guard.passed())
        .map(Guard::name)
        .collect(Collectors.joining("; "));
  }

  private static String toKey(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
