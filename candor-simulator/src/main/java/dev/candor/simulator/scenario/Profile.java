package dev.candor.simulator.scenario;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A family of fault schedules. Unless one is named, the seed draws it by weight. */
public enum Profile {
  /** No fault: nothing may be refused, and no fault excuses a repeated fill. */
  NONE(5),
  /** Graceful joins and leaves only, judged as strictly as {@link #NONE}. */
  CHURN(6),
  /** Overlapping faults of every kind. */
  MIXED(30),
  /** Every machine stalls often, for up to 900 ms. That may refuse reads, but excuses no fill. */
  STALLS(6),
  /**
   * Groups of edges stall together for up to 6 s, and streams and links queue for up to 3 s. Leases
   * lapse and membership removes running edges, but nothing is lost, so no fill is excused.
   */
  OVERLOAD(4),
  /** Late streams and late fills, which test the read rule. */
  LAG(16),
  /** Leader changes of replicated shards. */
  FAILOVER(10),
  /** Faults that outlast the convergence time, so that what stays connected must serve. */
  OUTAGE(14),
  /** A shard restarts with an old or empty disk, and an operator accepts the loss. */
  ROLLBACK(8),
  /** Restarts and churn, whose messages are replayed up to two minutes later. */
  REPLAY(1);

  private final int weight;

  Profile(int weight) {
    this.weight = weight;
  }

  static Profile drawProfile(Choices choices) {
    return choices.drawElement(
        Stream.of(values())
            .flatMap(profile -> Collections.nCopies(profile.weight, profile).stream())
            .toList());
  }

  /** Lists the kinds to draw from. A repeated kind is drawn more often. */
  List<FaultKind> listFaultKinds() {
    return switch (this) {
      case NONE, CHURN -> List.of();
      case STALLS, OVERLOAD -> List.of(FaultKind.PAUSE);
      case MIXED -> List.of(FaultKind.values());
      case LAG ->
          List.of(
              FaultKind.SHARD_LAG,
              FaultKind.SHARD_LAG,
              FaultKind.SHARD_LAG,
              FaultKind.LATE_JOIN,
              FaultKind.EDGE_CRASH,
              FaultKind.SLOW_DISK,
              FaultKind.REORDERING,
              FaultKind.CLOCK_DRIFT);
      case FAILOVER ->
          List.of(
              FaultKind.DEPOSED_LEADER,
              FaultKind.DEPOSED_LEADER,
              FaultKind.ORIGIN_CRASH,
              FaultKind.CLOCK_STEP,
              FaultKind.SHARD_LAG);
      case OUTAGE ->
          List.of(
              FaultKind.EDGE_CRASH,
              FaultKind.ORIGIN_CRASH,
              FaultKind.PAUSE,
              FaultKind.REGION_PARTITION,
              FaultKind.NODE_PARTITION,
              FaultKind.REGION_SPLIT,
              FaultKind.HALF_CUT,
              FaultKind.HALF_CUT,
              FaultKind.SLOW_LOSSY_LINK,
              FaultKind.INTERMITTENT_PAUSE,
              FaultKind.ORIGIN_CUT);
      case ROLLBACK -> List.of(FaultKind.REPLAY, FaultKind.DUPLICATION, FaultKind.CLOCK_DRIFT);
      case REPLAY -> List.of(FaultKind.EDGE_CRASH, FaultKind.ORIGIN_CRASH, FaultKind.CHURN);
    };
  }
}
