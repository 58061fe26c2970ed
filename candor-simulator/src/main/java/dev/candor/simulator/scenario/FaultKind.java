package dev.candor.simulator.scenario;

/** The faults that a scenario draws from. */
public enum FaultKind {
  LOSS,
  DUPLICATION,
  REORDERING,
  REPLAY,
  SLOW_LINK,
  /** One shard's stream reaches a region or an edge late, so that effects overtake their causes. */
  SHARD_LAG,
  NARROW_LINK,
  REGION_PARTITION,
  NODE_PARTITION,
  REGION_SPLIT,
  /** A shard and one region cannot reach each other, but both reach the other regions. */
  ORIGIN_CUT,
  /** Two nodes or regions cannot reach each other, but both reach all others. */
  PARTIAL_PARTITION,
  ONE_WAY_PARTITION,
  /**
   * One edge loses its links inside its region or to the other regions, in one direction or both.
   */
  HALF_CUT,
  /** A link with a long delay and a few percent of loss, in both directions. */
  SLOW_LOSSY_LINK,
  /** One edge pauses again and again, for up to 600 ms. */
  INTERMITTENT_PAUSE,
  FLAPPING_PARTITION,
  PAUSE,
  /** Only an edge's mesh thread stops, and its hit path keeps answering. */
  MESH_STALL,
  /** A pause in which the monotonic clock stops too. */
  SUSPEND,
  EDGE_CRASH,
  /** A restarted edge joins one shard's stream late, while the other streams lag behind it. */
  LATE_JOIN,
  ORIGIN_CRASH,
  /** A leader loses its followers, but still reaches the edges. */
  DEPOSED_LEADER,
  SLOW_DISK,
  FULL_DISK,
  CLOCK_STEP,
  CLOCK_DRIFT,
  /** An edge leaves gracefully, and a new one joins. */
  CHURN
}
