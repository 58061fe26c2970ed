package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.FilterUpdate;
import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.IdFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link IdFilter}s that one subscriber has sent. Arrays are indexed by shard. */
final class SubscriberFilters {
  /** With fewer IDs in large rows, about 2 kB, a push is not worth a copy for each subscriber. */
  static final int MIN_ID_COUNT = 1_024;

  private final long bootId;
  private final long[] versions;
  private final int[] @Nullable [] keyIdsByShard;

  SubscriberFilters(long bootId, int shardCount) {
    this.bootId = bootId;
    versions = new long[shardCount];
    keyIdsByShard = new int[shardCount][];
  }

  static boolean isWorthFiltering(Push push) {
    long idCount = 0;
    for (DeltaFrame frame : push.frames()) {
      idCount += frame.getLargeIdCount();
    }
    return idCount >= MIN_ID_COUNT;
  }

  void applyUpdate(FilterUpdate update) {
    for (FilterUpdate.Change change : update.changes()) {
      IdFilter filter = change.filter();
      if (change.shard() < versions.length) {
        versions[change.shard()] = filter.version();
        keyIdsByShard[change.shard()] = filter.isPresent() ? filter.keyIds().toArray() : null;
      }
    }
  }

  /** Returns {@code push} without the IDs that the filters exclude, or null to send it whole. */
  @Nullable FilteredPush filterPush(Push push, Flush flush) {
    if (!isWorthFiltering(push)) {
      return null;
    }
    long[] omittedCounts = new long[versions.length];
    List<DeltaFrame> frames = new ArrayList<>(push.frames().size());
    for (DeltaFrame frame : push.frames()) {
      frames.add(
          frame.getLargeIdCount() == 0
              ? frame
              : flush.getFrameFilter(frame).filterRows(keyIdsByShard, omittedCounts));
    }
    List<FilteredPush.Omission> omissions = new ArrayList<>();
    for (int shard = 0; shard < versions.length; shard++) {
      if (omittedCounts[shard] > 0) {
        omissions.add(new FilteredPush.Omission(shard, versions[shard], omittedCounts[shard]));
      }
    }
    return omissions.isEmpty()
        ? null
        : new FilteredPush(push.withFrames(frames), bootId, omissions);
  }
}
