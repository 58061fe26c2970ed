package dev.candor.server.store;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import org.jspecify.annotations.Nullable;

/** Makes the commits of one leadership durable. Only the commit thread appends. */
public interface CommitLog {
  /** The leadership is ending or being transferred. If it continues, a new epoch must begin. */
  final class LeadershipException extends IllegalStateException {
    public LeadershipException(String message) {
      super(message);
    }
  }

  /** The disk refused a commit, and holds too little of it to recover it after a crash. */
  final class RejectedException extends IllegalStateException {
    RejectedException(Throwable cause) {
      super(cause);
    }
  }

  /** Returns a snapshot that contains every appended commit. */
  StoreSnapshot openSnapshot();

  /** Returns what the snapshots of this log return from {@code getOwnership}. */
  default KeyOwnership ownership() {
    return KeyOwnership.ALL_KEYS;
  }

  /** Hands over an index of the store's keys, if this replica kept one as a follower. */
  default @Nullable KeyIndex takeKeyIndex() {
    return null;
  }

  /**
   * Blocks until {@code mutations} are durable.
   *
   * @return false if the leadership has ended; the outcome is then unknown
   */
  boolean append(Mutations mutations) throws InterruptedException;

  /** The blocking form of {@code Storage.reserveTicks}. It runs while an append is retried. */
  default boolean reserveTicks(long tick) {
    return false;
  }

  /** See {@code Storage.hasFailed}. Does not block. */
  default boolean isFailing() {
    return false;
  }

  /** See {@code Storage.isBacklogged}. Does not block. */
  default boolean hasBacklog() {
    return false;
  }

  /** Like {@link #append}, but may throw a {@link RejectedException} instead of retrying. */
  default boolean tryAppend(Mutations mutations) throws InterruptedException {
    return append(mutations);
  }
}
