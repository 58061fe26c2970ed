package dev.candor.cli.bench;

import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.nats.NatsBenchmark;
import dev.candor.bench.report.Distribution;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.scenario.SteadyScenario;
import dev.candor.bench.scenario.StormScenario;
import dev.candor.cli.support.CommandException;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor bench nats}: the same command on every machine of a fleet. */
@Command(
    name = "nats",
    sortOptions = false,
    description = "Measure the stale window of batched keys over NATS, on the links of a fleet.")
final class NatsCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of this machine's 'fleet up'.")
  Path dataDirectory = Path.of("");

  @Mixin LoadOptions load = new LoadOptions();

  @Option(
      names = "--tick",
      paramLabel = "DURATION",
      description = "Time between a shard's batches (default: 10ms).")
  Duration tick = Duration.ofMillis(10);

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of a measurement without storms (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--storm-keys",
      paramLabel = "N",
      description = "Add a storm of N keys to each round, and measure only during the storms.")
  int stormKeyCount;

  @Mixin ScenarioCommands.RoundOptions rounds = new ScenarioCommands.RoundOptions();

  @Option(
      names = "--server",
      paramLabel = "PROGRAM",
      description = "The NATS server (default: nats-server, from PATH).")
  String program = "nats-server";

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each region's server takes 2 ports from this one on (default: 4222).")
  int firstPort = 4222;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (NatsCommand.class.getResource("/io/nats/client/Nats.class") == null) {
      throw new CommandException(
          "the release archive has no NATS client; run 'candor bench nats' from a clone");
    }
    NatsBenchmark.Settings settings = createSettings();
    Cluster cluster = Cluster.read(dataDirectory);
    Cluster.Fleet fleet = cluster.fleet();
    if (fleet == null) {
      throw new IllegalArgumentException(
          "--data-dir "
              + dataDirectory
              + " is not from 'candor fleet up': the links of a local cluster do not apply to NATS");
    }

    load.createOutputDirectory();
    Assignment assignment = Assignment.selectByHost(cluster, fleet.hosts(), fleet.ownHost());
    Optional<NatsBenchmark.Report> report =
        new NatsBenchmark(cluster, assignment, settings)
            .run(
                fleet.ownHost(),
                new InetSocketAddress(fleet.hosts().getFirst(), fleet.collectorPort()),
                dataDirectory);
    if (report.isPresent()) {
      printReport(report.get());
    }
    return 0;
  }

  private NatsBenchmark.Settings createSettings() {
    ConfigException.requireRange(load.keyCount, 1, Integer.MAX_VALUE, "--keys");
    ConfigException.requireRange((int) load.writesPerSecond, 1, 10_000_000, "--writes");
    ConfigException.requireRange(stormKeyCount, 0, load.keyCount, "--storm-keys");
    ConfigException.require(tick.toMillis() >= 1, "--tick", "must be at least 1ms");
    Scenario scenario =
        stormKeyCount == 0
            ? new SteadyScenario(duration)
            : new StormScenario(
                stormKeyCount, ScenarioCommands.STORM_SPREAD, stormKeyCount, rounds.toRounds());
    return new NatsBenchmark.Settings(
        scenario, load.keyCount, load.writesPerSecond, tick, load.warmUp, program, firstPort);
  }

  private void printReport(NatsBenchmark.Report report) throws IOException {
    Map<String, Distribution> rows =
        Map.of("stale window", report.windows().staleWindow(), "excess", report.windows().excess());
    System.out.print(Distribution.formatTable(new TreeMap<>(rows)));
    System.out.printf("bytes per invalidation, without TLS: %.1f%n", report.bytesPerInvalidation());
    load.saveReport(report);
  }
}
