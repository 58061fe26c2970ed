package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.cli.page.ScriptedApplication;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An edge that starts with the routes from before a rollout. */
@Timeout(180)
class PeerRoutesIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SETTINGS =
      """
      access: {jwt: {jwks_file: %s, issuer: login, audience: candor}}
      routes: [{path: /app/**, access: %s, upstream: '%s'}]
      """;

  /** A pause of the origin delays its rules until the edge has answered. */
  @Test
  @ExpectedToFail(
      value = "A node serves under its own routes until a peer's rules arrive",
      withExceptions = AssertionError.class)
  void startingEdgeRefusesWhatTheOriginHasClosed(@TempDir Path directory) throws Exception {
    Path keyFile = Files.writeString(directory.resolve("jwks.json"), "{\"keys\": []}");
    try (var application = new ScriptedApplication()) {
      application.addCounter("/app/report");
      Path config =
          Files.writeString(
              directory.resolve("candor.yaml"),
              SETTINGS.formatted(keyFile, "jwt", application.getUrl()));
      String formerSettings =
          "region: other\n" + SETTINGS.formatted(keyFile, "public", application.getUrl());
      try (var cluster =
          LocalCluster.start(
              directory.resolve("cluster"),
              "--config=" + config,
              "--regions=1",
              "--edges-per-region=1",
              "--shards=1")) {
        String originName = cluster.getOrigin(0).name();
        cluster.getControl().pauseNode(originName);
        try (var edge = SeparateEdge.launch(cluster, formerSettings)) {
          int firstStatus =
              await()
                  .atMost(TIMEOUT)
                  .ignoreExceptions()
                  .until(() -> edge.get("/app/report").statusCode(), _ -> true);
          cluster.getControl().resumeNode(originName);
          await().atMost(TIMEOUT).until(() -> edge.get("/app/report").statusCode() == 401);

          assertThat(firstStatus).isNotEqualTo(200);
        }
      }
    }
  }
}
