package dev.candor.bench.probe;

/**
 * What HTTP reads showed of one probe at one edge. Times are microseconds after the scheduled
 * write.
 *
 * @param staleEndMicros an upper bound on when the edge stopped serving older versions, or {@link
 *     ProbeSummary#INFINITE_MICROS}. Of a spot read, when it was sent
 * @param oldValueMicros when the last read that returned the old value was sent, or {@link #NEVER}
 * @param visibleMicros when the new value first arrived, or {@link ProbeSummary#INFINITE_MICROS}
 * @param refusalCount the reads that were answered with 503; of a spot read, 1 for any failure
 * @param isEndedByRefusal whether the poll that ended the stale period was one of them
 */
record ProbeSample(
    Status status,
    int staleEndMicros,
    int oldValueMicros,
    int visibleMicros,
    int refusalCount,
    boolean isEndedByRefusal) {
  static final int NEVER = Integer.MIN_VALUE;
  static final ProbeSample NOT_CACHED =
      new ProbeSample(Status.NOT_CACHED, NEVER, NEVER, NEVER, 0, false);

  /** Whether the measurement itself worked. */
  enum Status {
    MEASURED,
    /** The key was no hit before the write. */
    NOT_CACHED,
    /** The read that decides the result waited in the load generator. */
    DELAYED
  }
}
