package dev.candor.cli.auditor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.CheckReport.Tally;
import dev.candor.checker.Promise;
import dev.candor.checker.Violation;
import dev.candor.cli.auditor.AuditReport.Gap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two runs around midnight, 40 s apart. The second has an outage, and then a violation. */
class ReportReaderTest {
  private static final Instant MIDNIGHT = Instant.parse("2027-02-01T00:00:00Z");

  @TempDir Path directory;

  @BeforeEach
  void writeRuns() throws IOException {
    try (AuditLog log = AuditLog.open(directory)) {
      for (int second = -20; second <= 20; second += 2) {
        log.appendRecord(createRound(second, 2, 0));
      }
    }
    try (AuditLog log = AuditLog.open(directory)) {
      for (int second = 60; second <= 80; second += 2) {
        log.appendRecord(
            createRound(second, second == 64 || second == 66 ? 0 : 2, second == 76 ? 3 : 0));
      }
    }
  }

  @Test
  void listsEveryGapWithItsCause() throws IOException {
    AuditReport report = readReport(-100, 100);

    assertThat(report.gaps())
        .containsExactly(
            createGap(-100, -20, "the auditor did not run"),
            createGap(20, 60, "the auditor did not run"),
            createGap(62, 66, "no canary write was saved"),
            createGap(80, 100, "the auditor did not run"));
    assertThat(report.auditedPercent()).isEqualTo(28);
    assertThat(report.violationCount()).isEqualTo(3);
    assertThat(report.edges().checkedCount()).isEqualTo(10);
    assertThat(report.staleWindow()).isEqualTo(new AuditReport.Window(10, 1_010, 1_010, "edge-76"));
    assertThat(report.getExitCode()).isOne();
  }

  @Test
  void periodCountsOnlyItsOwnRounds() throws IOException {
    AuditReport report = readReport(-5, 5);

    assertThat(report.promises().get(Promise.FRESHNESS)).isEqualTo(new Tally(50, 0));
    assertThat(report.gaps()).isEmpty();
    assertThat(report.getExitCode()).isZero();
  }

  @Test
  void periodWithoutARoundIsNotAudited() throws IOException {
    AuditReport report = readReport(30, 32);

    assertThat(report.gaps()).containsExactly(createGap(30, 32, "the auditor did not run"));
    assertThat(report.format()).endsWith("verdict: not audited");
    assertThat(report.getExitCode()).isEqualTo(2);
  }

  @Test
  void tornLastLineIsSkippedButADamagedOneIsReported() throws IOException {
    Path file = directory.resolve("rounds/2027-02-01.run-1.jsonl");
    Files.writeString(file, "{\"time_mil", StandardOpenOption.APPEND);
    assertThat(readReport(-5, 5).getExitCode()).isZero();

    Files.writeString(file, "\n{}\nnull\n", StandardOpenOption.APPEND);
    assertThat(readReport(-5, 5).damagedRecordCount()).isEqualTo(3);
    assertThat(readReport(-5, 5).getExitCode()).isEqualTo(2);
  }

  private AuditReport readReport(int fromSecond, int toSecond) throws IOException {
    return ReportReader.readReport(
        directory, MIDNIGHT.plusSeconds(fromSecond), MIDNIGHT.plusSeconds(toSecond));
  }

  private static Gap createGap(int fromSecond, int toSecond, String cause) {
    return new Gap(
        MIDNIGHT.plusSeconds(fromSecond).toString(),
        MIDNIGHT.plusSeconds(toSecond).toString(),
        cause);
  }

  private static RoundRecord createRound(int second, int writeCount, int violationCount) {
    return new RoundRecord(
        MIDNIGHT.plusSeconds(second).toEpochMilli(),
        Math.floorMod(second / 2, 2),
        2,
        10,
        writeCount == 0 ? 0 : 5,
        List.of(),
        new RoundRecord.Counts(10, 0, 0, writeCount, 2 - writeCount),
        List.of(violationCount == 0 ? 10L : 1_010L),
        "edge-" + second,
        new RoundRecord.Verdict(
            Map.of(Promise.FRESHNESS, new Tally(10, violationCount)),
            violationCount == 0 ? List.of() : List.of(new Violation(Promise.FRESHNESS, 0, "stale")),
            null));
  }
}
