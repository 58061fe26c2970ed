package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that create and adopt data directories, as an operator runs them. */
class BootstrapIT {
  private static final String[] FLAGS = {"--regions=1", "--edges-per-region=1", "--shards=1"};

  @TempDir Path root;

  @Test
  void originExitsWithCode2UntilItsDirectoryIsInitializedOrAdopted() throws IOException {
    try (PortReservation ports = PortReservation.reserve(2)) {
      String directory = "--data-dir=" + root;
      String first = "--origins=127.0.0.1:" + ports.getMeshPort(0);
      String second = "--origins=127.0.0.1:" + ports.getMeshPort(1);
      String id = "--cluster-id=0123e56789012345";

      assertUsageError("cluster_id: is required", "origin", directory, first);
      assertUsageError("cluster_id: is required", "edge", first);
      assertUsageError("--dev: needs", "origin", directory, first, "--dev", "--admin-host=0.0.0.0");
      assertUsageError("candor store init", "origin", directory, first, id);
      assertThat(Candor.run("store", "id", root).exitCode()).isOne();

      assertThat(Candor.run("store", "init", directory, first, id).exitCode()).isZero();
      assertThat(Candor.run("store", "id", root).stdout()).isEqualTo("0123e56789012345\n");
      assertUsageError("already holds a shard", "store", "init", directory, first, id);
      assertUsageError("belongs to cluster 0123e", "origin", directory, first, "--dev");
      assertUsageError("candor store adopt", "origin", directory, second, id);

      String formerId = "--from-cluster-id=0123E56789012345";
      assertThat(Candor.run("store", "adopt", root, second, "--dev", formerId).exitCode()).isZero();
      assertThat(Candor.run("store", "id", root).stdout()).isEqualTo("dev\n");
    }
  }

  @Test
  void developmentNodesNeedNoPreparation() throws IOException {
    List<Process> processes = new ArrayList<>();
    try (Deployment nodes = new Deployment(root)) {
      String origins = "--origins=" + nodes.getAddress(0);
      for (List<String> arguments :
          List.of(
              List.of("origin", "--dev", origins, "--data-dir=" + root.resolve("data")),
              List.of("edge", "--dev", origins, "--mesh-port=" + nodes.getMeshPort(1)))) {
        ProcessBuilder builder = Candor.createProcessBuilder(arguments).redirectErrorStream(true);
        builder.environment().put("CANDOR_JAVA_OPTS", "-Xmx512m");
        processes.add(builder.redirectOutput(root.resolve(arguments.getFirst()).toFile()).start());
      }

      waitUntilAsserted(() -> assertThat(nodes.put(0, "/a", "1").statusCode()).isEqualTo(204));
      waitUntilAsserted(() -> assertThat(nodes.get(1, "/a").body()).isEqualTo("1"));
    } finally {
      processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
  }

  @Test
  void clusterUpKeepsItsIdOnOtherPortsButNotInACopyAndInitializesNoLostShard() throws IOException {
    Path data = root.resolve("data");
    String clusterId;
    int firstPort;
    try (LocalCluster cluster = LocalCluster.start(data, FLAGS)) {
      assertThat(cluster.put("/a", "saved").statusCode()).isEqualTo(204);
      clusterId = cluster.getClusterId();
      firstPort = cluster.getOrigin(0).url().getPort() - Ports.HTTP_OFFSET;
    }
    Candor.run(new ProcessBuilder("cp", "-R", data.toString(), root + "/copy"));

    try (var _ = PortReservation.tryReserve(firstPort, 2)) {
      for (String name : List.of("data", "copy")) {
        try (LocalCluster moved = LocalCluster.start(root.resolve(name), FLAGS)) {
          assertThat(moved.get(moved.getNode("edge-0-0"), "/a").body()).isEqualTo("saved");
          assertThat(moved.getClusterId().equals(clusterId)).isEqualTo(name.equals("data"));
        }
      }
    }

    Files.move(data.resolve("origin-0"), root.resolve("lost"));
    assertUsageError(
        "no directory of shard 0",
        Stream.concat(Stream.of("cluster", "up", "--data-dir=" + data), Stream.of(FLAGS))
            .toArray());
  }

  @Test
  void clusterUpServesADirectoryAfterItsCopyTookWrites() throws IOException {
    Path data = root.resolve("data");
    LocalCluster.start(data, FLAGS).close();
    Candor.run(new ProcessBuilder("cp", "-R", data.toString(), root + "/copy"));
    try (LocalCluster copy = LocalCluster.start(root.resolve("copy"), FLAGS)) {
      assertThat(copy.put("/a", "copy").statusCode()).isEqualTo(204);
    }

    try (LocalCluster cluster = LocalCluster.start(data, FLAGS)) {
      assertThat(cluster.get(cluster.getNode("edge-0-0"), "/a").statusCode()).isEqualTo(404);
    }
  }

  @ParameterizedTest
  @CsvSource({"format-2/three-replicas.zip, 3", "format-4/single-copy.zip, 1"})
  void clusterUpOpensAReleasedDirectory(String fixtureName, int replicaCount) throws IOException {
    Format2StoreTest.extractArchive(Path.of("src/test/resources", fixtureName), root);
    for (int replica = 0; replica < replicaCount; replica++) {
      Files.move(
          root.resolve("replica-" + replica),
          root.resolve(replicaCount == 1 ? "origin-0" : "origin-0-" + replica));
    }

    try (LocalCluster cluster =
        LocalCluster.start(root, FLAGS[0], FLAGS[1], FLAGS[2], "--replicas=" + replicaCount)) {
      assertThat(cluster.get(cluster.getNode("edge-0-0"), "/prices/2").body())
          .isEqualTo("second 2");
    }
  }

  private static void assertUsageError(String expectedMessage, Object... arguments) {
    Candor.Result result = Candor.run(arguments);
    assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(2);
  }
}
