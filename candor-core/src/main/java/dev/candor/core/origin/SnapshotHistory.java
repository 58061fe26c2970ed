package dev.candor.core.origin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The store snapshots of the last few seconds, one for each commit with writes. Reads use them
 * instead of the live store, so they see only sealed ticks, and old versions cost a write nothing.
 */
final class SnapshotHistory {
  static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The state of the store at the end of {@link #tick}, and until the next entry's tick. */
  static final class Entry {
    final long tick;
    final StoreSnapshot snapshot;
    private volatile @Nullable WithheldKeys withheldKeys;
    private volatile @Nullable CollectionCatalog collectionCatalog;
    private volatile @Nullable SubtreePurges subtreePurges;
    private long expiryNanos = Long.MAX_VALUE;

    /** The running reads that may use this entry and later ones. */
    private int readCount;

    Entry(long tick, StoreSnapshot snapshot) {
      this.tick = tick;
      this.snapshot = snapshot;
    }

    /** Reads the store at the first call. Thread-safe. */
    WithheldKeys getWithheldKeys() {
      WithheldKeys loaded = withheldKeys;
      if (loaded == null) {
        loaded = WithheldKeys.load(snapshot);
        withheldKeys = loaded;
      }
      return loaded;
    }

    /** Reads the store at the first call. Thread-safe. */
    SubtreePurges getSubtreePurges() {
      SubtreePurges loaded = subtreePurges;
      if (loaded == null) {
        loaded = SubtreePurges.load(snapshot);
        subtreePurges = loaded;
      }
      return loaded;
    }

    /** Reads the store at the first call. Thread-safe. */
    CollectionCatalog getCollectionCatalog() {
      CollectionCatalog loaded = collectionCatalog;
      if (loaded == null) {
        loaded = CollectionCatalog.load(snapshot);
        collectionCatalog = loaded;
      }
      return loaded;
    }
  }

  private final Storage storage;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private @Nullable List<Entry> immutableCopy;
  private boolean isClosed;

  SnapshotHistory(Storage storage) {
    this.storage = storage;
  }

  void add(long tick, StoreSnapshot snapshot, long nowNanos) {
    if (!entries.isEmpty()) {
      entries.getLast().expiryNanos = nowNanos + RETENTION_NANOS;
    }
    entries.add(new Entry(tick, snapshot));
    immutableCopy = null;
  }

  /**
   * Succeeds the last entry with a later {@code snapshot} of the same keys. An idle shard would
   * otherwise hold one snapshot forever, and with it the files' copies of deleted values.
   */
  void renewLast(StoreSnapshot snapshot, long nowNanos) {
    add(entries.getLast().tick, snapshot, nowNanos);
  }

  /** Runs {@code task} off the mesh thread on the unexpired entries, oldest first. */
  <T> void read(
      Storage.ReadKind kind,
      Function<List<Entry>, T> task,
      Consumer<@Nullable T> callback,
      long nowNanos) {
    if (immutableCopy == null || immutableCopy.getFirst().expiryNanos < nowNanos) {
      List<Entry> copy = new ArrayList<>(entries);
      int firstIndex = 0;
      while (copy.get(firstIndex).expiryNanos < nowNanos) {
        firstIndex++;
      }
      immutableCopy = copy.subList(firstIndex, copy.size());
    }
    List<Entry> pinned = immutableCopy;
    pinned.getFirst().readCount++;
    storage.<T>read(
        kind,
        () -> task.apply(pinned),
        result -> {
          pinned.getFirst().readCount--;
          if (isClosed) {
            close();
          }
          callback.accept(result);
        });
  }

  void releaseExpired(long nowNanos) {
    while (!entries.isEmpty()
        && entries.getFirst().readCount == 0
        && (isClosed || entries.getFirst().expiryNanos < nowNanos)) {
      entries.removeFirst().snapshot.close();
      immutableCopy = null;
    }
  }

  /** Releases each snapshot as soon as no read uses it. */
  void close() {
    isClosed = true;
    releaseExpired(Long.MAX_VALUE);
  }
}
