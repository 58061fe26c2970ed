package dev.candor.core.region;

import java.util.concurrent.TimeUnit;

/** What a caller needs from an edge, which sets how silence and lateness enter its verdict. */
enum Expectation {
  /** Answers within half a lease, from an edge whose lateness no backlog explains. */
  TIMELY_PATH(125, Verdict.FAILED),
  /** Answers within half a lease, where another route may be faster. */
  TIMELY_ANSWER(125, Verdict.SUSPECT),
  /** Answers, however late. Another route to a busy edge would only add to its load. */
  ANSWER(125, Verdict.HEALTHY),
  /** A duty that is expensive to move: that of a standby, or of a page's owner. */
  DUTY(1_000, Verdict.HEALTHY);

  /** The silence after which the edge is {@link Verdict#SUSPECT}. */
  final long silenceTimeoutNanos;

  /** The most severe verdict that late answers can cause. */
  final Verdict maxLatenessVerdict;

  Expectation(long silenceTimeoutMillis, Verdict maxLatenessVerdict) {
    silenceTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(silenceTimeoutMillis);
    this.maxLatenessVerdict = maxLatenessVerdict;
  }
}
