package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.node.Topology;
import dev.candor.simulator.engine.Geography;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code candor simulate overlay}. */
@Command(
    name = "overlay",
    description = "Simulate dissemination alone, to compare broadcast settings at full load.",
    showDefaultValues = true)
public final class OverlayCommand implements Runnable {
  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--scenario",
      description =
          "steady, kill-gateway, kill-relay, slow, pauses, storm, heal or churn. Faults hit the last region.")
  private String scenario = "steady";

  @Option(names = "--regions", description = "Regions, on eight sites around the world.")
  private int regionCount = 8;

  @Option(names = "--edges-per-region", description = "Edges in each region.")
  private int edgesPerRegion = 25;

  @Option(names = "--shards", description = "Shards, in the first three regions.")
  private int shardCount = 64;

  @Option(names = "--keys", description = "Keys in all shards.")
  private int keyCount = 80_000_000;

  @Option(names = "--write-rate", description = "Uniform writes per second.")
  private int writesPerSecond = 250_000;

  @Option(names = "--tick-ms", description = "The interval between a shard's deltas.")
  private int tickMillis = 10;

  @Option(names = "--mbit", description = "Each machine's egress rate in Mbit/s.")
  private int megabitsPerSecond = 1_000;

  @Option(names = "--byte-ns", description = "Edge CPU for each byte received.")
  private int edgeByteNanos = 10;

  @Option(names = "--loss-percent", description = "Packet loss between sites.")
  private double lossPercent;

  @Option(names = "--storm-keys", description = "Keys that the storm writes.")
  private int stormKeyCount = 3_000_000;

  @Option(names = "--storm-ticks", description = "Ticks over which the storm is spread.")
  private int stormTickCount = 1;

  @Option(names = "--missed-writes", description = "Writes that the healed region has missed.")
  private int missedWriteCount = 300_000_000;

  @Option(names = "--slow-levels", description = "Top levels of the trees that are slow or pause.")
  private int slowLevelCount = 1;

  @Option(names = "--slowdown", description = "Factor on the CPU time of a slow edge.")
  private int slowdown = 30;

  @Option(names = "--pause-ms", description = "Length of pauses, which are 100 ms apart.")
  private int pauseMillis = 1_500;

  @Option(names = "--seconds", description = "Simulated time to measure.")
  private int durationSeconds = 3;

  @Option(
      names = "--broadcast",
      paramLabel = "NAME=VALUE",
      split = ",",
      description = "Broadcast settings.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--seed", description = "The same seed prints the same result.")
  private long seed = 1;

  @Override
  public void run() {
    CommandSpec spec = Objects.requireNonNull(command);
    Consumer<OverlayFleet> fault;
    OverlaySpec overlaySpec;
    try {
      fault = selectFault();
      overlaySpec = createSpec(spec);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    OverlayFleet fleet = new OverlayFleet(overlaySpec, seed);
    fault.accept(fleet);
    String report = OverlayReport.measure(fleet, durationSeconds * SECOND).toString();
    spec.commandLine().getOut().println("simulated: " + report.replaceAll("^\\w+\\[|]$", ""));
  }

  private OverlaySpec createSpec(CommandSpec spec) {
    spec.options()
        .forEach(
            option -> {
              if (option.getValue() instanceof Integer value && value < 1) {
                throw new IllegalArgumentException(
                    option.longestName() + " is " + value + "; expected at least 1");
              }
            });
    if (edgesPerRegion < 5
        || shardCount > Math.min(keyCount, Topology.MAX_SHARD_COUNT)
        || lossPercent < 0
        || lossPercent > 50) {
      throw new IllegalArgumentException(
          "expected --edges-per-region of at least 5, --shards of at most 1024 and --keys, and --loss-percent from 0 to 50");
    }
    BroadcastSettings settings = BroadcastSettings.parse(overrides);
    Geography geography = new Geography(1, megabitsPerSecond * 1_000_000L, lossPercent / 100);
    return new OverlaySpec(
        regionCount,
        edgesPerRegion,
        shardCount,
        keyCount / shardCount,
        writesPerSecond,
        tickMillis,
        geography,
        settings,
        edgeByteNanos);
  }

  private Consumer<OverlayFleet> selectFault() {
    int region = regionCount - 1;
    return switch (scenario) {
      case "steady" -> _ -> {};
      case "kill-gateway", "kill-relay" ->
          fleet ->
              fleet.scheduler.scheduleAfter(
                  300 * MILLISECOND,
                  () ->
                      fleet.killEdge(
                          fleet
                              .listLevel(region, scenario.equals("kill-gateway") ? 0 : 1)
                              .getFirst()));
      case "slow", "pauses" ->
          fleet -> {
            for (OverlayEdge edge : fleet.listTopEdges(region, slowLevelCount - 1)) {
              if (scenario.equals("slow")) {
                fleet.slowDown(edge, slowdown, durationSeconds * SECOND);
              } else {
                fleet.pauseRepeatedly(edge, pauseMillis * MILLISECOND, durationSeconds * SECOND);
              }
            }
          };
      case "storm" ->
          fleet ->
              fleet.shards.forEach(
                  shard -> shard.startStorm(stormKeyCount / shardCount, stormTickCount));
      case "heal" ->
          fleet -> {
            fleet.cutRegion(region, 12 * SECOND);
            fleet.scheduler.runFor(SECOND);
            fleet.shards.forEach(
                shard -> shard.addUnpublishedWrites(missedWriteCount / shardCount));
            fleet.scheduler.runFor(11 * SECOND);
          };
      case "churn" ->
          fleet ->
              fleet.scheduler.scheduleRepeatedly(
                  () -> 1_200 * MILLISECOND, () -> fleet.replaceRandomEdge(region));
      default -> throw new IllegalArgumentException("unknown --scenario \"" + scenario + "\"");
    };
  }
}
