package dev.candor.bench.summary;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * What one worker saw of one probe write at one edge. Times are microseconds after the write's
 * scheduled time.
 *
 * @param delayMicros the one-way delay from the shard to the edge
 * @param staleEndMicros an upper bound on when the edge stopped serving older versions, or {@link
 *     #UNMEASURED}
 * @param visibleMicros when the new value first arrived from the edge, or {@link #UNMEASURED}
 * @param refusalCount the polls that were answered with 503
 * @param isEndedByRefusal whether the poll that ended the stale period was one of them
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ProbeSample(
    int workerIndex,
    int probeIndex,
    int delayMicros,
    int staleEndMicros,
    int visibleMicros,
    int refusalCount,
    boolean isEndedByRefusal) {
  /** The key was not cached before the write, or its new value never arrived. */
  public static final int UNMEASURED = Integer.MAX_VALUE;

  /** Creates a sample without refusals. */
  public ProbeSample(
      int workerIndex, int probeIndex, int delayMicros, int staleEndMicros, int visibleMicros) {
    this(workerIndex, probeIndex, delayMicros, staleEndMicros, visibleMicros, 0, false);
  }
}
