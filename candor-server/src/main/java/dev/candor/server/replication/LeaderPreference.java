package dev.candor.server.replication;

import dev.candor.server.config.ReplicaConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Spreads the leaders of all shards over their hosts. Every origin computes the same preferred
 * replica for each shard from the settings, and a leader on another host hands over to it.
 * Thread-safe.
 *
 * <p>Ratis's own priorities would do so at once, before the pending writes have ended, and would
 * refuse the handover of a preferred replica that is stopping.
 */
final class LeaderPreference {
  /** A JVM that has just started can need more than a lease to take over. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final int shard;
  private final int replicaCount;
  private final int preferredIndex;
  private final boolean isOnPreferredHost;
  private final long startNanos;
  private final IntToLongFunction eligibleSinceNanos;
  private long backoffNanos;
  private long attemptNanos;

  /**
   * Creates the preference of replica {@code ownIndex}, which started at {@code startNanos}.
   *
   * @param eligibleSinceNanos returns since when a peer could lead, or {@link Long#MAX_VALUE}
   */
  LeaderPreference(
      List<List<ReplicaConfig>> shards,
      int shard,
      int ownIndex,
      long startNanos,
      IntToLongFunction eligibleSinceNanos) {
    List<ReplicaConfig> replicas = shards.get(shard);
    this.shard = shard;
    this.startNanos = startNanos;
    this.eligibleSinceNanos = eligibleSinceNanos;
    replicaCount = replicas.size();
    preferredIndex = computePreferredIndexes(shards)[shard];
    isOnPreferredHost = replicas.get(preferredIndex).host().equals(replicas.get(ownIndex).host());
    attemptNanos = startNanos;
  }

  /** Gives each shard in turn its first replica on a host with the fewest leaders so far. */
  static int[] computePreferredIndexes(List<List<ReplicaConfig>> shards) {
    Map<String, Integer> leaderCounts = new HashMap<>();
    int[] indexes = new int[shards.size()];
    for (int shard = 0; shard < indexes.length; shard++) {
      List<ReplicaConfig> replicas = shards.get(shard);
      indexes[shard] =
          IntStream.range(0, replicas.size())
              .boxed()
              .min(
                  Comparator.comparing(
                      index -> leaderCounts.getOrDefault(replicas.get(index).host(), 0)))
              .orElseThrow();
      leaderCounts.merge(replicas.get(indexes[shard]).host(), 1, Integer::sum);
    }
    return indexes;
  }

  /**
   * Returns whether this replica, as the leader, should hand over now, which needs all others among
   * its current {@code followers}. The delay until the next true result doubles, in case the
   * preferred replica cannot keep the leadership. A failover, which ended at {@code electedNanos},
   * is not followed by one at once.
   */
  synchronized boolean tryStartHandover(List<Integer> followers, long electedNanos, long nowNanos) {
    if (!isWarm(electedNanos, nowNanos)
        || !isPreferredReady(nowNanos)
        || nowNanos - attemptNanos < backoffNanos
        || followers.size() < replicaCount - 1) {
      return false;
    }
    boolean isRepeat = backoffNanos > 0 && nowNanos - attemptNanos < 2 * MAX_BACKOFF_NANOS;
    backoffNanos = isRepeat ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS) : WARM_UP_NANOS;
    attemptNanos = nowNanos;
    return true;
  }

  /**
   * Orders successors: the preferred one, and then those that are warm or will be first. The shards
   * of a stopping host divide among the other hosts.
   */
  Comparator<Integer> orderSuccessors(long nowNanos) {
    return Comparator.comparing(
            (Integer index) -> index != preferredIndex || !isPreferredReady(nowNanos))
        .thenComparingLong(
            index -> Math.max(nowNanos - WARM_UP_NANOS, eligibleSinceNanos.applyAsLong(index)))
        .thenComparingInt(this::getRank);
  }

  int getPreferredIndex() {
    return preferredIndex;
  }

  /** Counts the steps from the preferred replica, in a direction that differs among its shards. */
  int getRank(int index) {
    int direction = shard / replicaCount % 2 == 0 ? 1 : -1;
    return Math.floorMod(direction * (index - preferredIndex), replicaCount);
  }

  private boolean isPreferredReady(long nowNanos) {
    return !isOnPreferredHost && isWarm(eligibleSinceNanos.applyAsLong(preferredIndex), nowNanos);
  }

  /** While all replicas start together, none is warmer than another, so nothing waits. */
  private boolean isWarm(long sinceNanos, long nowNanos) {
    return sinceNanos <= Math.max(nowNanos - WARM_UP_NANOS, startNanos + WARM_UP_NANOS);
  }
}
