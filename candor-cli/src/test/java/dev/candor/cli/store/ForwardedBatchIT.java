package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.LocalCluster;
import dev.candor.client.Keys;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

class ForwardedBatchIT {
  /** The body of 29 MB fits in an eighth of the heap, but not with its values in base64. */
  @Test
  @DisabledIfEnvironmentVariable(
      named = "CANDOR_JAVA_OPTS",
      matches = ".*-Xmx.*",
      disabledReason = "it overrides --origin-heap")
  void batchWhoseForwardedPartIsTooLargeWritesNothing(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=2",
            "--origin-heap=256MiB")) {
      String localKey = cluster.findKey("/local/", 0);
      String body =
          formatLine(localKey)
              + IntStream.iterate(0, index -> index + 1)
                  .mapToObj(index -> "/" + index)
                  .filter(key -> Keys.getShard(key, 2) == 1)
                  .limit(20_000)
                  .map(ForwardedBatchIT::formatLine)
                  .collect(Collectors.joining());

      var response =
          cluster.send("POST", URI.create(cluster.getOrigin(0).url() + "/_candor/batch"), body);

      assertThat(response.statusCode()).as(response.body()).isEqualTo(413);
      assertThat(response.body()).contains("20000 lines of shard 1");
      assertThat(cluster.get(cluster.getOrigin(0), localKey).statusCode()).isEqualTo(404);
    }
  }

  private static String formatLine(String key) {
    return "{\"key\":\"%s\",\"value\":\"%s\"}\n".formatted(key, "x".repeat(1_400));
  }
}
