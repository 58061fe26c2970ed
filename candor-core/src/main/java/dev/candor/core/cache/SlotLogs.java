package dev.candor.core.cache;

import dev.candor.core.causal.CausalState;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The logs of the slots that this edge holds, within one memory limit. An edge without a log has
 * allocated no page.
 */
public final class SlotLogs {
  /** The source of the versions that came from the leader. */
  public static final int LEADER_SOURCE = 0;

  /** The same for those that it pushed. */
  public static final int PUSH_SOURCE = 1;

  /** The source of those that answered a query of this edge. */
  public static final int ANSWER_SOURCE = 2;

  /** The bytes that one step of a compaction visits, in about a millisecond. */
  private static final long COMPACTION_STEP_BYTES = 512 << 10;

  /** An append moves at most this multiple of its size, and a page, before it evicts instead. */
  private static final int MAX_MOVE_FACTOR = 8;

  private final CausalState state;
  private final PagePool pool;
  private final long capacityBytes;
  private final EvictedKeys evictedKeys;
  private final AtomicReferenceArray<@Nullable SlotLog> logsByShard;
  private final Map<SlotLog, LogCleaner> cleaners = new LinkedHashMap<>();

  /** The sums over all logs, for the limit and for other threads. */
  private volatile long usedBytes;

  private volatile long keyCount;

  SlotLogs(CausalState state, EntryCache cache) {
    this.state = state;
    pool = new PagePool(cache);
    capacityBytes = Math.min(cache.getLogCapacityBytes(), AddressIndex.MAX_SPAN_BYTES / 4);
    evictedKeys = new EvictedKeys(state.getShardCount());
    logsByShard = new AtomicReferenceArray<>(state.getShardCount());
  }

  /** Thread-safe. */
  public @Nullable SlotLog findLog(int shard) {
    return logsByShard.get(shard);
  }

  public EvictedKeys getEvictedKeys() {
    return evictedKeys;
  }

  /** Thread-safe. */
  public long getUsedBytes() {
    return usedBytes;
  }

  /** Thread-safe. */
  public long getKeyCount() {
    return keyCount;
  }

  /** Counts a read of {@code key} for the region's interest and for eviction. Thread-safe. */
  public void recordRead(int shard, String key) {
    SlotLog log = findLog(shard);
    if (log != null) {
      log.reads.recordRead(key);
    }
  }

  /**
   * Records a version, and returns the tick through which it is known to be current.
   *
   * @param source {@link #LEADER_SOURCE}, {@link #PUSH_SOURCE}, {@link #ANSWER_SOURCE}, or a
   *     negative number for the edge that sent the version
   * @param isNews whether followers must be sent the version even if the log has it
   */
  public long appendVersion(
      String key, StoredVersion fill, int source, boolean isNews, long nowNanos) {
    SlotLog log = getOrCreateLog(fill.value().version().shard());
    makeRoom(Records.estimateBytes(key, fill.value()), nowNanos);
    long startBytes = log.getUsedBytes();
    long currentThrough = log.appendVersion(key, fill, source, isNews, nowNanos);
    usedBytes = usedBytes + log.getUsedBytes() - startBytes;
    return currentThrough;
  }

  /** Visits {@code fills} of {@code shard} in order, which makes their appends cheaper. */
  public void forEachPrefetched(int shard, List<Fill> fills, Consumer<Fill> appender) {
    SlotLog log = findLog(shard);
    if (log == null) {
      fills.forEach(appender);
    } else {
      log.forEachPrefetched(fills, appender);
    }
  }

  /** Continues the compactions that are due, and returns whether another step is needed. */
  public boolean runCompactionStep(long nowNanos) {
    if (cleaners.isEmpty()) {
      return false;
    }
    long remainingBytes = COMPACTION_STEP_BYTES;
    boolean isShort = usedBytes > capacityBytes - capacityBytes / 8;
    for (LogCleaner cleaner : cleaners.values()) {
      remainingBytes -= cleaner.compactLog(isShort, remainingBytes, nowNanos);
    }
    updateSums();
    return remainingBytes <= 0;
  }

  /** Drops the versions of {@code shard}. The last log returns the memory to the cache. */
  public void dropLog(int shard) {
    SlotLog log = logsByShard.getAndSet(shard, null);
    if (log != null) {
      log.close();
      cleaners.remove(log);
      updateSums();
      if (cleaners.isEmpty()) {
        pool.freePages();
      }
    }
  }

  /** As {@link SlotLog#hasLargeVersion}. Thread-safe. */
  boolean hasLargeVersion(int shard, String key, long tick) {
    SlotLog log = findLog(shard);
    try {
      return log != null && log.hasLargeVersion(key, tick);
    } catch (IllegalStateException _) {
      // The log was dropped during the lookup.
      return false;
    }
  }

  /** As {@link SlotLog#findVersion}. Thread-safe. */
  @Nullable StoredVersion findVersion(int shard, String key, long tick) {
    SlotLog log = findLog(shard);
    try {
      return log == null ? null : log.findVersion(key, tick);
    } catch (IllegalStateException _) {
      // The log was dropped during the lookup, and the arena of its pages is closed.
      return null;
    }
  }

  void closeRecords(Delta delta) {
    SlotLog log = findLog(delta.shard());
    if (log != null) {
      log.closeRecords(delta.keyIds(), delta.toTick());
    }
  }

  void closeRecords(int shard, long toTick, int[] keyIds, int offset, int count) {
    SlotLog log = findLog(shard);
    if (log != null) {
      log.closeRecords(keyIds, offset, offset + count, toTick);
    }
  }

  private SlotLog getOrCreateLog(int shard) {
    SlotLog log = findLog(shard);
    if (log == null) {
      log = new SlotLog(shard, state.getStream(shard), pool);
      cleaners.put(log, new LogCleaner(log, capacityBytes, key -> evictedKeys.addKey(shard, key)));
      logsByShard.set(shard, log);
    }
    return log;
  }

  /** The largest log gives way. A record that exceeds the capacity is kept until the next one. */
  private void makeRoom(int byteCount, long nowNanos) {
    while (usedBytes + byteCount > capacityBytes) {
      Map.Entry<SlotLog, LogCleaner> largest = null;
      for (Map.Entry<SlotLog, LogCleaner> entry : cleaners.entrySet()) {
        long largestBytes = largest == null ? 0 : largest.getKey().getRecordBytes();
        largest = entry.getKey().getRecordBytes() > largestBytes ? entry : largest;
      }
      if (largest == null) {
        return;
      }
      largest
          .getValue()
          .freeBytes(
              usedBytes + byteCount - capacityBytes,
              (long) MAX_MOVE_FACTOR * byteCount + PagePool.PAGE_BYTES,
              nowNanos);
      updateSums();
    }
  }

  private void updateSums() {
    long byteSum = 0;
    long keySum = 0;
    for (SlotLog log : cleaners.keySet()) {
      byteSum += log.getUsedBytes();
      keySum += log.getKeyCount();
    }
    usedBytes = byteSum;
    keyCount = keySum;
  }
}
