package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Replica;
import dev.candor.core.origin.OriginMessage.PositionReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells the other origins this shard's position, and records theirs. The sender of the latest one
 * is a hint for redirects, and a shard that begins an epoch is told its earlier position, which
 * reveals an old or empty disk. The report at the start of an epoch also spreads the jump of its
 * ticks.
 *
 * <p>A round reaches each shard's leader and a few followers, and is spread over its interval. A
 * burst would delay the commits, and a new leader would need a TLS handshake with every follower
 * (journal/failover.md). The receiver of a new epoch relays it within its own shard.
 */
final class LeaderDirectory {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int FOLLOWERS_PER_ROUND = 8;

  /** After this many reports without one from a shard, all its replicas get them. */
  private static final int MAX_UNANSWERED_COUNT = 2;

  private final ShardContext context;
  private final Address ownAddress;
  private final AtomicIntegerArray leaderIndexes;
  private final Position[] positions;
  private final long[] latestTicks;
  private final int[] unansweredCounts;

  private List<Address> round = List.of();
  private int sentCount;
  private int rotationIndex;
  private long reportedEpoch;
  private long roundStartNanos;

  LeaderDirectory(Address ownAddress, ShardContext context) {
    this.ownAddress = ownAddress;
    this.context = context;
    leaderIndexes = new AtomicIntegerArray(context.topology().shardCount());
    positions = new Position[context.topology().shardCount()];
    Arrays.fill(positions, Position.NONE);
    latestTicks = new long[positions.length];
    unansweredCounts = new int[positions.length];
  }

  int getLeaderIndex(int shard) {
    return leaderIndexes.get(shard);
  }

  /**
   * Records a report. A position of another epoch is kept, and sent to the leader at each report,
   * until {@code chain} shows that the shard has not lost it.
   *
   * @param chain the chain of the reported epoch, if it is known
   */
  void onReport(Peer sender, PositionReport report, @Nullable EpochChain chain) {
    int shard = report.shard();
    Position known = positions[shard];
    Position reported = report.position();
    Replica replica =
        context.topology().replicas().listSets().get(shard).findByAddress(sender.address());
    int replicaIndex = replica == null ? -1 : replica.index();
    if (replicaIndex >= 0) {
      unansweredCounts[shard] = 0;
      if (reported.lineage().epoch() != known.lineage().epoch()) {
        onNewEpoch(sender.address(), report, known);
      }
    } else if (getReplicas(context.shard()).contains(sender.address())) {
      replicaIndex = reported.lineage().replicaIndex();
    }
    if (replicaIndex >= 0 && reported.tick() > latestTicks[shard]) {
      latestTicks[shard] = reported.tick();
      leaderIndexes.set(shard, replicaIndex);
      if (!known.isKnown()
          || reported.lineage().epoch() == known.lineage().epoch()
          || (chain != null && !chain.contradicts(known))) {
        positions[shard] = reported;
      }
    }
  }

  Position getSeenPosition(int shard) {
    return positions[shard];
  }

  List<Position> listSeenPositions() {
    return List.of(positions);
  }

  void restoreSeenPositions(List<Position> stored) {
    Arrays.setAll(positions, stored::get);
    Arrays.setAll(latestTicks, shard -> positions[shard].tick());
  }

  void onSealed(Delta delta, long nowNanos) {
    boolean isNewEpoch = delta.lineage().epoch() != reportedEpoch;
    if (isNewEpoch
        || (sentCount == round.size() && nowNanos - roundStartNanos >= REPORT_INTERVAL_NANOS)) {
      reportedEpoch = delta.lineage().epoch();
      roundStartNanos = nowNanos;
      round = selectReceivers();
      informLearners();
      sentCount = 0;
    }
    while (sentCount < round.size()
        && (isNewEpoch
            || nowNanos - roundStartNanos >= REPORT_INTERVAL_NANOS * sentCount / round.size())) {
      Position position = new Position(delta.lineage(), delta.toTick());
      context.network().send(round.get(sentCount++), new PositionReport(context.shard(), position));
    }
  }

  private void onNewEpoch(Address leader, PositionReport report, Position known) {
    if (known.isKnown()) {
      context.network().send(leader, new PositionReport(report.shard(), known));
    }
    for (Address replica : getReplicas(context.shard())) {
      if (!replica.equals(ownAddress)) {
        context.network().send(replica, report);
      }
    }
  }

  /** A new replica must witness what its predecessors saw, even of a shard that is down now. */
  private void informLearners() {
    for (Replica replica :
        context.topology().replicas().listSets().get(context.shard()).replicas()) {
      for (int shard = 0; !replica.isVoter() && shard < positions.length; shard++) {
        if (positions[shard].isKnown()) {
          context.network().send(replica.address(), new PositionReport(shard, positions[shard]));
        }
      }
    }
  }

  private List<Address> selectReceivers() {
    List<Address> otherReplicas = new ArrayList<>();
    Set<Address> receivers = new LinkedHashSet<>();
    for (int offset = 1; offset < positions.length; offset++) {
      int shard = (context.shard() + offset) % positions.length;
      otherReplicas.addAll(getReplicas(shard));
      if (unansweredCounts[shard] < MAX_UNANSWERED_COUNT) {
        unansweredCounts[shard]++;
        receivers.add(context.topology().getOrigin(shard, leaderIndexes.get(shard)));
      } else {
        receivers.addAll(context.topology().replicas().listContacts(shard));
      }
    }
    int receiverCount = Math.min(receivers.size() + FOLLOWERS_PER_ROUND, otherReplicas.size());
    while (receivers.size() < receiverCount) {
      rotationIndex %= otherReplicas.size();
      receivers.add(otherReplicas.get(rotationIndex++));
    }
    return List.copyOf(receivers);
  }

  private List<Address> getReplicas(int shard) {
    return context.topology().origins().get(shard);
  }
}
