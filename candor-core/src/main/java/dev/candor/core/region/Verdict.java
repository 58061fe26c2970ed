package dev.candor.core.region;

/**
 * What the {@link FailureDetector} concludes about an edge, in the order of severity. No verdict
 * changes a slot's owner, which only the leader's grant does.
 */
enum Verdict {
  HEALTHY,
  /** Queries take another route. The edge's values are not fetched again. */
  SUSPECT,
  /** The edge counts as crashed or cut off, so its values may be fetched again. */
  FAILED
}
