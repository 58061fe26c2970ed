package dev.candor.server.security;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a value built from files, and rebuilds it when their content changes. A failed reload, such
 * as one between the replacement of a key and of its certificate, is retried. Meanwhile the value
 * loses whatever the files no longer grant.
 */
public final class FileReloader<T> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** An empty or unreadable file may be in the middle of its replacement for this many checks. */
  private static final int GRACE_CHECK_COUNT = 5;

  /** Builds the value from the files. */
  public interface Loader<T> {
    T load() throws IOException, GeneralSecurityException;
  }

  private record Content(ByteBuffer bytes, @Nullable Class<?> errorType) {}

  private final List<Path> files;
  private final Loader<T> loader;
  private final UnaryOperator<T> fallback;
  private final Thread thread;
  private List<Content> contents;
  private int blankCheckCount;
  private volatile @Nullable String problem;
  private volatile T value;

  /**
   * Loads the first value.
   *
   * @param fallback reduces a value to what the valid parts of the files grant, after {@code
   *     loader} has failed
   */
  public FileReloader(List<Path> files, Loader<T> loader, UnaryOperator<T> fallback)
      throws IOException {
    this.fallback = fallback;
    this.files = files;
    this.loader = loader;
    contents = readContents(files);
    try {
      value = loader.load();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use " + files + ": " + e.getMessage(), e);
    }
    thread = Thread.ofPlatform().daemon().name("file-reloader").start(this::watchFiles);
  }

  public T getValue() {
    return value;
  }

  /** Returns why the files are not in force, or null if they are. */
  public @Nullable String getProblem() {
    return problem;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watchFiles() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        reloadIfChanged();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void reloadIfChanged() {
    List<Content> currentContents = readContents(files);
    boolean hasChanged = !currentContents.equals(contents);
    if (!hasChanged && problem == null) {
      return;
    }
    contents = currentContents;
    try {
      value = loader.load();
      problem = null;
      blankCheckCount = 0;
      LOGGER.info("Reloaded {}", files);
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      boolean isBlank = contents.stream().anyMatch(content -> !content.bytes.hasRemaining());
      blankCheckCount = isBlank ? blankCheckCount + 1 : 0;
      if (blankCheckCount > GRACE_CHECK_COUNT
          ? hasChanged || blankCheckCount == GRACE_CHECK_COUNT + 1
          : hasChanged && !isBlank) {
        value = fallback.apply(value);
      }
      String failure = "Cannot reload %s: %s".formatted(files, e.getMessage());
      if (!failure.equals(problem)) {
        LOGGER.warn("{}. Only the credentials that it still has stay valid", failure);
      }
      problem = failure;
    }
  }

  /** Has the type of the error in place of an unreadable file; the loader reports the cause. */
  private static List<Content> readContents(List<Path> files) {
    List<Content> contents = new ArrayList<>();
    for (Path file : files) {
      try {
        contents.add(new Content(ByteBuffer.wrap(Files.readAllBytes(file)), null));
      } catch (IOException e) {
        contents.add(new Content(ByteBuffer.allocate(0), e.getClass()));
      }
    }
    return contents;
  }
}
