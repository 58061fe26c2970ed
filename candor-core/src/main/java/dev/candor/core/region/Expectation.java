package dev.candor.core.region;

import java.util.concurrent.TimeUnit;

/** What a caller needs from an edge, which sets the timeouts of its {@link Verdict}. */
enum Expectation {
  /** Answers within half a lease, where another route may be faster. Only here lateness counts. */
  TIMELY_ANSWER(125),
  /** Answers, however late. Another route to a busy edge would only add to its load. */
  ANSWER(125),
  /** A duty that is expensive to move: that of a standby, or of a page's owner. */
  DUTY(1_000);

  /** The silence after which the edge is {@link Verdict#SUSPECT}. */
  final long silenceTimeoutNanos;

  Expectation(long silenceTimeoutMillis) {
    silenceTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(silenceTimeoutMillis);
  }
}
