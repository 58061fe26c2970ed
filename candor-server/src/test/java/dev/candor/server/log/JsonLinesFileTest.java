package dev.candor.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonLinesFileTest {
  @TempDir Path directory;

  @Test
  void dropsAndCountsLinesWhileItsWriterIsStalled() throws IOException {
    Path path = directory.resolve("log");
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try (JsonLinesFile file = new JsonLinesFile(path, 2, Duration.ZERO)) {
      file.append(
          _ -> {
            stalled.complete(null);
            resumed.join();
          });
      stalled.join();
      IntStream.range(0, 5)
          .forEach(index -> file.append(generator -> generator.writeNumberField("index", index)));
      resumed.complete(null);
      assertThat(file.getDroppedCount()).isEqualTo(3);
    }
    assertThat(Files.readAllLines(path)).containsExactly("{}", "{\"index\":0}", "{\"index\":1}");
  }

  @Test
  void keepsTheOldFileIfItCannotOpenANewOne() throws IOException {
    Path path = directory.resolve("log");
    try (JsonLinesFile file = new JsonLinesFile(path, 2, Duration.ZERO)) {
      Files.move(path, directory.resolve("rotated"));
      Files.createDirectory(path);
      file.reopen();
      file.append(_ -> {});
    }
    assertThat(directory.resolve("rotated")).hasContent("{}");
  }
}
