package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.server.config.ConfigException;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of the manual's procedures for origins. */
@Timeout(120)
class OpenOperatorBugsIT {
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);
  private static final int EDGE = 7;

  @TempDir Path root;
  @AutoClose private Deployment nodes;

  @BeforeEach
  void createDeployment() throws IOException {
    nodes = new Deployment(root);
  }

  @Test
  @ExpectedToFail(
      value = "origin.replica is 0 by default, and replica 0 creates a history",
      withExceptions = AssertionError.class)
  void sameInitCommandOnEveryReplicaCreatesOneHistory() throws IOException {
    Path config = Files.writeString(root.resolve("candor.yaml"), formatShard(0, 1, 2));
    int historyCount = 0;
    for (int nodeIndex : REPLICAS) {
      Path directory = root.resolve("replica-" + nodeIndex);
      Candor.run(
          "store", "init", "--config=" + config, "--dev", "--shard=0", "--data-dir=" + directory);
      historyCount += StoreIdentity.read(directory).hasHistory() ? 1 : 0;
    }

    assertThat(historyCount).isLessThanOrEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "An origin takes its address from its index in shards, and not from its directory",
      withExceptions = AssertionError.class)
  void survivorKeepsItsAddressOrRefusesAnUpdatedListOfShards() throws Exception {
    startReplicas(formatShard(0, 1, 2));
    String updated = formatShard(1, 2, 3);
    nodes.startUnpreparedOrigin(3, "replica-3", updated);
    waitUntilSuccessful(() -> nodes.changeReplicas(1, "POST", "address=" + nodes.getAddress(3)));
    waitUntilSuccessful(() -> nodes.changeReplicas(1, "DELETE", "replica=" + nodes.getAddress(0)));
    List.of(0, 1, 2, 3).forEach(nodes::stopNode);

    try {
      // Node 1 keeps origin.replica 1, which now selects the address of node 2.
      nodes.startUnpreparedOrigin(2, "replica-1", updated);
    } catch (ConfigException e) {
      assertThat(e).hasMessageContaining("origin.replica");
      return;
    }

    assertThatCode(() -> nodes.getAdmin(1, "/healthz")).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "accept-loss looks only at the state of the replica that gets it",
      withExceptions = AssertionError.class)
  void followerOfARolledBackShardDoesNotDenyTheLoss() throws Exception {
    String settings = formatShard(0, 1, 2);
    startReplicas(settings);
    nodes.startEdge(EDGE, settings);
    nodes.saveBackup(0, root.resolve("backup.zip"));
    waitUntilSuccessful(() -> nodes.put(0, "/price", "lost"));
    waitUntilAsserted(() -> assertThat(nodes.get(EDGE, "/price").body()).isEqualTo("lost"));
    REPLICAS.forEach(nodes::stopNode);
    nodes.restoreBackup(root.resolve("backup.zip"), "restored-0");
    for (int nodeIndex : REPLICAS) {
      nodes.startUnpreparedOrigin(nodeIndex, "restored-" + nodeIndex, settings);
    }
    int leaderIndex =
        await()
            .atMost(Duration.ofSeconds(60))
            .until(this::findRolledBackReplica, index -> index >= 0);

    assertThat(nodes.acceptLoss((leaderIndex + 1) % 3).body()).doesNotContain("no lost writes");
  }

  /** A limit on the size of the origin's files stands for a full disk. */
  @EnabledOnOs(OS.LINUX)
  @Test
  @ExpectedToFail(
      value = "A start extracts RocksDB's library, flushes the log, and commits",
      withExceptions = AssertionError.class)
  void singleCopyServesAfterARestartOnAFullDisk() throws Exception {
    Process first = startSingleCopy("unlimited");
    try {
      String value =
          new Random(1).longs(40_000).mapToObj(Long::toString).collect(Collectors.joining());
      waitUntilSuccessful(() -> nodes.put(0, "/price", value));
    } finally {
      first.destroyForcibly().waitFor();
    }

    Process second = startSingleCopy("100000");
    try {
      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> !second.isAlive() || nodes.get(0, "/price").statusCode() == 200);

      assertThat(second.isAlive()).as(Files.readString(root.resolve("origin.log"))).isTrue();
    } finally {
      second.destroyForcibly().waitFor();
    }
  }

  private Process startSingleCopy(String maxFileBytes) throws IOException {
    ProcessBuilder builder =
        Candor.createProcessBuilder(
            List.of(
                "origin",
                "--dev",
                "--origins=" + nodes.getAddress(0),
                "--data-dir=" + root.resolve("origin")));
    // ZGC's heap is a file.
    builder.environment().put("CANDOR_JAVA_OPTS", "-Xmx256m -XX:+UseSerialGC");
    builder.command(
        Stream.concat(
                Stream.of("prlimit", "--fsize=" + maxFileBytes + ":"), builder.command().stream())
            .toList());
    return builder
        .redirectErrorStream(true)
        .redirectOutput(root.resolve("origin.log").toFile())
        .start();
  }

  private void startReplicas(String settings) throws IOException {
    for (int nodeIndex : REPLICAS) {
      nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, settings);
    }
    waitUntilSuccessful(() -> nodes.put(0, "/price", "saved"));
    REPLICAS.forEach(nodeIndex -> waitUntilSuccessful(() -> nodes.getAdmin(nodeIndex, "/readyz")));
  }

  /** Returns -1 if there is none. */
  private int findRolledBackReplica() throws IOException, InterruptedException {
    for (int nodeIndex : REPLICAS) {
      if (nodes.getAdmin(nodeIndex, "/status").body().contains("\"rolled_back\"")) {
        return nodeIndex;
      }
    }
    return -1;
  }

  private String formatShard(int... nodeIndexes) {
    return "shards: [%s]".formatted(nodes.formatAddresses(nodeIndexes));
  }

  private static void waitUntilSuccessful(Callable<HttpResponse<String>> request) {
    waitUntilAsserted(() -> assertThat(request.call().statusCode()).isBetween(200, 299));
  }
}
