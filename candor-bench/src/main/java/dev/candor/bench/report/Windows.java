package dev.candor.bench.report;

import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.ProbeSummary;
import dev.candor.bench.summary.ProbeSummary.Figure;
import dev.candor.bench.summary.Summary;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The probes' results. A write that was not acknowledged, that had no connected edge, or that some
 * connected edge never applied has an infinite window. A write whose every measurement failed has
 * none.
 *
 * @param staleWindow from the acknowledgement until the last edge stopped serving older versions
 * @param excess the same, after subtracting each edge's one-way delay from the shard
 * @param excessFromSchedule the excess from the scheduled write, whose p99 spot reads can check
 * @param visible from the acknowledgement until the last polled edge had returned the new value
 * @param pairExcess the excess of each pair of a write and an edge
 * @param unmeasuredWriteCount the writes with an infinite window
 * @param failedProbeCount without records, the writes with a failed measurement at any edge
 * @param comparison null without records
 * @param staleWindowsMs the window of each write, in the order of the schedule
 */
public record Windows(
    Distribution staleWindow,
    Distribution excess,
    Distribution excessFromSchedule,
    Distribution visible,
    Distribution pairExcess,
    long unmeasuredWriteCount,
    long failedProbeCount,
    @Nullable Comparison comparison,
    double[] staleWindowsMs,
    double[] excessesMs,
    double[] visibleTimesMs) {
  /**
   * How far HTTP reads differ from the edges' records.
   *
   * @param polledExcess each write's excess by the polls of its polled edges
   * @param recordedExcess the same by the records of those edges
   * @param spotProbeCount the writes that were read once at every edge
   * @param staleSpotProbeCount those for which some edge returned the old value
   * @param predictedSpotProbeCount those for which the records predict that
   */
  public record Comparison(
      Distribution polledExcess,
      Distribution recordedExcess,
      long spotProbeCount,
      long staleSpotProbeCount,
      long predictedSpotProbeCount) {}

  public static Windows compute(int probeCount, boolean usesRecords, Summary summary) {
    ProbeSummary probes = summary.getProbes();
    double[] windows = listWrites(probes, Figure.WINDOW, probeCount);
    double[] excesses = listWrites(probes, Figure.EXCESS, probeCount);
    double[] visibleTimes =
        usesRecords
            ? listMaxima(probes, Figure.VISIBLE)
            : listWrites(probes, Figure.VISIBLE, probeCount);
    Histogram pairs = summary.getLatencies().get(Latency.PAIR_EXCESS);
    return new Windows(
        Distribution.fromMillis(windows),
        Distribution.fromMillis(excesses),
        Distribution.fromMillis(listWrites(probes, Figure.EXCESS_FROM_SCHEDULE, probeCount)),
        Distribution.fromMillis(visibleTimes),
        pairs == null ? Distribution.fromMillis(new double[0]) : Distribution.fromMicros(pairs),
        Arrays.stream(windows).filter(Double::isInfinite).count(),
        countProbes(probes, Figure.FAILED_MEASUREMENT),
        usesRecords ? compareMethods(probes) : null,
        windows,
        excesses,
        visibleTimes);
  }

  private static Comparison compareMethods(ProbeSummary probes) {
    return new Comparison(
        Distribution.fromMillis(listMaxima(probes, Figure.POLLED_EXCESS)),
        Distribution.fromMillis(listMaxima(probes, Figure.RECORDED_EXCESS)),
        probes.getMaxima(Figure.STALE_SPOT_READ).size(),
        countProbes(probes, Figure.STALE_SPOT_READ),
        countProbes(probes, Figure.EARLY_SPOT_READ));
  }

  /**
   * Returns the milliseconds of every write. One without a value is infinite, unless its
   * measurement failed.
   */
  private static double[] listWrites(ProbeSummary probes, Figure figure, int probeCount) {
    Map<Integer, Integer> maxima = probes.getMaxima(figure);
    Set<Integer> failed = probes.getMaxima(Figure.FAILED_MEASUREMENT).keySet();
    return IntStream.range(0, probeCount)
        .filter(index -> maxima.containsKey(index) || !failed.contains(index))
        .mapToDouble(
            index ->
                Distribution.toMillis(maxima.getOrDefault(index, ProbeSummary.INFINITE_MICROS)))
        .toArray();
  }

  private static double[] listMaxima(ProbeSummary probes, Figure figure) {
    return new TreeMap<>(probes.getMaxima(figure))
        .values().stream().mapToDouble(Distribution::toMillis).toArray();
  }

  private static long countProbes(ProbeSummary probes, Figure condition) {
    return probes.getMaxima(condition).values().stream().filter(value -> value > 0).count();
  }
}
