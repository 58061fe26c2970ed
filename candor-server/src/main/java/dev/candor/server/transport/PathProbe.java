package dev.candor.server.transport;

import java.util.concurrent.TimeUnit;

/** Finds out whether the UDP packets of one link pass, with pings while its peer is silent. */
final class PathProbe {
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MAX_UNANSWERED_COUNT = 3;

  /** A connection to a paused or unreachable peer is closed before this many pings are sent. */
  private static final int REPORT_PING_COUNT = 10;

  private boolean isAwaitingAnswer;
  private long nextPingNanos;
  private int unansweredCount;

  /** The unanswered pings since TCP was last seen disconnected. */
  private long connectedPingCount;

  private boolean isReported;

  /** Records a send, and returns whether a ping is due. */
  synchronized boolean recordSend(long nowNanos) {
    boolean isDue = isAwaitingAnswer && nowNanos - nextPingNanos >= 0;
    if (isDue || !isAwaitingAnswer) {
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
    }
    isAwaitingAnswer = true;
    connectedPingCount += isDue && isBlocked() ? 1 : 0;
    unansweredCount += isDue && !isBlocked() ? 1 : 0;
    return isDue;
  }

  /** Records a pong or a message. A ping does not count: its sender receives nothing. */
  synchronized void recordAnswer() {
    isAwaitingAnswer = false;
    isReported = false;
    connectedPingCount = 0;
    unansweredCount = 0;
  }

  synchronized boolean isBlocked() {
    return unansweredCount > MAX_UNANSWERED_COUNT;
  }

  /** Returns whether enough pings were lost while TCP worked, and none has been answered since. */
  synchronized boolean isConfirmed() {
    return isReported;
  }

  /**
   * Returns true once when enough pings were lost while TCP worked. Elapsed time proves nothing,
   * since an idle session sends no pings.
   */
  synchronized boolean recordFallback(boolean isConnected) {
    connectedPingCount = isConnected ? connectedPingCount : 0;
    boolean isDue = !isReported && connectedPingCount >= REPORT_PING_COUNT;
    isReported |= isDue;
    return isDue;
  }
}
