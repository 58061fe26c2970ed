package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;

/** Makes the commits of one leadership durable. Only the commit thread calls it. */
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

  /**
   * Blocks until {@code mutations} are durable and readable.
   *
   * @return false if the leadership has ended; the outcome is then unknown
   */
  boolean append(Mutations mutations) throws InterruptedException;

  /** Like {@link #append}, but may throw a {@link RejectedException} instead of retrying. */
  default boolean tryAppend(Mutations mutations) throws InterruptedException {
    return append(mutations);
  }
}
