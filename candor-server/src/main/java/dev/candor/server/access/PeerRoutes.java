package dev.candor.server.access;

import dev.candor.core.node.Address;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.routes.RuleSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The {@link RouteVotes} of all nodes of a process, with their tables. Not thread-safe. */
final class PeerRoutes {
  private final Map<Address, RouteVotes> votesByNode = new HashMap<>();
  private final Map<RuleSet, Optional<PeerTable>> tablesByRules = new HashMap<>();

  void setVotes(Address node, RouteVotes votes) {
    votesByNode.put(node, votes);
    tablesByRules
        .keySet()
        .retainAll(
            listTallies()
                .flatMap(tally -> tally.countsByRules().keySet().stream())
                .collect(Collectors.toSet()));
  }

  /** Returns the PostgreSQL systems that any origin names for each shard. */
  Map<Integer, Set<String>> getOriginSystemIds() {
    return votesByNode.values().stream()
        .flatMap(votes -> votes.origins().countsByRules().keySet().stream())
        .distinct()
        .flatMap(rules -> findTable(rules).stream())
        .flatMap(table -> table.rules.systemIds().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())));
  }

  /** Returns null unless a quorum may refuse a request that {@code own} admits. */
  @Nullable PeerRestrictions findRestrictions(AccessRules own) {
    Map<RuleSet, Optional<PeerTable>> differingTables = new HashMap<>();
    Set<PeerTable> tables = new HashSet<>();
    Set<PeerRestrictions.Tally> tallies = new HashSet<>();
    for (RouteVotes.Tally tally : listTallies().toList()) {
      Map<PeerTable, Integer> counts = new HashMap<>();
      tally
          .countsByRules()
          .forEach(
              (rules, count) ->
                  differingTables
                      .computeIfAbsent(
                          rules,
                          _ -> findTable(rules).filter(table -> table.rules.mayRestrict(own)))
                      .ifPresent(table -> counts.put(table, count)));
      if (counts.values().stream().mapToInt(Integer::intValue).sum() >= tally.quorum()) {
        tables.addAll(counts.keySet());
        tallies.add(new PeerRestrictions.Tally(counts, tally.quorum()));
      }
    }
    return tallies.isEmpty() ? null : new PeerRestrictions(tables, tallies);
  }

  private Stream<RouteVotes.Tally> listTallies() {
    return votesByNode.values().stream()
        .flatMap(votes -> Stream.of(votes.origins(), votes.edges()))
        .distinct();
  }

  private Optional<PeerTable> findTable(RuleSet rules) {
    return tablesByRules.computeIfAbsent(rules, PeerRoutes::compileTable);
  }

  /** A later release may accept a pattern that this one refuses. */
  private static Optional<PeerTable> compileTable(RuleSet rules) {
    try {
      return Optional.of(new PeerTable(AccessRules.decode(rules)));
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(PeerRoutes.class)
          .error("Cannot apply the routes of another node: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
