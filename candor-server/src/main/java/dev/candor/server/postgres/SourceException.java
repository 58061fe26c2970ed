package dev.candor.server.postgres;

/** Ends a {@link SourceSession}. The message is complete, and is logged without a stack trace. */
class SourceException extends RuntimeException {
  /** The WAL cannot bring the store up to date, so the next session copies the tables. */
  static final class SnapshotRequired extends SourceException {
    SnapshotRequired(String reason) {
      super(reason);
    }
  }

  /** The WAL cannot bring one table up to date. Refused clients see the message. */
  static final class CopyRequired extends SourceException {
    CopyRequired(String reason) {
      super(reason);
    }
  }

  /** The next session continues from the stored transaction. */
  static final class ReconnectRequired extends SourceException {
    ReconnectRequired(String reason) {
      super(reason);
    }
  }

  SourceException(String message) {
    super(message);
  }
}
