package dev.candor.core.delta;

import dev.candor.core.lease.Stamps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What changed on one shard in the ticks {@code (fromTick, toTick]}.
 *
 * @param lineage the lineage at {@code toTick}
 * @param dependencies no entry is above {@code toTick}; those of earlier ticks may be omitted
 * @param stampNanos the freshness stamp of {@code toTick}, on the holder's clock
 * @param commitTimes null unless the shard's leader follows a database
 */
public record Delta(
    int shard,
    Lineage lineage,
    long fromTick,
    long toTick,
    KeySet keyIds,
    Dependencies dependencies,
    long stampNanos,
    @Nullable CommitTimes commitTimes) {
  public Delta(
      int shard,
      Lineage lineage,
      long fromTick,
      long toTick,
      KeySet keyIds,
      Dependencies dependencies,
      long stampNanos) {
    this(shard, lineage, fromTick, toTick, keyIds, dependencies, stampNanos, null);
  }

  /**
   * Returns one delta with the effect of all {@code deltas}.
   *
   * @param deltas of one shard and incarnation, ordered by {@code toTick}, with no gap
   */
  public static Delta merge(List<Delta> deltas) {
    Delta last = deltas.getFirst();
    if (deltas.size() == 1) {
      return last;
    }
    long fromTick = last.fromTick;
    long stampNanos = last.stampNanos;
    for (Delta delta : deltas) {
      if (delta.shard != last.shard || delta.fromTick > last.toTick || delta.toTick < last.toTick) {
        throw new IllegalArgumentException(delta + " does not continue " + last);
      }
      fromTick = Math.min(fromTick, delta.fromTick);
      stampNanos = Math.max(stampNanos, delta.stampNanos);
      last = delta;
    }
    return new Delta(
        last.shard,
        last.lineage,
        fromTick,
        last.toTick,
        KeySet.union(deltas.stream().map(Delta::keyIds).toList()),
        Dependencies.merge(deltas.stream().map(Delta::dependencies).toList()),
        stampNanos,
        CommitTimes.merge(deltas));
  }

  /** Returns the same IDs for the ticks through {@code newToTick}, for an invalidation only. */
  public Delta withToTick(long newToTick) {
    return new Delta(shard, lineage, fromTick, newToTick, keyIds, Dependencies.NONE, Stamps.NONE);
  }

  public Delta withStamp(long newStampNanos) {
    return new Delta(
        shard, lineage, fromTick, toTick, keyIds, dependencies, newStampNanos, commitTimes);
  }

  public Delta withDependencies(Dependencies newDependencies) {
    return new Delta(
        shard, lineage, fromTick, toTick, keyIds, newDependencies, stampNanos, commitTimes);
  }

  public Delta withCommitTimes(@Nullable CommitTimes newTimes) {
    return new Delta(shard, lineage, fromTick, toTick, keyIds, dependencies, stampNanos, newTimes);
  }
}
