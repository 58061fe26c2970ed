package dev.candor.server.replication;

/** What a replica tells the others about the leadership, in each probe and report. */
enum LeaderView {
  /** The sender leads or is collecting votes, and reaches a majority. */
  SELF,
  /** The sender has recently heard from such a replica. */
  OTHER,
  /** The sender's election timeout has expired. */
  NONE
}
