package dev.candor.server.postgres.sql;

import java.util.List;

/**
 * Something that a database lacks.
 *
 * @param cause a stable snake_case identifier
 * @param fix SQL statements, or an SQL comment if the fix is not in the database
 */
public record Finding(Severity severity, String cause, String detail, String fix) {
  /** An error stops the table or the shard that has it; a warning stops nothing. */
  public enum Severity {
    ERROR,
    WARNING
  }

  public static Finding createError(String cause, String detail, String fix) {
    return new Finding(Severity.ERROR, cause, detail, fix);
  }

  public static Finding createWarning(String cause, String detail, String fix) {
    return new Finding(Severity.WARNING, cause, detail, fix);
  }

  /** Returns one line, for the log and for refused clients. */
  public String formatMessage() {
    return detail
        + ". Fix: "
        + (fix.contains("\n") ? "run the SQL that 'candor postgres check' prints" : fix);
  }

  public static List<Finding> selectErrors(List<Finding> findings) {
    return findings.stream().filter(finding -> finding.severity == Severity.ERROR).toList();
  }
}
