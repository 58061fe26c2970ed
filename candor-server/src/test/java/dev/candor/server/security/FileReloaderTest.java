package dev.candor.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FileReloaderTest {
  @Test
  void failedReloadKeepsTheValueAndIsRetried(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");
    AtomicBoolean isFailing = new AtomicBoolean();
    AtomicLong failureCount = new AtomicLong();
    FileReloader.Loader<String> loader =
        () -> {
          if (isFailing.get()) {
            failureCount.incrementAndGet();
            throw new IOException("not valid yet");
          }
          return Files.readString(file);
        };
    try (FileReloader<String> reloader =
        new FileReloader<>(List.of(file), loader, previous -> previous)) {
      isFailing.set(true);
      Files.writeString(file, "new");
      await().until(() -> failureCount.get() > 0);
      assertThat(reloader.getValue()).isEqualTo("old");

      isFailing.set(false);
      await().until(() -> reloader.getValue().equals("new"));
    }
  }

  /** An open stream must end within 500 ms of the removal of its JWT's key. */
  @Test
  @ExpectedToFail(value = "Files are checked once a second", withExceptions = AssertionError.class)
  void changeRightAfterACheckIsLoadedWithin500Millis(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "0");
    List<Long> loadNanos = new CopyOnWriteArrayList<>();
    FileReloader.Loader<Path> loader =
        () -> {
          loadNanos.add(System.nanoTime());
          return Files.writeString(file, Integer.toString(loadNanos.size()));
        };
    try (var _ = new FileReloader<>(List.of(file), loader, previous -> previous)) {
      await().until(() -> loadNanos.size() >= 2);
    }

    assertThat(Duration.ofNanos(loadNanos.get(1) - loadNanos.get(0)))
        .isLessThan(Duration.ofMillis(500));
  }
}
