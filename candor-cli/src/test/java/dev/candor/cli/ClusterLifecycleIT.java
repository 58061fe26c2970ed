package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts and ends clusters in the ways that users do. */
class ClusterLifecycleIT {
  private static final String[] FLAGS = {"--regions=1", "--edges-per-region=1", "--shards=1"};

  @TempDir Path directory;

  @Test
  void dataOutlivesTheLauncherAndProcessesDoNot() throws IOException {
    Path data = directory.resolve("a cluster's data");
    List<ProcessHandle> processes;
    try (LocalCluster cluster = LocalCluster.start(data, FLAGS)) {
      assertThat(cluster.put("/a", "saved").statusCode()).isEqualTo(204);
      assertThat(Candor.run("cluster", "up", "--data-dir", data).stderr())
          .contains("already running");
      processes = cluster.getLauncher().descendants().toList();
      cluster.getLauncher().destroy();
      assertThat(cluster.getLauncher().onExit().join().exitValue()).isZero();
    }
    assertThat(processes).hasSize(2).noneMatch(ProcessHandle::isAlive);
    assertThat(data.resolve(ClusterManifest.FILE_NAME)).doesNotExist();
    assertThat(Candor.run("cluster", "up", "--data-dir", data).stderr())
        .contains("holds data for --shards 1");

    try (LocalCluster cluster = LocalCluster.start(data, FLAGS)) {
      assertThat(cluster.get(cluster.getNode("edge-0-0"), "/a").body()).isEqualTo("saved");
      cluster.getControl().pauseNode("edge-0-0");
      List<ProcessHandle> descendants = cluster.getLauncher().descendants().toList();
      cluster.getLauncher().destroyForcibly();
      // A zombie that init has not reaped counts as alive, but has no command.
      await()
          .until(
              () -> descendants.stream().allMatch(process -> process.info().command().isEmpty()));
    }
    assertThat(data.resolve(ClusterManifest.FILE_NAME)).doesNotExist();
    assertThat(Candor.run("cluster", "heal", "--data-dir", data).stderr())
        .contains("no cluster is running");
  }

  @Test
  void securedEdgeWarmsUpOnRestartAndKeepsNoScratchKey() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=1", "--secure")) {
      assertThat(cluster.readLog("edge-0-0")).doesNotContain("Warming up");
      cluster.getControl().killNode("edge-0-0");
      cluster.getControl().startNode("edge-0-0");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> cluster.getAdmin(cluster.getNode("edge-0-0"), "/readyz").statusCode() == 200);

      assertThat(cluster.readLog("edge-0-0"))
          .contains("Warming up for")
          .containsPattern("The warm-up served [1-9]")
          .doesNotContain("ended early", "scratch-");
      assertThat(cluster.get(cluster.getNode("edge-0-0"), "/warm-up/0").statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void invalidSettingsAreReportedWithTheirLine() throws IOException {
    Path file = Files.writeString(directory.resolve("candor.yaml"), "edge:\n  cache_size: large\n");

    for (Candor.Result result :
        List.of(
            Candor.run("config", "check", file),
            Candor.run("cluster", "up", "--data-dir", directory, "--config", file))) {
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.stderr())
          .contains(file + ":2: edge.cache_size: expected")
          .doesNotContain("\tat ");
    }
  }

  @Test
  void sampleConfigurationIsValid() {
    String file = "../packaging/candor.yaml";
    assertThat(Candor.run("config", "check", file).stderr()).contains("cluster_id: is required");
    assertThat(Candor.run("config", "check", file, "--set=cluster_id=test").stdout())
        .contains("is valid");
  }

  @Test
  void nodeBeyondLoopbackRefusesToStartWithoutCredentials() {
    Candor.Result result =
        Candor.run("origin", "--cluster-id=test", "--host=0.0.0.0", "--data-dir", directory);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("candor certs");
  }
}
