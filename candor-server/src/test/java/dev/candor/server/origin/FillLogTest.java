package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.server.log.JsonLinesFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FillLogTest {
  @Test
  void logsEveryFillOfASampleOfTheKeys(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("fills.jsonl");
    List<String> keys = IntStream.range(0, 20_000).mapToObj(index -> "/bench/" + index).toList();
    try (JsonLinesFile file = FillLog.openFile(path)) {
      FillLog log = new FillLog(file, 100);
      for (String region : List.of("east", "west")) {
        keys.forEach(
            key ->
                log.onFill(
                    region,
                    key,
                    new Version(0, 1, 0),
                    FillObserver.Result.VALUE,
                    FillReason.EVICTED));
      }
    }

    List<String> sampledKeys = keys.stream().filter(key -> FillLog.isSampled(key, 100)).toList();
    assertThat(sampledKeys).hasSizeBetween(150, 250);
    assertThat(Files.readAllLines(path)).hasSize(2 * sampledKeys.size());
    assertThat(keys)
        .filteredOn(key -> FillLog.isSampled(key, 730))
        .isNotEmpty()
        .isSubsetOf(sampledKeys);
  }
}
