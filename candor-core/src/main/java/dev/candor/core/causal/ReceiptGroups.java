package dev.candor.core.causal;

import dev.candor.core.delta.KeySet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index of one shard's receipts, which bounds the cost of looking up an old version
 * (journal/bugs/slot-copy-blocks-misses.md). A lookup starts at the oldest group that matters,
 * because a version that was copied as invalid has changed right after its tick. A group that is
 * searched often merges its IDs, and then costs one probe.
 */
final class ReceiptGroups {
  private static final int RECEIPTS_PER_GROUP = 16;

  /** Merging this many IDs takes about as long as one search of a group's receipts. */
  private static final int MERGED_IDS_PER_SEARCH = 64;

  /** The receipts after the previous group, through the one at {@code lastAddress}. */
  private static final class Group {
    final long lastAddress;
    final long lastTick;
    long remainingSearchCount;
    @Nullable KeySet mergedIds;

    Group(long lastAddress, long lastTick, long idCount) {
      this.lastAddress = lastAddress;
      this.lastTick = lastTick;
      remainingSearchCount = RECEIPTS_PER_GROUP + idCount / MERGED_IDS_PER_SEARCH;
    }
  }

  private final RecentDeltas.Logs logs;

  /**
   * In the order of their ticks. The first stands for all earlier receipts, which its merged IDs
   * lack.
   */
  private final List<Group> groups = new ArrayList<>();

  // The receipts after the last group, and their IDs.
  private int ungroupedCount;
  private long ungroupedIdCount;

  /** Creates the index of a shard whose last receipt is at {@code lastAddress}. */
  ReceiptGroups(RecentDeltas.Logs logs, long lastAddress, long lastTick) {
    this.logs = logs;
    groups.add(new Group(lastAddress, lastTick, 0));
  }

  /** Returns the tick through which the receipts are grouped. */
  long getLastTick() {
    return groups.getLast().lastTick;
  }

  /** Counts the receipt that follows the one at {@code previousAddress}. */
  void addReceipt(long previousAddress, long previousTick, int idCount) {
    if (ungroupedCount == RECEIPTS_PER_GROUP) {
      groups.add(new Group(previousAddress, previousTick, ungroupedIdCount));
      ungroupedCount = 0;
      ungroupedIdCount = 0;
      while (groups.size() > 1 && logs.findReceipt(groups.get(1).lastAddress) == null) {
        groups.removeFirst();
      }
    }
    ungroupedCount++;
    ungroupedIdCount += idCount;
  }

  /** Returns false only if no grouped receipt after {@code tick} names {@code keyId}. */
  boolean mayContain(int keyId, long tick) {
    return findChangedIndex(keyId, tick) >= 0;
  }

  /** As {@link RecentDeltas.Logs#findUnchangedThrough}, for the grouped receipts. */
  long findUnchangedThrough(int keyId, long tick) {
    int index = findChangedIndex(keyId, tick);
    if (index < 0) {
      return getLastTick();
    }
    Group group = groups.get(index);
    long fromTick = index == 0 ? tick : Math.max(tick, groups.get(index - 1).lastTick - 1);
    return logs.findUnchangedThrough(group.lastAddress, group.lastTick, keyId, fromTick);
  }

  /** Returns the first group that may name {@code keyId} after {@code tick}, or -1. */
  private int findChangedIndex(int keyId, long tick) {
    for (int index = 0; index < groups.size(); index++) {
      Group group = groups.get(index);
      if (group.lastTick <= tick) {
        continue;
      }
      if (index == 0
          ? logs.mayContain(group.lastAddress, group.lastTick, keyId, tick)
          : mayContain(groups.get(index - 1), group, keyId, tick)) {
        return index;
      }
    }
    return -1;
  }

  private boolean mayContain(Group previous, Group group, int keyId, long tick) {
    if (group.remainingSearchCount-- == 0) {
      group.mergedIds = mergeIds(previous.lastAddress, group.lastAddress);
    }
    // A receipt can repeat the tick of the one before.
    long fromTick = Math.max(tick, previous.lastTick - 1);
    return (group.mergedIds == null || group.mergedIds.contains(keyId))
        && logs.mayContain(group.lastAddress, group.lastTick, keyId, fromTick);
  }

  /** Returns null if one of the receipts has expired. */
  private @Nullable KeySet mergeIds(long previousAddress, long lastAddress) {
    List<KeySet> keySets = new ArrayList<>();
    for (long address = lastAddress; address != previousAddress; ) {
      ReceiptLog.Receipt receipt = logs.findReceipt(address);
      if (receipt == null) {
        return null;
      }
      keySets.add(receipt.getKeySet());
      address = receipt.getPreviousAddress();
    }
    return KeySet.union(keySets);
  }
}
