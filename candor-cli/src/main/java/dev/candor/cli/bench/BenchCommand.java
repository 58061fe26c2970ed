package dev.candor.cli.bench;

import dev.candor.bench.scenario.SteadyScenario;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor bench}: the steady scenario, and the parent of the others. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Measure a running cluster under an open-loop load, and check its answers.",
    subcommands = {
      ScenarioCommands.Storm.class,
      ScenarioCommands.Heal.class,
      ScenarioCommands.Churn.class,
      ScenarioCommands.Failover.class,
      ScenarioCommands.Outage.class,
      ScenarioCommands.LeaderLoss.class,
      ScenarioCommands.HostLoss.class,
      RampCommand.class,
      LatencyCommand.class,
      HotKeysCommand.class,
      ServingCommand.class,
      NatsCommand.class,
      StreamCommand.class,
      PlotCommand.class
    })
public final class BenchCommand implements Callable<Integer> {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of the measurement (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Mixin BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return options.runAndPrint(new SteadyScenario(duration));
  }
}
