package dev.candor.server.transport;

import dev.candor.core.node.Backoff;
import dev.candor.core.wire.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs the checks of suspect paths, which {@link PathProbe} describes. Congestion makes all paths
 * suspect at once, so a node dials for only one in 0.5 to 4 s, until it has found one blocked. A
 * refused dial costs no handshake, and is not limited.
 */
final class PathChecks {
  private static final long MIN_DIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int DATAGRAM_PINGS_PER_ROUND = 2;

  private final MeshContext mesh;
  private final LinkTable links;
  private final Backoff dialBackoff = new Backoff();
  private long sweepNanos;

  PathChecks(MeshContext mesh, LinkTable links) {
    this.mesh = mesh;
    this.links = links;
  }

  void onSweep(Collection<Link> allLinks) {
    sweepNanos += TimeUnit.MILLISECONDS.toNanos(Sweeps.INTERVAL_MILLIS);
    List<Link> dueLinks = new ArrayList<>();
    for (Link link : allLinks) {
      if (link.probe.isCheckDue()) {
        dueLinks.add(link);
      }
    }
    boolean hasBlockedLink =
        !dueLinks.isEmpty() && allLinks.stream().anyMatch(link -> link.probe.isBlocked());
    dueLinks.sort(Comparator.comparingLong(link -> link.checkDialNanos));
    for (Link link : dueLinks) {
      Connection connection = link.findConnection(Lane.LIVE);
      if (connection == null
          && (hasBlockedLink
              || link.isRefusing()
              || dialBackoff.tryRun(MIN_DIAL_INTERVAL_NANOS, sweepNanos))) {
        link.checkDialNanos = sweepNanos;
        connection = links.ensureConnection(link, Lane.LIVE);
      }
      if (connection != null && !connection.isAwaitingPong()) {
        startCheck(link, connection);
      }
    }
  }

  /** The first pong may wait for a handshake or a pause of the peer, so it counts for nothing. */
  private void startCheck(Link link, Connection connection) {
    link.probe.startCheck();
    connection.requestPong(() -> startRound(link, connection));
  }

  private void startRound(Link link, Connection connection) {
    DatagramSession session = mesh.sessions().findSendSession(link.address);
    if (session == null || !link.probe.isSuspect()) {
      return;
    }
    // One thread of the peer answers this flow and the connection, so its lateness delays both.
    for (int count = 0; count < DATAGRAM_PINGS_PER_ROUND; count++) {
      links.datagrams.sendPing(session.getFlow(DatagramFlow.STREAM));
    }
    long retransmissionCount = connection.getRetransmissionCount();
    connection.requestPong(() -> finishRound(link, connection, retransmissionCount));
  }

  private void finishRound(Link link, Connection connection, long earlierRetransmissionCount) {
    boolean hasRetransmitted = connection.getRetransmissionCount() != earlierRetransmissionCount;
    if (link.probe.recordTcpAnswer(hasRetransmitted)) {
      startRound(link, connection);
    } else if (link.probe.isBlocked()) {
      mesh.errorLog()
          .reportError(
              MeshError.DROPPED_DATAGRAM,
              link.address,
              "UDP is blocked, so datagrams use TCP; open the mesh port for UDP in both directions");
    }
  }
}
