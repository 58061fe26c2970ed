package dev.candor.checker;

import java.util.Objects;

/**
 * Declares that the run's setup rules out a cause of repeated fills, so such a repeat violates one
 * refetch.
 */
public record Exclusion(Cause cause) implements Event {
  /** The causes that clients' operations and the fault schedule cannot decide. */
  public enum Cause {
    /** Ruled out if all keys fit into each edge's cache. */
    EVICTION,
    /** Ruled out if no two keys hash to the same absent-key ID. */
    SHARED_ABSENT_ID,
    /** Ruled out if every fault is recorded, overload included. */
    LAPSED_LEASE,
    /**
     * A pause under 8 s that counts as a crash. Ruled out if a paused node's kernel keeps
     * acknowledging its TCP segments, as with SIGSTOP.
     */
    SHORT_PAUSE
  }

  public Exclusion {
    Objects.requireNonNull(cause, "cause is missing");
  }
}
