package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.FilterUpdate;
import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.IdFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link IdFilter}s that one subscriber has sent. Arrays are indexed by shard. */
final class SubscriberFilters {
  /** With fewer IDs in large rows, about 2 kB, a push is not worth a copy for each subscriber. */
  private static final int MIN_LARGE_ID_COUNT = 1_024;

  /**
   * The same for the rows of a packed host's steady stream. Many idle shards reach it too, so that
   * this code is compiled before the first load.
   */
  private static final int MIN_STEADY_ROW_COUNT = 32;

  private static final long NOT_FILTERED = -1;

  private final long bootId;
  private final long[] versions;
  private final int[] @Nullable [] keyIdsByShard;
  private int filterCount;

  SubscriberFilters(long bootId, int shardCount) {
    this.bootId = bootId;
    versions = new long[shardCount];
    keyIdsByShard = new int[shardCount][];
  }

  /**
   * Returns whether {@code push} is part of a storm, or has much work for a leaf on a host that is
   * short of CPU. Other leaves keep whole rows, with which they can repair their peers at once.
   *
   * @param intervalNanos the time between pushes that the leaf requests
   */
  static boolean isWorthFiltering(Push push, long intervalNanos) {
    long largeIdCount = 0;
    int rowCount = 0;
    for (DeltaFrame frame : push.frames()) {
      largeIdCount += frame.getLargeIdCount();
      rowCount += frame.getRowCount();
    }
    return rowCount <= DeltaFrame.MAX_ROW_COUNT
        && (largeIdCount >= MIN_LARGE_ID_COUNT
            || (intervalNanos >= Relay.MIN_MERGE_INTERVAL_NANOS
                && rowCount >= MIN_STEADY_ROW_COUNT));
  }

  void applyUpdate(FilterUpdate update) {
    for (FilterUpdate.Change change : update.changes()) {
      IdFilter filter = change.filter();
      int shard = change.shard();
      if (shard < versions.length) {
        filterCount += Long.signum(filter.version()) - Long.signum(versions[shard]);
        versions[shard] = filter.version();
        keyIdsByShard[shard] = filter.isPresent() ? filter.keyIds().toArray() : null;
      }
    }
  }

  /** Returns {@code push} without the IDs that the filters exclude, or null to send it whole. */
  @Nullable FilteredPush filterPush(Push push, Flush flush, long intervalNanos) {
    // With few filters, a leaf would lose its log and save little. A push omits a bulk row, so the
    // rows around it have a gap.
    if (filterCount <= versions.length / 4
        || flush.hasBulkRow
        || !isWorthFiltering(push, intervalNanos)) {
      return null;
    }
    long[] omittedCounts = new long[versions.length];
    Arrays.fill(omittedCounts, NOT_FILTERED);
    DeltaFrame frame =
        flush
            .getFrameFilter(push.frames(), versions.length)
            .filterRows(keyIdsByShard, omittedCounts);
    List<FilteredPush.Omission> omissions = new ArrayList<>(filterCount);
    for (int shard = 0; shard < versions.length; shard++) {
      if (omittedCounts[shard] != NOT_FILTERED) {
        omissions.add(new FilteredPush.Omission(shard, versions[shard], omittedCounts[shard]));
      }
    }
    return omissions.isEmpty()
        ? null
        : new FilteredPush(push.withFrames(List.of(frame)), bootId, omissions);
  }
}
