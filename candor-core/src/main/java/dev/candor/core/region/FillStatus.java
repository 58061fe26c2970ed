package dev.candor.core.region;

/** The outcome of a fetch. */
public enum FillStatus {
  /** Without an entry: none arrived in time, and the read starts again at a newer tick. */
  OK,
  /** A queue limit is reached. The read is refused, not retried. */
  OVERLOADED
}
