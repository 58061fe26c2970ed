package dev.candor.simulator.window;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.OriginSettings;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.Packing;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The parameters of a stale-window measurement. */
public final class WindowOptions {
  /** The duty of the edge that is killed in each region. */
  public enum Failure {
    NONE,
    GATEWAY,
    RELAY
  }

  @Option(names = "--edges", paramLabel = "N", description = "Edges in all regions together.")
  public int edgeCount = 120;

  @Option(names = "--regions", paramLabel = "N", description = "Regions, spread over 8 sites.")
  public int regionCount = 8;

  @Option(names = "--shards", paramLabel = "N", description = "Origin shards.")
  public int shardCount = 64;

  @Option(names = "--origin-regions", paramLabel = "N", description = "Regions that host shards.")
  public int originRegionCount = 3;

  @Option(
      names = "--edge-sites",
      paramLabel = "SITE",
      split = ",",
      description = "Put the edges at these sites, and none in the origins' regions.")
  public List<Geography.Site> edgeSites = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "TIME", description = "Simulated time to measure.")
  public Duration duration = Duration.ofSeconds(2);

  @Option(names = "--keys", paramLabel = "N", description = "Stored keys, written uniformly.")
  public int keyCount = 80_000_000;

  @Option(names = "--write-rate", paramLabel = "N", description = "Writes per second.")
  public int writesPerSecond = 250_000;

  @Option(names = "--storm", paramLabel = "N", description = "Extra writes in the first second.")
  public int stormKeyCount;

  @Option(names = "--probes", paramLabel = "N", description = "Writes timed at every edge.")
  public int probeCount = 500;

  @Option(names = "--tick-ms", paramLabel = "N", description = "Interval between deltas.")
  public int tickMillis = OriginSettings.DEFAULT_TICK_MILLIS;

  @Option(
      names = "--broadcast",
      paramLabel = "NAME=VALUE",
      split = ",",
      description = "Broadcast settings.")
  public Map<String, String> broadcastSettings = new LinkedHashMap<>();

  @Option(names = "--loss-percent", paramLabel = "X", description = "Packet loss between sites.")
  public double lossPercent = 1;

  @Option(names = "--mbit", paramLabel = "N", description = "Egress rate of each node, in Mbit/s.")
  public int megabitsPerSecond = 1_000;

  @Option(
      names = "--edges-per-machine",
      paramLabel = "N",
      description = "Edges that share an address, cores and pauses.")
  public int edgesPerMachine = 1;

  @Option(names = "--cores", paramLabel = "N", description = "Mesh threads of each machine.")
  public int coreCount = 1;

  @Option(
      names = "--edges-per-seed-machine",
      paramLabel = "N",
      description = "Give each region two larger machines with N edges.")
  public int edgesPerSeedMachine;

  @Option(
      names = "--poll-ms",
      paramLabel = "N",
      description =
          "Observe edges at this interval, as a real measurement does; 0 for exact times.")
  public int pollMillis;

  @Option(names = "--wake-up-ns", paramLabel = "N", description = "Edge CPU for each wake-up.")
  public long wakeUpNanos = CpuCosts.DEFAULT.wakeUpNanos();

  @Option(names = "--message-ns", paramLabel = "N", description = "Edge CPU for each message.")
  public long messageNanos = CpuCosts.DEFAULT.messageNanos();

  @Option(names = "--byte-ns", paramLabel = "X", description = "Edge CPU for each byte received.")
  public double byteNanos = CpuCosts.DEFAULT.byteNanos();

  @Option(
      names = "--pause-ms",
      paramLabel = "X",
      description = "Typical length of a machine's pauses.")
  public double pauseMillis = 2;

  @Option(
      names = "--pause-tail",
      paramLabel = "X",
      description = "A pause is --pause-ms times an exponential variate to the power X.")
  public double pauseExponent = 1;

  @Option(names = "--pause-rate", paramLabel = "X", description = "Pauses per machine and second.")
  public double pausesPerSecond = 0.2;

  @Option(
      names = "--kill",
      paramLabel = "DUTY",
      description = "Kill one gateway or relay in each region.")
  public Failure failure = Failure.NONE;

  @Option(
      names = "--churn",
      paramLabel = "N",
      description = "Replace N edges, 20 a second, before measuring.")
  public int churnCount;

  @Option(
      names = "--per-region",
      description = "Simulate one region at a time. Implied above 2,000 edges.")
  public boolean isPerRegion;

  @Option(
      names = "--heap",
      description = "Measure mesh state with the garbage collector; not reproducible to the byte.")
  public boolean measuresHeap;

  public BroadcastSettings parseBroadcastSettings() {
    return BroadcastSettings.parse(broadcastSettings);
  }

  Packing createPacking() {
    return new Packing(edgesPerMachine, coreCount, edgesPerSeedMachine);
  }

  int getFirstEdgeRegion() {
    return edgeSites.isEmpty() ? 0 : originRegionCount;
  }

  private static Stream<Geography.Site> repeatSites(List<Geography.Site> sites, int count) {
    return IntStream.range(0, count).mapToObj(index -> sites.get(index % sites.size()));
  }

  ClusterSpec createClusterSpec(List<Integer> edgeCounts) {
    List<Geography.Site> allSites = List.of(Geography.Site.values());
    List<Geography.Site> sites =
        edgeSites.isEmpty()
            ? allSites
            : Stream.concat(
                    repeatSites(allSites, originRegionCount), repeatSites(edgeSites, regionCount))
                .toList();
    return new ClusterSpec(
        Stream.concat(Collections.nCopies(getFirstEdgeRegion(), 0).stream(), edgeCounts.stream())
            .toList(),
        new ClusterSpec.Origins(
            shardCount,
            1,
            Math.min(originRegionCount, getFirstEdgeRegion() + regionCount),
            tickMillis,
            2 * Scheduler.MILLISECOND),
        new Geography(1, megabitsPerSecond * 1_000_000L, lossPercent / 100, sites),
        new EdgeSettings(parseBroadcastSettings()),
        probeCount,
        new CpuCosts(wakeUpNanos, messageNanos, byteNanos, 0));
  }
}
