package dev.candor.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the UDP packets of one link pass. Thread-safe.
 *
 * <p>Unanswered pings only make the path suspect: the peer may be paused, or the network congested.
 * {@link PathChecks} then sends pings on UDP and TCP at the same instants, which either cause would
 * affect alike. UDP counts as blocked if only those on TCP are answered, without a retransmission.
 */
final class PathProbe {
  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int SUSPECT_PING_COUNT = 3;
  private static final int BLOCKED_ROUND_COUNT = 4;

  private boolean isAwaitingAnswer;
  private long nextPingNanos;
  private int unansweredCount;
  private boolean isCheckDue;

  /** The rounds of the check in which only TCP was answered. */
  private int tcpOnlyRoundCount;

  /** Records a send, and returns whether a ping is due. */
  synchronized boolean recordSend(long nowNanos) {
    boolean isDue = isAwaitingAnswer && nowNanos - nextPingNanos >= 0;
    if (isDue || !isAwaitingAnswer) {
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
    }
    isAwaitingAnswer = true;
    unansweredCount += isDue && !isSuspect() ? 1 : 0;
    isCheckDue |= isDue && isSuspect() && !isBlocked();
    return isDue;
  }

  /** Records a pong or a message. A ping does not count: its sender receives nothing. */
  synchronized void recordAnswer() {
    isAwaitingAnswer = false;
    unansweredCount = 0;
    isCheckDue = false;
    tcpOnlyRoundCount = 0;
  }

  synchronized boolean isSuspect() {
    return unansweredCount >= SUSPECT_PING_COUNT;
  }

  synchronized boolean isBlocked() {
    return tcpOnlyRoundCount >= BLOCKED_ROUND_COUNT;
  }

  /** Returns whether the suspect path has been used since the last check began. */
  synchronized boolean isCheckDue() {
    return isCheckDue;
  }

  synchronized void startCheck() {
    isCheckDue = false;
    tcpOnlyRoundCount = 0;
  }

  /** Records the answer on TCP to a round of the check, and returns whether another is needed. */
  synchronized boolean recordTcpAnswer(boolean hasRetransmitted) {
    if (!isSuspect() || hasRetransmitted) {
      return false;
    }
    tcpOnlyRoundCount++;
    isCheckDue = false;
    return !isBlocked();
  }
}
