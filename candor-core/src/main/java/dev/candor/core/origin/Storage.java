package dev.candor.core.origin;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store and the threads that may block on it. Every method is called on the
 * mesh thread and returns at once. Every callback runs later on the mesh thread, followed by a
 * poll.
 */
public interface Storage {
  /** Separate queues, so that a long scan never delays a fill. */
  enum ReadKind {
    LOOKUP,
    SCAN
  }

  /**
   * Applies {@code builder} to the result of all earlier commits, and stores its mutations
   * atomically. A commit does not fail: the store retries it until it is durable, or until this
   * replica stops leading.
   *
   * @param onDurable receives a snapshot that ends with this commit, and must close it
   */
  void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable);

  /**
   * Like {@link #commit}, but runs {@code onRejected} instead of retrying if the disk has refused
   * the mutations in such a way that they cannot appear after a crash. {@code builder} must not
   * read the change index.
   */
  default void tryCommit(
      Function<StoreView, Mutations> builder,
      Consumer<StoreSnapshot> onDurable,
      Runnable onRejected) {
    commit(builder, onDurable);
  }

  /**
   * Durably raises {@link StoreView#getReservedTick} to {@code tick}, although the disk refuses
   * commits. The callback receives whether that succeeded.
   */
  default void reserveTicks(long tick, Consumer<Boolean> callback) {
    callback.accept(false);
  }

  /**
   * Returns whether the disk refused the last attempt of a commit, while no other replica can take
   * over. Later commits then wait for as long as the fault lasts.
   */
  default boolean hasFailed() {
    return false;
  }

  /**
   * Returns whether the store's background work is behind its commits. Batches must then wait, or
   * else every commit will.
   */
  default boolean isBacklogged() {
    return false;
  }

  /**
   * Repeats {@code step} on the thread that builds commits, with the result of all earlier ones,
   * until it returns false. A commit waits for one step at most. A store may omit any step.
   */
  default void runBetweenCommits(Predicate<StoreView> step) {}

  /** Hands over an index of the store's keys, if this replica kept one as a follower. */
  default @Nullable KeyIndex takeKeyIndex() {
    return null;
  }

  /** Runs {@code task}, which reads snapshots. The callback receives null if the disk failed. */
  <T> void read(ReadKind kind, Supplier<T> task, Consumer<@Nullable T> callback);
}
