package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MICROSECOND;
import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import dev.candor.simulator.engine.Scheduler;
import dev.candor.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/**
 * Dissemination alone on the simulated network. Without stores, caches and clients, it runs regions
 * of full size at the full write rate. Shards are spread over the first three regions.
 */
final class OverlayFleet {
  private static final CpuCosts COSTS =
      new CpuCosts(8 * MICROSECOND, 8 * MICROSECOND, 10, CpuCosts.DEFAULT.handshakeNanos());

  final OverlaySpec spec;
  final Scheduler scheduler = new Scheduler();
  final SimulatedNetwork network;
  final List<SyntheticShard> shards = new ArrayList<>();
  final List<OverlayEdge> edges = new ArrayList<>();
  final SplittableRandom random;
  final Topology topology;
  private final Set<Host> excludedHosts = new HashSet<>();
  private int edgeHostCount;

  /** Starts every node, and runs until the trees have settled. */
  OverlayFleet(OverlaySpec spec, long seed) {
    this.spec = spec;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, spec.geography(), random.split());
    for (int shard = 0; shard < spec.shardCount(); shard++) {
      Host host = network.addHost("origin-" + shard, Role.ORIGIN, shard % 3, COSTS);
      shards.add(new SyntheticShard(shard, host, spec, scheduler, random.split()));
    }
    List<Host> hosts = new ArrayList<>();
    while (hosts.size() < spec.regionCount() * spec.edgesPerRegion()) {
      hosts.add(addEdgeHost(hosts.size() % spec.regionCount()));
    }
    topology =
        new Topology(
            shards.stream().map(shard -> List.of(shard.host.getAddress())).toList(),
            hosts.stream().limit(2L * spec.regionCount()).map(Host::getAddress).toList(),
            _ -> 0);
    shards.forEach(shard -> shard.start(network, topology));
    for (Host host : hosts) {
      startEdge(host);
      scheduler.runFor(SECOND / hosts.size() + random.nextLong(100 * MICROSECOND));
    }
    scheduler.runFor(4 * SECOND);
    scheduler.scheduleRepeatedly(
        () -> 70 * MILLISECOND, () -> edges.forEach(OverlayEdge::verifyStamps));
  }

  Host addEdgeHost(int regionIndex) {
    return network.addHost(
        "edge-" + edgeHostCount++,
        Role.EDGE,
        regionIndex,
        new CpuCosts(
            COSTS.wakeUpNanos(),
            COSTS.messageNanos(),
            spec.edgeByteNanos(),
            COSTS.handshakeNanos()));
  }

  OverlayEdge startEdge(Host host) {
    edges.add(network.startNode(host, output -> new OverlayEdge(this, host, output, topology)));
    return edges.getLast();
  }

  void killEdge(OverlayEdge edge) {
    edges.remove(edge);
    edge.host.killNode();
  }

  /** Replaces a random edge of {@code regionIndex}, by a crash or a graceful leave. */
  void replaceRandomEdge(int regionIndex) {
    List<OverlayEdge> candidates =
        listEdges(regionIndex).stream()
            .filter(edge -> !topology.seeds().contains(edge.host.getAddress()))
            .toList();
    OverlayEdge edge = candidates.get(random.nextInt(candidates.size()));
    if (random.nextBoolean()) {
      edge.membership.leave(edge.host.getLeaseClock().readNanos());
    }
    killEdge(edge);
    startEdge(addEdgeHost(regionIndex));
  }

  /** Cuts the links that {@code selector} accepts, in both directions. */
  void cutLinks(BiPredicate<Host, Host> selector, long durationNanos) {
    network.injectFault(
        new LinkFault(selector.or((from, to) -> selector.test(to, from)), new LinkFault.Cut()),
        durationNanos);
  }

  void cutRegion(int regionIndex, long durationNanos) {
    listEdges(regionIndex).forEach(this::exclude);
    cutLinks(
        (from, to) -> from.getRegionIndex() == regionIndex && to.getRegionIndex() != regionIndex,
        durationNanos);
  }

  /** Makes {@code edge} work {@code factor} times slower for {@code durationNanos}. */
  void slowDown(OverlayEdge edge, int factor, long durationNanos) {
    exclude(edge);
    edge.host.setSlowdown(factor);
    scheduler.scheduleAfter(durationNanos, () -> edge.host.setSlowdown(1));
  }

  /** Lets {@code edge} run for only 100 ms between pauses, like a JVM that is short of heap. */
  void pauseRepeatedly(OverlayEdge edge, long pauseNanos, long durationNanos) {
    exclude(edge);
    long periodNanos = pauseNanos + 100 * MILLISECOND;
    for (long delayNanos = 0; delayNanos + pauseNanos <= durationNanos; delayNanos += periodNanos) {
      scheduler.scheduleAfter(delayNanos, () -> edge.host.pauseFor(pauseNanos));
    }
  }

  /** Leaves an edge that a fault disconnects out of the excess and the lease age. */
  void exclude(OverlayEdge edge) {
    excludedHosts.add(edge.host);
  }

  boolean isMeasured(Host host) {
    return !excludedHosts.contains(host);
  }

  boolean holdsEveryLease() {
    return edges.stream().allMatch(OverlayEdge::holdsEveryLease);
  }

  List<OverlayEdge> listEdges(int regionIndex) {
    return edges.stream().filter(edge -> edge.host.getRegionIndex() == regionIndex).toList();
  }

  /** Returns the edges of {@code regionIndex} that are within {@code maxDepth} in any tree. */
  List<OverlayEdge> listTopEdges(int regionIndex, int maxDepth) {
    return listEdges(regionIndex).stream()
        .filter(
            edge ->
                edge.disseminator.getStatus().stripes().stream()
                    .anyMatch(stripe -> stripe.depth() <= maxDepth))
        .toList();
  }

  /** Returns the edges of {@code regionIndex} at {@code depth} in the tree of stripe 0. */
  List<OverlayEdge> listLevel(int regionIndex, int depth) {
    return listEdges(regionIndex).stream()
        .filter(edge -> edge.disseminator.getStatus().stripes().getFirst().depth() == depth)
        .toList();
  }
}
