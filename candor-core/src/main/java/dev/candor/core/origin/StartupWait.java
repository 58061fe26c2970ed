package dev.candor.core.origin;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Delays an origin's first epoch until its peers have reported their positions.
 *
 * <p>Edges that the configuration does not name get {@code minStartupWaitNanos} to reconnect. A
 * leader that succeeds no serving one also queries the other origins and the seeds, and waits until
 * each has answered or refused the connection. Only a silent peer is left to the timeout. Both
 * durations exclude the stalls of this process, during which it could not have received an answer.
 */
final class StartupWait {
  /** The timeout for silent peers, as a multiple of {@code minStartupWaitNanos}. */
  static final int TIMEOUT_FACTOR = 5;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_COUNTED_GAP_NANOS = 2 * POLL_INTERVAL_NANOS;
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ShardContext context;
  private final long minStartupWaitNanos;

  /** A query's ID is an index here, since a seed's address may be an alias of the edge's own. */
  private final List<Address> peers = new ArrayList<>();

  private final BitSet pendingQueryIds = new BitSet();
  private long lastPollNanos = Stamps.NONE;
  private long nextQueryNanos = Stamps.NONE;
  private long listeningNanos;
  private long queryingNanos;

  StartupWait(ShardContext context, long minStartupWaitNanos) {
    this.context = context;
    this.minStartupWaitNanos = minStartupWaitNanos;
    Topology topology = context.topology();
    List<Address> replicas = topology.origins().get(context.shard());

    topology.origins().forEach(peers::addAll);
    peers.addAll(topology.seeds());
    peers.removeAll(replicas);
    pendingQueryIds.set(0, peers.size());
  }

  boolean isFinished() {
    return listeningNanos >= minStartupWaitNanos
        && (pendingQueryIds.isEmpty() || queryingNanos >= TIMEOUT_FACTOR * minStartupWaitNanos);
  }

  /** Ends the queries, because another replica has made them. */
  void skipQueries() {
    pendingQueryIds.clear();
  }

  void recordAnswer(int queryId) {
    pendingQueryIds.clear(queryId);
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
    if (isLeading) {
      queryingNanos += nextQueryNanos == Stamps.NONE ? 0 : elapsedNanos;
      queryPeers(nowNanos);
    }
    long remainingNanos = minStartupWaitNanos - listeningNanos;
    return nowNanos
        + (remainingNanos > 0
            ? Math.min(remainingNanos, POLL_INTERVAL_NANOS)
            : POLL_INTERVAL_NANOS);
  }

  private void queryPeers(long nowNanos) {
    boolean isQueryDue = nowNanos >= nextQueryNanos;
    if (isQueryDue) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
    }
    for (int queryId : pendingQueryIds.stream().toArray()) {
      Address peer = peers.get(queryId);
      if (context.network().isRefusing(peer)) {
        pendingQueryIds.clear(queryId);
      } else if (isQueryDue) {
        context.network().send(peer, new BroadcastMessage.PositionQuery(context.shard(), queryId));
      }
    }
  }
}
