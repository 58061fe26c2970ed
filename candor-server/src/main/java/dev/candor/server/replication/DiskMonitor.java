package dev.candor.server.replication;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.ForwardingSnapshot;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a replica waits for its disk: to sync the log, to apply it, or to read the store as
 * the leader. One thread polls; any thread may read.
 */
final class DiskMonitor {
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A log index that follows another. */
  private static final class Progress {
    private long lastIndex = Long.MIN_VALUE;
    private long progressNanos;

    boolean pollBlocked(long index, long targetIndex, long nowNanos) {
      if (index != lastIndex || index >= targetIndex) {
        lastIndex = index;
        progressNanos = nowNanos;
      }
      return nowNanos - progressNanos > MAX_WAIT_NANOS;
    }
  }

  /** The last index of the log that has reached each stage. */
  record LogIndexes(long appended, long synced, long committed, long applied) {}

  private final Progress syncProgress = new Progress();
  private final Progress applyProgress = new Progress();

  /** For each running read, the time of the poll before its last progress. */
  private final Set<AtomicLong> runningReads = ConcurrentHashMap.newKeySet();

  private volatile long pollNanos;

  boolean pollBlocked(LogIndexes indexes, long nowNanos) {
    pollNanos = nowNanos;
    boolean isSyncBlocked = syncProgress.pollBlocked(indexes.synced, indexes.appended, nowNanos);
    boolean isApplyBlocked =
        applyProgress.pollBlocked(indexes.applied, indexes.committed, nowNanos);
    return isSyncBlocked
        || isApplyBlocked
        || runningReads.stream().anyMatch(read -> nowNanos - read.get() > MAX_WAIT_NANOS);
  }

  StoreSnapshot monitorReads(StoreSnapshot snapshot) {
    return new ForwardingSnapshot(snapshot) {
      @Override
      public byte @Nullable [] get(byte[] key) {
        AtomicLong read = startRead();
        try {
          return snapshot.get(key);
        } finally {
          runningReads.remove(read);
        }
      }

      @Override
      public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
        AtomicLong read = startRead();
        try {
          snapshot.scanWhile(
              fromKey,
              toKey,
              (key, value) -> {
                read.lazySet(pollNanos);
                return visitor.test(key, value);
              });
        } finally {
          runningReads.remove(read);
        }
      }
    };
  }

  private AtomicLong startRead() {
    AtomicLong read = new AtomicLong(pollNanos);
    runningReads.add(read);
    return read;
  }
}
