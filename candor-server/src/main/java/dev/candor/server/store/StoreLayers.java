package dev.candor.server.store;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a read sees: the active {@link WriteBuffer}, over the frozen one that is being flushed, over
 * a snapshot of the database. The database changes only by a flush, so opening a snapshot makes no
 * native call. A layer is freed once no open snapshot has it. Thread-safe.
 */
final class StoreLayers implements AutoCloseable {
  /** {@code earlierBytes} is the size of all buffers before {@code active}. */
  private record Generation(
      WriteBuffer active,
      @Nullable WriteBuffer frozen,
      StoreSnapshot base,
      long earlierBytes,
      AtomicInteger snapshotCount) {
    Generation(
        WriteBuffer active, @Nullable WriteBuffer frozen, StoreSnapshot base, long earlierBytes) {
      this(active, frozen, base, earlierBytes, new AtomicInteger());
    }

    List<WriteBuffer> listBuffers() {
      return frozen == null ? List.of(active) : List.of(active, frozen);
    }
  }

  private final RocksDatabase database;
  private final List<Generation> retired = new ArrayList<>();
  private volatile Generation current;

  StoreLayers(RocksDatabase database, WriteBuffer active) {
    this.database = database;
    current = new Generation(active, null, database.openSnapshot(), 0);
  }

  WriteBuffer getActive() {
    return current.active;
  }

  @Nullable WriteBuffer getFrozen() {
    return current.frozen;
  }

  /** Returns the size of the buffers that the database lacks. */
  long getUnflushedBytes() {
    Generation generation = current;
    WriteBuffer frozen = generation.frozen;
    return generation.active.getByteCount() + (frozen == null ? 0 : frozen.getByteCount());
  }

  /** Begins a new active buffer. No buffer may be frozen, and no commit may be appending. */
  void freezeActive() {
    WriteBuffer frozen = current.active;
    replaceCurrent(
        new Generation(
            new WriteBuffer(frozen.getKeyCount()),
            frozen,
            current.base,
            current.earlierBytes + frozen.getByteCount()));
  }

  /** Reads the frozen buffer's keys from the database, which has ingested them. */
  void dropFrozen() {
    replaceCurrent(
        new Generation(current.active, null, database.openSnapshot(), current.earlierBytes));
  }

  synchronized StoreSnapshot openSnapshot() {
    current.snapshotCount.incrementAndGet();
    return new Snapshot(current);
  }

  /** Frees the layers of closed snapshots. Returns false if one from before a flush is open. */
  boolean freeUnused() {
    Set<WriteBuffer> buffers = new HashSet<>();
    Set<StoreSnapshot> bases = new HashSet<>();
    boolean isComplete;
    synchronized (this) {
      for (Generation generation : List.copyOf(retired)) {
        if (generation.snapshotCount.get() == 0) {
          retired.remove(generation);
          buffers.addAll(generation.listBuffers());
          bases.add(generation.base);
        }
      }
      for (Generation generation : listGenerations()) {
        generation.listBuffers().forEach(buffers::remove);
        bases.remove(generation.base);
      }
      isComplete = retired.isEmpty();
    }
    buffers.forEach(WriteBuffer::close);
    bases.forEach(StoreSnapshot::close);
    return isComplete;
  }

  /** Frees every buffer. The database must be closed, so that no read is running or can begin. */
  @Override
  public synchronized void close() {
    listGenerations().stream()
        .flatMap(generation -> generation.listBuffers().stream())
        .distinct()
        .forEach(WriteBuffer::close);
    retired.clear();
  }

  private List<Generation> listGenerations() {
    List<Generation> generations = new ArrayList<>(retired);
    generations.add(current);
    return generations;
  }

  private synchronized void replaceCurrent(Generation next) {
    retired.add(current);
    current = next;
  }

  private final class Snapshot implements StoreSnapshot {
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicInteger snapshotCount;
    private final StoreView view;
    private final long writtenBytes;

    Snapshot(Generation generation) {
      snapshotCount = generation.snapshotCount;
      writtenBytes = generation.earlierBytes + generation.active.getByteCount();
      WriteBuffer frozen = generation.frozen;
      view =
          new BufferView(
              generation.active,
              generation.active.getVisibleCount(),
              frozen == null
                  ? generation.base
                  : new BufferView(frozen, frozen.getVisibleCount(), generation.base));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return database.<byte @Nullable []>runWhileOpen(() -> getView().get(key));
    }

    @Override
    public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      database.runWhileOpen(
          () -> {
            getView().scanWhile(fromKey, toKey, visitor);
            return true;
          });
    }

    @Override
    public long getWrittenBytes() {
      return writtenBytes;
    }

    @Override
    public void close() {
      if (isClosed.compareAndSet(false, true)) {
        snapshotCount.decrementAndGet();
      }
    }

    private StoreView getView() {
      if (isClosed.get()) {
        throw new IllegalStateException("the snapshot is closed");
      }
      return view;
    }
  }
}
