package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.client.Version;
import dev.candor.server.origin.StoreAdmin;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Single copies that reach the limit of their disk or heap. */
@EnabledOnOs(OS.LINUX)
class ResourceLimitsIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void ticksAdvanceDuringADiskErrorAndWritesResumeAfterIt() {
    Node origin = cluster.getOrigin(0);
    Version saved =
        Version.parse(
            cluster.put("/price", "saved").headers().firstValue("Candor-Version").orElseThrow());
    String laterTick = new Version(0, saved.tick() + 2_000, Version.WHOLE_TICK_INDEX).toString();
    limitFileSize("500000");
    try {
      assertThat(cluster.put("/price", "x".repeat(1_000_000)).body()).contains("store_failed");
      waitUntilAsserted(
          () ->
              assertThat(cluster.get(origin, "/price", "Candor-After", laterTick).body())
                  .isEqualTo("saved"));
    } finally {
      limitFileSize("unlimited");
    }

    waitUntilAsserted(() -> assertThat(cluster.put("/other", "1").statusCode()).isEqualTo(204));
    assertThat(cluster.get(origin, "/price").body()).isEqualTo("saved");
    awaitEdgeValue("/other", "1");
  }

  @Test
  void acceptLossSucceedsOnlyOnceItIsDurable() throws IOException {
    Node origin = cluster.getOrigin(0);
    Path backup = directory.resolve("backup.zip");
    cluster.put("/lost", "old");
    assertThat(Candor.run("store", "backup", backup, "--url", origin.adminUrl()).exitCode())
        .isZero();
    cluster.put("/lost", "new");
    awaitEdgeValue("/lost", "new");
    cluster.getControl().killNode(origin.name());
    Files.move(Path.of(origin.dataDir()), directory.resolve("lost"));
    assertThat(Candor.run("store", "restore", backup, origin.dataDir()).exitCode()).isZero();
    cluster.getControl().startNode(origin.name());
    waitUntilAsserted(
        () -> assertThat(cluster.get(origin, "/lost").body()).contains("rolled_back"));
    URI url = URI.create(origin.adminUrl() + StoreAdmin.ACCEPT_LOSS_PATH);

    limitFileSize("1");
    try {
      assertThat(cluster.send("POST", url, "").statusCode()).isEqualTo(504);
      assertThat(cluster.get(origin, "/lost").statusCode()).isEqualTo(503);
    } finally {
      limitFileSize("unlimited");
    }

    // The pending commit of the acceptance is repeated until the disk takes it.
    waitUntilAsserted(() -> assertThat(cluster.get(origin, "/lost").body()).isEqualTo("old"));
    cluster.getControl().killNode(origin.name());
    cluster.getControl().startNode(origin.name());
    waitUntilAsserted(() -> assertThat(cluster.get(origin, "/lost").body()).isEqualTo("old"));
  }

  @Test
  void batchWithMoreLinesThanTheHeapHoldsIsRefused() {
    String body =
        IntStream.range(0, 1_100_000)
            .mapToObj(
                index -> "{\"key\":\"/" + Integer.toHexString(index) + "\",\"value\":\"1\"}\n")
            .collect(Collectors.joining());

    var response =
        cluster.send("POST", URI.create(cluster.getOrigin(0).url() + "/_candor/batch"), body);

    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains("send smaller batches");
    assertThat(cluster.get(cluster.getOrigin(0), "/0").statusCode()).isEqualTo(404);
  }

  @Test
  void startDeletesTheFilesOfAKilledBackup() throws IOException {
    Node origin = cluster.getOrigin(0);
    cluster.getControl().killNode(origin.name());
    List<Path> tables =
        List.of(
            Path.of(origin.dataDir(), "backup", "000001.sst"),
            Path.of(origin.dataDir(), "backup-source", "000001.sst"));
    for (Path table : tables) {
      Files.createDirectories(table.getParent());
      Files.writeString(table, "a deleted value");
    }

    cluster.getControl().startNode(origin.name());

    waitUntilAsserted(() -> assertThat(cluster.put("/started", "1").statusCode()).isEqualTo(204));
    assertThat(tables).noneMatch(Files::exists);
  }

  private static void awaitEdgeValue(String key, String expected) {
    waitUntilAsserted(
        () ->
            assertThat(cluster.get(cluster.getEdges().getFirst(), key).body()).isEqualTo(expected));
  }

  private static void limitFileSize(String byteCount) {
    var command =
        new ProcessBuilder(
            "prlimit", "--pid=" + cluster.getOrigin(0).pid(), "--fsize=" + byteCount + ":");
    assertThat(Candor.run(command).exitCode()).isZero();
  }
}
