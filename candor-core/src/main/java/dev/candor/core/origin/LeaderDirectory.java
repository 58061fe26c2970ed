package dev.candor.core.origin;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.origin.OriginMessage.PositionReport;
import dev.candor.core.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Tells the other origins this shard's position, and records theirs. The sender of the latest one
 * is a hint for redirects, and a shard that begins an epoch is told its earlier position, which
 * reveals an old or empty disk. The report at the start of an epoch also spreads the jump of its
 * ticks.
 */
final class LeaderDirectory {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShardContext context;
  private final AtomicIntegerArray leaderIndexes;
  private final Position[] positions;
  private long reportedEpoch;
  private long nextReportNanos = Long.MIN_VALUE;

  LeaderDirectory(ShardContext context) {
    this.context = context;
    leaderIndexes = new AtomicIntegerArray(context.topology().shardCount());
    positions = new Position[context.topology().shardCount()];
    Arrays.fill(positions, Position.NONE);
  }

  int getLeaderIndex(int shard) {
    return leaderIndexes.get(shard);
  }

  void onReport(Peer sender, PositionReport report) {
    int shard = report.shard();
    int replicaIndex = context.topology().origins().get(shard).indexOf(sender.address());
    if (replicaIndex < 0) {
      return;
    }
    Position known = positions[shard];
    Position reported = report.position();
    if (known.isKnown() && reported.lineage().epoch() != known.lineage().epoch()) {
      context.network().send(sender.address(), new PositionReport(shard, known));
    }
    if (reported.tick() > known.tick()) {
      leaderIndexes.set(shard, replicaIndex);
      if (reported.lineage().writeCount() >= known.lineage().writeCount()
          || reported.lineage().incarnation() > known.lineage().incarnation()) {
        positions[shard] = reported;
      }
    }
  }

  Position getSeenPosition(int shard) {
    return positions[shard];
  }

  void onSealed(Delta delta, long nowNanos) {
    if (delta.lineage().epoch() != reportedEpoch || nowNanos >= nextReportNanos) {
      reportedEpoch = delta.lineage().epoch();
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      sendReport(new Position(delta.lineage(), delta.toTick()));
    }
  }

  private void sendReport(Position position) {
    List<List<Address>> origins = context.topology().origins();
    Message report = new PositionReport(context.shard(), position);
    for (int shard = 0; shard < origins.size(); shard++) {
      if (shard != context.shard()) {
        origins.get(shard).forEach(replica -> context.network().send(replica, report));
      }
    }
  }
}
