package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Everything that a node holds for one remote address: its connections and datagram sessions. */
final class Link {
  /** Allows for simultaneous dials while the sessions that they replace are still in use. */
  private static final int MAX_SESSION_COUNT = 4;

  private static final int REFUSAL_RETENTION_SWEEPS = Sweeps.fromSeconds(1);

  /** How long a session sends without receiving before its host is resolved again. */
  private static final int SILENCE_SWEEPS = Sweeps.fromSeconds(1);

  final Address address;
  final Resolver resolver;

  /** Whether the address has another host than this node. */
  final boolean isRemote;

  /** Shared by the sessions, so that a new one does not have to discover blocked UDP again. */
  final PathProbe probe = new PathProbe();

  /** Null unless fault injection is enabled. */
  final @Nullable ShapedPath path;

  /** Keeps this link in its table during a lookup for a derived session. */
  boolean isResolving;

  /** When {@link PathChecks} last dialed this link. */
  long checkDialNanos;

  private final MeshContext mesh;
  private final List<Connection> connections = new ArrayList<>(2);
  private final List<DatagramSession> sessions = new ArrayList<>(2);

  private long nextDialNanos = System.nanoTime();
  private int refusalSweepsLeft;
  private @Nullable Hello lastHello;
  private @Nullable Peer replacedPeer;
  private @Nullable Peer derivedPeer;

  Link(Address address, MeshContext mesh) {
    this.address = address;
    this.mesh = mesh;
    isRemote = !address.host().equals(mesh.settings().self().address().host());
    resolver = new Resolver(address, mesh.loop());
    LinkShaper shaper = mesh.settings().shaper();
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

  /** Starts receiving on {@code session}, unless its ID is in use. */
  boolean tryAddSession(DatagramSession session) {
    if (!mesh.sessions().tryAdd(session)) {
      return false;
    }
    sessions.add(session);
    if (sessions.size() > MAX_SESSION_COUNT) {
      removeSession(0);
    }
    return true;
  }

  void recordDerivation(Peer peer) {
    derivedPeer = peer;
  }

  /** Returns whether this link has a session with the run {@code peer}, or tried to derive one. */
  boolean hasTriedSession(Peer peer) {
    return peer.equals(derivedPeer)
        || sessions.stream().anyMatch(session -> session.peer.equals(peer));
  }

  /** Returns whether this link sends on a session from a handshake, which carries any message. */
  boolean hasVerifiedSession() {
    DatagramSession session = mesh.sessions().findSendSession(address);
    return session != null && !session.isDerived;
  }

  /**
   * Starts sending on the derived {@code session}, unless a handshake has made one with its run.
   */
  void offerSession(DatagramSession session, InetSocketAddress destination) {
    session.destination = destination;
    DatagramSession selected = mesh.sessions().findSendSession(address);
    if (selected == null || selected.isDerived || !selected.peer.equals(session.peer)) {
      mesh.sessions().select(session);
    }
  }

  /** Starts sending on {@code session}, unless it has been removed meanwhile. */
  void selectSession(DatagramSession session, InetSocketAddress destination) {
    if (sessions.contains(session)) {
      session.destination = destination;
      mesh.sessions().select(session);
    }
  }

  /** Discards what belongs to other runs of the node at this address than the sender's. */
  void onHello(Hello hello) {
    Peer peer = hello.peer();
    if (lastHello != null && !lastHello.peer().equals(peer)) {
      // A run that has ended does not return.
      if (peer.equals(replacedPeer) && peer.address().equals(lastHello.peer().address())) {
        mesh.errorLog()
            .reportError(
                MeshError.DUPLICATE_ADDRESS,
                address,
                PeerVerifier.describeDuplicate(peer, lastHello.peer()));
      }
      replacedPeer = lastHello.peer();
    }
    lastHello = hello;
    refusalSweepsLeft = 0;
    nextDialNanos = System.nanoTime();
    disconnectPeers(other -> other.bootId() != peer.bootId());
  }

  private void disconnectPeers(Predicate<Peer> filter) {
    for (Connection connection : List.copyOf(connections)) {
      Peer peer = connection.getPeer();
      if (peer != null && filter.test(peer)) {
        connection.close();
      }
    }
    for (int index = sessions.size() - 1; index >= 0; index--) {
      if (filter.test(sessions.get(index).peer)) {
        removeSession(index);
      }
    }
  }

  void recordRefusal() {
    refusalSweepsLeft = REFUSAL_RETENTION_SWEEPS;
  }

  boolean isRefusing() {
    return refusalSweepsLeft > 0;
  }

  boolean isBusy() {
    return connections.stream().anyMatch(Connection::isPeerBusy);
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

  void onSweep(boolean hasNewCredentials, Predicate<Peer> isMember) {
    refusalSweepsLeft = Math.max(0, refusalSweepsLeft - 1);
    DatagramSession sendSession = mesh.sessions().findSendSession(address);
    if (sendSession != null && sendSession.silentSweeps > SILENCE_SWEEPS) {
      checkDestination(sendSession);
    }
    for (int index = sessions.size() - 1; index >= 0; index--) {
      DatagramSession session = sessions.get(index);
      if (hasNewCredentials || (session.isDerived && !isMember.test(session.peer))) {
        session.lifetime.shorten();
      }
      session.onSweep();
      if (session.isExpired()) {
        removeSession(index);
      }
    }
  }

  boolean isUnused() {
    return connections.isEmpty()
        && sessions.isEmpty()
        && getDialDelayNanos() == 0
        && !isRefusing()
        && !isResolving;
  }

  /** Makes the next message dial again if the host has moved. A failed lookup changes nothing. */
  private void checkDestination(DatagramSession session) {
    session.silentSweeps = 0;
    InetAddress destination = Objects.requireNonNull(session.destination).getAddress();
    resolver.resolveHost(
        () -> {
          if (!resolver.hasAddress(destination)) {
            mesh.errorLog()
                .reportError(
                    MeshError.UNKNOWN_HOST,
                    address,
                    "the host no longer resolves to "
                        + destination.getHostAddress()
                        + "; redialing");
            mesh.sessions().deselect(session);
          }
        },
        reason -> mesh.errorLog().reportError(MeshError.UNKNOWN_HOST, address, reason));
  }

  private void removeSession(int index) {
    DatagramSession session = sessions.remove(index);
    mesh.sessions().remove(session);
    mesh.sessions().deselect(session);
  }
}
