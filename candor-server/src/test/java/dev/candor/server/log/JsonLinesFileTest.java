package dev.candor.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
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
    try (JsonLinesFile file = new JsonLinesFile(path, 2, 1_000, Duration.ZERO)) {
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
    try (JsonLinesFile file = new JsonLinesFile(path, 2, 1_000, Duration.ZERO)) {
      Files.move(path, directory.resolve("rotated"));
      Files.createDirectory(path);
      file.reopen();
      file.append(_ -> {});
    }
    assertThat(directory.resolve("rotated")).hasContent("{}");
  }

  @Test
  void dropsLongLinesBeyondTheLimitOfBytesWhileTheWriterIsBlocked() throws IOException {
    var gate = new CompletableFuture<Void>();
    JsonLinesFile.Line longLine =
        new JsonLinesFile.Line() {
          @Override
          public void writeFields(JsonGenerator generator) {
            gate.join();
          }

          @Override
          public int getExcessBytes() {
            return 400;
          }
        };
    try (JsonLinesFile file =
        new JsonLinesFile(directory.resolve("log"), 100, 1_000, Duration.ZERO)) {
      for (int index = 0; index < 10; index++) {
        file.append(longLine);
      }
      file.append(_ -> {});
      gate.complete(null);
      assertThat(file.getDroppedCount()).isEqualTo(8);
    }
  }
}
