package dev.candor.simulator.cluster;

import dev.candor.client.Keys;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import dev.candor.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real edge and origin nodes on one simulated network. */
public final class Cluster {
  static final int SEEDS_PER_REGION = 2;

  private final ClusterSpec spec;
  private final SplittableRandom random;
  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network;
  private final Topology topology;
  private final List<SimulatedShard> shards = new ArrayList<>();
  private final List<SimulatedEdge> edges = new ArrayList<>();
  private final int[] createdEdgeCounts;
  private PushPolicy pushPolicy = PushPolicy.RECENT;
  private FillObserver fillObserver = (_, _, _, _, _) -> {};

  public Cluster(ClusterSpec spec, SplittableRandom random) {
    this(spec, Packing.NONE, random);
  }

  /** Creates every host, with one IP address for each machine. No node runs yet. */
  public Cluster(ClusterSpec spec, Packing packing, SplittableRandom random) {
    this.spec = spec;
    this.random = random;
    network = new SimulatedNetwork(scheduler, spec.geography(), random.split());
    createdEdgeCounts = new int[spec.edgeCounts().size()];
    int shardCount = spec.origins().shardCount();
    List<List<Address>> origins = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new SimulatedShard(this, shard));
      origins.add(shards.getLast().getHosts().stream().map(Host::getAddress).toList());
    }
    List<Address> seeds = new ArrayList<>();
    for (int region = 0; region < createdEdgeCounts.length; region++) {
      Map<Integer, SimulatedEdge> lastEdgeByMachine = new HashMap<>();
      for (int index = 0; index < spec.edgeCounts().get(region); index++) {
        int machineIndex = packing.getMachineIndex(index, spec.edgeCounts().get(region));
        lastEdgeByMachine.put(machineIndex, addEdge(region, lastEdgeByMachine.get(machineIndex)));
        if (index < SEEDS_PER_REGION) {
          seeds.add(edges.getLast().getHost().getAddress());
        }
      }
    }
    topology = new Topology(origins, seeds, key -> Keys.getShard(key, shardCount));
  }

  /** Adds an edge that is not running yet. */
  public SimulatedEdge addEdge(int region) {
    return addEdge(region, null);
  }

  private SimulatedEdge addEdge(int region, @Nullable SimulatedEdge neighbor) {
    String name = "edge-" + region + "-" + createdEdgeCounts[region]++;
    Address neighborAddress = neighbor == null ? null : neighbor.getHost().getAddress();
    Host host =
        neighborAddress == null
            ? network.addHost(name, Role.EDGE, region, spec.edgeCosts())
            : network.addHost(
                name,
                Role.EDGE,
                region,
                spec.edgeCosts(),
                new Address(neighborAddress.host(), neighborAddress.port() + 1));
    edges.add(new SimulatedEdge(this, host));
    return edges.getLast();
  }

  /** Stops sending clients to {@code edge}. */
  public void removeEdge(SimulatedEdge edge) {
    edges.remove(edge);
  }

  public void startOrigins() {
    shards.forEach(SimulatedShard::startReplicas);
  }

  /** Starts all edges at once, and runs until each is ready and has a complete view. */
  public void startEdges() {
    edges.forEach(SimulatedEdge::startNode);

    Invariant.STARTUP.require(
        scheduler.runUntil(this::isReady, 8 * Scheduler.SECOND),
        () -> "an edge is not ready after 8 s");
  }

  /** Returns whether every edge is ready, and has a complete view in which all are eligible. */
  public boolean isReady() {
    return edges.stream().allMatch(SimulatedEdge::isReady)
        && hasCompleteViews()
        && edges.stream()
            .map(edge -> edge.getNode().getMembership())
            .allMatch(view -> view.getMembers().size() == view.getLiveMembers().size());
  }

  /** Puts each region's edges on shared cores, and lists the edges of each machine. */
  public List<List<SimulatedEdge>> packEdges(Packing packing) {
    List<List<SimulatedEdge>> machines = new ArrayList<>();
    Map<Integer, List<SimulatedEdge>> regions =
        edges.stream()
            .collect(
                Collectors.groupingBy(
                    edge -> edge.getHost().getRegionIndex(), TreeMap::new, Collectors.toList()));
    for (List<SimulatedEdge> region : regions.values()) {
      Map<Integer, List<SimulatedEdge>> regionMachines = new TreeMap<>();
      for (int index = 0; index < region.size(); index++) {
        int machineIndex = packing.getMachineIndex(index, region.size());
        List<SimulatedEdge> machine =
            regionMachines.computeIfAbsent(machineIndex, _ -> new ArrayList<>());
        int coreIndex = machine.size() % packing.getCoreCount(machineIndex);
        machine.add(region.get(index));
        machine.getLast().getHost().shareMachineWith(machine.get(coreIndex).getHost());
      }
      machines.addAll(regionMachines.values());
    }
    return machines;
  }

  /** Returns whether each running edge's view has the size of its region. */
  public boolean hasCompleteViews() {
    int[] runningCounts = new int[createdEdgeCounts.length];
    List<SimulatedEdge> running =
        edges.stream().filter(edge -> edge.getHost().isRunning()).toList();
    running.forEach(edge -> runningCounts[edge.getHost().getRegionIndex()]++);
    return running.stream()
        .allMatch(
            edge ->
                edge.getNode().getMembership().getLiveMembers().size()
                    == runningCounts[edge.getHost().getRegionIndex()]);
  }

  public List<Host> listHosts() {
    return Stream.concat(
            shards.stream().flatMap(shard -> shard.getHosts().stream()),
            edges.stream().map(SimulatedEdge::getHost))
        .toList();
  }

  /** Sets the observer of the origins that start from now on. */
  public void setFillObserver(FillObserver observer) {
    fillObserver = observer;
  }

  public void setPushPolicy(PushPolicy policy) {
    pushPolicy = policy;
  }

  PushPolicy getPushPolicy() {
    return pushPolicy;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Topology getTopology() {
    return topology;
  }

  public List<SimulatedShard> getShards() {
    return shards;
  }

  public SimulatedShard getShardOf(String key) {
    return shards.get(topology.getShard(key));
  }

  public List<SimulatedEdge> getEdges() {
    return edges;
  }

  FillObserver getFillObserver() {
    return fillObserver;
  }

  SplittableRandom splitRandom() {
    return random.split();
  }
}
