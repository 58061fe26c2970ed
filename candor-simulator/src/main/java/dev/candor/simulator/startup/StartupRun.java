package dev.candor.simulator.startup;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.node.Peer;
import dev.candor.core.read.ReadRequest;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.Packing;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Starts a whole region on machines that are short of CPU, reads every shard, and crashes some. */
public final class StartupRun {
  private static final long TIMEOUT_NANOS = 60 * SECOND;

  /** The stream is idle, so a long tick changes little and is cheaper to simulate. */
  private static final int TICK_MILLIS = 30;

  /** Region 0 has the origins. Later regions have only their seeds. */
  private static final int REGION_INDEX = 1;

  private final StartupOptions options;
  private final SplittableRandom random;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final List<List<SimulatedEdge>> machines = new ArrayList<>();
  private final List<SimulatedEdge> edges = new ArrayList<>();
  private final Set<SimulatedEdge> removedEdges = new HashSet<>();
  private final Set<SimulatedEdge> lapsedEdges = new HashSet<>();

  public StartupRun(StartupOptions options, SplittableRandom random) {
    this.options = options;
    this.random = random;
    ClusterSpec spec =
        new ClusterSpec(
            Stream.concat(
                    Stream.of(0, options.edgeCount),
                    Collections.nCopies(options.otherRegionCount, 2).stream())
                .toList(),
            new ClusterSpec.Origins(options.shardCount, 1, 1, TICK_MILLIS, 2 * MILLISECOND),
            new Geography(1, 250_000_000, 0),
            EdgeSettings.DEFAULT,
            1_000,
            new CpuCosts(
                options.messageNanos,
                options.messageNanos,
                15,
                options.handshakeMillis * MILLISECOND));
    Packing packing = new Packing(options.edgesPerMachine, 1, 0);
    cluster = new Cluster(spec, packing, random.split());
    cluster.getNetwork().setMaxRouteSetupNanos(options.idleDelay.toNanos());
    scheduler = cluster.getScheduler();
    machines.addAll(cluster.packEdges(packing));
  }

  public StartupReport measureStartup() {
    cluster.startOrigins();
    scheduler.runFor(2 * SECOND + 2 * options.idleDelay.toNanos());
    for (List<SimulatedEdge> machine : machines) {
      scheduler.scheduleAfter(
          random.nextLong(options.startSpread.toNanos() + 1),
          () -> machine.forEach(SimulatedEdge::startNode));
    }
    long readyMillis = measureMillisUntil(Invariant.STARTUP, cluster::isReady);
    int originConnections =
        cluster.getShards().stream()
            .mapToInt(shard -> shard.getHosts().getFirst().getConnectionCount())
            .max()
            .orElseThrow();
    machines.removeIf(machine -> machine.getFirst().getHost().getRegionIndex() != REGION_INDEX);
    machines.forEach(edges::addAll);
    // Each connection counts at both ends.
    double dialCount =
        edges.stream().mapToInt(edge -> edge.getHost().getConnectionCount()).average().orElseThrow()
            / 2;
    Collections.shuffle(machines, random);
    scheduler.scheduleRepeatedly(
        () -> 100 * MILLISECOND, () -> recordRemovals(machines.getLast().getFirst()));
    readEveryShard();
    measureMillisUntil(Invariant.AVAILABILITY, () -> listLapsedEdges().isEmpty());

    scheduler.scheduleRepeatedly(
        () -> 100 * MILLISECOND, () -> lapsedEdges.addAll(listLapsedEdges()));
    for (List<SimulatedEdge> machine :
        machines.subList(0, machines.size() * options.killPercent / 100)) {
      machine.forEach(SimulatedEdge::killNode);
      machine.getFirst().getHost().cutPower();
      edges.removeAll(machine);
    }
    long removalMillis = measureMillisUntil(Invariant.VIEW_CONVERGENCE, cluster::hasCompleteViews);
    // The new views change the trees.
    scheduler.runFor(2 * SECOND);
    IntSummaryStatistics connections =
        edges.stream().mapToInt(edge -> edge.getHost().getConnectionCount()).summaryStatistics();
    return new StartupReport(
        readyMillis,
        originConnections,
        Math.round(dialCount),
        Math.round(connections.getAverage()),
        connections.getMax(),
        removalMillis,
        removedEdges.size(),
        lapsedEdges.size());
  }

  /** Reads enough keys on each edge to reach nearly every owner. */
  private void readEveryShard() {
    for (SimulatedEdge edge : edges) {
      for (int index = 0; index < 4 * options.shardCount; index++) {
        ReadRequest request = new ReadRequest(List.of("/key/" + index), List.of());
        scheduler.scheduleAfter(random.nextLong(5 * SECOND), () -> edge.readKeys(request, _ -> {}));
      }
    }
    scheduler.runFor(7 * SECOND);
  }

  private void recordRemovals(SimulatedEdge observer) {
    Set<Peer> view = Set.copyOf(observer.getNode().getMembership().getLiveMembers());
    edges.stream()
        .filter(edge -> !view.contains(edge.getHost().getPeer()))
        .forEach(removedEdges::add);
  }

  private List<SimulatedEdge> listLapsedEdges() {
    return edges.stream().filter(SimulatedEdge::hasLapsedLease).toList();
  }

  private long measureMillisUntil(Invariant invariant, BooleanSupplier condition) {
    long startNanos = scheduler.getNowNanos();
    invariant.require(
        scheduler.runUntil(condition, TIMEOUT_NANOS),
        () -> invariant + " does not hold after 60 s");
    return (scheduler.getNowNanos() - startNanos) / MILLISECOND;
  }
}
