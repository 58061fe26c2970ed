package dev.candor.server.status;

import dev.candor.core.node.Address;
import dev.candor.core.status.EdgeSummary;
import dev.candor.core.status.SummaryTree;
import dev.candor.server.status.ClusterReport.Edge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** What the answers of one round say about the edges of one region. */
final class RegionTotals {
  /** A smaller share of refused reads only degrades a region, as one withheld row can. */
  private static final int FAILING_PERCENT = 1;

  final String name;
  final EdgeSummary summary;

  /** The slowest edges and those that answered, the worst first. Empty if none answered. */
  final List<Edge> edges;

  final int memberCount;
  final int silentCount;

  /** The members that report no status although they are not suspected. */
  final int unreportedCount;

  final int edgeCount;

  RegionTotals(String name, int shardCount, StatusRound.Result round) {
    this.name = name;
    List<NodeSummary> answers =
        round.answers().stream()
            .filter(answer -> answer.edge() != null && answer.region().equals(name))
            .toList();
    List<NodeSummary> roots = selectRoots(answers);
    summary = EdgeSummary.merge(roots.stream().map(root -> getTree(root).summary()).toList());
    edges = listEdges(answers, shardCount);
    memberCount =
        Math.max(
            findMaximum(answers, NodeSummary::memberCount),
            roots.stream().mapToInt(NodeSummary::memberCount).sum());
    silentCount =
        Math.max(
            (int) round.unreachable().stream().filter(node -> node.isEdgeOf(name)).count(),
            findMaximum(answers, RegionTotals::countUnlistedFailures));
    unreportedCount = roots.stream().mapToInt(RegionTotals::countUnreported).sum();
    edgeCount =
        answers.isEmpty()
            ? Math.max(silentCount, round.edgeCountsByRegion().getOrDefault(name, 0))
            : Math.max(
                memberCount,
                findMaximum(answers, answer -> answer.memberCount() + answer.crashCount()));
  }

  int countMissing() {
    return edges.isEmpty()
        ? edgeCount
        : Math.min(edgeCount - 1, Math.addExact(silentCount, unreportedCount));
  }

  /** A subtree that has just moved may be in {@link #summary} twice. */
  int countReporting() {
    return Math.min(memberCount, summary.counts().edgeCount());
  }

  int countRefusing() {
    return countEdges(summary.counts().refusingCount(), Edge::isRefusing);
  }

  /** Returns the verdict on the reads that edges with all leases have refused recently. */
  Health judgeReads() {
    long refusedCount = summary.reads().countRefused();
    if (refusedCount == 0) {
      return Health.HEALTHY;
    }
    return 100 * refusedCount >= FAILING_PERCENT * (refusedCount + summary.reads().servedCount())
        ? Health.FAILING
        : Health.DEGRADED;
  }

  int countLagging() {
    return countEdges(summary.counts().laggingCount(), Edge::hasHighLeaseAge);
  }

  int countLapsed(int shard) {
    return countEdges(
        summary.lapsedCountsByShard().getOrDefault(shard, 0),
        edge -> edge.isRefusing() && edge.lapsedShards().contains(shard));
  }

  /** An edge's own answer is newer than {@link #summary}, which may lack its state so far. */
  private int countEdges(int summaryCount, Predicate<Edge> condition) {
    int listedCount = (int) edges.stream().filter(condition).count();
    return edges.size() >= summary.counts().edgeCount()
        ? listedCount
        : Math.max(listedCount, Math.min(summaryCount, memberCount));
  }

  private List<Edge> listEdges(List<NodeSummary> answers, int shardCount) {
    Map<String, Edge> edgesByAddress = new HashMap<>();
    summary
        .slowestEdges()
        .forEach(
            edge -> edgesByAddress.put(edge.address().toString(), Edge.create(edge, shardCount)));
    answers.forEach(answer -> edgesByAddress.put(answer.address().toString(), answer.edge()));
    // A starting edge is excused only while another one can serve the region's reads.
    boolean hasStartedEdge = !edgesByAddress.values().stream().allMatch(Edge::isStarting);
    return edgesByAddress.values().stream()
        .map(edge -> hasStartedEdge ? edge : edge.asStarted())
        .sorted(Edge.WORST_FIRST)
        .toList();
  }

  /**
   * Selects the answer that covers most edges from each tree. Edges that share a gateway are in one
   * tree, and a split region has several.
   */
  private static List<NodeSummary> selectRoots(List<NodeSummary> answers) {
    List<NodeSummary> roots = new ArrayList<>();
    Set<Address> knownGateways = new HashSet<>();
    for (NodeSummary answer :
        answers.stream()
            .sorted(
                Comparator.comparing((NodeSummary answer) -> !answer.isGateway())
                    .thenComparingInt(answer -> -getTree(answer).summary().counts().edgeCount()))
            .toList()) {
      List<Address> gateways = getTree(answer).gateways();
      if (roots.isEmpty()
          || (!gateways.isEmpty() && Collections.disjoint(gateways, knownGateways))) {
        roots.add(answer);
      }
      knownGateways.addAll(gateways);
    }
    return roots;
  }

  /** If no gateway has answered, the rest of the region is unknown. */
  private static int countUnreported(NodeSummary root) {
    SummaryTree.Report tree = getTree(root);
    int missingCount =
        root.isGateway() || tree.gateways().isEmpty()
            ? tree.missingCount()
            : root.memberCount() - tree.summary().counts().edgeCount();
    return Math.max(0, missingCount - root.suspectedCount());
  }

  /** Failures that an answer lists in full are asked, and count only if they are silent. */
  private static int countUnlistedFailures(NodeSummary answer) {
    return Math.max(answer.crashCount(), answer.suspectedCount()) > CrashLog.MAX_LISTED_COUNT
        ? answer.crashCount() + answer.suspectedCount()
        : 0;
  }

  private static int findMaximum(List<NodeSummary> answers, ToIntFunction<NodeSummary> count) {
    return answers.stream().mapToInt(count).max().orElse(0);
  }

  private static SummaryTree.Report getTree(NodeSummary answer) {
    return Objects.requireNonNull(answer.tree());
  }
}
