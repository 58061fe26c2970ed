package dev.candor.core.origin;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Storage whose commits and reads complete when the test says so. */
final class ManualStorage implements Storage {
  final MemoryStore store;
  boolean isFull;
  boolean canReserveTicks;
  boolean isBacklogged;

  /** Commits are built, but stay pending, because their sync fails. */
  boolean isSyncFailing;

  private final Queue<Runnable> commits = new ArrayDeque<>();
  private final Queue<Runnable> reads = new ArrayDeque<>();

  ManualStorage(MemoryStore store) {
    this.store = store;
  }

  @Override
  public void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
    commits.add(
        () -> {
          store.apply(builder.apply(store.openSnapshot()));
          onDurable.accept(store.openSnapshot());
        });
  }

  @Override
  public void tryCommit(
      Function<StoreView, Mutations> builder,
      Consumer<StoreSnapshot> onDurable,
      Runnable onRejected) {
    if (isFull) {
      var _ = builder.apply(store.openSnapshot());
      onRejected.run();
    } else if (isSyncFailing) {
      Mutations mutations = builder.apply(store.openSnapshot());
      commit(_ -> mutations, onDurable);
    } else {
      commit(builder, onDurable);
    }
  }

  @Override
  public void reserveTicks(long tick, Consumer<Boolean> callback) {
    if (canReserveTicks) {
      ShardMetadata metadata = ShardMetadata.load(store.openSnapshot());
      metadata.ceilingTick = Math.max(metadata.ceilingTick, tick);
      Mutations mutations = new Mutations();
      metadata.save(mutations);
      store.apply(mutations);
    }
    callback.accept(canReserveTicks);
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public boolean hasFailed() {
    return isFull || isSyncFailing;
  }

  @Override
  public <T> void read(ReadKind kind, Supplier<T> task, Consumer<T> callback) {
    reads.add(() -> callback.accept(task.get()));
  }

  void completeCommits() {
    while (!hasFailed() && !commits.isEmpty()) {
      commits.remove().run();
    }
  }

  void completeReads() {
    while (!reads.isEmpty()) {
      reads.remove().run();
    }
  }
}
