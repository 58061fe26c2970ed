package dev.candor.bench.report;

import dev.candor.bench.summary.ProbeSummary;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import org.HdrHistogram.Histogram;

/** Nearest-rank percentiles in milliseconds. An unmeasured sample is infinite. */
public record Distribution(
    long count, double p50, double p90, double p99, double p999, double max) {
  public static Distribution fromMillis(double[] values) {
    double[] sorted = Arrays.stream(values).sorted().toArray();
    return create(
        sorted.length,
        percent ->
            sorted.length == 0
                ? Double.NaN
                : sorted[(int) Math.ceil(percent * sorted.length / 100) - 1]);
  }

  public static Distribution fromMicros(Histogram histogram) {
    return create(
        histogram.getTotalCount(), percent -> toMillis(histogram.getValueAtPercentile(percent)));
  }

  static double toMillis(long micros) {
    return micros >= ProbeSummary.INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }

  private static Distribution create(long count, DoubleUnaryOperator percentile) {
    return new Distribution(
        count,
        percentile.applyAsDouble(50),
        percentile.applyAsDouble(90),
        percentile.applyAsDouble(99),
        percentile.applyAsDouble(99.9),
        percentile.applyAsDouble(100));
  }

  /** Formats {@code rows} as a table with a heading. */
  public static String formatTable(Map<String, Distribution> rows) {
    StringBuilder table =
        new StringBuilder(
            String.format(
                "%-34s%12s%10s%10s%10s%10s%10s%n",
                "milliseconds", "count", "p50", "p90", "p99", "p99.9", "max"));
    rows.forEach(
        (label, row) ->
            table.append(
                String.format(
                    Locale.ROOT,
                    "%-34s%,12d%10.2f%10.2f%10.2f%10.2f%10.2f%n",
                    label,
                    row.count,
                    row.p50,
                    row.p90,
                    row.p99,
                    row.p999,
                    row.max)));
    return table.toString();
  }
}
