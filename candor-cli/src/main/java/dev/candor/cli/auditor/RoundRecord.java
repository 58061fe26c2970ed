package dev.candor.cli.auditor;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.candor.checker.CheckReport.Tally;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Violation;
import dev.candor.checker.Write;
import dev.candor.cli.auditor.EdgeList.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The result of one round, and a line of the {@link AuditLog}.
 *
 * @param timeMillis the Unix time at which its writes had ended
 * @param groupCount the number of groups at the start of the run, which identifies its grouping
 * @param checkedEdgeCount the edges that served or refused a read over 1 s after a write
 * @param failedEdges those that gave any read no such answer
 * @param windowsMillis the stale window of each edge that served the written key, rounded up
 * @param slowestEdge the edge with the longest of those
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record RoundRecord(
    long timeMillis,
    int group,
    int groupCount,
    int listedEdgeCount,
    int checkedEdgeCount,
    List<String> failedEdges,
    Counts counts,
    List<Long> windowsMillis,
    @Nullable String slowestEdge,
    Verdict verdict) {
  /** The promises that a client can check without knowing the faults or the origins' fills. */
  static final List<Promise> PROMISES =
      List.of(
          Promise.INTEGRITY,
          Promise.DURABILITY,
          Promise.FRESHNESS,
          Promise.CAUSAL_ORDER,
          Promise.CONSISTENT_PAGE,
          Promise.NO_RESURRECTION);

  RoundRecord {
    Objects.requireNonNull(failedEdges, "failed_edges is missing");
    Objects.requireNonNull(counts, "counts is missing");
    Objects.requireNonNull(windowsMillis, "windows_millis is missing");
    Objects.requireNonNull(verdict, "verdict is missing");
  }

  /** The numbers of requests by their outcome. */
  record Counts(
      long servedReads, long refusedReads, long failedReads, long savedWrites, long failedWrites) {
    Counts add(Counts other) {
      return new Counts(
          servedReads + other.servedReads,
          refusedReads + other.refusedReads,
          failedReads + other.failedReads,
          savedWrites + other.savedWrites,
          failedWrites + other.failedWrites);
    }
  }

  /**
   * The checker's result.
   *
   * @param violations the earliest few
   * @param historyFile the round's history, relative to the audit directory, if it was saved
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Verdict(
      Map<Promise, Tally> promises, List<Violation> violations, @Nullable String historyFile) {
    Verdict {
      Objects.requireNonNull(promises, "promises is missing");
      Objects.requireNonNull(violations, "violations is missing");
    }
  }

  static RoundRecord create(
      long timeMillis, Group group, List<EdgeVisit> visits, List<Write> writes, Verdict verdict) {
    Write followed = findLastAcknowledged(writes);
    List<Long> windowsMillis = new ArrayList<>();
    String slowestEdge = null;
    long longestNanos = -1;
    for (EdgeVisit visit : visits) {
      OptionalLong window =
          followed == null ? OptionalLong.empty() : visit.findWindowNanos(followed);
      if (window.isPresent()) {
        windowsMillis.add(Math.ceilDiv(window.getAsLong(), TimeUnit.MILLISECONDS.toNanos(1)));
        slowestEdge = window.getAsLong() > longestNanos ? visit.edge.name() : slowestEdge;
        longestNanos = Math.max(longestNanos, window.getAsLong());
      }
    }
    long savedCount =
        writes.stream().filter(write -> write.outcome() == Write.Outcome.ACKNOWLEDGED).count();
    return new RoundRecord(
        timeMillis,
        group.index(),
        group.groupCount(),
        group.listedEdgeCount(),
        (int) visits.stream().filter(visit -> visit.isChecked).count(),
        visits.stream().filter(EdgeVisit::hasFailed).map(visit -> visit.edge.name()).toList(),
        new Counts(
            countReads(visits, Read.Outcome.SERVED),
            countReads(visits, Read.Outcome.REFUSED),
            countReads(visits, Read.Outcome.FAILED),
            savedCount,
            writes.size() - savedCount),
        windowsMillis,
        slowestEdge,
        verdict);
  }

  static @Nullable Write findLastAcknowledged(List<Write> writes) {
    return writes.reversed().stream()
        .filter(write -> write.outcome() == Write.Outcome.ACKNOWLEDGED)
        .findFirst()
        .orElse(null);
  }

  private static long countReads(List<EdgeVisit> visits, Read.Outcome outcome) {
    return visits.stream()
        .flatMap(visit -> visit.reads.stream())
        .filter(read -> read.outcome() == outcome)
        .count();
  }
}
