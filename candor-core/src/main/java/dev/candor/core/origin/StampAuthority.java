package dev.candor.core.origin;

import dev.candor.core.delta.ClockOffset;

/** Proves that no other process has acknowledged a write that this origin has not sealed. */
public interface StampAuthority {
  /** A single copy is the only process that acknowledges writes. */
  StampAuthority SINGLE_COPY = nowNanos -> nowNanos;

  /**
   * Returns the latest instant such that every write acknowledged before it is already sealed by
   * this origin, or {@code Stamps.NONE}. Called on the mesh thread.
   */
  long getStampNanos(long nowNanos);

  /**
   * Like {@link #getStampNanos}, but ignores commits of an external source that have no version
   * yet.
   */
  default long getLeadershipStampNanos(long nowNanos) {
    return getStampNanos(nowNanos);
  }

  /** Returns whether the shard follows a database, whose writes have instants. */
  default boolean hasDatabase() {
    return false;
  }

  /** Returns an instant before which every commit of an external source is sealed, or 0. */
  default long getFenceInstant() {
    return 0;
  }

  /** Returns the offset of the source's clock from this origin's wall clock. */
  default ClockOffset getClockOffset() {
    return ClockOffset.ZERO;
  }
}
