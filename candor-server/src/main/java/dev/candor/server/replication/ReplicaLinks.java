package dev.candor.server.replication;

import dev.candor.core.node.Address;
import dev.candor.core.replication.BranchList;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.server.security.Credentials;
import dev.candor.server.transport.LinkRule;
import dev.candor.server.transport.LinkShaper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * <p>A connection begins with the protocol version, the shard, the replica count, the receiver's
 * index and the sender's index. Both ends then send a {@link HistoryClaim}. Each request and reply
 * is a type byte, a length and a payload. The sender's {@link BranchList} precedes it if that is
 * new to the connection, and both ends pass every call through the {@link ForkGuard}.
 */
final class ReplicaLinks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLinks.class);
  private static final int PROTOCOL_VERSION = 0xCA_4D_52_05;
  private static final int MAX_PAYLOAD_BYTES = 32 << 20;
  private static final int MAX_INBOUND_COUNT = 64;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;
  private static final Duration CUT_DELAY = Duration.ofMillis(50);
  private static final Duration CONFLICT_DELAY = Duration.ofMillis(500);
  private static final int REPLY = 0;
  private static final int ERROR = 1;
  private static final int FORK = 2;
  private static final int BRANCH_LIST = 0xFF;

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

  /** A socket, which one thread uses at a time. */
  private static final class Connection {
    final Socket socket;
    final DataInputStream input;
    final DataOutputStream output;

    /** The generation of the credentials under which the peer was last verified. */
    long verifiedGeneration;

    BranchList receivedList = BranchList.EMPTY;
    private BranchList sentList = BranchList.EMPTY;

    Connection(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      // Closing a TLS socket would otherwise wait for a blocked writer.
      socket.setSoLinger(true, 0);
      this.socket = socket;
      input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    }

    void writeFrame(Frame frame, BranchList ownList) throws IOException {
      if (ownList.size() != sentList.size()) {
        new Frame(BRANCH_LIST, ownList.encode()).write(output);
        sentList = ownList;
      }
      frame.write(output);
    }

    Frame readFrame() throws IOException {
      Frame frame = Frame.read(input);
      if (frame.type != BRANCH_LIST) {
        return frame;
      }
      try {
        receivedList = BranchList.decode(frame.payload);
      } catch (MalformedMessageException e) {
        throw new IOException("the peer's branch list is malformed: " + e.getMessage(), e);
      }
      return Frame.read(input);
    }
  }

  private record IdleConnection(Connection connection, long idleNanos) {}

  private final ReplicaGroup group;
  private final ForkGuard forks;
  private final @Nullable SSLContext tls;
  private final ServerSocket listener;
  private final List<Queue<IdleConnection>> idleConnections = new ArrayList<>();

  /** Every open socket, with the index of the replica that it calls; -1 if it was accepted. */
  private final Map<Socket, Integer> sockets = new ConcurrentHashMap<>();

  /** For each replica; selects among the IP addresses of its host. */
  private final AtomicIntegerArray failedDialCounts =
      new AtomicIntegerArray(VolatileReplicaState.MAX_REPLICA_COUNT);

  private final Semaphore inboundPermits = new Semaphore(MAX_INBOUND_COUNT);

  ReplicaLinks(ReplicaGroup group, ForkGuard forks) throws IOException {
    this.forks = forks;
    this.group = group;
    for (int index = 0; index < group.getReplicaCount(); index++) {
      idleConnections.add(new ConcurrentLinkedQueue<>());
    }
    tls = group.credentials() == null ? null : group.credentials().getClientContext();
    listener = tls == null ? new ServerSocket() : tls.getServerSocketFactory().createServerSocket();
    if (listener instanceof SSLServerSocket secureListener) {
      secureListener.setNeedClientAuth(true);
    }
  }

  InetSocketAddress getBindAddress() {
    int port = group.getReplica(group.getOwnIndex()).getReplicationAddress().port();
    return new InetSocketAddress(group.config().listen().host(), port);
  }

  void listen(Handler handler) throws IOException {
    try {
      listener.bind(getBindAddress());
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for replicas on " + getBindAddress() + ": " + e.getMessage(), e);
    }
    Thread.ofPlatform().name("replica-accept").daemon().start(() -> acceptConnections(handler));
  }

  /**
   * Sends a request and waits for its reply. Never throws {@link InterruptedIOException}, on which
   * Ratis stops.
   */
  byte[] call(int peerIndex, Frame request, Duration timeout) throws IOException {
    Connection connection = null;
    Frame reply;
    String fork;
    try {
      applyLinkRule(peerIndex, request);
      connection = acquireConnection(peerIndex, timeout);
      connection.socket.setSoTimeout((int) timeout.toMillis());
      verifyPeer(connection);
      connection.writeFrame(request, forks.getList());
      reply = connection.readFrame();
      fork = forks.findFork(peerIndex, connection.receivedList);
    } catch (IOException e) {
      if (connection != null) {
        closeSocket(connection.socket);
      }
      throw new IOException("replica " + peerIndex + " did not answer: " + e, e);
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
    if (reply.type != REPLY) {
      String cause = new String(reply.payload, StandardCharsets.UTF_8);
      throw new IOException("replica " + peerIndex + " refused the call: " + cause);
    }
    return reply.payload;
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

  private Connection acquireConnection(int peerIndex, Duration timeout) throws IOException {
    for (IdleConnection idle; (idle = idleConnections.get(peerIndex).poll()) != null; ) {
      if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idle.idleNanos)
          < IDLE_TIMEOUT_MILLIS / 2) {
        return idle.connection;
      }
      closeSocket(idle.connection.socket);
    }
    Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket();
    try {
      registerSocket(socket, peerIndex);
      Address address = group.getReplica(peerIndex).getReplicationAddress();
      InetAddress[] ipAddresses = InetAddress.getAllByName(address.host());
      InetAddress ipAddress =
          ipAddresses[Math.floorMod(failedDialCounts.get(peerIndex), ipAddresses.length)];
      socket.connect(new InetSocketAddress(ipAddress, address.port()), CONNECT_TIMEOUT_MILLIS);
      Connection connection = new Connection(socket);
      connection.output.write(createPreface(peerIndex));
      connection.output.writeByte(group.getOwnIndex());
      socket.setSoTimeout((int) timeout.toMillis());
      HistoryClaim ownClaim = group.history().getClaim();
      ownClaim.write(connection.output);
      checkHistory(peerIndex, ownClaim, receiveClaim(peerIndex, connection));
      return connection;
    } catch (IOException e) {
      failedDialCounts.incrementAndGet(peerIndex);
      closeSocket(socket);
      throw e;
    }
  }

  /** Neither an open connection nor a resumed session may outlive its certificate authority. */
  private void verifyPeer(Connection connection) throws IOException {
    Credentials credentials = group.credentials();
    if (credentials != null) {
      long generation = credentials.getGeneration();
      if (connection.verifiedGeneration != generation) {
        connection.verifiedGeneration = generation;
        credentials.verifyOrigin(((SSLSocket) connection.socket).getSession());
      }
    }
  }

  private HistoryClaim receiveClaim(int peerIndex, Connection connection) throws IOException {
    if (peerIndex == group.getOwnIndex()) {
      throw new IOException("the caller claims this replica's index");
    }
    HistoryClaim claim = HistoryClaim.read(connection.input);
    group.history().addClaim(peerIndex, claim);
    if (claim.hasSameHistory(group.history().getClaim())) {
      group.memory().setHistoryId(claim.historyId());
    }
    return claim;
  }

  private void checkHistory(int peerIndex, HistoryClaim ownClaim, HistoryClaim peerClaim)
      throws IOException {
    if (!ownClaim.hasSameHistory(peerClaim)) {
      Optional<String> conflict = group.history().findConflict(peerIndex);
      if (conflict.isPresent()) {
        LockSupport.parkNanos(CONFLICT_DELAY.toNanos());
      }
      throw new IOException(
          conflict.orElse("a replica without a history ID waits for all the others"));
    }
  }

  private byte[] createPreface(int receiverIndex) {
    return ByteBuffer.allocate(4 * Integer.BYTES)
        .putInt(PROTOCOL_VERSION)
        .putInt(group.getShard())
        .putInt(group.getReplicaCount())
        .putInt(receiverIndex)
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
      Connection connection = new Connection(socket);
      byte[] preface = createPreface(group.getOwnIndex());
      if (!Arrays.equals(connection.input.readNBytes(preface.length), preface)) {
        throw new IOException("the caller has another protocol version or list of replicas");
      }
      int peerIndex = Objects.checkIndex(connection.input.readByte(), group.getReplicaCount());
      HistoryClaim peerClaim = receiveClaim(peerIndex, connection);
      HistoryClaim ownClaim = group.history().getClaim();
      ownClaim.write(connection.output);
      if (!ownClaim.hasSameHistory(peerClaim)) {
        // The caller closes first, because a reset could discard the claim.
        var _ = connection.input.read();
        return;
      }
      socket.setSoTimeout(IDLE_TIMEOUT_MILLIS);
      while (true) {
        Frame request = connection.readFrame();
        verifyPeer(connection);
        Frame reply = createReply(peerIndex, request, connection.receivedList, handler);
        applyLinkRule(peerIndex, reply);
        connection.writeFrame(reply, forks.getList());
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      LOGGER.debug("The replication link from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      closeSocket(socket);
      inboundPermits.release();
    }
  }

  private Frame createReply(int peerIndex, Frame request, BranchList callerList, Handler handler) {
    try {
      String fork = forks.findFork(peerIndex, callerList);
      return fork == null
          ? new Frame(REPLY, handler.handle(request.type, request.payload, callerList))
          : new Frame(FORK, fork.getBytes(StandardCharsets.UTF_8));
    } catch (IOException | RuntimeException e) {
      return new Frame(ERROR, e.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Applies an injected cut, delay or bandwidth limit. */
  private void applyLinkRule(int peerIndex, Frame frame) throws IOException {
    LinkShaper shaper = group.shaper();
    LinkRule rule =
        shaper == null ? null : shaper.getRules().get(group.getReplica(peerIndex).getMeshAddress());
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
    IOUtils.cleanup(LOGGER, socket);
  }
}
