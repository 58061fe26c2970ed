package dev.candor.cli.auditor;

import dev.candor.checker.CheckReport.Tally;
import dev.candor.checker.Promise;
import dev.candor.cli.support.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the auditor found in a period. Times are in ISO 8601.
 *
 * @param auditedPercent the share of the period outside {@code gaps}, rounded down
 * @param staleWindow null if no edge served a written key
 * @param violations the first violation of each of the earliest rounds that have any
 * @param damagedRecordCount the unreadable records of the period's days
 */
record AuditReport(
    String from,
    String to,
    double auditedPercent,
    List<Gap> gaps,
    Edges edges,
    RoundRecord.Counts counts,
    @Nullable Window staleWindow,
    Map<Promise, Tally> promises,
    long violationCount,
    List<Example> violations,
    long damagedRecordCount) {
  private static final int MAX_LISTED_COUNT = 20;

  /** A time in which no write was checked at any edge. */
  record Gap(String from, String to, String cause) {}

  /**
   * The edges of the period.
   *
   * @param listedCount the most that were listed at one time
   * @param checkedCount a lower bound of those at which a write was checked
   * @param failed those that neither served nor refused some read
   */
  record Edges(int listedCount, int checkedCount, List<String> failed) {}

  /** Quantiles of {@link RoundRecord#windowsMillis}. */
  record Window(long medianMs, long p99Ms, long maxMs, String slowestEdge) {}

  /** A violation. {@code historyFile} is relative to the audit directory. */
  record Example(String time, Promise promise, String description, @Nullable String historyFile) {}

  int getExitCode() {
    return violationCount > 0 ? 1 : edges.checkedCount == 0 || damagedRecordCount > 0 ? 2 : 0;
  }

  String format() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(Locale.ROOT, "period: %s to %s, %s%% audited", from, to, auditedPercent));
    addLimited(
        lines,
        gaps.stream()
            .map(
                gap -> String.format(Locale.ROOT, "gap: %s to %s, %s", gap.from, gap.to, gap.cause))
            .toList());
    lines.add(
        String.format(
            Locale.ROOT, "edges: %,d of %,d checked", edges.checkedCount, edges.listedCount));
    addLimited(lines, edges.failed.stream().map(name -> "failed reads at: " + name).toList());
    lines.add(
        String.format(
            Locale.ROOT,
            "reads: %,d served, %,d refused, %,d failed; writes: %,d saved, %,d failed",
            counts.servedReads(),
            counts.refusedReads(),
            counts.failedReads(),
            counts.savedWrites(),
            counts.failedWrites()));
    if (staleWindow != null) {
      lines.add(
          String.format(
              Locale.ROOT,
              "stale window: median %,d ms, p99 %,d ms, worst %,d ms at %s",
              staleWindow.medianMs,
              staleWindow.p99Ms,
              staleWindow.maxMs,
              staleWindow.slowestEdge));
    }
    TextTable table = new TextTable("promise", "cases checked", "violations");
    promises.forEach(
        (promise, tally) ->
            table.addRow(promise.getLabel(), tally.checkedCount(), tally.violationCount()));
    lines.add(table.toString());
    for (Example example : violations) {
      lines.add(
          String.format(
              Locale.ROOT,
              "violation of %s at %s: %s%s",
              example.promise.getLabel(),
              example.time,
              example.description,
              example.historyFile == null ? "" : " (" + example.historyFile + ")"));
    }
    lines.add("verdict: " + formatVerdict());
    return String.join("\n", lines);
  }

  private String formatVerdict() {
    String damage = damagedRecordCount == 0 ? "" : "; damaged records: " + damagedRecordCount;
    if (violationCount > 0) {
      return "FAILED, violations: " + violationCount + damage;
    }
    if (edges.checkedCount == 0) {
      return "not audited" + damage;
    }
    return "no violation" + (gaps.isEmpty() ? "" : "; gaps: " + gaps.size()) + damage;
  }

  private static void addLimited(List<String> lines, List<String> items) {
    items.stream().limit(MAX_LISTED_COUNT).forEach(lines::add);
    if (items.size() > MAX_LISTED_COUNT) {
      lines.add("(" + (items.size() - MAX_LISTED_COUNT) + " more; --json lists them)");
    }
  }
}
