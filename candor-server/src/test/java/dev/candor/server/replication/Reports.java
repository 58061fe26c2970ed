package dev.candor.server.replication;

import dev.candor.core.replication.Quorum;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates the reports of peers that know no leader. */
final class Reports {
  private Reports() {}

  /** Returns the quorum of voter {@code ownId} among the voters below {@code voterCount}. */
  static Quorum createQuorum(int voterCount, int ownId) {
    Set<Integer> peerIds =
        IntStream.range(0, voterCount)
            .filter(id -> id != ownId)
            .boxed()
            .collect(Collectors.toSet());
    return new Quorum(1, peerIds, Set.of(), true);
  }

  static ReplicaReport createReport(RecoveryGate.State state, LogBounds bounds) {
    var evidence = new ReplicaReport.Evidence(0, LogBounds.NO_ENTRY, 0);
    return new ReplicaReport(state, bounds, evidence, 0, false, 0, LeaderView.NONE, 0);
  }
}
