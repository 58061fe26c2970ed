package dev.candor.cli.bench;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.scenario.ChurnScenario;
import dev.candor.bench.scenario.CombinedScenario;
import dev.candor.bench.scenario.ExternalHealScenario;
import dev.candor.bench.scenario.FailoverScenario;
import dev.candor.bench.scenario.FaultInjector;
import dev.candor.bench.scenario.HealScenario;
import dev.candor.bench.scenario.HostLossScenario;
import dev.candor.bench.scenario.LeaderLossScenario;
import dev.candor.bench.scenario.OutageScenario;
import dev.candor.bench.scenario.Rounds;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.scenario.StormScenario;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code candor bench} that add a fault or a storm to the load. */
final class ScenarioCommands {
  /** A storm can outlast a slow heal, and the reads must continue after both. */
  private static final Duration STORM_EXTENSION = Duration.ofSeconds(20);

  static final Duration STORM_SPREAD = Duration.ofMillis(900);
  private static final int STORM_BATCH_KEY_COUNT = 500;

  private ScenarioCommands() {}

  /** The flags of a scenario that repeats a short event. */
  static final class RoundOptions {
    @Option(names = "--rounds", paramLabel = "N", description = "Repetitions (default: 5).")
    int count = 5;

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        description = "Time from one repetition to the next (default: 8s; for leader-loss 15s).")
    @Nullable Duration period;

    Rounds toRounds() {
      return toRounds(Duration.ofSeconds(8));
    }

    Rounds toRounds(Duration defaultPeriod) {
      return new Rounds(count, Objects.requireNonNullElse(period, defaultPeriod));
    }
  }

  /** The flag that selects how a process fails. */
  static final class ActionOption {
    @Option(
        names = "--pause",
        description = "Use SIGSTOP, which leaves connections open and silent, instead of SIGKILL.")
    boolean pauses;

    FaultInjector.Action toAction() {
      return pauses ? FaultInjector.Action.PAUSE : FaultInjector.Action.KILL;
    }
  }

  @Command(
      name = "storm",
      sortOptions = false,
      description = "Rewrite many scattered keys within a second, on top of the load.")
  static final class Storm implements Callable<Integer> {
    @Option(
        names = "--storm-keys",
        paramLabel = "N",
        description = "Keys in each storm (default: 50000).")
    int keyCount = 50_000;

    @Option(
        names = "--spread",
        paramLabel = "DURATION",
        description = "Time over which a storm's batches are sent (default: 900ms).")
    Duration spread = STORM_SPREAD;

    @Option(
        names = "--batch-keys",
        paramLabel = "N",
        description = "Keys in each batch (default: 500).")
    int batchKeyCount = STORM_BATCH_KEY_COUNT;

    @Mixin RoundOptions rounds = new RoundOptions();
    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      return options.runAndPrint(
          new StormScenario(keyCount, spread, batchKeyCount, rounds.toRounds()));
    }
  }

  @Command(
      name = "heal",
      sortOptions = false,
      description = "Cut regions off, heal them, and time their recovery.")
  static final class Heal implements Callable<Integer> {
    @Option(
        names = "--regions",
        split = ",",
        paramLabel = "NAME",
        description = "Regions to cut off (default: the last one without an origin).")
    List<String> regions = new ArrayList<>();

    @Option(
        names = "--partition",
        paramLabel = "DURATION",
        description = "Length of the partition (default: 20s).")
    Duration partitionDuration = Duration.ofSeconds(20);

    @Option(
        names = "--heal-window",
        paramLabel = "DURATION",
        description =
            "On a fleet, the last part of --partition, in which you heal the network (default: 10s).")
    Duration healWindow = Duration.ofSeconds(10);

    @Option(
        names = "--storm-keys",
        paramLabel = "N",
        description = "Start a storm of N keys at the heal.")
    int stormKeyCount;

    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      Cluster cluster = options.target.readCluster();
      List<String> selected =
          regions.isEmpty()
              ? cluster.getRegionsWithoutOrigin().reversed().stream().limit(1).toList()
              : regions;
      if (cluster.fleet() != null) {
        ExternalHealScenario heal =
            new ExternalHealScenario(
                selected,
                partitionDuration,
                healWindow,
                Objects.requireNonNull(options.getCollectorAddress(cluster.fleet())));
        return options.runAndPrint(addStorm(heal, heal.getStormRounds()));
      }
      HealScenario heal = new HealScenario(selected, partitionDuration, options.createInjector());
      return options.runAndPrint(
          addStorm(heal, new Rounds(1, heal.getDuration(), heal.getHealOffset())));
    }

    private Scenario addStorm(Scenario heal, Rounds rounds) {
      return stormKeyCount == 0
          ? heal
          : new CombinedScenario(
              heal,
              new StormScenario(stormKeyCount, STORM_SPREAD, STORM_BATCH_KEY_COUNT, rounds),
              STORM_EXTENSION);
    }
  }

  @Command(
      name = "churn",
      sortOptions = false,
      description = "Make the edges of one region crash, leave and join.")
  static final class Churn implements Callable<Integer> {
    @Option(
        names = "--region",
        paramLabel = "NAME",
        description = "The region (default: the last one).")
    @Nullable String region;

    @Option(
        names = "--departures",
        paramLabel = "N",
        description = "Departures of edges an hour, each followed by a join (default: 3000).")
    double departuresPerHour = 3000;

    @Option(
        names = "--duration",
        paramLabel = "DURATION",
        description = "Length of the measurement (default: 60s).")
    Duration duration = Duration.ofSeconds(60);

    @Option(
        names = "--processes",
        description = "Restart whole processes, instead of single edges inside running ones.")
    boolean restartsProcesses;

    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      String selected =
          region != null ? region : options.target.readCluster().edges().getLast().region();
      return options.runAndPrint(
          new ChurnScenario(
              selected, departuresPerHour, duration, restartsProcesses, options.createInjector()));
    }
  }

  @Command(
      name = "failover",
      sortOptions = false,
      description = "Kill or pause gateways or relays, and measure the window at the other edges.")
  static final class Failover implements Callable<Integer> {
    @Option(
        names = "--duty",
        paramLabel = "gateway|relay",
        description = "What the failing edge does (default: gateway).")
    FailoverScenario.Duty duty = FailoverScenario.Duty.GATEWAY;

    @Mixin ActionOption action = new ActionOption();
    @Mixin RoundOptions rounds = new RoundOptions();
    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      return options.runAndPrint(
          new FailoverScenario(
              duty, action.toAction(), rounds.toRounds(), options.createInjector()));
    }
  }

  @Command(
      name = "outage",
      sortOptions = false,
      description = "Kill or pause many edge processes at one instant.")
  static final class Outage implements Callable<Integer> {
    @Option(
        names = "--percent",
        paramLabel = "N",
        description = "Share of the edge processes (default: 5).")
    double percent = 5;

    @Option(
        names = "--no-restart",
        description = "Leave the processes down, instead of restarting them after 10 s.")
    boolean staysDown;

    @Mixin ActionOption action = new ActionOption();
    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      return options.runAndPrint(
          new OutageScenario(action.toAction(), percent, !staysDown, options.createInjector()));
    }
  }

  @Command(
      name = "leader-loss",
      sortOptions = false,
      description = "Kill, pause or cut off shard leaders, and time the failovers.")
  static final class LeaderLoss implements Callable<Integer> {
    @Option(
        names = "--faults",
        split = ",",
        paramLabel = "kill|pause|cut",
        description =
            "The faults of successive rounds (default: all three; on a fleet kill,pause).")
    List<LeaderLossScenario.Method> methods = new ArrayList<>();

    @Mixin RoundOptions rounds = new RoundOptions();
    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (methods.isEmpty()) {
        methods =
            options.target.readCluster().fleet() == null
                ? List.of(LeaderLossScenario.Method.values())
                : List.of(LeaderLossScenario.Method.KILL, LeaderLossScenario.Method.PAUSE);
      }
      return options.runAndPrint(
          new LeaderLossScenario(
              methods, rounds.toRounds(Duration.ofSeconds(15)), options.createInjector()));
    }
  }

  @Command(
      name = "host-loss",
      sortOptions = false,
      description =
          "On a fleet, time the failovers while you cut an origin host off in the network.")
  static final class HostLoss implements Callable<Integer> {
    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "The host (default: that of the last shard's first replica).")
    @Nullable String host;

    @Option(
        names = "--window",
        paramLabel = "DURATION",
        description = "The time within which you cut the host off and heal it (default: 40s).")
    Duration window = Duration.ofSeconds(40);

    @Mixin BenchOptions options = new BenchOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
      Cluster cluster = options.target.readCluster();
      Cluster.Fleet fleet = FleetCommand.requireFleet(cluster);
      String selected =
          host != null
              ? host
              : cluster.getReplicaUrls(cluster.getShardCount() - 1).getFirst().getHost();
      options.lostHost = selected;
      return options.runAndPrint(
          new HostLossScenario(
              selected, window, Objects.requireNonNull(options.getCollectorAddress(fleet))));
    }
  }
}
