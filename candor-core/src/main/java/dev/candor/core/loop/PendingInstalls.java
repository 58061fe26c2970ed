package dev.candor.core.loop;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The versions that loops have fetched, until the control thread caches them in its next step. They
 * wake no thread. A repeated read finds its version here in the meantime, and so is a hit.
 *
 * <p>A follower of the key's slot appends a version of a first read to its log, which the owner's
 * copy would do shortly, and so needs no entry for it (see {@link RepeatFilter}).
 */
final class PendingInstalls {
  private static final int INDEX_BITS = 11;

  /** Beyond this, a version answers its reads without being cached. */
  private static final int MAX_QUEUED_COUNT = 16_384;

  /** A version fits one datagram. */
  private static final int MAX_INSTALL_BYTES = 1_536;

  /** A version of the history of {@code chain}. */
  static final class Install {
    final String key;
    final EpochChain chain;
    final StoredVersion stored;
    private final boolean isRepeat;
    private final long addedNanos;
    volatile boolean isDone;

    private Install(
        String key, EpochChain chain, StoredVersion stored, boolean isRepeat, long addedNanos) {
      this.isRepeat = isRepeat;
      this.addedNanos = addedNanos;
      this.key = key;
      this.chain = chain;
      this.stored = stored;
    }
  }

  private final LoopContext context;
  private final long maxQueuedCount;
  private final Queue<Install> queue = new ConcurrentLinkedQueue<>();
  private final RepeatFilter repeats = new RepeatFilter();
  private final AtomicInteger queuedCount = new AtomicInteger();

  /** Indexed by the hash of the key. A collision costs a repeated fetch. */
  private final AtomicReferenceArray<@Nullable Install> table =
      new AtomicReferenceArray<>(1 << INDEX_BITS);

  PendingInstalls(LoopContext context) {
    this.context = context;
    long maxBytes = context.cache().getHeapSize().getReservedBytes(HeapShare.PENDING_INSTALLS);
    maxQueuedCount = Math.min(MAX_QUEUED_COUNT, maxBytes / MAX_INSTALL_BYTES);
  }

  /** Adds a version that another edge has sent. Thread-safe. */
  void addFetched(String key, EpochChain chain, StoredVersion stored, long nowNanos) {
    addInstall(key, chain, stored, repeats.recordRead(key), nowNanos);
  }

  /** Adds a version from a slot log, unless this is the first read of {@code key}. Thread-safe. */
  void addHeld(
      String key, EpochChain chain, StoredVersion stored, boolean hasEntry, long nowNanos) {
    if (hasEntry || repeats.recordRead(key)) {
      addInstall(key, chain, stored, true, nowNanos);
    }
  }

  private void addInstall(
      String key, EpochChain chain, StoredVersion stored, boolean isRepeat, long nowNanos) {
    if (queuedCount.get() < maxQueuedCount) {
      queuedCount.incrementAndGet();
      Install install = new Install(key, chain, stored, isRepeat, nowNanos);
      table.setRelease(getIndex(key), install);
      queue.add(install);
    }
  }

  /**
   * Thread-safe. Call it before a lookup in the cache, which an install enters before it leaves.
   */
  @Nullable Install find(String key) {
    Install install = table.get(getIndex(key));
    return install != null && install.key.equals(key) ? install : null;
  }

  /** Thread-safe. */
  int getQueuedCount() {
    return queuedCount.get();
  }

  /** Runs under the control lock, and returns whether anything was queued. */
  boolean installAll() {
    int count = 0;
    for (Install install; count < MAX_QUEUED_COUNT && (install = queue.poll()) != null; count++) {
      installVersion(install);
      table.compareAndSet(getIndex(install.key), install, null);
      install.isDone = true;
    }
    if (count > 0) {
      queuedCount.addAndGet(-count);
    }
    return count > 0;
  }

  /**
   * The holder's position is not recorded, so a later epoch may reuse the ticks above {@code
   * received}. The entry must not ignore their deltas.
   */
  @SuppressWarnings("ReferenceEquality")
  private void installVersion(Install install) {
    StoredVersion stored = install.stored;
    ShardStream stream = context.state().getStream(stored.value().version().shard());
    long receivedTick = stream.getReceivedTick();
    // A join invalidates nothing, so no entry may precede it, not even one of tick 0.
    if (stream.getChain() == install.chain
        && receivedTick > 0
        && stored.value().version().tick() <= receivedTick) {
      long currentThrough = Math.min(stored.currentThrough(), receivedTick);
      var capped = new StoredVersion(stored.keyId(), stored.value(), currentThrough);
      SlotLogs logs = context.store().getLogs();
      if (install.isRepeat || logs.findLog(stored.value().version().shard()) == null) {
        context.store().install(install.key, capped);
      } else {
        var _ =
            logs.appendVersion(
                install.key, capped, SlotLogs.ANSWER_SOURCE, false, install.addedNanos);
      }
    }
  }

  private static int getIndex(String key) {
    return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
  }
}
