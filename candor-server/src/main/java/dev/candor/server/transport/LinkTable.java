package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.server.security.Credentials;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A node's links and connections: it dials, accepts, and runs their periodic maintenance. */
final class LinkTable {
  private static final int MAX_CONNECTION_COUNT = 16_384;

  final DatagramEndpoint datagrams;
  final HandshakeQueue<Connection> dialedHandshakes = new HandshakeQueue<>();

  /**
   * Checks certificates, which would delay the stream. It ends while idle. The edges of a process
   * share no such thread: on a busy host, each thread gets the same share of the CPU.
   */
  final Executor handshakeThread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("handshake").factory());

  /** Null on a node without a membership. It is set before the transport starts. */
  @Nullable DerivedSessions derivedSessions;

  private final MeshContext mesh;
  private final Dialer dialer;
  private final PathChecks pathChecks;
  private final Map<Address, Link> links = new HashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final PendingHandshakes handshakes = new PendingHandshakes();
  private long credentialsGeneration;

  LinkTable(MeshContext mesh, DatagramEndpoint datagrams) {
    this.datagrams = datagrams;
    this.mesh = mesh;
    pathChecks = new PathChecks(mesh, this);
    dialer = new Dialer(mesh.loop());
    credentialsGeneration = getCredentialsGeneration();
  }

  Link getLink(Address address) {
    Link link = links.get(address);
    if (link == null) {
      link = new Link(address, mesh);
      links.put(address, link);
    }
    return link;
  }

  boolean isWritable(Address address, Lane lane) {
    Link link = links.get(address);
    Connection connection = link == null ? null : link.findConnection(lane);
    return connection == null || connection.isWritable();
  }

  /** Returns the lane's connection, dialing if there is none. It queues messages meanwhile. */
  Connection ensureConnection(Link link, Lane lane) {
    Connection existing = link.findConnection(lane);
    if (existing != null) {
      return existing;
    }
    Connection connection = new Connection(mesh, this, true);
    connections.add(connection);
    connection.joinLink(
        link,
        lane,
        lane == Lane.DATAGRAM
            || (lane == Lane.LIVE && isBetweenEdges(link) && !link.hasVerifiedSession()));
    dialer.dialLink(link, connection);
    return connection;
  }

  /**
   * Returns the connection that creates the session which {@code link} lacks. Edges that exchange
   * datagrams mostly need the live lane too.
   */
  Connection ensureSessionConnection(Link link) {
    Connection live = link.findConnection(Lane.LIVE);
    boolean usesLiveLane = live == null ? isBetweenEdges(link) : live.isCreatingSession();
    return ensureConnection(link, usesLiveLane ? Lane.LIVE : Lane.DATAGRAM);
  }

  boolean isBetweenEdges(Link link) {
    return mesh.settings().self().role() == Role.EDGE && !mesh.verifier().isOrigin(link.address);
  }

  void acceptConnection(Channel channel) {
    Connection connection = new Connection(mesh, this, false);
    connections.add(connection);
    connection.initializeChannel(channel);
    if (connections.size() > MAX_CONNECTION_COUNT) {
      connection.abort(
          MeshError.LIMIT_EXCEEDED, "more than " + MAX_CONNECTION_COUNT + " connections are open");
    } else if (channel.remoteAddress() instanceof InetSocketAddress source) {
      handshakes.addConnection(connection, source.getAddress());
    }
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
    dialedHandshakes.removeDial(connection);
  }

  void onSweep() {
    mesh.admission().onSweep(origin -> ensureConnection(getLink(origin), Lane.DATAGRAM));
    long generation = getCredentialsGeneration();
    boolean hasNewCredentials = generation != credentialsGeneration;
    credentialsGeneration = generation;
    List.copyOf(connections).forEach(connection -> connection.onSweep(hasNewCredentials));
    DerivedSessions derived = derivedSessions;
    if (derived != null) {
      derived.onSweep(hasNewCredentials);
    }
    Predicate<Peer> isMember = peer -> derived != null && derived.isMember(peer);
    links.values().forEach(link -> link.onSweep(hasNewCredentials, isMember));
    pathChecks.onSweep(links.values());
    links.values().removeIf(Link::isUnused);
    handshakes.removeFinished();
    dialedHandshakes.onSweep();
    mesh.errorLog().onSweep();
    mesh.metrics().setGauges(connections.size(), mesh.sessions().size());
  }

  void closeConnections() {
    List.copyOf(connections).forEach(Connection::close);
  }

  private long getCredentialsGeneration() {
    Credentials credentials = mesh.settings().credentials();
    return credentials == null ? 0 : credentials.getGeneration();
  }
}
