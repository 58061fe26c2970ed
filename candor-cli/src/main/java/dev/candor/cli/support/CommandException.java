package dev.candor.cli.support;

/** A failure whose message is complete, and which is shown without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
