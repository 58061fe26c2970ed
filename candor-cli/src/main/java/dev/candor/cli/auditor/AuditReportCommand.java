package dev.candor.cli.auditor;

import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.Units;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor audit report}. */
@Command(
    name = "report",
    description = {
      "Report the violations, the stale window and the gaps of a past period.",
      "A TIME is such as 2027-01-31T12:00:00Z, a date in UTC, or a duration before now such as 24h."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:no violation",
      "1:a promise is violated",
      "2:nothing was checked in the period, or a record is damaged"
    })
final class AuditReportCommand implements Callable<Integer> {
  @Mixin AuditDirectoryOption directory = new AuditDirectoryOption();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The start of the period (default: the first record).")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Its end (default: now).")
  String to = "0s";

  @Option(names = "--json", description = "Print one JSON document.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Instant now = Instant.now();
    Instant start = from == null ? null : parseTime("--from", from, now);
    Instant requestedEnd = parseTime("--to", to, now);
    Instant end = requestedEnd.isAfter(now) ? now : requestedEnd;
    ConfigException.require(
        start == null || start.isBefore(end), "--from", "must be before --to, and in the past");
    AuditReport report = ReportReader.readReport(directory.path, start, end);
    System.out.println(json ? Json.MAPPER.writeValueAsString(report) : report.format());
    return report.getExitCode();
  }

  private static Instant parseTime(String flag, String text, Instant now) {
    try {
      if (!text.matches("\\d{4}-.*")) {
        return now.minus(Units.parseDuration(text));
      }
      return text.contains("T")
          ? OffsetDateTime.parse(text).toInstant()
          : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
    } catch (DateTimeException | IllegalArgumentException _) {
      throw new ConfigException(
          flag,
          "expected a time such as 2027-01-31T12:00:00Z, a date or a duration such as 24h, but found '"
              + text
              + "'");
    }
  }
}
