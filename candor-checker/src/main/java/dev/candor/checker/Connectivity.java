package dev.candor.checker;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Reachability under one set of simultaneous faults. Vertices are nodes, with one representative
 * for all edges of a region that no fault names. Any running edge may relay.
 */
final class Connectivity {
  private final List<Node> vertices;
  private final BitSet[] successors;
  private final BitSet[] predecessors;
  private final BitSet running = new BitSet();
  private final Map<Integer, BitSet> reachedByShard = new ConcurrentHashMap<>();
  private final Map<Integer, BitSet> connectedByShard = new ConcurrentHashMap<>();

  /** Applies {@code faults}. Every kind but a partition or a cut removes its targets. */
  Connectivity(List<Node> vertices, List<Fault> faults) {
    this.vertices = vertices;
    running.set(0, vertices.size());
    successors = createCompleteGraph();
    predecessors = createCompleteGraph();
    for (Fault fault : faults) {
      BitSet targets = selectVertices(fault::hasTarget);
      switch (fault.kind()) {
        case KILL, PAUSE, DEGRADE, OVERLOAD, ACCEPT_LOSS -> running.andNot(targets);
        case CUT -> removeLinks(targets, selectVertices(fault::hasPeer));
        case PARTITION -> {
          BitSet others = selectVertices(node -> !fault.hasTarget(node));
          removeLinks(targets, others);
          removeLinks(others, targets);
        }
      }
    }
  }

  /** Returns whether a directed path leads from any replica of {@code shard} to {@code vertex}. */
  boolean hasPathFromShard(int shard, int vertex) {
    return reachedByShard
        .computeIfAbsent(shard, _ -> findReachable(selectReplicas(shard), false))
        .get(vertex);
  }

  /**
   * Returns whether some replica of {@code shard} can lead (it has two-way links to a majority),
   * and each one that can has a two-way path to {@code vertex}.
   */
  boolean isConnected(int shard, int vertex) {
    return connectedByShard.computeIfAbsent(shard, this::findConnected).get(vertex);
  }

  private BitSet findConnected(int shard) {
    BitSet replicas = selectReplicas(shard);
    int majority = replicas.cardinality() / 2 + 1;
    replicas.and(running);
    BitSet connected = null;
    for (int replica : replicas.stream().toArray()) {
      BitSet quorum = getNeighbors(replica, true);
      quorum.set(replica);
      quorum.and(replicas);
      if (quorum.cardinality() >= majority) {
        BitSet leader = new BitSet();
        leader.set(replica);
        BitSet reached = findReachable(leader, true);
        if (connected != null) {
          reached.and(connected);
        }
        connected = reached;
      }
    }
    return connected == null ? new BitSet() : connected;
  }

  private BitSet findReachable(BitSet sources, boolean isTwoWay) {
    sources.and(running);
    BitSet reached = (BitSet) sources.clone();
    BitSet pending = (BitSet) sources.clone();
    for (int vertex = pending.nextSetBit(0); vertex >= 0; vertex = pending.nextSetBit(0)) {
      pending.clear(vertex);
      Node node = vertices.get(vertex);
      // An aggregator forwards no fill, so it can extend a lease, but connects no edge.
      if (sources.get(vertex)
          || node.shard() == null
          || (Boolean.TRUE.equals(node.aggregates()) && !isTwoWay)) {
        BitSet neighbors = getNeighbors(vertex, isTwoWay);
        neighbors.andNot(reached);
        reached.or(neighbors);
        pending.or(neighbors);
      }
    }
    return reached;
  }

  private BitSet getNeighbors(int vertex, boolean isTwoWay) {
    BitSet neighbors = (BitSet) successors[vertex].clone();
    neighbors.and(running);
    if (isTwoWay) {
      neighbors.and(predecessors[vertex]);
    }
    return neighbors;
  }

  private void removeLinks(BitSet senders, BitSet receivers) {
    senders.stream().forEach(sender -> successors[sender].andNot(receivers));
    receivers.stream().forEach(receiver -> predecessors[receiver].andNot(senders));
  }

  private BitSet[] createCompleteGraph() {
    return vertices.stream().map(_ -> (BitSet) running.clone()).toArray(BitSet[]::new);
  }

  private BitSet selectReplicas(int shard) {
    return selectVertices(node -> Objects.equals(node.shard(), shard));
  }

  private BitSet selectVertices(Predicate<Node> condition) {
    BitSet selected = new BitSet();
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      selected.set(vertex, condition.test(vertices.get(vertex)));
    }
    return selected;
  }
}
