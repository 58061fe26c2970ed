package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP interface and the recovery of single-copy origins. */
class OriginIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void honorsConditionsAndRedirects() {
    String key = cluster.findKey("/conditional/", 1);
    assertThat(cluster.put(key, "0", "If-Match", "*").statusCode()).isEqualTo(412);
    var created = cluster.put(key, "1", "If-None-Match", "*", "Content-Type", "text/csv");
    String tag = getHeader(created, "ETag");
    assertThat(cluster.put(key, "2", "If-None-Match", "*").statusCode()).isEqualTo(412);

    var redirect = cluster.get(cluster.getOrigin(0), key);
    assertThat(redirect.statusCode()).isEqualTo(307);
    var head = cluster.send("HEAD", URI.create(getHeader(redirect, "Location")), "");
    assertThat(getHeader(head, "Content-Type")).isEqualTo("text/csv");
    assertThat(cluster.get(cluster.getOrigin(1), key, "If-None-Match", tag).statusCode())
        .isEqualTo(304);

    var deleted = cluster.delete(key, "If-Match", tag);
    assertThat(cluster.put(key, "3", "If-Match", tag).statusCode()).isEqualTo(412);
    assertThat(cluster.put(key, "4", "Candor-After", "0:99999999999999:0").statusCode())
        .isEqualTo(400);
    var absent = cluster.get(cluster.getOrigin(1), key);
    assertThat(absent.statusCode()).isEqualTo(404);
    assertThat(getVersion(absent)).isEqualTo(getVersion(deleted));
  }

  @Test
  void batchWritesEveryShardOrNothing() {
    List<String> keys = List.of(cluster.findKey("/batch/", 0), cluster.findKey("/batch/", 1));
    assertThat(postBatch(formatLines(keys) + "{").body()).contains("line 3");
    assertThat(cluster.get(cluster.getOrigin(0), keys.getFirst()).statusCode()).isEqualTo(404);

    var versions = VersionVector.parse(getHeader(postBatch(formatLines(keys)), "Candor-Version"));
    for (int shard = 0; shard < keys.size(); shard++) {
      var response = cluster.get(cluster.getOrigin(shard), keys.get(shard));
      assertThat(response.body()).isEqualTo("é");
      assertThat(getVersion(response)).isEqualTo(versions.getVersion(shard));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void threadsInheritTheLaunchersPriority() throws IOException {
    postBatch(formatLines(List.of(cluster.findKey("/priority/", 0))));
    int expectedNiceness = readNiceness(Path.of("/proc/self/stat"));
    Path taskDirectory = Path.of("/proc/" + cluster.getOrigin(0).pid() + "/task");

    assertThat(listNiceness(taskDirectory, "mesh-")).containsOnly(expectedNiceness);
    assertThat(listNiceness(taskDirectory, "GC Thread|ZWorker")).containsOnly(expectedNiceness);
    for (String prefix : List.of("http-", "batch-parser", "store-commit", "C2 Compiler")) {
      assertThat(listNiceness(taskDirectory, prefix)).as(prefix).containsOnly(expectedNiceness);
    }
  }

  @Test
  void survivesAKillAndRefusesAnOldBackupUntilTheLossIsAccepted() throws IOException {
    Node origin = cluster.getOrigin(1);
    Node edge = cluster.getEdges().getFirst();
    String key = cluster.findKey("/rollback/", 1);
    Path backup = directory.resolve("backup.zip");
    cluster.put(key, "old");
    assertThat(Candor.run("store", "backup", backup, "--url", origin.adminUrl()).exitCode())
        .isZero();
    Version lost = getVersion(cluster.put(key, "new"));

    cluster.getControl().killNode(origin.name());
    var partial = postBatch(formatLines(List.of(cluster.findKey("/partial/", 0), key)));
    assertThat(partial.body()).contains("partial_batch", "shard 1");
    assertThat(getVersion(partial).shard()).isZero();
    cluster.getControl().startNode(origin.name());
    await().atMost(TIMEOUT).until(() -> cluster.get(edge, key).body().equals("new"));

    cluster.getControl().killNode(origin.name());
    Files.move(Path.of(origin.dataDir()), directory.resolve("lost"));
    assertThat(Candor.run("store", "restore", backup, origin.dataDir()).exitCode()).isZero();
    cluster.getControl().startNode(origin.name());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.get(origin, key).body())
                    .contains(
                        "lacks at least 1", "candor store accept-loss --url " + origin.adminUrl()));
    assertThat(cluster.get(edge, key).statusCode()).isEqualTo(503);

    assertThat(Candor.run("store", "accept-loss", "--url", origin.adminUrl()).exitCode()).isZero();
    var served =
        await()
            .atMost(TIMEOUT)
            .until(() -> cluster.get(edge, key), response -> response.statusCode() == 200);
    assertThat(served.body()).isEqualTo("old");
    assertThat(getVersion(served)).isGreaterThan(lost);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void writeThatAFullDiskRejectsNeverAppearsAndReadsContinue() throws InterruptedException {
    Node origin = cluster.getOrigin(0);
    String key = cluster.findKey("/full/", 0);
    cluster.put(key, "saved");
    // The write-ahead log can take the idle commits, and only a part of the write.
    var limit = new ProcessBuilder("prlimit", "--pid=" + origin.pid(), "--fsize=500000:");
    assertThat(Candor.run(limit).exitCode()).isZero();

    try {
      assertThat(cluster.put(key, "x".repeat(1_000_000)).body()).contains("store_failed");
      Thread.sleep(10_000);
      assertThat(cluster.get(origin, key).body()).isEqualTo("saved");
      assertThat(cluster.get(cluster.getEdges().getFirst(), key).body()).isEqualTo("saved");
    } finally {
      cluster.getControl().killNode(origin.name());
      cluster.getControl().startNode(origin.name());
    }
    await().atMost(TIMEOUT).until(() -> cluster.get(origin, key).statusCode() == 200);
    assertThat(cluster.get(origin, key).body()).isEqualTo("saved");
  }

  private static List<Integer> listNiceness(Path taskDirectory, String prefixPattern)
      throws IOException {
    List<Integer> values = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        try {
          if (Pattern.compile(prefixPattern)
              .matcher(Files.readString(thread.resolve("comm")))
              .lookingAt()) {
            values.add(readNiceness(thread.resolve("stat")));
          }
        } catch (IOException e) {
          assertThat(thread).as("a thread that has ended").doesNotExist();
        }
      }
    }
    return values;
  }

  /** Returns field 19. Field 2 is the thread's name in parentheses, which may contain spaces. */
  private static int readNiceness(Path statFile) throws IOException {
    String fields = Files.readString(statFile);
    return Integer.parseInt(fields.substring(fields.lastIndexOf(')')).split(" ", -1)[17]);
  }

  private static String formatLines(List<String> keys) {
    return keys.stream()
        .map(key -> "{\"key\": \"" + key + "\", \"value\": \"é\"}\n")
        .collect(Collectors.joining());
  }

  private static HttpResponse<String> postBatch(String body) {
    return cluster.send("POST", cluster.getOrigin(0).url().resolve("/_candor/batch"), body);
  }

  private static Version getVersion(HttpResponse<String> response) {
    return Version.parse(getHeader(response, "Candor-Version"));
  }

  private static String getHeader(HttpResponse<String> response, String name) {
    return response
        .headers()
        .firstValue(name)
        .orElseThrow(() -> new AssertionError("no " + name + " with " + response.body()));
  }
}
