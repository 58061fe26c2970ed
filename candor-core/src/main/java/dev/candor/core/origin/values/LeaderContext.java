package dev.candor.core.origin.values;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.node.Network;
import java.util.Objects;

/** What the slots of one leader share. */
record LeaderContext(
    int shard,
    Network network,
    ShardReader reader,
    GrantStore grants,
    FillObserver observer,
    SentVersions sentVersions) {
  /** Returns the latest sealed position. The replica must be serving. */
  Position getPosition() {
    ShardReader.Seal seal = Objects.requireNonNull(reader.getSeal());
    return new Position(seal.lineage(), seal.tick());
  }

  /**
   * Reports that {@code fill} is sent to {@code region}, as {@code bodyResult} if it has a body.
   */
  void recordFill(String region, Fill fill, FillObserver.Result bodyResult, FillReason reason) {
    if (fill.stored().value().body() != null) {
      observer.onFill(
          region,
          fill.key(),
          fill.getVersion(),
          bodyResult,
          sentVersions.recordFill(region, fill.stored(), reason));
    } else {
      observer.onFill(
          region,
          fill.key(),
          fill.getVersion(),
          fill.isBodyOmitted() ? FillObserver.Result.NOT_MODIFIED : FillObserver.Result.ABSENT,
          reason);
    }
  }
}
