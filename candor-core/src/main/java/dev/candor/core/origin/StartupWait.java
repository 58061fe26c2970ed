package dev.candor.core.origin;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Delays an origin's first epoch until its peers have reported their positions.
 *
 * <p>Edges that the configuration does not name get {@code minStartupWaitNanos} to reconnect. A
 * leader that succeeds no serving one also queries the other origins and the seeds, and waits until
 * each has answered or is not needed; see {@link #isExcused}. The timeout lets a region that is cut
 * off recover from a power loss. Both durations exclude the stalls of this process, during which it
 * could not have received an answer.
 */
final class StartupWait {
  /** The timeout for silent peers, as a multiple of {@code minStartupWaitNanos}. */
  static final int TIMEOUT_FACTOR = 5;

  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_COUNTED_GAP_NANOS = 2 * POLL_INTERVAL_NANOS;
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ShardContext context;
  private final long minStartupWaitNanos;

  /** A query's ID is an index here, since a seed's address may be an alias of the edge's own. */
  private final List<Address> peers = new ArrayList<>();

  private final BitSet pendingQueryIds = new BitSet();
  private final BitSet answeredQueryIds = new BitSet();
  private final BitSet answeredShards = new BitSet();
  private final int[] seedIds;
  private boolean isRemembered = true;
  private boolean isSkipped;
  private long directoryChangeCount = -1;
  private long lastPollNanos = Stamps.NONE;
  private long nextQueryNanos = Stamps.NONE;
  private long listeningNanos;
  private long queryingNanos;

  StartupWait(ShardContext context, long minStartupWaitNanos) {
    this.context = context;
    this.minStartupWaitNanos = minStartupWaitNanos;
    followDirectory();
    int originCount = peers.size();
    context.topology().seeds().stream().filter(seed -> findShard(seed) < 0).forEach(peers::add);
    seedIds = IntStream.range(originCount, peers.size()).toArray();
    pendingQueryIds.set(originCount, peers.size());
  }

  void setEvidence(DirectoryEvidence evidence) {
    isRemembered = evidence == DirectoryEvidence.REMEMBERED;
  }

  boolean isFinished() {
    return listeningNanos >= minStartupWaitNanos
        && (isSkipped
            || pendingQueryIds.isEmpty()
            || queryingNanos >= TIMEOUT_FACTOR * minStartupWaitNanos);
  }

  /** Ends the queries, because another replica has made them. */
  void skipQueries() {
    isSkipped = true;
  }

  void recordAnswer(int queryId) {
    if (queryId >= peers.size()) {
      return;
    }
    pendingQueryIds.clear(queryId);
    answeredQueryIds.set(queryId);
    int shard = findShard(peers.get(queryId));
    if (shard >= 0) {
      answeredShards.set(shard);
    }
  }

  /**
   * Advances the wait, and returns the time of the next poll.
   *
   * @param isLeading false until the cluster admits this origin; it dials no edge before that
   */
  long poll(boolean isLeading, long nowNanos) {
    if (isFinished()) {
      return Long.MAX_VALUE;
    }
    long elapsedNanos =
        lastPollNanos == Stamps.NONE
            ? 0
            : Math.min(nowNanos - lastPollNanos, MAX_COUNTED_GAP_NANOS);
    lastPollNanos = nowNanos;
    listeningNanos += elapsedNanos;
    if (isLeading && !isSkipped) {
      queryingNanos += nextQueryNanos == Stamps.NONE ? 0 : elapsedNanos;
      followDirectory();
      for (int queryId : pendingQueryIds.stream().toArray()) {
        if (isExcused(peers.get(queryId))) {
          pendingQueryIds.clear(queryId);
        }
      }
      queryPeers(pendingQueryIds.stream().toArray(), nowNanos);
    }
    long remainingNanos = minStartupWaitNanos - listeningNanos;
    return nowNanos
        + (remainingNanos > 0
            ? Math.min(remainingNanos, POLL_INTERVAL_NANOS)
            : POLL_INTERVAL_NANOS);
  }

  /** Queries every seed again if that is due. */
  void querySeeds(long nowNanos) {
    queryPeers(seedIds, nowNanos);
  }

  /** Lists the seeds that never answered, including those that refuse connections. */
  List<Address> listSilentSeeds() {
    return IntStream.of(seedIds)
        .filter(queryId -> !answeredQueryIds.get(queryId))
        .mapToObj(peers::get)
        .toList();
  }

  /** Adds the origins that an announcement has named since the last call. */
  private void followDirectory() {
    long changeCount = context.topology().replicas().getChangeCount();
    if (changeCount != directoryChangeCount) {
      directoryChangeCount = changeCount;
      Set<Address> knownPeers = new HashSet<>(peers);
      for (List<Address> replicas : context.topology().origins()) {
        for (Address origin : replicas) {
          if (findShard(origin) != context.shard() && knownPeers.add(origin)) {
            pendingQueryIds.set(peers.size());
            peers.add(origin);
          }
        }
      }
    }
  }

  private void queryPeers(int[] queryIds, long nowNanos) {
    if (nowNanos >= nextQueryNanos) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      for (int queryId : queryIds) {
        var query = new BroadcastMessage.PositionQuery(context.shard(), queryId);
        context.network().send(peers.get(queryId), query);
      }
    }
  }

  /**
   * A stopped edge has forgotten its positions. A stopped origin has stored them, and after a power
   * loss it is about to start, so it is needed unless another source has the same knowledge.
   */
  private boolean isExcused(Address peer) {
    int shard = findShard(peer);
    return context.network().isRefusing(peer)
        && (shard < 0 || isRemembered || answeredShards.get(shard));
  }

  private int findShard(Address address) {
    return context.topology().replicas().findShard(address);
  }
}
