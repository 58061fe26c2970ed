package dev.candor.core.region;

import dev.candor.core.fill.Grant;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the edges whose round trips keep taking longer than half a lease. A miss may need the other
 * half for the owner's round trip to the leader. The pings take TCP, and queue behind the large
 * answers. Times are readings of {@link PeerMonitor#getRunningNanos}.
 */
final class SlowPathMonitor {
  /** With the timeout that starts a check, a slow edge is awaited as long as a paused one. */
  private static final long TIMEOUT_NANOS = PeerMonitor.PAUSED_GONE_NANOS - Stamps.LEASE_NANOS;

  /** A narrow link drains while it is avoided, so a verdict is remembered for this long. */
  private static final long PROBATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long PING_INTERVAL_NANOS = Report.SILENCE_NANOS;

  /** Lasts until a ping is answered in time outside the probation, or messages stop. */
  private static final class Check {
    /** The send time of the last ping that was answered in time, or else the start. */
    long timelyNanos;

    long receiptNanos;
    long sentNanos = Stamps.NONE;
    long lateNanos = Stamps.NONE;
    long slowNanos = Stamps.NONE;

    Check(long startNanos) {
      timelyNanos = startNanos;
      receiptNanos = startNanos;
    }

    boolean isLate(long runningNanos) {
      return runningNanos - timelyNanos > Stamps.LEASE_NANOS + PING_INTERVAL_NANOS;
    }

    boolean isSlow(long runningNanos) {
      return runningNanos - timelyNanos > TIMEOUT_NANOS
          || (isLate(runningNanos) && runningNanos - slowNanos < PROBATION_NANOS);
    }
  }

  private final Network network;
  private final Map<Peer, Check> checks = new LinkedHashMap<>();

  SlowPathMonitor(Network network) {
    this.network = network;
  }

  boolean isIdle() {
    return checks.isEmpty();
  }

  void startCheck(Peer peer, long runningNanos) {
    checks.computeIfAbsent(peer, _ -> new Check(runningNanos));
  }

  void recordMessage(Peer sender, long runningNanos) {
    Check check = checks.get(sender);
    if (check != null) {
      check.receiptNanos = runningNanos;
    }
  }

  void recordReply(Peer sender, RegionMessage.Ping reply, long runningNanos) {
    Check check = checks.get(sender);
    if (check != null
        && reply.usesTcp()
        && reply.sentNanos() <= runningNanos
        && runningNanos - reply.sentNanos() < Grant.TIMELY_ROUND_TRIP_NANOS) {
      check.timelyNanos = Math.max(check.timelyNanos, reply.sentNanos());
      if (runningNanos - check.lateNanos >= PROBATION_NANOS) {
        checks.remove(sender);
      }
    }
  }

  boolean isLate(Peer peer, long runningNanos) {
    Check check = checks.get(peer);
    return check != null && check.isLate(runningNanos);
  }

  boolean isSlow(Peer peer, long runningNanos) {
    Check check = checks.get(peer);
    return check != null && check.isSlow(runningNanos);
  }

  void sendPings(long runningNanos) {
    checks.values().removeIf(check -> runningNanos - check.receiptNanos > TIMEOUT_NANOS);
    checks.forEach(
        (peer, check) -> {
          check.lateNanos = check.isLate(runningNanos) ? runningNanos : check.lateNanos;
          check.slowNanos = check.isSlow(runningNanos) ? runningNanos : check.slowNanos;
          if (runningNanos - check.sentNanos >= PING_INTERVAL_NANOS) {
            check.sentNanos = runningNanos;
            network.send(peer.address(), new RegionMessage.Ping(runningNanos, true, false));
          }
        });
  }
}
