package dev.candor.server.replication;

import dev.candor.core.replication.Quorum;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Tells up to which instant this replica has applied every acknowledged write. Thread-safe.
 *
 * <p>Each majority holds a copy of each such write. A replica therefore has those from before an
 * instant once it has applied the last entries that a majority, itself included, reported after it.
 */
final class ReplicationLag {
  private record Report(long sendNanos, LogBounds bounds) {}

  private final Supplier<Quorum> quorum;
  private final Supplier<TermIndex> appliedEntry;

  /** For each peer, the oldest report that is not reached: a busy log never reaches the newest. */
  private final Map<Integer, Report> pendingReports = new HashMap<>();

  private final Map<Integer, Long> reachedNanos = new HashMap<>();

  ReplicationLag(Supplier<Quorum> quorum, Supplier<TermIndex> appliedEntry) {
    this.quorum = quorum;
    this.appliedEntry = appliedEntry;
  }

  /** Takes bounds on a peer's log and on this replica's, both read after {@code sendNanos}. */
  synchronized void addReport(int peerId, long sendNanos, LogBounds bounds) {
    removeReachedReports();
    pendingReports.putIfAbsent(peerId, new Report(sendNanos, bounds));
  }

  synchronized boolean hasWritesBefore(long instantNanos) {
    removeReachedReports();
    Quorum current = quorum.get();
    return current.votingPeerIds().stream()
            .filter(id -> reachedNanos.getOrDefault(id, Long.MIN_VALUE) >= instantNanos)
            .count()
        >= current.getRequiredPeerCount();
  }

  private void removeReachedReports() {
    TermIndex applied = appliedEntry.get();
    for (var reports = pendingReports.entrySet().iterator(); reports.hasNext(); ) {
      Map.Entry<Integer, Report> report = reports.next();
      if (report.getValue().bounds.isReachedBy(applied)) {
        reachedNanos.put(report.getKey(), report.getValue().sendNanos);
        reports.remove();
      }
    }
  }
}
