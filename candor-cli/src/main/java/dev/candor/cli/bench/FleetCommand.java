package dev.candor.cli.bench;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.Preloader;
import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code candor fleet}. */
@Command(
    name = "fleet",
    description = "Run a benchmark cluster on many machines.",
    subcommands = {
      FleetCommand.Init.class,
      FleetUpCommand.class,
      FleetCommand.Preload.class,
      FleetRunCommand.class
    })
public final class FleetCommand {
  private final ToIntFunction<String[]> commandRunner;

  /** Creates the command. {@code commandRunner} runs any {@code candor} command in this JVM. */
  public FleetCommand(ToIntFunction<String[]> commandRunner) {
    this.commandRunner = commandRunner;
  }

  int execute(String[] arguments) {
    return commandRunner.applyAsInt(arguments);
  }

  @Command(
      name = "init",
      description = "Create DIR/credentials, which every machine needs a copy of.")
  static final class Init implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The parent of the new directory.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
      ClusterCredentials credentials = new ClusterCredentials(directory);
      credentials.createFiles(List.of("localhost"));
      System.out.println(credentials.getCaFile().getParent());
      return 0;
    }
  }

  /** A preload is a storm of many seconds, so it is best done before the edges start. */
  @Command(name = "preload", description = "Store the benchmark's keys in this machine's shards.")
  static final class Preload implements Callable<Integer> {
    @Mixin TargetOptions target = new TargetOptions();

    @Option(
        names = "--keys",
        required = true,
        paramLabel = "N",
        description = "The --keys of the later runs.")
    int keyCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ConfigException.requireRange(keyCount, 1, Integer.MAX_VALUE, "--keys");
      Cluster cluster = target.readCluster();
      Cluster.Fleet fleet = requireFleet(cluster);
      try (ClientLoop loop =
          new ClientLoop(
              "bench-preload", RunClock.createSystemClock(), target.readCredentials(cluster))) {
        new Preloader(loop, cluster, new KeySpace(keyCount), System.err::println)
            .preloadShards(
                Assignment.selectByHost(cluster, fleet.hosts(), fleet.ownHost()).shards());
      }
      return 0;
    }
  }

  static Cluster.Fleet requireFleet(Cluster cluster) {
    ConfigException.require(
        cluster.fleet() != null, "--data-dir", "was not created by 'candor fleet up'");
    return Objects.requireNonNull(cluster.fleet());
  }
}
