package dev.candor.server.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.replication.BranchList;
import dev.candor.server.security.Credentials;
import dev.candor.server.transport.LinkRule;
import dev.candor.server.transport.LinkShaper;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking calls between the replicas of a shard, one at a time on each connection.
 *
 * <p>A connection begins with the protocol version and the shard. Both ends then send a {@link
 * HistoryClaim}. Each request and reply is a type byte, a length and a payload. The sender's {@link
 * BranchList} and {@link ReplicaSet} precede it if they are new to the connection. Both ends pass
 * every call through the {@link ForkGuard}, store the newer set, and go on only if that lists both.
 */
final class ReplicaLinks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLinks.class);
  private static final int PROTOCOL_VERSION = 0xCA_4D_52_06;
  private static final int MAX_PAYLOAD_BYTES = 32 << 20;
  private static final int MAX_INBOUND_COUNT = 64;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;
  private static final Duration CUT_DELAY = Duration.ofMillis(50);
  private static final Duration CONFLICT_DELAY = Duration.ofMillis(500);

  /** Takes the place of a replica index for an origin that is to be added. */
  private static final int CANDIDATE_INDEX = Replica.INDEX_COUNT;

  private static final int REPLY = 0;
  private static final int ERROR = 1;
  private static final int FORK = 2;

  /** Answers a request. The message of an exception is sent to the caller. */
  interface Handler {
    byte[] handle(int type, byte[] payload, BranchList callerList) throws IOException;
  }

  /** A request or a reply. */
  record Frame(int type, byte[] payload) {
    static Frame read(DataInputStream input) throws IOException {
      int type = input.readUnsignedByte();
      int length = input.readInt();
      if (length < 0 || length > MAX_PAYLOAD_BYTES) {
        throw new IOException(
            "frame length " + length + " is outside [0, " + MAX_PAYLOAD_BYTES + "]");
      }
      byte[] payload = new byte[length];
      input.readFully(payload);
      return new Frame(type, payload);
    }

    void write(DataOutputStream output) throws IOException {
      output.writeByte(type);
      output.writeInt(payload.length);
      output.write(payload);
      output.flush();
    }
  }

  private record IdleConnection(ReplicaConnection connection, long idleNanos) {}

  private final ReplicaGroup group;
  private final ForkGuard forks;
  private final @Nullable SSLContext tls;
  private final ServerSocket listener;
  private final List<Queue<IdleConnection>> idleConnections = new ArrayList<>();

  /** Every open socket, with the index of the replica that it calls; -1 if it was accepted. */
  private final Map<Socket, Integer> sockets = new ConcurrentHashMap<>();

  /** For each replica; selects among the IP addresses of its host. */
  private final AtomicIntegerArray failedDialCounts =
      new AtomicIntegerArray(Replica.INDEX_COUNT + 1);

  private final Semaphore inboundPermits = new Semaphore(MAX_INBOUND_COUNT);

  ReplicaLinks(ReplicaGroup group, ForkGuard forks) throws IOException {
    this.forks = forks;
    this.group = group;
    for (int index = 0; index < Replica.INDEX_COUNT; index++) {
      idleConnections.add(new ConcurrentLinkedQueue<>());
    }
    tls = group.credentials() == null ? null : group.credentials().getClientContext();
    listener = tls == null ? new ServerSocket() : tls.getServerSocketFactory().createServerSocket();
    if (listener instanceof SSLServerSocket secureListener) {
      secureListener.setNeedClientAuth(true);
    }
  }

  InetSocketAddress getBindAddress() {
    int port = group.members().getOwnEndpoints().replicationPort();
    return new InetSocketAddress(group.config().listen().host(), port);
  }

  void bindPort() throws IOException {
    try {
      listener.bind(getBindAddress());
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for replicas on " + getBindAddress() + ": " + e.getMessage(), e);
    }
  }

  void listen(Handler handler) throws IOException {
    bindPort();
    Thread.ofPlatform().name("replica-accept").daemon().start(() -> acceptConnections(handler));
  }

  /**
   * Sends a request and waits for its reply. Never throws {@link InterruptedIOException}, on which
   * Ratis stops.
   */
  byte[] call(int peerIndex, Frame request, Duration timeout) throws IOException {
    Replica peer = group.findPeer(peerIndex);
    if (peer == null) {
      throw new IOException("this origin has no peer with replica index " + peerIndex);
    }
    ReplicaConnection connection = null;
    Frame reply;
    String fork;
    try {
      applyLinkRule(peer, request);
      connection = acquireConnection(peer, timeout);
      connection.socket.setSoTimeout((int) timeout.toMillis());
      verifyPeer(connection);
      connection.writeFrame(request, forks.getList(), group.members().getSet());
      reply = connection.readFrame();
      fork = forks.findFork(peerIndex, connection.receivedList);
    } catch (IOException e) {
      if (connection != null) {
        closeSocket(connection.socket);
      }
      throw new IOException("replica " + peer.id() + " did not answer: " + e, e);
    }
    idleConnections.get(peerIndex).add(new IdleConnection(connection, System.nanoTime()));
    if (fork == null && reply.type == FORK) {
      fork = new String(reply.payload, StandardCharsets.UTF_8);
    }
    forks.recordOutcome(peerIndex, fork);
    if (fork != null) {
      LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
      throw new IOException("the data directories have forked: " + fork);
    }
    exchangeSets(connection);
    if (!peer.isSameMember(group.findPeer(peerIndex))) {
      throw new IOException("replica " + peer.id() + " or this one is no longer a member");
    }
    if (reply.type != REPLY) {
      String cause = new String(reply.payload, StandardCharsets.UTF_8);
      throw new IOException("replica " + peer.id() + " refused the call: " + cause);
    }
    return reply.payload;
  }

  /** Throws unless an origin of this shard that could copy it answers at {@code candidate}. */
  void checkCandidate(Replica candidate, Duration timeout) throws IOException {
    ReplicaConnection connection = openConnection(candidate, CANDIDATE_INDEX, timeout);
    try {
      verifyPeer(connection);
      Optional<String> conflict = group.history().findConflict(candidate.address());
      if (conflict.isPresent()) {
        throw new IOException(conflict.get());
      }
    } finally {
      closeSocket(connection.socket);
    }
  }

  /** Fails the running calls to a replica. */
  void disconnect(int peerIndex) {
    idleConnections.get(peerIndex).clear();
    sockets.forEach(
        (socket, index) -> {
          if (index == peerIndex) {
            closeSocket(socket);
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    sockets.keySet().forEach(this::closeSocket);
  }

  private ReplicaConnection acquireConnection(Replica peer, Duration timeout) throws IOException {
    int peerIndex = peer.index();
    for (IdleConnection idle; (idle = idleConnections.get(peerIndex).poll()) != null; ) {
      if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idle.idleNanos)
              < IDLE_TIMEOUT_MILLIS / 2
          && peer.hasEndpointsOf(idle.connection.getPeerEndpoints())) {
        return idle.connection;
      }
      closeSocket(idle.connection.socket);
    }
    HistoryClaim ownClaim = group.history().getClaim();
    ReplicaConnection connection = openConnection(peer, peerIndex, timeout);
    if (!ownClaim.hasSameHistory(connection.getReceivedClaim())) {
      closeSocket(connection.socket);
      failedDialCounts.incrementAndGet(peerIndex);
      Optional<String> conflict = group.history().findConflict(peer.address());
      if (conflict.isPresent()) {
        LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
      }
      throw new IOException(
          conflict.orElse("a replica without a history ID waits for all the others"));
    }
    return connection;
  }

  /** Dials {@code peer}, and exchanges the claims. */
  private ReplicaConnection openConnection(Replica peer, int peerIndex, Duration timeout)
      throws IOException {
    Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket();
    try {
      registerSocket(socket, peerIndex);
      Address address = peer.getReplicationAddress();
      InetAddress[] ipAddresses = InetAddress.getAllByName(address.host());
      InetAddress ipAddress =
          ipAddresses[Math.floorMod(failedDialCounts.get(peerIndex), ipAddresses.length)];
      socket.connect(new InetSocketAddress(ipAddress, address.port()), CONNECT_TIMEOUT_MILLIS);
      ReplicaConnection connection = new ReplicaConnection(socket);
      connection.output.write(createPreface());
      socket.setSoTimeout((int) timeout.toMillis());
      connection.writeClaim(group.history().getClaim());
      Replica responder = receiveClaim(connection).sender();
      if (!responder.hasEndpointsOf(peer)) {
        throw new IOException(address + " belongs to the origin at " + responder.address());
      }
      return connection;
    } catch (IOException e) {
      failedDialCounts.incrementAndGet(peerIndex);
      closeSocket(socket);
      throw e;
    }
  }

  /** Neither an open connection nor a resumed session may outlive its certificate authority. */
  private void verifyPeer(ReplicaConnection connection) throws IOException {
    Credentials credentials = group.credentials();
    if (credentials != null) {
      long generation = credentials.getGeneration();
      if (connection.verifiedGeneration != generation) {
        connection.verifiedGeneration = generation;
        credentials.verifyOrigin(((SSLSocket) connection.socket).getSession());
      }
    }
  }

  private HistoryClaim receiveClaim(ReplicaConnection connection) throws IOException {
    HistoryClaim claim = connection.readClaim();
    if (claim.sender().address().equals(group.members().getOwnEndpoints().address())) {
      throw new IOException("the peer claims this replica's address");
    }
    group.history().addClaim(claim);
    if (claim.hasSameHistory(group.history().getClaim())) {
      group.memory().setHistoryId(claim.historyId());
    }
    return claim;
  }

  /** Stores the peer's set if it is newer, and throws if neither set can replace the other. */
  private void exchangeSets(ReplicaConnection connection) throws IOException {
    ReplicaSet received = connection.getReceivedSet();
    group.members().adoptSet(received);
    ReplicaSet own = group.members().getSet();
    if (received.version() == own.version()
        && !received.equals(own)
        && !received.hasMembersOf(own)) {
      throw new IOException(
          "%s lists the replicas %s, but %s lists %s; give both the same 'shards'"
              .formatted(
                  connection.getPeerEndpoints().address(),
                  received.listAddresses(),
                  group.members().getOwnEndpoints().address(),
                  own.listAddresses()));
    }
  }

  private byte[] createPreface() {
    return ByteBuffer.allocate(2 * Integer.BYTES)
        .putInt(PROTOCOL_VERSION)
        .putInt(group.getShard())
        .array();
  }

  private void acceptConnections(Handler handler) {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (inboundPermits.tryAcquire()) {
          Thread.ofPlatform()
              .name("replica-serve")
              .daemon()
              .start(() -> serveCalls(socket, handler));
        } else {
          socket.close();
        }
      } catch (IOException e) {
        LOGGER.debug("Accepting a replica failed", e);
        LockSupport.parkNanos(CUT_DELAY.toNanos());
      }
    }
  }

  private void serveCalls(Socket socket, Handler handler) {
    try {
      registerSocket(socket, -1);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      ReplicaConnection connection = new ReplicaConnection(socket);
      byte[] preface = createPreface();
      if (!Arrays.equals(connection.input.readNBytes(preface.length), preface)) {
        throw new IOException("the caller has another protocol version or shard");
      }
      HistoryClaim peerClaim = receiveClaim(connection);
      HistoryClaim ownClaim = group.history().getClaim();
      connection.writeClaim(ownClaim);
      if (!ownClaim.hasSameHistory(peerClaim)) {
        // The caller closes first, because a reset could discard the claim.
        var _ = connection.input.read();
        return;
      }
      socket.setSoTimeout(IDLE_TIMEOUT_MILLIS);
      while (true) {
        Frame request = connection.readFrame();
        verifyPeer(connection);
        Frame reply = createReply(connection, request, handler);
        applyLinkRule(peerClaim.sender(), reply);
        connection.writeFrame(reply, forks.getList(), group.members().getSet());
      }
    } catch (IOException e) {
      LOGGER.debug("The replication link from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      closeSocket(socket);
      inboundPermits.release();
    }
  }

  private Frame createReply(ReplicaConnection connection, Frame request, Handler handler) {
    try {
      Replica caller = connection.getReceivedSet().findByEndpoints(connection.getPeerEndpoints());
      String fork = caller == null ? null : forks.findFork(caller.index(), connection.receivedList);
      if (fork != null) {
        return new Frame(FORK, fork.getBytes(StandardCharsets.UTF_8));
      }
      exchangeSets(connection);
      if (caller == null || !caller.isSameMember(group.findPeer(caller.index()))) {
        throw new IOException("the caller or this origin is no replica of the shard");
      }
      return new Frame(
          REPLY, handler.handle(request.type, request.payload, connection.receivedList));
    } catch (IOException | RuntimeException e) {
      return new Frame(ERROR, e.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Applies an injected cut, delay or bandwidth limit. */
  private void applyLinkRule(Replica peer, Frame frame) throws IOException {
    LinkShaper shaper = group.shaper();
    LinkRule rule = shaper == null ? null : shaper.getRules().get(peer.address());
    if (rule == null) {
      return;
    }
    long transferNanos =
        rule.bitsPerSecond() == 0
            ? 0
            : frame.payload.length * 8_000_000_000L / rule.bitsPerSecond();
    try {
      Thread.sleep(rule.isCut() ? CUT_DELAY : rule.delay().plusNanos(transferNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (rule.isCut()) {
      throw new IOException("the link is cut");
    }
  }

  private void registerSocket(Socket socket, int peerIndex) throws IOException {
    sockets.put(socket, peerIndex);
    if (listener.isClosed()) {
      throw new IOException("this replica has stopped");
    }
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      // Closing a TLS socket waits for the peer's answer, for as long as a read would.
      socket.setSoTimeout(1);
    } catch (SocketException _) {
      // It is already closed.
    }
    IOUtils.cleanup(LOGGER, socket);
  }
}
