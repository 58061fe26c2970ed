package dev.candor.core.fill;

/** Why an origin sends a fill. Each reason after {@link #INVALIDATED} marks a repeated one. */
public enum FillReason {
  /** The owner has no record of the key, and has lost none. */
  FIRST_READ,
  /** A delta named the key, or its shared absent-key ID, or was merged over it. */
  INVALIDATED,

  /** The owner's cache may have evicted the key. */
  EVICTED,
  /** Set by the origin: an owner that crashed or is unreachable was sent this version. */
  OWNER_CHANGED,
  /** A first read got no answer: its log was lost with the leader. */
  RETRY;

  public boolean isRepeat() {
    return compareTo(INVALIDATED) > 0;
  }
}
