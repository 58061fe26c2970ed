package dev.candor.server.transport;

import java.util.concurrent.TimeUnit;

/** Finds out whether the UDP packets of one session pass, with pings while its peer is silent. */
final class PathProbe {
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MAX_UNANSWERED_COUNT = 3;

  /** A connection to a paused or unreachable peer is closed sooner than this. */
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private boolean isAwaitingAnswer;
  private long nextPingNanos;
  private int unansweredCount;
  private boolean isUsingTcp;
  private long reportNanos;

  /** Records a send, and returns whether a ping is due. */
  synchronized boolean recordSend(long nowNanos) {
    boolean isDue = isAwaitingAnswer && nowNanos - nextPingNanos >= 0;
    if (isDue || !isAwaitingAnswer) {
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
    }
    isAwaitingAnswer = true;
    unansweredCount += isDue && !isBlocked() ? 1 : 0;
    return isDue;
  }

  /** Records a pong or a message. A ping does not count: its sender receives nothing. */
  synchronized void recordAnswer() {
    isAwaitingAnswer = false;
    isUsingTcp = false;
    unansweredCount = 0;
  }

  synchronized boolean isBlocked() {
    return unansweredCount > MAX_UNANSWERED_COUNT;
  }

  /** Returns true once when TCP has worked for long enough to rule out other causes. */
  synchronized boolean recordFallback(boolean isConnected, long nowNanos) {
    if (!isUsingTcp || !isConnected) {
      reportNanos = nowNanos + REPORT_DELAY_NANOS;
    }
    isUsingTcp = isConnected;
    boolean isDue = nowNanos - reportNanos >= 0;
    if (isDue) {
      reportNanos = nowNanos + Long.MAX_VALUE / 2;
    }
    return isDue;
  }
}
