package dev.candor.server.access;

import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tallies in which a quorum of nodes has other rules than this one. Immutable.
 *
 * @param tables those of all {@code tallies}
 */
record PeerRestrictions(Set<PeerTable> tables, Set<Tally> tallies) {
  /** The number of nodes with each table that may restrict a request. */
  record Tally(Map<PeerTable, Integer> countsByTable, int quorum) {}

  /** What a table that does not admit everyone says of a request: a principal or a refusal. */
  private record Verdict(@Nullable String principal, @Nullable Problem refusal) {}

  /**
   * Authorizes a request under each table that restricts its path, if those have a quorum. Returns
   * every distinct principal, so that readers share a page only if all these tables let them.
   *
   * @param ownPrincipal the result of this node's routes
   * @param authorizer returns the principal under a table, or null if anyone may read the path
   */
  @Nullable String authorizeRequest(
      @Nullable String ownPrincipal, Function<PeerTable, @Nullable String> authorizer) {
    Map<PeerTable, Verdict> verdicts = new HashMap<>();
    for (PeerTable table : tables) {
      try {
        String principal = authorizer.apply(table);
        if (principal != null) {
          verdicts.put(table, new Verdict(principal, null));
        }
      } catch (ProblemException e) {
        verdicts.put(table, new Verdict(null, e.getProblem()));
      }
    }
    if (verdicts.isEmpty()) {
      return ownPrincipal;
    }
    Set<String> principals = new TreeSet<>();
    if (ownPrincipal != null) {
      principals.add(ownPrincipal);
    }
    for (Tally tally : tallies) {
      int count =
          verdicts.keySet().stream()
              .mapToInt(table -> tally.countsByTable.getOrDefault(table, 0))
              .sum();
      if (count >= tally.quorum) {
        tally
            .countsByTable
            .keySet()
            .forEach(table -> applyVerdict(verdicts.get(table), principals));
      }
    }
    return principals.isEmpty() ? null : String.join("#", principals);
  }

  private static void applyVerdict(@Nullable Verdict verdict, Set<String> principals) {
    if (verdict == null) {
      return;
    }
    Problem refusal = verdict.refusal;
    if (refusal != null) {
      throw new Problem(
              refusal.status(),
              refusal.cause(),
              refusal.detail() + " (under the routes of other nodes, which differ from this one's)")
          .toException();
    }
    principals.add(verdict.principal);
  }
}
