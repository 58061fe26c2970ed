package dev.candor.core.origin.values;

import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.log.LogSender;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import java.util.List;

/**
 * A leader's state for one edge that reports on a slot. Its log stays empty unless the edge owns
 * the slot or fetches without a grant, and is still delivered after the edge is deposed.
 */
final class Reporter {
  private static final int RECENT_SEQUENCE_COUNT = 256;

  /** A report that is later than this was lost, or its sender has stopped. */
  private static final long MAX_JITTER_NANOS = Report.INTERVAL_NANOS / 4;

  final Peer peer;
  final long logId;
  final LogSender sender;
  final ValueLog log;
  final Lateness lateness;

  /** The latest report, and the time of its arrival. */
  Report report;

  long reportNanos;

  /** The path of the log: that of the latest report over a detour, or empty if it is direct. */
  List<Address> relays = List.of();

  /** The latest time at which this leader sent a message that is known to have arrived. */
  long echoNanos = Stamps.NONE;

  /** When {@link #echoNanos} last advanced. */
  long echoAdvanceNanos = Stamps.NONE;

  /**
   * The end of the log when the edge was last deposed. It is no candidate until it has received
   * that.
   */
  long deposedEnd;

  /** When the last grant was sent. */
  long grantNanos;

  private long pathSentNanos = Long.MIN_VALUE;
  private long requestNanos = Stamps.NONE;
  private final Network network;
  private final long[] recentSequences = new long[RECENT_SEQUENCE_COUNT];

  Reporter(Peer peer, Report report, long logId, Network network, long nowNanos) {
    lateness = new Lateness(nowNanos);
    this.peer = peer;
    this.report = report;
    this.logId = logId;
    this.network = network;
    sender = new LogSender(report.shard(), logId, segment -> send(segment, relays));
    log = new ValueLog(sender);
  }

  /**
   * Takes the path of the log from {@code received}, and returns whether it did. A report that
   * names a detour also comes directly, as a probe that may overtake the detoured ones.
   */
  boolean acceptPath(Report received, List<Address> receivedRelays) {
    if (received.sentNanos() < pathSentNanos
        || (received.detour() != null && receivedRelays.isEmpty())) {
      return false;
    }
    pathSentNanos = received.sentNanos();
    relays = receivedRelays;
    return true;
  }

  /** Returns false if a later report has overtaken {@code received}. */
  boolean acceptReport(Report received, long nowNanos) {
    if (received.sentNanos() < report.sentNanos()) {
      return false;
    }
    report = received;
    reportNanos = nowNanos;
    lateness.recordCandidacy(received.candidacy(), nowNanos);
    if (received.receipt().logId() == logId) {
      echoAdvanceNanos = received.receipt().echoNanos() > echoNanos ? nowNanos : echoAdvanceNanos;
      echoNanos = received.receipt().echoNanos();
      sender.onReceipt(received.receipt());
      log.removeExpired(nowNanos);
    }
    return true;
  }

  /** Returns false for the second copy of a request, which would cost a read of the store. */
  boolean addRequest(long sequence, long nowNanos) {
    requestNanos = nowNanos;
    int index = (int) (sequence % RECENT_SEQUENCE_COUNT);
    boolean isNew = recentSequences[index] != sequence;
    recentSequences[index] = sequence;
    return isNew;
  }

  /**
   * Returns whether the edge receives its log, and its report is on time or a request replaces it.
   */
  boolean isResponsive(long nowNanos) {
    return echoNanos != Stamps.NONE
        && report.candidacy().roundTripNanos() < Stamps.LEASE_NANOS
        && Math.min(getOverdueNanos(nowNanos), nowNanos - requestNanos) < MAX_JITTER_NANOS;
  }

  /** Returns the time since the next report was due; negative before that. */
  long getOverdueNanos(long nowNanos) {
    return nowNanos
        - reportNanos
        - (report.candidacy().isIdle() ? Report.IDLE_INTERVAL_NANOS : Report.INTERVAL_NANOS);
  }

  void send(FillMessage message, List<Address> path) {
    if (path.isEmpty()) {
      network.send(peer.address(), message);
    } else {
      network.send(path.getLast(), new LogMessage.Detour(peer, path, message));
    }
  }
}
