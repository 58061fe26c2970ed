package dev.candor.bench.history;

import dev.candor.checker.CheckReport;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The checker's result for a run's history.
 *
 * @param promises the checked cases and violations of each promise
 */
public record Verdict(
    long violationCount, Map<Promise, CheckReport.Tally> promises, String description) {
  /** Checks history files against every promise. */
  public static Verdict checkFiles(List<Path> files) throws IOException {
    CheckReport report = HistoryChecker.checkFiles(files);
    return new Verdict(
        Arrays.stream(Promise.values()).mapToLong(report::getViolationCount).sum(),
        report.promises(),
        report.format());
  }

  public long getCheckedCount(Promise promise) {
    CheckReport.Tally tally = promises.get(promise);
    return tally == null ? 0 : tally.checkedCount();
  }
}
