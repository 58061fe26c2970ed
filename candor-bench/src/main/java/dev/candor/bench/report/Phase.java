package dev.candor.bench.report;

import dev.candor.bench.summary.Finish;
import dev.candor.bench.summary.ProbeSummary;
import dev.candor.bench.summary.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** When half, 90% and the last of the nodes had finished something, and which were last. */
public record Phase(
    String name,
    double halfMillis,
    double ninetyPercentMillis,
    double lastMillis,
    List<Straggler> lastNodes,
    List<Straggler> lastHosts) {
  private static final int MAX_STRAGGLER_COUNT = 10;

  /**
   * A node or a host that was among the last.
   *
   * @param count how often it was: for invalidations, the writes at which it had the highest excess
   * @param millis its worst time: for invalidations, its excess
   */
  public record Straggler(String name, String host, int count, double millis) {}

  static List<Phase> listPhases(Summary summary) {
    List<Phase> phases = new ArrayList<>();
    ProbeSummary probes = summary.getProbes();
    List<Distribution> writes = probes.getWindows().stream().map(Distribution::fromMicros).toList();
    if (!writes.isEmpty()) {
      phases.add(
          describeWrites(
              "invalidation, median write", writes, Distribution::p50, probes.getLastEdges()));
      phases.add(
          describeWrites("invalidation, p99 of the writes", writes, Distribution::p99, List.of()));
    }
    summary
        .getLastFinishes()
        .forEach(
            (latency, finishes) -> {
              Distribution times =
                  Distribution.fromMicros(
                      Objects.requireNonNull(summary.getLatencies().get(latency)));
              Comparator<Straggler> order = Comparator.comparingDouble(Straggler::millis);
              phases.add(
                  new Phase(
                      latency.getLabel(),
                      times.p50(),
                      times.p90(),
                      times.max(),
                      rankStragglers(finishes, Finish::node, order),
                      rankStragglers(finishes, Finish::host, order)));
            });
    return phases;
  }

  /** Applies {@code percentile}, over the writes, to each of their three times over the edges. */
  private static Phase describeWrites(
      String name,
      List<Distribution> writes,
      ToDoubleFunction<Distribution> percentile,
      List<Finish> lastEdges) {
    ToDoubleFunction<ToDoubleFunction<Distribution>> select =
        time ->
            percentile.applyAsDouble(
                Distribution.fromMillis(writes.stream().mapToDouble(time).toArray()));
    Comparator<Straggler> order = Comparator.comparingInt(Straggler::count);
    return new Phase(
        name,
        select.applyAsDouble(Distribution::p50),
        select.applyAsDouble(Distribution::p90),
        select.applyAsDouble(Distribution::max),
        rankStragglers(lastEdges, Finish::node, order),
        rankStragglers(lastEdges, Finish::host, order));
  }

  private static List<Straggler> rankStragglers(
      List<Finish> finishes, Function<Finish, String> getName, Comparator<Straggler> order) {
    return finishes.stream().collect(Collectors.groupingBy(getName)).entrySet().stream()
        .map(
            group ->
                new Straggler(
                    group.getKey(),
                    group.getValue().getFirst().host(),
                    group.getValue().size(),
                    Distribution.toMillis(
                        group.getValue().stream().mapToLong(Finish::micros).max().orElseThrow())))
        .sorted(order.reversed())
        .limit(MAX_STRAGGLER_COUNT)
        .toList();
  }
}
