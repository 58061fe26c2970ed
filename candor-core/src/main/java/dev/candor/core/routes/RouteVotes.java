package dev.candor.core.routes;

import dev.candor.core.node.Role;
import java.util.Map;

/**
 * The rules of other nodes, as one node knows them. It obeys a restriction that has a quorum in
 * either tally.
 *
 * @param origins those of the whole cluster
 * @param edges those that exchange messages with this node
 */
public record RouteVotes(Tally origins, Tally edges) {
  public static final RouteVotes NONE = create(Map.of(), Map.of(), Role.EDGE);

  /** The number of nodes with each rule set, and how many of them must restrict a path. */
  public record Tally(Map<RuleSet, Integer> countsByRules, int quorum) {}

  /**
   * A quorum is half of the nodes, and an edge counts itself among the edges. One edge is no
   * quorum, unless no origin has routes.
   */
  public static RouteVotes create(
      Map<RuleSet, Integer> originCounts, Map<RuleSet, Integer> edgeCounts, Role ownRole) {
    int edgeCount = sumCounts(edgeCounts) + (ownRole == Role.EDGE ? 1 : 0);
    return new RouteVotes(
        new Tally(originCounts, Math.max(1, Math.ceilDiv(sumCounts(originCounts), 2))),
        new Tally(
            edgeCounts, Math.max(originCounts.isEmpty() ? 1 : 2, Math.ceilDiv(edgeCount, 2))));
  }

  private static int sumCounts(Map<RuleSet, Integer> counts) {
    return counts.values().stream().mapToInt(Integer::intValue).sum();
  }
}
