package dev.candor.cli.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Turns exceptions into messages for the terminal. */
public final class Failures {
  private Failures() {}

  public static String describe(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException e when e.getCause() instanceof FileSystemException cause ->
          describe(cause);
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e when e.getReason() == null ->
          e.getFile() + ": a file with that name exists";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  /**
   * Returns whether input or the environment caused {@code failure}, so that a stack trace would
   * not help.
   */
  public static boolean isExpected(Throwable failure) {
    return failure instanceof IOException
        || failure instanceof UncheckedIOException
        || failure instanceof IllegalArgumentException
        || failure.getClass().getName().startsWith("dev.candor.");
  }
}
