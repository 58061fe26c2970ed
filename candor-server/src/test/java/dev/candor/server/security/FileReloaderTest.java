package dev.candor.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
