package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pastes the command of a message into a shell. */
class SuggestedCommandIT {
  @Test
  void acceptLossWorksAsPrintedOnASecuredCluster(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("operator's cluster");
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--secure",
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--set=routes=[{path: /**, access: public}]")) {
      ClusterManifest.Node origin = cluster.getOrigin(0);
      ClusterManifest.Node edge = cluster.getEdges().getFirst();
      Path backup = parent.resolve("backup.zip");
      Candor.run("store", "backup", backup, "--data-dir", directory, "--node", origin.name());
      Candor.run("put", "/a", "lost", "--data-dir", directory);
      await().until(() -> cluster.get(edge, "/a").body().equals("lost"));
      cluster.getControl().killNode(origin.name());
      Files.move(Path.of(origin.dataDir()), parent.resolve("lost"));
      assertThat(Candor.run("store", "restore", backup, origin.dataDir()).exitCode()).isZero();
      cluster.getControl().startNode(origin.name());

      Matcher suggestion =
          await()
              .atMost(Duration.ofSeconds(30))
              .until(
                  () ->
                      Pattern.compile("candor store accept-loss .*")
                          .matcher(Candor.run("status", "--data-dir", directory).stdout()),
                  Matcher::find);
      assertThat(Candor.run("status", "--data-dir", directory).stdout())
          .startsWith("Failing: refusals by the leader of shard 0");
      ProcessBuilder shell =
          Candor.createProcessBuilder(List.of()).command("sh", "-c", suggestion.group());
      Path launcher = Path.of(System.getProperty("candor.launcher"));
      shell
          .environment()
          .merge("PATH", launcher.getParent().toString(), (path, bin) -> bin + ":" + path);
      Candor.Result result = Candor.run(shell);

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> cluster.get(edge, "/a").statusCode() == 404);
    }
  }
}
