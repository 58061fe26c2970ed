package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Everything that a node holds for one remote address: its connections and datagram sessions. */
final class Link {
  /** Allows for simultaneous dials while the sessions that they replace are still in use. */
  private static final int MAX_SESSION_COUNT = 4;

  private static final int REFUSAL_RETENTION_TICKS = Ticks.fromSeconds(1);

  final Address address;

  /** Null unless fault injection is enabled. */
  final @Nullable ShapedPath path;

  private final SessionTable sessionTable;
  private final List<Connection> connections = new ArrayList<>(2);
  private final List<DatagramSession> sessions = new ArrayList<>(2);
  private @Nullable DatagramSession sendSession;
  private long nextDialNanos = System.nanoTime();
  private int refusalTicksLeft;

  Link(Address address, @Nullable LinkShaper shaper, SessionTable sessionTable) {
    this.address = address;
    this.sessionTable = sessionTable;
    path =
        shaper == null
            ? null
            : new ShapedPath(
                () -> shaper.getRule(address), System::nanoTime, new SplittableRandom());
  }

  /** Returns the lane's oldest usable connection, so that a simultaneous dial reorders nothing. */
  @Nullable Connection findConnection(Lane lane) {
    for (Connection connection : connections) {
      if (connection.acceptsMessages(lane)) {
        return connection;
      }
    }
    return null;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  @Nullable DatagramSession getSendSession() {
    return sendSession;
  }

  /** Starts receiving on {@code session}. */
  void addSession(DatagramSession session) throws IOException {
    if (!sessionTable.tryAdd(session)) {
      throw new IOException("session ID " + session.localId + " is already in use");
    }
    sessions.add(session);
    if (sessions.size() > MAX_SESSION_COUNT) {
      removeSession(0);
    }
  }

  /** Starts sending on {@code session}, unless it has been removed meanwhile. */
  void selectSession(DatagramSession session, InetSocketAddress destination) {
    if (sessions.contains(session)) {
      session.destination = destination;
      sendSession = session;
    }
  }

  void deselectSession(DatagramSession session) {
    if (session.equals(sendSession)) {
      sendSession = null;
    }
  }

  /** Discards what belongs to other runs of the node at this address than {@code bootId}. */
  void onHello(long bootId) {
    refusalTicksLeft = 0;
    nextDialNanos = System.nanoTime();
    for (Connection connection : List.copyOf(connections)) {
      Peer peer = connection.getPeer();
      if (peer != null && peer.bootId() != bootId) {
        connection.close();
      }
    }
    for (int index = sessions.size() - 1; index >= 0; index--) {
      if (sessions.get(index).peer.bootId() != bootId) {
        removeSession(index);
      }
    }
  }

  void recordRefusal() {
    refusalTicksLeft = REFUSAL_RETENTION_TICKS;
  }

  boolean isRefusing() {
    return refusalTicksLeft > 0;
  }

  boolean isAcknowledging(Lane lane) {
    Connection connection = findConnection(lane);
    return connection != null
        && connection.isAcknowledged()
        && (path == null || path.getStreamWaitNanos() == 0);
  }

  void delayNextDial(Duration delay) {
    nextDialNanos = System.nanoTime() + delay.toNanos();
  }

  long getDialDelayNanos() {
    return Math.max(0, nextDialNanos - System.nanoTime());
  }

  void onTick(boolean hasNewCredentials) {
    refusalTicksLeft = Math.max(0, refusalTicksLeft - 1);
    for (int index = sessions.size() - 1; index >= 0; index--) {
      DatagramSession session = sessions.get(index);
      if (hasNewCredentials) {
        session.lifetime.shorten();
      }
      session.onTick();
      if (session.isExpired()) {
        removeSession(index);
      }
    }
  }

  boolean isUnused() {
    return connections.isEmpty() && sessions.isEmpty() && getDialDelayNanos() == 0 && !isRefusing();
  }

  private void removeSession(int index) {
    DatagramSession session = sessions.remove(index);
    sessionTable.remove(session);
    deselectSession(session);
  }
}
