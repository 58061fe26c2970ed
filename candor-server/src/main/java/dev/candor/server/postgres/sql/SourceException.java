package dev.candor.server.postgres.sql;

import java.util.Objects;

/** Ends a {@code SourceSession}. The message is complete, and is logged without a stack trace. */
public class SourceException extends RuntimeException {
  /** The WAL cannot bring the store up to date, so the next session copies the tables. */
  public static final class SnapshotRequired extends SourceException {
    public SnapshotRequired(String reason) {
      super(reason);
    }
  }

  /** The WAL cannot bring one table up to date. Refused clients see the message. */
  public static final class CopyRequired extends SourceException {
    public CopyRequired(String reason) {
      super(reason);
    }
  }

  public SourceException(String message) {
    super(message);
  }

  public static String describeFailure(Exception failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString())
        .replaceAll("\\s+", " ");
  }
}
