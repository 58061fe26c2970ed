package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Spreads the leaders of all shards over their hosts. Every origin computes the same preferred
 * replica for each shard from their voters, and a leader on another host hands over to it.
 * Thread-safe.
 *
 * <p>Ratis's own priorities would do so at once, before the pending writes have ended, and would
 * refuse the handover of a preferred replica that is stopping.
 */
final class LeaderPreference {
  /** A JVM that has just started can need more than a lease to take over. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The indexes of the voters, and the position of the preferred one among them. */
  private record Ranking(List<Integer> indexes, int preferredPosition, boolean isOnPreferredHost) {}

  private final int shard;
  private final int ownIndex;
  private final long startNanos;
  private final IntToLongFunction eligibleSinceNanos;
  private volatile Ranking ranking;
  private long backoffNanos;
  private long attemptNanos;

  /**
   * Creates the preference of replica {@code ownIndex}, which started at {@code startNanos}.
   *
   * @param eligibleSinceNanos returns since when a peer could lead, or {@link Long#MAX_VALUE}
   */
  LeaderPreference(
      List<List<Replica>> shards,
      int shard,
      int ownIndex,
      long startNanos,
      IntToLongFunction eligibleSinceNanos) {
    this.shard = shard;
    this.ownIndex = ownIndex;
    this.startNanos = startNanos;
    this.eligibleSinceNanos = eligibleSinceNanos;
    ranking = createRanking(shards);
    attemptNanos = startNanos;
  }

  /** Takes the voters of every shard after a change. */
  void setVoters(List<List<Replica>> shards) {
    ranking = createRanking(shards);
  }

  private Ranking createRanking(List<List<Replica>> shards) {
    List<Replica> voters = shards.get(shard);
    int position = computePreferredIndexes(shards)[shard];
    String host = voters.get(position).address().host();
    return new Ranking(
        voters.stream().map(Replica::index).toList(),
        position,
        voters.stream()
            .anyMatch(voter -> voter.index() == ownIndex && voter.address().host().equals(host)));
  }

  /** Gives each shard in turn its first replica on a host with the fewest leaders so far. */
  static int[] computePreferredIndexes(List<List<Replica>> shards) {
    Map<String, Integer> leaderCounts = new HashMap<>();
    int[] indexes = new int[shards.size()];
    for (int shard = 0; shard < indexes.length; shard++) {
      List<Replica> replicas = shards.get(shard);
      indexes[shard] =
          IntStream.range(0, replicas.size())
              .boxed()
              .min(
                  Comparator.comparing(
                      index -> leaderCounts.getOrDefault(replicas.get(index).address().host(), 0)))
              .orElseThrow();
      leaderCounts.merge(replicas.get(indexes[shard]).address().host(), 1, Integer::sum);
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
        || followers.size() < ranking.indexes.size() - 1) {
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
            (Integer index) -> index != getPreferredIndex() || !isPreferredReady(nowNanos))
        .thenComparingLong(
            index -> Math.max(nowNanos - WARM_UP_NANOS, eligibleSinceNanos.applyAsLong(index)))
        .thenComparingInt(this::getRank);
  }

  int getPreferredIndex() {
    Ranking current = ranking;
    return current.indexes.get(current.preferredPosition);
  }

  /** Returns whether a peer has been current for long enough to take over within a lease. */
  boolean isWarmSuccessor(int index, long nowNanos) {
    return isWarm(eligibleSinceNanos.applyAsLong(index), nowNanos);
  }

  /** Counts the steps from the preferred replica, in a direction that differs among its shards. */
  int getRank(int index) {
    Ranking current = ranking;
    int voterCount = current.indexes.size();
    int direction = shard / voterCount % 2 == 0 ? 1 : -1;
    return Math.floorMod(
        direction * (current.indexes.indexOf(index) - current.preferredPosition), voterCount);
  }

  private boolean isPreferredReady(long nowNanos) {
    return !ranking.isOnPreferredHost && isWarmSuccessor(getPreferredIndex(), nowNanos);
  }

  /** While all replicas start together, none is warmer than another, so nothing waits. */
  private boolean isWarm(long sinceNanos, long nowNanos) {
    return sinceNanos <= Math.max(nowNanos - WARM_UP_NANOS, startNanos + WARM_UP_NANOS);
  }
}
