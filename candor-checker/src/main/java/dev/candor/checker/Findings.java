package dev.candor.checker;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts checked cases and keeps the earliest violations of each promise. Thread-safe. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;
  private static final Comparator<Violation> ORDER =
      Comparator.comparingLong(Violation::timeNanos).thenComparing(Violation::description);

  private static final class PromiseFindings {
    final LongAdder checkedCount = new LongAdder();
    final List<Violation> examples = new ArrayList<>();
    long violationCount;
  }

  private final Map<Promise, PromiseFindings> byPromise = new EnumMap<>(Promise.class);

  Findings() {
    for (Promise promise : Promise.values()) {
      byPromise.put(promise, new PromiseFindings());
    }
  }

  /** Formats a time as seconds with microsecond precision. */
  static String formatTime(long nanos) {
    return BigDecimal.valueOf(nanos, 9).setScale(6, RoundingMode.FLOOR) + " s";
  }

  /** Counts one case of {@code promise}, and a violation unless {@code holds}. */
  void addCase(Promise promise, boolean holds, long timeNanos, Supplier<String> description) {
    PromiseFindings findings = Objects.requireNonNull(byPromise.get(promise));
    findings.checkedCount.increment();
    if (holds) {
      return;
    }
    synchronized (findings) {
      findings.violationCount++;
      List<Violation> examples = findings.examples;
      if (examples.size() < MAX_EXAMPLE_COUNT || timeNanos <= examples.getLast().timeNanos()) {
        examples.add(new Violation(promise, timeNanos, description.get()));
        examples.sort(ORDER);
        examples.subList(Math.min(examples.size(), MAX_EXAMPLE_COUNT), examples.size()).clear();
      }
    }
  }

  Map<Promise, CheckReport.Tally> getTallies() {
    Map<Promise, CheckReport.Tally> tallies = new EnumMap<>(Promise.class);
    for (Promise promise : Promise.values()) {
      PromiseFindings findings = Objects.requireNonNull(byPromise.get(promise));
      tallies.put(
          promise, new CheckReport.Tally(findings.checkedCount.sum(), findings.violationCount));
    }
    return tallies;
  }

  /** Returns the earliest few of each promise's {@code violations}. */
  static List<Violation> selectExamples(Stream<Violation> violations) {
    return violations
        .sorted(ORDER)
        .collect(Collectors.groupingBy(Violation::promise))
        .values()
        .stream()
        .flatMap(examples -> examples.stream().limit(MAX_EXAMPLE_COUNT))
        .sorted(ORDER)
        .toList();
  }

  List<Violation> getExamples() {
    return byPromise.values().stream()
        .flatMap(findings -> findings.examples.stream())
        .sorted(ORDER)
        .toList();
  }
}
