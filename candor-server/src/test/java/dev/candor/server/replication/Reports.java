package dev.candor.server.replication;

/** Creates the reports of peers that know no leader. */
final class Reports {
  private Reports() {}

  static ReplicaReport createReport(RecoveryGate.State state, LogBounds bounds) {
    var evidence = new ReplicaReport.Evidence(0, LogBounds.NO_ENTRY, 0);
    return new ReplicaReport(state, bounds, evidence, 0, false, 0, LeaderView.NONE);
  }
}
