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

  /** A replaced entry also expires after this many more {@link StoreSnapshot#getWrittenBytes}. */
  static final long MAX_RETAINED_BYTES = 128 << 20;

  /** The state of the store at the end of {@link #tick}, and until the next entry's tick. */
  static final class Entry {
    final long tick;
    final StoreSnapshot snapshot;
    private volatile @Nullable WithheldKeys withheldKeys;
    private volatile @Nullable CollectionCatalog collectionCatalog;
    private volatile @Nullable SubtreePurges subtreePurges;
    private long expiryNanos = Long.MAX_VALUE;

    private long expiryBytes = Long.MAX_VALUE;
    private long index;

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

  /** Consecutive entries, and the number of running reads that use them. */
  private static final class Pin {
    final List<Entry> entries;
    int readCount;

    Pin(List<Entry> entries) {
      this.entries = entries;
    }
  }

  private final Storage storage;

  /** The unexpired entries. The last one never expires. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The expired entries that a read may still use. */
  private final List<Entry> expiredEntries = new ArrayList<>();

  /** The pins of running reads. A long read keeps no entry that was added after its start. */
  private final List<Pin> pins = new ArrayList<>();

  /** Has {@link #entries}, or is null after they have changed. */
  private @Nullable Pin currentPin;

  private long addedCount;
  private boolean isClosed;

  SnapshotHistory(Storage storage) {
    this.storage = storage;
  }

  void add(long tick, StoreSnapshot snapshot, long nowNanos) {
    if (!entries.isEmpty()) {
      entries.getLast().expiryNanos = nowNanos + RETENTION_NANOS;
      entries.getLast().expiryBytes = snapshot.getWrittenBytes() + MAX_RETAINED_BYTES;
    }
    entries.add(new Entry(tick, snapshot));
    entries.getLast().index = addedCount++;
    currentPin = null;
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
    expireEntries(nowNanos);
    if (currentPin == null) {
      currentPin = new Pin(new ArrayList<>(entries));
    }
    Pin pin = currentPin;
    if (pin.readCount++ == 0) {
      pins.add(pin);
    }
    storage.<T>read(
        kind,
        () -> task.apply(pin.entries),
        result -> {
          if (--pin.readCount == 0) {
            pins.remove(pin);
          }
          if (isClosed) {
            close();
          }
          callback.accept(result);
        });
  }

  void releaseExpired(long nowNanos) {
    expireEntries(nowNanos);
    expiredEntries.removeIf(this::closeIfUnused);
  }

  /** Releases each snapshot as soon as no read uses it. */
  void close() {
    isClosed = true;
    expiredEntries.addAll(entries);
    entries.clear();
    currentPin = null;
    expiredEntries.removeIf(this::closeIfUnused);
  }

  private void expireEntries(long nowNanos) {
    while (!entries.isEmpty()
        && (entries.getFirst().expiryNanos < nowNanos
            || entries.getFirst().expiryBytes < entries.getLast().snapshot.getWrittenBytes())) {
      expiredEntries.add(entries.removeFirst());
      currentPin = null;
    }
  }

  private boolean closeIfUnused(Entry entry) {
    for (Pin pin : pins) {
      if (pin.entries.getFirst().index <= entry.index
          && entry.index <= pin.entries.getLast().index) {
        return false;
      }
    }
    entry.snapshot.close();
    return true;
  }
}
