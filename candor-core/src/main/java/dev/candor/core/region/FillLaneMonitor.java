package dev.candor.core.region;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the edges that datagrams reach and TCP does not, so that they can deliver neither large
 * values nor copies. Times are readings of {@link PeerMonitor#getRunningNanos}.
 */
final class FillLaneMonitor {
  private static final long UNACKNOWLEDGED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Lasts until a message arrives on the fill lane, or datagrams stop too. */
  private static final class Check {
    final long startNanos;
    long acknowledgedNanos;
    long datagramNanos;
    long sentNanos = Stamps.NONE;

    Check(long startNanos) {
      this.startNanos = startNanos;
      acknowledgedNanos = startNanos;
      datagramNanos = startNanos;
    }
  }

  private final Network network;
  private final Map<Peer, Check> checks = new LinkedHashMap<>();

  FillLaneMonitor(Network network) {
    this.network = network;
  }

  boolean isIdle() {
    return checks.isEmpty();
  }

  void startCheck(Peer peer, long runningNanos) {
    checks.computeIfAbsent(peer, _ -> new Check(runningNanos));
  }

  void recordMessage(Peer sender, Lane lane, long runningNanos) {
    Check check = lane == Lane.FILL ? checks.remove(sender) : checks.get(sender);
    if (check != null) {
      check.datagramNanos = runningNanos;
    }
  }

  boolean isBlocked(Peer peer) {
    Check check = checks.get(peer);
    return check != null
        && (check.datagramNanos - check.acknowledgedNanos >= UNACKNOWLEDGED_TIMEOUT_NANOS
            || check.datagramNanos - check.startNanos >= PeerMonitor.PAUSED_GONE_NANOS);
  }

  void sendPings(long runningNanos) {
    checks
        .values()
        .removeIf(check -> runningNanos - check.datagramNanos > PeerMonitor.LONG_SILENCE_NANOS);
    checks.forEach(
        (peer, check) -> {
          if (runningNanos - check.sentNanos >= Report.SILENCE_NANOS) {
            check.sentNanos = runningNanos;
            if (network.isAcknowledging(peer.address())) {
              check.acknowledgedNanos = runningNanos;
            }
            // Without a time, the replies end no silence that PeerMonitor measures.
            network.send(peer.address(), new RegionMessage.Ping(Stamps.NONE, true, false));
            network.send(peer.address(), new RegionMessage.Ping(Stamps.NONE, false, false));
          }
        });
  }
}
