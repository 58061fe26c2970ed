package dev.candor.core.origin;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restored, adopted or copied directory may serve for the first time
 * (journal/bugs/restore-served-without-witnesses.md). An operator has replaced its files, so unlike
 * the {@link StartupWait} this has no timeout. It needs all of these:
 *
 * <ul>
 *   <li>The {@link ShardSurvey} is complete.
 *   <li>Each seed has answered. A refused connection can come from a firewall before a running one.
 *   <li>The reported ticks have stopped rising. Otherwise the directory's source still serves.
 * </ul>
 */
final class HistoryConfirmation {
  /** Origins report their positions once a second, which is the default minimum startup wait. */
  private static final int QUIET_PERIOD_FACTOR = 2;

  private final ShardSurvey survey;
  private final StartupWait startupWait;
  private final long quietPeriodNanos;
  private final Map<Address, Long> ticksByWitness = new HashMap<>();
  private long firstReportNanos = Stamps.NONE;
  private long lastAdvanceNanos = Stamps.NONE;

  HistoryConfirmation(ShardSurvey survey, StartupWait startupWait, long minStartupWaitNanos) {
    this.survey = survey;
    this.startupWait = startupWait;
    quietPeriodNanos = QUIET_PERIOD_FACTOR * minStartupWaitNanos;
  }

  /** Takes a position of this shard that {@code witness} reported before this history served. */
  void recordSeenTick(Address witness, long tick, long nowNanos) {
    if (ticksByWitness.isEmpty()) {
      firstReportNanos = nowNanos;
    }
    if (tick > ticksByWitness.getOrDefault(witness, tick)) {
      lastAdvanceNanos = nowNanos;
    }
    ticksByWitness.merge(witness, tick, Math::max);
  }

  /** Returns whether a witness has just seen the shard advance, although this history does not. */
  boolean isSourceServing(long nowNanos) {
    return lastAdvanceNanos > nowNanos - quietPeriodNanos;
  }

  /** Sends the queries that are due, and returns what is missing, or null if nothing is. */
  @Nullable String pollObstacle(long nowNanos) {
    survey.queryShards(nowNanos);
    startupWait.querySeeds(nowNanos);
    List<Address> silentSeeds = startupWait.listSilentSeeds();
    List<Integer> silentShards = survey.listSilentShards(nowNanos);
    if (!isQuiet(nowNanos)) {
      return "its peers have yet to show that the shard's former origins have stopped";
    }
    if (!silentShards.isEmpty()) {
      return "the shards %s have not reported their positions. Start most replicas of each, with the same 'shards'"
          .formatted(silentShards);
    }
    return silentSeeds.isEmpty()
        ? null
        : "the seeds %s have not reported their positions. Start and connect them, and give them the same 'shards'"
            .formatted(silentSeeds);
  }

  /** Lists the silent shards that may run, and so may own keys of this one by later rules. */
  List<Integer> listUnreachableShards(long nowNanos) {
    return survey.listSilentShards(nowNanos).stream()
        .filter(shard -> !survey.isStopped(shard))
        .toList();
  }

  /** Returns whether an operator may serve the directory without the missing answers. */
  boolean allowsOverride(long nowNanos) {
    return isQuiet(nowNanos) && listUnreachableShards(nowNanos).isEmpty();
  }

  private boolean isQuiet(long nowNanos) {
    return !isSourceServing(nowNanos) && firstReportNanos <= nowNanos - quietPeriodNanos;
  }
}
