package dev.candor.bench.history;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Promise;
import java.util.Arrays;
import java.util.Map;

/**
 * The checker's result for a run's history.
 *
 * @param promises the checked cases and violations of each promise
 */
public record Verdict(
    long violationCount,
    Map<Promise, CheckReport.Tally> promises,
    long decisiveCausalCaseCount,
    String description) {
  public static Verdict create(CheckReport report) {
    return new Verdict(
        Arrays.stream(Promise.values()).mapToLong(report::getViolationCount).sum(),
        report.promises(),
        report.decisiveCausalCaseCount(),
        report.format());
  }

  public long getCheckedCount(Promise promise) {
    CheckReport.Tally tally = promises.get(promise);
    return tally == null ? 0 : tally.checkedCount();
  }
}
