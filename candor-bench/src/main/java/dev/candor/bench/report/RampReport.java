package dev.candor.bench.report;

import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/**
 * The runs of a ramp, by ascending read rate.
 *
 * @param capacity the highest read rate up to which every step passed every guard, or 0
 */
public record RampReport(double capacity, List<Report> steps) {
  public static RampReport create(List<Report> steps) {
    return new RampReport(
        steps.stream()
            .takeWhile(Report::valid)
            .mapToDouble(step -> step.setup().workload().readsPerSecond())
            .max()
            .orElse(0),
        List.copyOf(steps));
  }

  public String formatTable() {
    Formatter text = new Formatter(Locale.ROOT);
    text.format(
        "%10s%10s%15s%12s%16s  %s%n",
        "reads/s", "served/s", "recent p99 ms", "hit p99 ms", "refusal p99 ms", "failed guards");
    for (Report step : steps) {
      text.format(
          "%,10.0f%,10.0f%15.1f%12.1f%16.1f  %s%n",
          step.setup().workload().readsPerSecond(),
          step.getCount(Count.READS_SERVED) / step.setup().seconds(),
          step.getP99(Latency.RECENT_READ),
          step.getP99(Latency.HIT),
          step.getP99(Latency.CONNECTED_REFUSAL),
          step.listFailedGuards());
    }
    return text.format("capacity: %,.0f reads/s%n", capacity).toString();
  }
}
