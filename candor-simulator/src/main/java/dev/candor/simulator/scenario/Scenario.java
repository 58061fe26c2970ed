package dev.candor.simulator.scenario;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What determines a run. The seed draws every parameter that is null or not listed.
 *
 * @param edgeCount the edges of all regions together
 * @param duration the period in which faults occur
 * @param hasPages whether clients also read and purge rendered pages
 * @param hasDatabases whether the writers commit to databases that the origins follow
 * @param hasAggregators whether gateways use aggregators; 2 more shards are drawn then
 * @param hasStorms whether large batches make relays filter their pushes; 8 more edges are drawn
 */
public record Scenario(
    long seed,
    @Nullable Integer edgeCount,
    @Nullable Integer regionCount,
    @Nullable Integer shardCount,
    @Nullable Duration duration,
    @Nullable Profile profile,
    boolean hasPages,
    boolean hasDatabases,
    boolean hasAggregators,
    boolean hasStorms) {

  private static final long SHORT_GAP_MILLIS = 500;

  /** Creates a scenario with the default rule for aggregators, which its few shards do not meet. */
  public Scenario(
      long seed,
      @Nullable Integer edgeCount,
      @Nullable Integer regionCount,
      @Nullable Integer shardCount,
      @Nullable Duration duration,
      @Nullable Profile profile,
      boolean hasPages,
      boolean hasDatabases) {
    this(
        seed,
        edgeCount,
        regionCount,
        shardCount,
        duration,
        profile,
        hasPages,
        hasDatabases,
        false,
        false);
  }

  public Scenario withSeed(long newSeed) {
    return new Scenario(
        newSeed,
        edgeCount,
        regionCount,
        shardCount,
        duration,
        profile,
        hasPages,
        hasDatabases,
        hasAggregators,
        hasStorms);
  }

  /** Returns the command that repeats this run. */
  public String formatCommand() {
    return "candor simulate --seed "
        + seed
        + (edgeCount == null ? "" : " --edges " + edgeCount)
        + (regionCount == null ? "" : " --regions " + regionCount)
        + (shardCount == null ? "" : " --shards " + shardCount)
        + (duration == null ? "" : " --duration " + duration.toMillis() + "ms")
        + (profile == null ? "" : " --faults " + profile.name().toLowerCase(Locale.ROOT))
        + (hasPages ? " --pages" : "")
        + (hasDatabases ? " --sql" : "")
        + (hasAggregators ? " --aggregators" : "")
        + (hasStorms ? " --storms" : "");
  }

  ClusterSpec drawClusterSpec(Choices choices, Profile drawnProfile) {
    int maxRegionCount = Math.min(hasStorms ? 2 : 4, Objects.requireNonNullElse(edgeCount, 4));
    int regions = Objects.requireNonNullElse(regionCount, choices.drawInt(1, maxRegionCount));
    int edges =
        Objects.requireNonNullElse(
            edgeCount, regions + choices.drawInt(1, 8) + (hasStorms ? 8 : 0));
    int shards =
        Objects.requireNonNullElse(
            shardCount, choices.drawElement(List.of(1, 2, 3, 3, 4)) + (hasAggregators ? 2 : 0));
    var origins =
        new ClusterSpec.Origins(
            shards,
            choices.drawChance(0.2) || drawnProfile == Profile.FAILOVER ? 3 : 1,
            choices.drawInt(1, Math.min(3, regions)),
            choices.drawElement(List.of(10, 10, 20)),
            choices.drawNanos(1, 15));
    // A fanout of 2 gives a small region a tree with relays.
    BroadcastSettings broadcast =
        choices.drawChance(0.5) || edges > 64
            ? BroadcastSettings.DEFAULT
            : BroadcastSettings.DEFAULT
                .with("fanout", "2")
                .with("stripes", "" + choices.drawInt(1, 2));
    return new ClusterSpec(
        ClusterSpec.spreadEdges(edges, regions),
        origins,
        new Geography(choices.drawElement(List.of(0.1, 0.5, 1.0)), 250_000_000, 0),
        // Few faults outlast the default, so odd seeds rejoin after short gaps too.
        new EdgeSettings(
            hasAggregators ? broadcast.with("aggregate-from", "2") : broadcast,
            EdgeSettings.DEFAULT.snapshotBudgets(),
            seed % 2 == 0 ? DeltaReceiver.DEFAULT_MAX_GAP_MILLIS : SHORT_GAP_MILLIS),
        // An eviction at a former owner permits a refetch, but the new owner cannot report it.
        choices.drawChance(0.25)
                && drawnProfile != Profile.CHURN
                && drawnProfile != Profile.OVERLOAD
            ? 3
            : 1_000,
        CpuCosts.NONE);
  }
}
