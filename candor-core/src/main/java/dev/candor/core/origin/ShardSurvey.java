package dev.candor.core.origin;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Tracks which other shards have reported their positions. A loss is accepted only once all have,
 * because any of them may be the only witness of the lost history's ticks, which the new
 * incarnation must exceed (journal/bugs/accepted-loss-below-unseen-jumps.md).
 *
 * <p>A majority of a shard's voters answers for it. Its leader cannot, because two shards that both
 * await an acceptance may have none.
 */
final class ShardSurvey {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_ANSWER_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ShardContext context;
  private final Map<Address, Long> answeredQueryNanos = new HashMap<>();
  private long nextQueryNanos = Stamps.NONE;

  ShardSurvey(ShardContext context) {
    this.context = context;
  }

  /** Queries the other shards' replicas if that is due, and returns when it is due again. */
  long queryShards(long nowNanos) {
    if (nowNanos >= nextQueryNanos) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      var query = new OriginMessage.SurveyQuery(context.shard(), nowNanos);
      streamOtherShards()
          .mapToObj(context.topology().replicas()::listContacts)
          .flatMap(List::stream)
          .forEach(replica -> context.network().send(replica, query));
    }
    return nextQueryNanos;
  }

  void recordAnswer(Address sender, long queryNanos) {
    answeredQueryNanos.merge(sender, queryNanos, Math::max);
  }

  /** Lists the other shards of which no majority has answered a recent query. */
  List<Integer> listSilentShards(long nowNanos) {
    return streamOtherShards()
        .filter(shard -> !hasMajorityAnswered(shard, nowNanos - MAX_ANSWER_AGE_NANOS))
        .boxed()
        .toList();
  }

  /** Returns whether no process listens at any address of {@code shard}. */
  boolean isStopped(int shard) {
    return context.topology().origins().get(shard).stream().allMatch(context.network()::isRefusing);
  }

  /** A restored shard outranks its former replicas only once it serves, and may await this one. */
  private boolean hasMajorityAnswered(int shard, long sinceNanos) {
    ReplicaDirectory directory = context.topology().replicas();
    ReplicaSet candidate = directory.findCandidate(shard);
    return hasMajorityAnswered(directory.listSets().get(shard), sinceNanos)
        || (candidate != null && hasMajorityAnswered(candidate, sinceNanos));
  }

  private boolean hasMajorityAnswered(ReplicaSet set, long sinceNanos) {
    List<Replica> replicas = set.listVoters();
    return replicas.stream()
            .filter(
                replica ->
                    answeredQueryNanos.getOrDefault(replica.address(), Stamps.NONE) >= sinceNanos)
            .count()
        > replicas.size() / 2;
  }

  private IntStream streamOtherShards() {
    return IntStream.range(0, context.topology().shardCount())
        .filter(shard -> shard != context.shard());
  }
}
