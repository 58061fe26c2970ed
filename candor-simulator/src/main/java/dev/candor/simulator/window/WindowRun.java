package dev.candor.simulator.window;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.node.Network;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import dev.candor.simulator.window.WindowSamples.Counter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Measures the stale window on real edges under generated write load.
 *
 * <p>Regions interact only through their gateways, so a large fleet is simulated one region at a
 * time, with each other region reduced to two edges that act as its gateways.
 */
public final class WindowRun {
  private static final int REDUCED_EDGE_COUNT = 2;
  private static final long CHURN_INTERVAL_NANOS = 50 * MILLISECOND;

  private final WindowOptions options;
  private final IntPredicate isMeasuredRegion;
  private final SplittableRandom random;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final WindowSamples samples;
  private final List<SyntheticOrigin> origins = new ArrayList<>();
  private final List<EdgeProbe> probes = new ArrayList<>();

  /** Prepares a run in which the regions that satisfy {@code isMeasuredRegion} have full size. */
  public WindowRun(WindowOptions options, IntPredicate isMeasuredRegion, SplittableRandom random) {
    this.options = options;
    this.isMeasuredRegion = isMeasuredRegion;
    this.random = random;
    List<Integer> edgeCounts = new ArrayList<>();
    for (int count : ClusterSpec.spreadEdges(options.edgeCount, options.regionCount)) {
      edgeCounts.add(
          isMeasuredRegion.test(edgeCounts.size()) ? count : Math.min(count, REDUCED_EDGE_COUNT));
    }
    cluster =
        new Cluster(options.createClusterSpec(edgeCounts), options.createPacking(), random.split());
    scheduler = cluster.getScheduler();
    samples = new WindowSamples(options.probeCount);
  }

  public WindowSamples measureWindow() {
    if (options.measuresHeap) {
      cluster.getNetwork().disableMessageSharing();
    }
    cluster.getShards().forEach(this::startOrigin);
    cluster.startEdges();
    replaceEdges();

    // The trees of the startup are dismantled before the load begins, which is cheaper to simulate.
    scheduler.runFor(SECOND);
    List<String> keys =
        IntStream.range(0, options.probeCount).mapToObj(index -> "/probe/" + index).toList();
    listMeasuredEdges()
        .forEach(
            edge -> probes.add(new EdgeProbe(edge, samples, options.pollMillis * MILLISECOND)));
    BooleanSupplier isCached =
        () -> probes.stream().map(probe -> probe.cacheKeys(keys)).reduce(true, Boolean::logicalAnd);
    Invariant.AVAILABILITY.require(
        scheduler.runUntil(isCached, 10 * SECOND), () -> "a probe key is not cached after 10 s");
    cluster.packEdges(options.createPacking()).forEach(this::schedulePauses);
    setWriteRate(options.writesPerSecond);

    scheduler.runFor(SECOND / 2);

    samples.addCount(Counter.EDGES, probes.size());
    probes.forEach(probe -> probe.addCounters(-1));
    scheduleLoad(keys);
    scheduler.runFor(options.duration.toNanos());
    probes.forEach(probe -> probe.addCounters(1));
    scheduler.runFor(2 * MILLISECOND * options.tickMillis);
    Invariant.AVAILABILITY.require(
        scheduler.runUntil(() -> probes.stream().allMatch(EdgeProbe::isIdle), 10 * SECOND),
        () -> "an invalidation has not reached an edge after 10 s");
    if (options.measuresHeap) {
      measureMeshState();
    }
    return samples;
  }

  private void startOrigin(SimulatedShard shard) {
    Host host = shard.getHosts().getFirst();
    long startTick = host.getHostClock().readWallMillis();
    Function<Network, SyntheticOrigin> factory =
        network ->
            new SyntheticOrigin(
                host.getPeer(),
                shard.getIndex(),
                cluster.getTopology(),
                network,
                options,
                random.split(),
                startTick);
    SyntheticOrigin origin = cluster.getNetwork().startNode(host, factory);
    origins.add(origin);
    long commitNanos = cluster.getSpec().origins().commitNanos();
    scheduler.scheduleRepeatedly(
        () -> options.tickMillis * MILLISECOND,
        () -> host.scheduleTask(commitNanos / 2 + random.nextLong(commitNanos), origin::sealTick));
  }

  private void replaceEdges() {
    for (int count = 0; count < options.churnCount; count++) {
      List<SimulatedEdge> candidates = new ArrayList<>(listMeasuredEdges());
      candidates.removeIf(
          edge -> cluster.getTopology().seeds().contains(edge.getHost().getAddress()));
      SimulatedEdge leaving = candidates.get(random.nextInt(candidates.size()));
      leaving.leaveCluster();
      cluster.addEdge(leaving.getHost().getRegionIndex()).startNode();
      scheduler.runFor(count + 1 < options.churnCount ? CHURN_INTERVAL_NANOS : 2 * SECOND);
    }
  }

  private void schedulePauses(List<SimulatedEdge> machine) {

    if (options.pausesPerSecond > 0) {
      scheduler.scheduleRepeatedly(
          () -> (long) (random.nextExponential() * SECOND / options.pausesPerSecond),
          () -> {
            long pauseNanos =
                (long)
                    (StrictMath.pow(random.nextExponential(), options.pauseExponent)
                        * options.pauseMillis
                        * MILLISECOND);
            machine.forEach(edge -> edge.getHost().pauseFor(pauseNanos));
          });
    }
  }

  private void scheduleLoad(List<String> keys) {
    setWriteRate((double) options.writesPerSecond + options.stormKeyCount);
    scheduler.scheduleAfter(SECOND, () -> setWriteRate(options.writesPerSecond));
    scheduler.scheduleRepeatedly(
        () -> 50 * MILLISECOND, () -> probes.forEach(EdgeProbe::checkLeases));
    scheduler.scheduleAfter(options.duration.toNanos() / 4, this::killEdges);
    for (int index = 0; index < keys.size(); index++) {
      int probe = index;
      scheduler.scheduleAfter(
          options.duration.toNanos() / keys.size() * index,
          () -> writeProbe(probe, keys.get(probe)));
    }
  }

  private void writeProbe(int index, String key) {
    SimulatedShard shard = cluster.getShardOf(key);
    int originRegion = shard.getHosts().getFirst().getRegionIndex();
    Runnable onAcknowledged =
        () -> {
          for (EdgeProbe probe : probes) {
            int region = probe.getEdge().getHost().getRegionIndex();
            long delayNanos = cluster.getSpec().geography().getDelayNanos(originRegion, region);
            probe.watchWrite(index, scheduler.getNowNanos(), delayNanos);
          }
        };
    origins.get(shard.getIndex()).writeProbe(key, onAcknowledged);
  }

  private void killEdges() {
    Set<Integer> affectedRegions = new HashSet<>();
    for (EdgeProbe probe : probes) {
      if (probe.hasDuty(options.failure)
          && affectedRegions.add(probe.getEdge().getHost().getRegionIndex())) {
        probe.addCounters(1);
        probe.getEdge().killNode();
      }
    }
  }

  /** Takes the heap that becomes free when one gateway, and then every edge, is killed. */
  private void measureMeshState() {
    long initialBytes = measureLiveHeap();
    probes.stream()
        .filter(probe -> probe.hasDuty(WindowOptions.Failure.GATEWAY))
        .findFirst()
        .ifPresent(probe -> probe.getEdge().killNode());
    samples.maxMeshStateBytes = initialBytes - measureLiveHeap();
    probes.forEach(probe -> probe.getEdge().killNode());
    samples.addCount(Counter.MESH_STATE_BYTES, initialBytes - measureLiveHeap());
  }

  private long measureLiveHeap() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    try {
      memory.gc();
      return memory.getHeapMemoryUsage().getUsed();
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void setWriteRate(double writesPerSecond) {
    origins.forEach(origin -> origin.setWriteRate(writesPerSecond));
  }

  private List<SimulatedEdge> listMeasuredEdges() {
    return cluster.getEdges().stream()
        .filter(
            edge ->
                isMeasuredRegion.test(
                    edge.getHost().getRegionIndex() - options.getFirstEdgeRegion()))
        .toList();
  }
}
