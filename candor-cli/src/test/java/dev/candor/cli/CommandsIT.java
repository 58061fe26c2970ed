package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.server.admin.Json;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the everyday commands and the live page against one secured cluster. */
class CommandsIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory,
            "--secure",
            "--regions=2",
            "--edges-per-region=2",
            "--edges-per-process=2",
            "--shards=2",
            "--set=routes=[{path: /pinned/**, access: public, placement: {shard: 1}}, {path: /**, access: public}]");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void writesReadsAndDeletes() throws IOException {
    String key = cluster.findKey("/pinned/", 0);
    String version = runCommand("put", key, "64000").stdout().strip();
    assertThat(version).startsWith("1:");
    assertThat(runCommand("get", key, "--after", version, "--node=edge-1-1").stdout())
        .isEqualTo("64000");
    assertThat(runCommand("explain", key, "--node=edge-1-1").stdout())
        .containsPattern("held version +" + version);

    Path binary = Files.write(directory.resolve("binary"), new byte[] {(byte) 0xff, 0});
    String written = runCommand("put", "/binary", "--file", binary.toString()).stdout().strip();
    String deleted = runCommand("delete", key, "--if-match", version).stdout().strip();
    Candor.Result snapshot =
        runCommand("get", key, "/binary", "--after", deleted + "," + written, "--json");
    JsonNode entries = Json.MAPPER.readTree(snapshot.stdout()).get("entries");
    assertThat(snapshot.exitCode()).isEqualTo(3);
    assertThat(entries.at("/0/value").isNull()).isTrue();
    assertThat(entries.at("/1/value_base64").asText()).isEqualTo("/wA=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-hQx3", "-h", "--help"})
  void valueThatResemblesAFlagIsWrittenOrRefused(String value) {
    assertThat(runCommand("put", "/flags", value).exitCode()).isEqualTo(2);

    Candor.Result written =
        Candor.run("put", "--data-dir", cluster.getDataDirectory(), "--", "/flags", value);
    assertThat(runCommand("get", "/flags", "--after", written.stdout().strip()).stdout())
        .isEqualTo(value);
  }

  @Test
  void statusFollowsAPartitionAndItsEnd() {
    assertThat(runCommand("cluster", "partition", "region-1").exitCode()).isZero();
    await()
        .until(() -> cluster.getAdmin(cluster.getNode("edge-1-1"), "/readyz").statusCode() == 503);
    assertThat(runCommand("status", "--node=edge-1-0").stdout())
        .containsPattern("edge-1-1 +not ready +2 +0/2")
        .containsPattern("origin-0 +region-0 +no answer");

    assertThat(runCommand("cluster", "heal").exitCode()).isZero();
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(runCommand("status", "--node=origin-0").stdout().lines())
                    .filteredOn(line -> line.matches("region-\\d +edge-\\S+ +ready +2 +2/2.*"))
                    .hasSize(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneEdgeOfAProcessRestartsWithAnEmptyCache(boolean drains) {
    String key = "/pinned/restart-" + drains;
    ClusterManifest.Node edge = cluster.getNode("edge-0-1");
    ClusterManifest.Node neighbor = cluster.getNode("edge-0-0");
    assertThat(runCommand("put", key, "1").exitCode()).isZero();
    await().until(() -> cluster.get(edge, key).body().equals("1"));

    if (drains) {
      cluster.getControl().stopHostedNode(edge.name());
    } else {
      cluster.getControl().killHostedNode(edge.name());
    }
    assertThat(cluster.getNode(edge.name()).state()).isEqualTo("stopped");
    assertThat(cluster.getNode(neighbor.name())).isEqualTo(neighbor);
    assertThatThrownBy(() -> cluster.getAdmin(edge, "/healthz"))
        .hasCauseInstanceOf(IOException.class);
    assertThat(runCommand("put", key, "2").exitCode()).isZero();
    await().until(() -> cluster.get(neighbor, key).body().equals("2"));

    cluster.getControl().startNode(edge.name());
    assertThat(cluster.getNode(edge.name())).isEqualTo(edge);
    assertThat(cluster.getAdmin(edge, "/metrics").body().lines())
        .filteredOn(line -> line.startsWith("candor_edge_requests_total"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith(" 0.0"));
    await().until(() -> cluster.get(edge, key).body().equals("2"));
  }

  @Test
  void faultCommandsNameWhatIsWrong() {
    assertThat(runCommand("cluster", "kill", "edge-9").stderr())
        .contains("no node is named 'edge-9'");
    assertThat(runCommand("cluster", "link", "region-0", "region-1", "--loss=0.5").stderr())
        .contains("--loss: expected a percentage");
  }

  @ParameterizedTest
  @CsvSource({
    "/healthz, 200",
    "/metrics, 200",
    "/status, 401",
    "/cluster, 401",
    "/explain?key=/a, 401",
    "/other, 404"
  })
  void adminPortNeedsTheTokenForData(String target, int expectedStatus) {
    assertThat(cluster.getAdmin(cluster.getNode("edge-0-0"), target).statusCode())
        .isEqualTo(expectedStatus);
  }

  @Test
  void livePageShowsTheClusterAfterLogin() throws IOException {
    try (Browser browser = new Browser(cluster.getNode("edge-0-1").adminUrl())) {
      browser.submitText("#token", "pässword");
      browser.submitText("#token", "wrong");
      browser.awaitText("#health", "the token is not in access.admin_token_file");
      String token = CredentialFiles.readFirstToken(Path.of(cluster.getManifest().tokenFile()));
      browser.submitText("#token", "“" + token + "” ");
      browser.awaitText("#summary", "Regions: 2 · Edges: 4 · Shards: 2");
      browser.awaitText("#edges", "edge-1-1 region-1 ready 2/2");
      browser.awaitText("#origins", "origin-1 region-0 ready leader");
      browser.awaitElementCount("#regions svg:has(rect.healthy)", 2);

      browser.submitText("#key", "/never-read");
      browser.awaitText("#explanation", "miss: ");
    }
  }

  private static Candor.Result runCommand(String... arguments) {
    return Candor.run(
        Stream.concat(Arrays.stream(arguments), Stream.of("--data-dir=" + directory)).toArray());
  }
}
