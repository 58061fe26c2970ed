package dev.candor.core.region;

import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.log.LogReceiver;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.RateController;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An edge's end of its log of one slot: it reports to the leader, and receives grants and segments.
 */
final class LeaderLink {
  /** After this long without an answer, the rest of the log counts as lost with its connection. */
  private static final long CONNECTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The logs of one edge together never back off below this. */
  private static final int MIN_EDGE_BYTES_PER_SECOND = 192 << 10;

  private static final long ANSWERED = Long.MAX_VALUE;

  private final RegionContext context;
  private final SlotState slot;
  private final LeaderRoute route;
  private final ReadInterest interest;
  private LogReceiver log = new LogReceiver(0);
  private RateController rate = new RateController();
  private @Nullable Grant grant;

  /** The grant of a new leader that has overtaken its first delta. */
  private @Nullable Grant earlyGrant;

  private long reportedEpoch;
  private long reportNanos = Stamps.NONE;
  private long activityNanos = Stamps.NONE;
  private long roundTripNanos;
  private boolean hasReportedIdle;

  /** How long after its due time the last report was sent. */
  private long reportDelayNanos;

  /** When the last answered report was sent, if its grant showed a timely owner. */
  private long timelyOwnerNanos = Stamps.NONE;

  /** When a grant last showed backlogs that can explain late pings to the owner. */
  private long backlogNanos = Stamps.NONE;

  /** The running time at which the first report since the last grant was sent. */
  private long unansweredSinceNanos = ANSWERED;

  LeaderLink(RegionContext context, SlotState slot, LeaderRoute route, ReadInterest interest) {
    this.context = context;
    this.slot = slot;
    this.route = route;
    this.interest = interest;
  }

  long getLogId() {
    return log.getLogId();
  }

  long getCursor() {
    return log.getCursor();
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean isOverloaded() {
    return grant != null && grant.isOverloaded();
  }

  /**
   * Returns what to expect of the owner. Forwarding queries to a busy owner adds load, and
   * bypassing it repeats fills, so its lateness counts only as far as the grants show that the path
   * causes it.
   */
  Expectation getOwnerExpectation(long nowNanos) {
    if (!Stamps.isFresh(timelyOwnerNanos, nowNanos)) {
      return Expectation.ANSWER;
    }
    return nowNanos - backlogNanos > PeerRecord.LATE_FAILED_NANOS
        ? Expectation.TIMELY_PATH
        : Expectation.TIMELY_ANSWER;
  }

  /** Records a use of the log, during which reports are frequent. */
  void markActive(long nowNanos) {
    activityNanos = nowNanos;
  }

  boolean isActive(long nowNanos) {
    return nowNanos - activityNanos < 4 * Report.IDLE_INTERVAL_NANOS;
  }

  /** Returns whether this deposed owner has received the rest of its log, or never will. */
  boolean isLogClosed() {
    return getSilenceNanos() > CONNECTION_TIMEOUT_NANOS
        || (grant != null
            && grant.ownership().generation() == slot.getGeneration()
            && getCursor() >= grant.log().end());
  }

  void onGrant(Peer sender, Grant received, long nowNanos) {
    if (received.bootId() != context.self().bootId() || received.log().id() < getLogId()) {
      return;
    }
    if (Stamps.isFresh(received.echoNanos(), nowNanos)) {
      route.onTimelyGrant(sender.role() == Role.ORIGIN);
    }
    if (received.log().id() > getLogId() && received.epoch() != getEpoch()) {
      earlyGrant = received;
    } else {
      applyGrant(received, nowNanos);
    }
  }

  boolean hasEarlyGrant() {
    return earlyGrant != null;
  }

  /** Applies an early grant once the stream has its epoch, and returns whether it did. */
  boolean tryApplyEarlyGrant(long nowNanos) {
    Grant received = earlyGrant;
    if (received == null || received.log().id() <= getLogId() || received.epoch() != getEpoch()) {
      return false;
    }
    earlyGrant = null;
    applyGrant(received, nowNanos);
    return true;
  }

  private void applyGrant(Grant received, long nowNanos) {
    if (received.log().id() > getLogId()) {
      log = new LogReceiver(received.log().id());
      rate = new RateController();
      slot.stream.extendRetention();
      reportNanos = Stamps.NONE;
    } else if (grant != null
        && (received.sentNanos() < grant.sentNanos()
            || received.ownership().generation() < grant.ownership().generation())) {
      return;
    }
    grant = received;
    if (received.echoNanos() != Stamps.NONE) {
      unansweredSinceNanos = ANSWERED;
      roundTripNanos = Math.clamp(nowNanos - received.echoNanos(), 0, Stamps.LEASE_NANOS);
      recordBacklogs(received, nowNanos);
      rate.recordRoundTrip(
          nowNanos - received.echoNanos(),
          estimateLocalDelayNanos(nowNanos),
          received.log().sentCount(),
          MIN_EDGE_BYTES_PER_SECOND / context.assignment().getMaxSlotCount(),
          nowNanos);
    }
    slot.applyGrant(received, getCursor());
  }

  /**
   * Returns how much of a report's round trip this edge may have caused. Pings show that only while
   * it waits for a peer. A late report shows a long step of this thread, and one such step can
   * delay the report's packet and another its grant.
   */
  private long estimateLocalDelayNanos(long nowNanos) {
    long stepNanos = Math.max(reportDelayNanos, getReportDelayNanos(nowNanos));
    return Math.max(context.peers().getRoundTripNanos(), 2 * stepNanos);
  }

  private long getReportDelayNanos(long nowNanos) {
    return Math.clamp(nowNanos - getReportNanos(nowNanos), 0, Stamps.LEASE_NANOS);
  }

  /**
   * A ping waits in the backlogs of this edge and of the owner. Their round trips to the leader are
   * upper bounds of those, so only a ping that exceeds the sum shows a slow path.
   */
  private void recordBacklogs(Grant received, long nowNanos) {
    Peer owner = received.ownership().owner();
    boolean isTimely =
        Math.max(roundTripNanos, received.ownerRoundTripNanos()) < Grant.TIMELY_ROUND_TRIP_NANOS;
    timelyOwnerNanos = isTimely ? received.echoNanos() : Stamps.NONE;
    long pingNanos = owner == null ? 0 : context.peers().getFillRoundTripNanos(owner);
    if (!isTimely
        || roundTripNanos + received.ownerRoundTripNanos()
            >= Math.max(pingNanos, Grant.TIMELY_ROUND_TRIP_NANOS)) {
      backlogNanos = nowNanos;
    }
  }

  /**
   * Passes the records that {@code segment} completes to {@code installer}, if they are in the
   * stream's history.
   */
  void onSegment(LogMessage.Segment segment, Consumer<List<LogRecord>> installer, long nowNanos) {
    if (grant == null || segment.logId() != getLogId()) {
      return;
    }
    markActive(nowNanos);
    rate.recordSegment(segment);
    List<LogRecord> records = new ArrayList<>(log.addSegment(segment));
    records.removeIf(record -> !slot.stream.acceptPosition(record.position()));
    installer.accept(records);
    if (!slot.mayRequest()) {
      slot.applyGrant(grant, getCursor());
    }
  }

  /** Returns the time at which the next report is due. */
  long getReportNanos(long nowNanos) {
    return reportedEpoch != getEpoch()
        ? nowNanos
        : RegionContext.alignNanos(
            reportNanos,
            hasReportedIdle && isIdle(nowNanos)
                ? Report.IDLE_INTERVAL_NANOS
                : Report.INTERVAL_NANOS);
  }

  void sendReport(
      Report.Standing standing, boolean hasPeer, @Nullable Peer successor, long nowNanos) {
    route.update(nowNanos);
    reportDelayNanos = hasReportedIdle ? 0 : getReportDelayNanos(nowNanos);
    if (reportedEpoch != getEpoch()) {
      markActive(nowNanos);
    }
    reportedEpoch = getEpoch();
    reportNanos = nowNanos;
    hasReportedIdle = isIdle(nowNanos);
    var receipt =
        new Report.Receipt(
            getLogId(),
            grant == null ? Stamps.NONE : grant.sentNanos(),
            getCursor(),
            log.getReceivedOffsets(),
            rate.getBytesPerSecond(),
            interest.computePushBytesPerSecond(
                context.assignment().getMaxSlotCount(), context.state().getShardCount(), nowNanos));
    int health = (hasPeer ? 1 : 0) + (slot.stream.isLeaseLive(nowNanos) ? 1 : 0);
    var candidacy =
        new Report.Candidacy(
            slot.getGeneration(),
            standing,
            health,
            Math.max(roundTripNanos, getSilenceNanos()),
            hasReportedIdle,
            slot.getStandbyCursor(),
            successor);
    route.sendReport(
        new Report(
            slot.shard,
            reportedEpoch,
            nowNanos,
            route.getDetour(),
            receipt,
            candidacy,
            interest.takeRenewals(slot.getGeneration(), nowNanos)),
        nowNanos);
    unansweredSinceNanos = Math.min(unansweredSinceNanos, context.peers().getRunningNanos());
  }

  /** Records that this edge has stopped reporting, so that the leader's silence means nothing. */
  void stopReporting() {
    route.resetSilence();
    unansweredSinceNanos = ANSWERED;
  }

  private boolean isIdle(long nowNanos) {
    return !isActive(nowNanos)
        && !slot.isLeaving
        && (grant == null || (!grant.isContested() && getCursor() >= grant.log().end()));
  }

  private long getSilenceNanos() {
    return unansweredSinceNanos == ANSWERED
        ? 0
        : context.peers().getRunningNanos() - unansweredSinceNanos;
  }

  private long getEpoch() {
    return slot.stream.getSeenPosition().lineage().epoch();
  }
}
