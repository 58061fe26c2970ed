package dev.candor.core.origin;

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

  /**
   * Returns whether the source's clock is close enough to order its commits among other shards'.
   */
  default boolean isClockTrusted() {
    return true;
  }
}
