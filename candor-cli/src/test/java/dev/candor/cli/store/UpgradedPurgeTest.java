package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.page.PurgeKeys;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class UpgradedPurgeTest {
  @Test
  @ExpectedToFail(
      value = "Version 0.2.0 recorded the fingerprint of a path's purge without its order key",
      withExceptions = AssertionError.class)
  void purgeOfAnEarlierVersionCanBeRepeated(@TempDir Path root) throws Exception {
    try (var nodes = new Deployment(root)) {
      nodes.startOrigin(0, "shard-0", "shards: [%s]".formatted(nodes.formatAddresses(0)));
      waitUntilAsserted(
          () ->
              assertThat(nodes.forwardPurge(0, 0, PurgeKeys.forPath("/page"), "first").statusCode())
                  .isEqualTo(204));

      assertThat(nodes.sendKeyedWrite(0, "PURGE", "/page", "", "first").statusCode())
          .isEqualTo(204);
    }
  }
}
