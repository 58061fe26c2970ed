package dev.candor.core.region;

import dev.candor.core.fill.Grant;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.Lane;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The evidence about one edge, and the {@link Verdict} that follows from it. All times are readings
 * of {@link FailureDetector#getRunningNanos}.
 *
 * <p>Three replies can be outstanding: any reply to a ping, any message on the fill lane, and a
 * timely reply on the fill lane. The edge is pinged while one of them is.
 */
final class PeerRecord {
  /** Below {@link Expectation#ANSWER}'s timeout, so that late replies leave no silence. */
  static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The interval while the edge answers, and only its fill lane is probed. */
  private static final long LANE_PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  static final long PAUSE_TIMEOUT_NANOS = Grant.PAUSE_TIMEOUT_NANOS;

  private static final long UNACKNOWLEDGED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The timeout for acknowledgements from an edge whose datagrams arrive. */
  static final long ONE_WAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this long without any message, an edge counts as sending nothing. */
  static final long RECEIPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LATE_SUSPECT_NANOS = Stamps.LEASE_NANOS + LANE_PING_INTERVAL_NANOS;

  /** With the timeout of the read that starts the check, this equals the pause timeout. */
  static final long LATE_FAILED_NANOS = PAUSE_TIMEOUT_NANOS - Stamps.LEASE_NANOS;

  /**
   * A narrow link drains while it is avoided, so its verdict is remembered for this long. The pings
   * that this takes end early if the budget is scarce.
   */
  private static final long PROBATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The interval while the budget is low. Two such pings fit into {@link #LATE_FAILED_NANOS}. */
  private static final long SPARSE_PING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final Consumer<RegionMessage.Ping> output;
  private final PingBudget budget;

  /** The send time of the first unanswered ping. */
  private long unansweredSinceNanos = NOT_WAITING;

  /** The start of the wait for a message on the fill lane. */
  private long fillSilentSinceNanos = NOT_WAITING;

  /** The send time of the last timely ping on the fill lane, or else the start of the check. */
  private long lateSinceNanos = NOT_WAITING;

  /** The first of the latest replies that each took over half a lease. */
  private long slowRepliesSinceNanos = NOT_WAITING;

  /** When a caller last waited for a reply. */
  private long neededNanos = Stamps.NONE;

  /** When a caller last asked for the verdict. */
  private long consultedNanos = Stamps.NONE;

  /** When any message last arrived. */
  private long receiptNanos = Stamps.NONE;

  /** When the edge last answered a query or a ping, however late. */
  private long answerNanos = Stamps.NONE;

  /** When its kernel was last seen to acknowledge. */
  private long acknowledgedNanos = Stamps.NONE;

  /** The send time of the last ping that ended a silence. */
  private long echoNanos = Stamps.NONE;

  private long echoRoundTripNanos;

  /** The send time and the round trip of the last answered ping on the fill lane. */
  private long fillEchoNanos = Stamps.NONE;

  private long fillRoundTripNanos;
  private long datagramPingNanos = Stamps.NONE;
  private long tcpPingNanos = Stamps.NONE;

  /** When lateness last made the edge at least suspect, and when it last made it failed. */
  private long lateSuspectNanos = Stamps.NONE;

  private long lateFailedNanos = Stamps.NONE;

  /** Whether another run answers at the edge's address. */
  private boolean isReplaced;

  private boolean isTcpAllowed;

  PeerRecord(Consumer<RegionMessage.Ping> output, PingBudget budget) {
    this.output = output;
    this.budget = budget;
  }

  boolean isTcpAllowed() {
    return isTcpAllowed;
  }

  void allowTcp() {
    budget.spend(isTcpAllowed ? 0 : PingBudget.DIAL_PING_COUNT);
    isTcpAllowed = true;
  }

  /** Starts to wait for a reply. The first ping is a datagram, because TCP may cost a handshake. */
  void awaitReply(long nowNanos) {
    neededNanos = nowNanos;
    if (!isUnanswered() && nowNanos - datagramPingNanos >= PING_INTERVAL_NANOS) {
      unansweredSinceNanos = nowNanos;
      sendPing(false, nowNanos);
    }
  }

  void awaitFillMessage(long nowNanos) {
    allowTcp();
    fillSilentSinceNanos = Math.min(fillSilentSinceNanos, nowNanos);
  }

  void awaitTimelyReply(long nowNanos) {
    allowTcp();
    lateSinceNanos = Math.min(lateSinceNanos, nowNanos);
  }

  void recordMessage(Lane lane, long nowNanos) {
    receiptNanos = nowNanos;
    fillSilentSinceNanos = lane == Lane.FILL ? NOT_WAITING : fillSilentSinceNanos;
  }

  void recordAnswer(long nowNanos) {
    answerNanos = nowNanos;
  }

  void recordAcknowledgement(long nowNanos) {
    acknowledgedNanos = nowNanos;
  }

  /** Takes a reply from the edge's address, and returns whether it answers an awaited ping. */
  boolean recordReply(RegionMessage.Ping reply, boolean isSameRun, long nowNanos) {
    boolean isTimely = nowNanos - reply.sentNanos() < Grant.TIMELY_ROUND_TRIP_NANOS;
    if (reply.usesTcp() && reply.sentNanos() > fillEchoNanos) {
      fillEchoNanos = reply.sentNanos();
      fillRoundTripNanos = nowNanos - fillEchoNanos;
    }
    if (isSameRun && isTimely && reply.usesTcp()) {
      lateSinceNanos =
          nowNanos - lateSuspectNanos < PROBATION_NANOS && budget.hasReserve()
              ? Math.max(lateSinceNanos, reply.sentNanos())
              : NOT_WAITING;
    }
    if (reply.sentNanos() < unansweredSinceNanos) {
      return false;
    }
    if (nowNanos - reply.sentNanos() < PING_INTERVAL_NANOS) {
      // A prompt reply shows that its ping congested nothing.
      budget.spend(-1);
    }
    echoNanos = reply.sentNanos();
    echoRoundTripNanos = nowNanos - echoNanos;
    slowRepliesSinceNanos = isTimely ? NOT_WAITING : Math.min(slowRepliesSinceNanos, nowNanos);
    isReplaced = !isSameRun;
    unansweredSinceNanos = isSameRun ? NOT_WAITING : unansweredSinceNanos;
    return true;
  }

  /** {@code isSuspected} is the membership's opinion, which shortens the timeouts. */
  Verdict getVerdict(Expectation expectation, boolean isSuspected, long nowNanos) {
    consultedNanos = nowNanos;
    Verdict lateness = getLatenessVerdict(nowNanos);
    Verdict verdict =
        lateness.compareTo(expectation.maxLatenessVerdict) < 0
            ? lateness
            : expectation.maxLatenessVerdict;
    boolean isSilent = isSilent(expectation.silenceTimeoutNanos, isSuspected, nowNanos);
    if (verdict == Verdict.FAILED || isFillLaneBlocked() || isUnreachable(isSuspected, nowNanos)) {
      return Verdict.FAILED;
    }
    return isSilent ? Verdict.SUSPECT : verdict;
  }

  /**
   * Returns whether the edge has answered neither pings nor queries for {@code timeoutNanos}. If it
   * {@code isSuspected}, the time before the first unanswered ping counts too.
   */
  boolean isSilent(long timeoutNanos, boolean isSuspected, long nowNanos) {
    return (getSilenceNanos(nowNanos) >= timeoutNanos || (isSuspected && isUnanswered()))
        && nowNanos - answerNanos >= timeoutNanos;
  }

  /** Returns how long a ping has been unanswered. The pings continue while a caller asks. */
  long getSilenceNanos(long nowNanos) {
    neededNanos = isUnanswered() ? nowNanos : neededNanos;
    return measureWaitNanos(unansweredSinceNanos, nowNanos);
  }

  /** Returns how long the edge's kernel has not acknowledged an unanswered ping. */
  long getUnacknowledgedNanos(long nowNanos) {
    return measureWaitNanos(Math.max(unansweredSinceNanos, acknowledgedNanos), nowNanos);
  }

  /** Returns how long neither an acknowledgement nor an answer has shown that the edge receives. */
  long getUnreachedNanos(long nowNanos) {
    return Math.min(getUnacknowledgedNanos(nowNanos), nowNanos - answerNanos);
  }

  /** Returns for how long each reply has taken over half a lease. */
  long getSlowReplyNanos(long nowNanos) {
    return measureWaitNanos(slowRepliesSinceNanos, nowNanos);
  }

  /** Returns the last round trip on the fill lane, or the wait for the next reply if longer. */
  long getFillRoundTripNanos(long nowNanos) {
    long echoAgeNanos = measureWaitNanos(Math.max(lateSinceNanos, fillEchoNanos), nowNanos);
    return Math.max(fillRoundTripNanos, echoAgeNanos - LANE_PING_INTERVAL_NANOS);
  }

  long getEchoNanos() {
    return echoNanos;
  }

  long getEchoRoundTripNanos() {
    return echoRoundTripNanos;
  }

  /** Returns whether it waits for more than the reply to a recent ping. */
  boolean isOverdue(long nowNanos) {
    return measureWaitNanos(unansweredSinceNanos, nowNanos) >= PING_INTERVAL_NANOS
        || Math.min(fillSilentSinceNanos, lateSinceNanos) != NOT_WAITING;
  }

  boolean isWaiting() {
    return isUnanswered() || fillSilentSinceNanos != NOT_WAITING || lateSinceNanos != NOT_WAITING;
  }

  /** Ends the waits that no longer matter, and returns whether the record can be dropped. */
  boolean expireWaits(long nowNanos) {
    if (nowNanos - neededNanos > PAUSE_TIMEOUT_NANOS) {
      unansweredSinceNanos = NOT_WAITING;
    }
    if (measureWaitNanos(Math.max(fillSilentSinceNanos, receiptNanos), nowNanos)
        > RECEIPT_TIMEOUT_NANOS) {
      fillSilentSinceNanos = NOT_WAITING;
    }
    if (measureWaitNanos(Math.max(lateSinceNanos, receiptNanos), nowNanos) > LATE_FAILED_NANOS
        || measureWaitNanos(Math.max(lateSinceNanos, consultedNanos), nowNanos) > PROBATION_NANOS) {
      lateSinceNanos = NOT_WAITING;
      lateSuspectNanos = Stamps.NONE;
      lateFailedNanos = Stamps.NONE;
    }
    Verdict lateness = getLatenessVerdict(nowNanos);
    lateSuspectNanos = lateness != Verdict.HEALTHY ? nowNanos : lateSuspectNanos;
    lateFailedNanos = lateness == Verdict.FAILED ? nowNanos : lateFailedNanos;
    boolean isUnused = !isWaiting() && nowNanos - neededNanos > 2 * PING_INTERVAL_NANOS;
    if (isUnused && isTcpAllowed && tcpPingNanos == Stamps.NONE) {
      budget.spend(-PingBudget.DIAL_PING_COUNT);
    }
    return isUnused;
  }

  /**
   * Sends the pings that are due. One on TCP serves all three waits: it queues behind large
   * answers, and the kernel acknowledges it. A datagram shows whether only TCP is blocked. The
   * intervals grow while the edge sends nothing.
   */
  void sendPings(long nowNanos) {
    if (!isTcpAllowed) {
      repeatDatagram(nowNanos);
      return;
    }
    // The kernel repeats a ping on TCP, so one for each wait is evidence enough.
    boolean hasEvidence =
        tcpPingNanos >= getLatestStartNanos()
            && nowNanos - tcpPingNanos < SPARSE_PING_INTERVAL_NANOS;
    if (hasEvidence && !budget.hasReserve()) {
      return;
    }
    long backoffNanos =
        Math.min(
            measureWaitNanos(
                    Math.max(Math.min(unansweredSinceNanos, lateSinceNanos), receiptNanos),
                    nowNanos)
                / 4,
            RECEIPT_TIMEOUT_NANOS);
    if (measureWaitNanos(Math.max(unansweredSinceNanos, tcpPingNanos), nowNanos)
        >= Math.max(PING_INTERVAL_NANOS, backoffNanos)) {
      awaitTimelyReply(nowNanos);
      sendPing(true, nowNanos);
    } else if (Math.min(fillSilentSinceNanos, lateSinceNanos) != NOT_WAITING
        && nowNanos - tcpPingNanos >= Math.max(LANE_PING_INTERVAL_NANOS, backoffNanos)) {
      sendPing(true, nowNanos);
    }
    if (fillSilentSinceNanos != NOT_WAITING
        && nowNanos - datagramPingNanos >= Math.max(LANE_PING_INTERVAL_NANOS, backoffNanos)) {
      sendPing(false, nowNanos);
    }
  }

  /** The intervals double. A low budget is kept for the first ping of another wait. */
  private void repeatDatagram(long nowNanos) {
    long intervalNanos =
        budget.hasReserve()
            ? Math.clamp(
                datagramPingNanos - unansweredSinceNanos,
                PING_INTERVAL_NANOS,
                SPARSE_PING_INTERVAL_NANOS)
            : SPARSE_PING_INTERVAL_NANOS;
    if (isUnanswered() && nowNanos - datagramPingNanos >= intervalNanos) {
      sendPing(false, nowNanos);
    }
  }

  /** Returns when the last of the waits for a first reply began. */
  private long getLatestStartNanos() {
    return Math.max(
        isUnanswered() ? unansweredSinceNanos : Stamps.NONE,
        fillSilentSinceNanos != NOT_WAITING ? fillSilentSinceNanos : Stamps.NONE);
  }

  private void sendPing(boolean usesTcp, long nowNanos) {
    // The acknowledgements double the packets of a ping on TCP.
    budget.spend(usesTcp ? 2 : 1);
    if (usesTcp) {
      tcpPingNanos = nowNanos;
    } else {
      datagramPingNanos = nowNanos;
    }
    output.accept(new RegionMessage.Ping(nowNanos, usesTcp, false));
  }

  private boolean isUnanswered() {
    return unansweredSinceNanos != NOT_WAITING;
  }

  /**
   * An overloaded edge is reachable, however late its replies are: its messages show that it runs,
   * and its answers or its kernel's acknowledgements that it receives.
   */
  private boolean isUnreachable(boolean isSuspected, long nowNanos) {
    long noReceiptNanos = measureWaitNanos(Math.max(unansweredSinceNanos, receiptNanos), nowNanos);
    long suspectedTimeoutNanos =
        noReceiptNanos >= RECEIPT_TIMEOUT_NANOS ? RECEIPT_TIMEOUT_NANOS : ONE_WAY_TIMEOUT_NANOS;
    return isReplaced
        || noReceiptNanos >= PAUSE_TIMEOUT_NANOS
        || getUnreachedNanos(nowNanos)
            >= (isSuspected ? suspectedTimeoutNanos : UNACKNOWLEDGED_TIMEOUT_NANOS);
  }

  /** Returns whether only datagrams arrive, so that neither large values nor copies can. */
  private boolean isFillLaneBlocked() {
    return measureWaitNanos(fillSilentSinceNanos, receiptNanos) >= PAUSE_TIMEOUT_NANOS
        || measureWaitNanos(Math.max(fillSilentSinceNanos, acknowledgedNanos), receiptNanos)
            >= ONE_WAY_TIMEOUT_NANOS;
  }

  /** A miss may need the other half of the lease for the owner's round trip to the leader. */
  Verdict getLatenessVerdict(long nowNanos) {
    long lateNanos = measureWaitNanos(lateSinceNanos, nowNanos);
    if (lateNanos <= LATE_SUSPECT_NANOS) {
      return Verdict.HEALTHY;
    }
    return lateNanos > LATE_FAILED_NANOS || nowNanos - lateFailedNanos < PROBATION_NANOS
        ? Verdict.FAILED
        : Verdict.SUSPECT;
  }

  /** Returns 0 if {@code startNanos} is {@link #NOT_WAITING}. */
  private static long measureWaitNanos(long startNanos, long endNanos) {
    return startNanos < endNanos ? endNanos - startNanos : 0;
  }
}
