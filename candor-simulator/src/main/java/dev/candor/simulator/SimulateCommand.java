package dev.candor.simulator;

import dev.candor.checker.HistoryWriter;
import dev.candor.core.node.Topology;
import dev.candor.simulator.overlay.OverlayCommand;
import dev.candor.simulator.scenario.Profile;
import dev.candor.simulator.scenario.Scenario;
import dev.candor.simulator.scenario.ScenarioReport;
import dev.candor.simulator.scenario.ScenarioRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor simulate}. */
@Command(
    name = "simulate",
    sortOptions = false,
    subcommands = {
      WindowCommand.class,
      StartupCommand.class,
      HotKeysCommand.class,
      OverlayCommand.class
    },
    description = {
      "Check every promise on a simulated cluster under faults.",
      "The seed draws whatever is not given. Exits with 1 on a violation."
    })
public final class SimulateCommand implements Callable<Integer> {
  @Mixin CommonOptions common = new CommonOptions();

  @Option(names = "--edges", paramLabel = "N", description = "Edges in all regions together.")
  @Nullable Integer edgeCount;

  @Option(names = "--regions", paramLabel = "N", description = "Regions.")
  @Nullable Integer regionCount;

  @Option(names = "--shards", paramLabel = "N", description = "Origin shards.")
  @Nullable Integer shardCount;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Simulated time with faults, such as 5s. Startup and recovery are added.")
  @Nullable Duration duration;

  @Option(
      names = "--faults",
      paramLabel = "PROFILE",
      description =
          "none, churn, mixed, stalls, overload, lag, failover, outage, rollback or replay.")
  @Nullable Profile profile;

  @Option(names = "--pages", description = "Also read and purge rendered pages.")
  boolean hasPages;

  @Option(names = "--sql", description = "Write to simulated databases, and check commit order.")
  boolean hasDatabases;

  @Option(names = "--aggregators", description = "Use aggregators, however few the shards.")
  boolean hasAggregators;

  @Option(names = "--storms", description = "Also write large batches, which relays filter.")
  boolean hasStorms;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "Run N consecutive seeds, from --seed.")
  int seedCount = 1;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds run at once. Default: one per core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Save one seed's history for 'candor check'; as text if FILE ends in .jsonl.")
  @Nullable Path historyFile;

  @Option(names = "--trace", description = "Print one seed's messages to standard error.")
  boolean isTraced;

  @Override
  public Integer call() throws IOException {
    CommonOptions.requireRange("--regions", regionCount, 1, 256);
    CommonOptions.requireRange(
        "--edges", edgeCount, Objects.requireNonNullElse(regionCount, 1), 100_000);
    CommonOptions.requireRange("--shards", shardCount, 1, Topology.MAX_SHARD_COUNT);
    CommonOptions.requireRange(
        "--duration in ms", duration == null ? null : duration.toMillis(), 1, 3_600_000);
    CommonOptions.requireRange("--seeds", seedCount, 1, 1_000_000);
    CommonOptions.requireRange("--threads", threadCount, 1, 1_024);
    if (hasDatabases && profile == Profile.ROLLBACK) {
      throw new IllegalArgumentException("--faults rollback cannot be used with --sql");
    }
    Scenario scenario =
        new Scenario(
            common.seed,
            edgeCount,
            regionCount,
            shardCount,
            duration,
            profile,
            hasPages,
            hasDatabases,
            hasAggregators,
            hasStorms);
    boolean hasPassed = seedCount == 1 ? runSeed(scenario) : runSweep(scenario);
    return hasPassed ? 0 : 1;
  }

  private boolean runSeed(Scenario scenario) throws IOException {
    try (HistoryWriter writer = historyFile == null ? null : new HistoryWriter(historyFile)) {
      ScenarioReport report =
          ScenarioRun.runScenario(
              scenario, writer == null ? _ -> {} : writer, isTraced ? System.err : null);
      common.printReport(report, report.formatText());
      return report.passed();
    }
  }

  private boolean runSweep(Scenario first) throws IOException {
    if (historyFile != null || isTraced) {
      throw new IllegalArgumentException("--history and --trace cannot be used with --seeds");
    }
    SweepReport report = new SweepReport();
    ParallelRuns.runAll(
        seedCount,
        threadCount,
        index -> ScenarioRun.runScenario(first.withSeed(first.seed() + index)),
        report::addRun);
    common.printReport(report, report.formatText());
    return report.isPassed();
  }
}
