package dev.candor.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The verdict on a history.
 *
 * @param connectedReadCount reads at edges that the fault schedule leaves connected to their shards
 * @param connectedServedCount those of them that were served
 * @param decisiveCausalCaseCount cases of causal order in which only that promise ruled out the
 *     previous version: the served one was new to the edge, and acknowledged under 1 s before
 * @param excusedRefetchCounts repeated fills that an exception permits, by exception
 * @param violations the earliest few violations of each promise
 */
public record CheckReport(
    long readCount,
    long writeCount,
    long faultCount,
    long connectedReadCount,
    long connectedServedCount,
    long decisiveCausalCaseCount,
    Map<Promise, Tally> promises,
    Map<String, Long> excusedRefetchCounts,
    List<Violation> violations) {
  /**
   * The result for one promise.
   *
   * @param checkedCount the cases that the promise applies to; 0 means the history does not test it
   */
  public record Tally(long checkedCount, long violationCount) {
    public Tally add(Tally other) {
      return new Tally(checkedCount + other.checkedCount, violationCount + other.violationCount);
    }
  }

  public boolean isValid() {
    return violations.isEmpty();
  }

  public long getViolationCount(Promise promise) {
    return Objects.requireNonNull(promises.get(promise)).violationCount();
  }

  public long getCheckedCount(Promise promise) {
    return Objects.requireNonNull(promises.get(promise)).checkedCount();
  }

  /**
   * Combines the reports of two histories that have the same writes and faults, and other reads.
   */
  public CheckReport merge(CheckReport other) {
    Map<Promise, Tally> tallies = new EnumMap<>(promises);
    other.promises.forEach((promise, tally) -> tallies.merge(promise, tally, Tally::add));
    Map<String, Long> excusedCounts = new TreeMap<>(excusedRefetchCounts);
    other.excusedRefetchCounts.forEach(
        (name, count) -> excusedCounts.merge(name, count, Long::sum));
    return new CheckReport(
        readCount + other.readCount,
        Math.max(writeCount, other.writeCount),
        Math.max(faultCount, other.faultCount),
        connectedReadCount + other.connectedReadCount,
        connectedServedCount + other.connectedServedCount,
        decisiveCausalCaseCount + other.decisiveCausalCaseCount,
        tallies,
        excusedCounts,
        Findings.selectExamples(Stream.concat(violations.stream(), other.violations.stream())));
  }

  /** Returns the report as lines of text; the last one is the verdict. */
  public String format() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT, "%,d reads, %,d writes, %,d faults", readCount, writeCount, faultCount));
    lines.add(
        String.format(Locale.ROOT, "%-18s %14s %12s", "promise", "cases checked", "violations"));
    promises.forEach(
        (promise, tally) ->
            lines.add(
                String.format(
                    Locale.ROOT,
                    "%-18s %,14d %,12d",
                    promise.getLabel(),
                    tally.checkedCount,
                    tally.violationCount)));
    if (decisiveCausalCaseCount > 0) {
      lines.add(
          String.format(
              Locale.ROOT, "decisive cases of causal order: %,d", decisiveCausalCaseCount));
    }
    if (connectedReadCount > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "connected reads served: %,d of %,d (%.3f%%)",
              connectedServedCount,
              connectedReadCount,
              100.0 * connectedServedCount / connectedReadCount));
    }
    if (!excusedRefetchCounts.isEmpty()) {
      lines.add("permitted repeated fills: " + excusedRefetchCounts);
    }
    for (Violation violation : violations) {
      lines.add("violation of " + violation.promise().getLabel() + ": " + violation.description());
    }
    long total = promises.values().stream().mapToLong(Tally::violationCount).sum();
    lines.add(isValid() ? "verdict: no violation" : "verdict: FAILED, violations: " + total);
    return String.join("\n", lines);
  }
}
