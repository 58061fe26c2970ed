package dev.candor.server.transport;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.NodeIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, which carries one lane in both directions.
 *
 * <p>The dialer sends its hello and its first messages without waiting; the acceptor answers with a
 * hello or a refusal. Either side retires the connection with a goodbye, and closes it when the
 * peer has confirmed that goodbye and sent its own, so nothing in flight is lost.
 *
 * <p>A connection of the datagram lane exists to create a session, and carries that lane's messages
 * meanwhile. The dialer retires it on receiving the hello, and that goodbye tells the acceptor that
 * both sides have the session. The live lane creates a session too if its link has none, which
 * saves a handshake; there, the dialer's first acknowledgement tells the acceptor.
 */
final class Connection extends SimpleChannelInboundHandler<Frame> {
  private static final Duration REDIAL_DELAY = Duration.ofMillis(100);
  private static final Duration REFUSED_REDIAL_DELAY = Duration.ofSeconds(1);
  private static final int TLS_RECORD_BYTES = 16_384;
  private static final int TLS_RECORD_OVERHEAD_BYTES = 22;
  private static final String DECODER_NAME = "frames";
  private static final byte[] NO_PAYLOAD = {};

  private enum State {
    OPEN,
    RETIRED,
    /** The refusal is on its way, and the dialer will close the connection. */
    REFUSED,
    CLOSED
  }

  private final MeshContext mesh;
  private final LinkTable links;
  private final boolean isDialer;
  private final SendBuffer sendBuffer;
  private final FrameDecoder decoder = new FrameDecoder();
  private final ConnectionTimers timers = new ConnectionTimers();
  private State state = State.OPEN;
  private @Nullable Channel channel;
  private @Nullable Link link;
  private @Nullable Hello ownHello;
  private @Nullable NodeIdentity identity;
  private @Nullable Peer peer;

  /** The session that the hellos have created, until this side sends on it. */
  private @Nullable DatagramSession session;

  private boolean isUrgent;
  private @Nullable Runnable pongListener;

  /** The generation of the credentials that verify the peer. */
  private long credentialsGeneration;

  Connection(MeshContext mesh, LinkTable links, boolean isDialer) {
    super(Frame.class);
    this.mesh = mesh;
    this.links = links;
    this.isDialer = isDialer;
    sendBuffer = new SendBuffer(mesh.sendBuffers());
  }

  /** Assigns the connection to a lane of {@code link}, and queues this side's hello. */
  void joinLink(Link link, Lane lane, boolean offersSession) {
    this.link = link;
    link.addConnection(this);
    installShaper();
    MeshSettings settings = mesh.settings();
    SessionOffer offer = offersSession ? mesh.sessions().createOffer() : null;
    ownHello =
        new Hello(
            settings.self(),
            settings.topology().shardCount(),
            settings.placementHash(),
            mesh.admission().getClaim(),
            lane,
            offer,
            mesh.admission().findOwnAnnouncement());
    sendControlFrame(Frame.Type.HELLO, ownHello.encode());
  }

  void initializeChannel(Channel channel) {
    this.channel = channel;
    channel.pipeline().addLast(DECODER_NAME, decoder).addLast(this);
    installShaper();
    if (!isDialer) {
      startHandshake();
    }
  }

  /** Makes this dial's handshake the next one. */
  void markUrgent() {
    isUrgent = true;
    links.dialedHandshakes.prioritizeDial(this);
  }

  /** Returns whether the link will have a session once this connection is established. */
  boolean isCreatingSession() {
    return session != null || (peer == null && ownHello != null && ownHello.offer() != null);
  }

  @Nullable Peer getPeer() {
    return peer;
  }

  boolean acceptsMessages(Lane lane) {
    return state == State.OPEN && ownHello != null && ownHello.lane() == lane;
  }

  boolean isWritable() {
    return sendBuffer.isWritable();
  }

  boolean isAcknowledged() {
    return channel != null && Sockets.isAcknowledged(channel);
  }

  /** Returns the segments that the kernel has sent again; 0 if it does not tell. */
  long getRetransmissionCount() {
    return channel == null ? 0 : Sockets.getRetransmissionCount(channel);
  }

  /** Sends a ping, and runs {@code listener} on its pong. */
  void requestPong(Runnable listener) {
    pongListener = listener;
    sendControlFrame(Frame.Type.PING, NO_PAYLOAD);
  }

  boolean isAwaitingPong() {
    return pongListener != null;
  }

  boolean isPeerBusy() {
    return timers.isPeerBusy();
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  void sendMessage(WireWriter encoded, Lane lane, Message message) {
    timers.onMessage(lane);
    if (sendBuffer.hasCapacity()) {
      sendFrame(Frame.Type.MESSAGE, encoded.getBuffer(), encoded.size(), message.trafficKind());
      mesh.metrics().packets.countPacket(true, true, link, PacketCounts.getTypeName(message));
    } else {
      // Dropping only this message would leave a gap in a surviving connection.
      abort(MeshError.LIMIT_EXCEEDED, "the send buffer is full");
    }
  }

  void onSweep(boolean hasNewCredentials) {
    if (hasNewCredentials) {
      timers.lifetime.shorten();
    }
    switch (timers.onSweep(decoder.getReceivedBytes(), decoder.hasPartialFrame())) {
      case NONE -> {}
      case ACKNOWLEDGE -> sendControlFrame(Frame.Type.ACKNOWLEDGEMENT, NO_PAYLOAD);
      case RETIRE -> retire();
      case ABORT -> abort(MeshError.BROKEN_CONNECTION, "timed out");
    }
    if (state == State.OPEN && timers.isPingDue()) {
      sendPing();
    }
  }

  void abort(MeshError error, String reason) {
    if (state == State.OPEN) {
      mesh.errorLog().reportError(error, describeRemoteAddress(), reason);
      if (link != null && peer == null) {
        link.resolver.selectNextAddress();
        link.delayNextDial(
            error == MeshError.BROKEN_CONNECTION ? REDIAL_DELAY : REFUSED_REDIAL_DELAY);
      }
    }
    close();
  }

  void close() {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    sendBuffer.discard();
    if (ownHello != null && ownHello.offer() != null) {
      mesh.sessions().removeResetListener(ownHello.offer().sessionId());
    }
    links.removeConnection(this);
    if (link != null) {
      link.removeConnection(this);
    }
    if (channel != null) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!mesh.isSecured()) {
      sendBuffer.attach(context.channel());
    } else if (isDialer
        && state != State.CLOSED
        && links.isBetweenEdges(Objects.requireNonNull(link))) {
      links.dialedHandshakes.addDial(this, this::startHandshake);
      if (isUrgent) {
        markUrgent();
      }
    } else if (isDialer) {
      startHandshake();
    }
  }

  private void startHandshake() {
    Credentials credentials = mesh.settings().credentials();
    if (credentials != null && channel != null && channel.isOpen()) {
      credentialsGeneration = credentials.getGeneration();
      SslHandler tls = credentials.newMeshHandler(channel.alloc(), isDialer, links.handshakeThread);
      // The timers of this connection apply instead.
      tls.setHandshakeTimeoutMillis(0);
      channel.pipeline().addBefore(DECODER_NAME, null, tls);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      SSLEngine engine = context.pipeline().get(SslHandler.class).engine();
      identity =
          NodeIdentity.fromCertificate(
              (X509Certificate) engine.getSession().getPeerCertificates()[0]);
      if (link != null) {
        mesh.verifier().verifyCertificate(link.address, identity);
      }
      sendBuffer.attach(context.channel());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(MeshError.BROKEN_CONNECTION, "closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable exception) {
    Throwable cause =
        exception instanceof DecoderException
            ? Objects.requireNonNullElse(exception.getCause(), exception)
            : exception;
    switch (cause) {
      case NotSslRecordException _ -> abort(MeshError.REFUSED_PEER, "the peer does not use TLS");
      case SSLException _ ->
          abort(
              MeshError.REFUSED_PEER,
              "TLS error: " + Objects.requireNonNullElse(cause.getCause(), cause).getMessage());
      case RefusedPeerException _, CertificateException _ -> {
        String reason = String.valueOf(cause.getMessage());
        if (link != null && mesh.verifier().isOrigin(link.address)) {
          mesh.admission().recordConflict(link.address, reason);
        }
        abort(MeshError.REFUSED_PEER, reason);
      }
      case IOException _ -> abort(MeshError.BROKEN_CONNECTION, cause.toString());
      case MalformedMessageException _ ->
          abort(MeshError.INVALID_FRAME, String.valueOf(cause.getMessage()));
      default -> abort(MeshError.INVALID_FRAME, cause.toString());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) throws IOException {
    if (state == State.CLOSED || state == State.REFUSED) {
      return;
    }
    timers.onFrameReceived(frame.type());
    boolean isHandshakeFrame =
        frame.type() == Frame.Type.HELLO || frame.type() == Frame.Type.REFUSAL;
    if (isHandshakeFrame != (peer == null) || (mesh.isSecured() && identity == null)) {
      throw new MalformedMessageException("unexpected " + frame.type() + " frame");
    }
    TrafficKind kind = TrafficKind.CONTROL;
    String typeName = frame.type().label;
    switch (frame.type()) {
      case MESSAGE -> {
        Message message = MessageCodec.decode(new WireReader(frame.payload(), 0, frame.length()));
        kind = message.trafficKind();
        typeName = PacketCounts.getTypeName(message);
        timers.onMessage(message.lane());
        mesh.driver().deliverMessage(Objects.requireNonNull(peer), message);
      }
      case HELLO -> receiveHello(frame.payload());
      case REFUSAL ->
          throw new RefusedPeerException(
              "refused by the peer: " + new String(frame.payload(), StandardCharsets.UTF_8));
      case ACKNOWLEDGEMENT -> selectSession();
      case GOODBYE -> receiveGoodbye();
      case CLOSE -> close();
      case PING -> sendControlFrame(Frame.Type.PONG, NO_PAYLOAD);
      case PONG -> receivePong();
    }
    mesh.metrics().packets.countPacket(false, true, link, typeName);
    mesh.metrics().addReceivedBytes(kind, getWireBytes(frame.length()));
  }

  private void receiveHello(byte[] payload) throws IOException {
    Credentials credentials = mesh.settings().credentials();
    if (credentials != null && credentials.getGeneration() != credentialsGeneration) {
      // A reload shortens only the sessions that exist, so one created now would last a day.
      throw new IOException("the certificates were reloaded during the handshake");
    }
    Hello hello;
    try {
      hello = Hello.decode(payload);
      mesh.verifier().verifyHello(hello, mesh.admission().getClaim(), identity);
      if (link != null) {
        mesh.verifier().verifyDialedPeer(link.address, hello.peer());
      }
      mesh.admission().admitPeer(hello);

    } catch (MalformedMessageException | RefusedPeerException e) {
      if (isDialer) {
        throw e;
      }
      refusePeer(String.valueOf(e.getMessage()));
      return;
    }
    Link peerLink = link;
    if (peerLink == null) {
      peerLink = links.getLink(hello.peer().address());
      joinLink(peerLink, hello.lane(), hello.offer() != null);
    } else if (hello.peer().equals(mesh.settings().self()) && peerLink.resolver.hasAlternatives()) {
      throw new IOException(peerLink.address + " resolved to this node");
    }
    Hello sentHello = Objects.requireNonNull(ownHello);
    if (hello.lane() != sentHello.lane()) {
      throw new MalformedMessageException(
          "expected a hello for lane " + sentHello.lane() + ", not " + hello.lane());
    }
    peer = hello.peer();
    links.dialedHandshakes.removeDial(this);
    peerLink.onHello(hello);
    timers.onEstablished(hello.peer().region().equals(sentHello.peer().region()), hello.lane());
    if (sentHello.offer() != null && hello.offer() != null) {
      session =
          new DatagramSession(
              sentHello.offer(), hello.offer(), hello.peer(), peerLink, mesh.isSecured());
      if (!peerLink.tryAddSession(session)) {
        throw new IOException("session ID " + session.localId + " is already in use");
      }
      if (isDialer && hello.lane() == Lane.DATAGRAM) {
        retire();
      } else if (isDialer) {
        sendControlFrame(Frame.Type.ACKNOWLEDGEMENT, NO_PAYLOAD);
        selectSession();
      }
    }
  }

  /** The ID of this side's offer is random, so the peer resets it, at no cost in a handshake. */
  private void sendPing() {
    SessionOffer offer = ownHello == null ? null : ownHello.offer();
    if (isDialer
        && offer != null
        && channel != null
        && channel.isActive()
        && link != null
        && (link.path == null || link.path.getStreamWaitNanos() == 0)) {
      mesh.sessions().addResetListener(offer.sessionId(), timers::onPong);
      links.datagrams.requestReset(offer.sessionId(), getSocketAddress());
    }
  }

  private void receivePong() {
    Runnable listener = pongListener;
    pongListener = null;
    if (listener != null && state == State.OPEN) {
      listener.run();
    }
  }

  private void receiveGoodbye() {
    retire();
    sendControlFrame(Frame.Type.CLOSE, NO_PAYLOAD);
  }

  private void refusePeer(String reason) {
    mesh.errorLog().reportError(MeshError.REFUSED_PEER, describeRemoteAddress(), reason);
    sendControlFrame(Frame.Type.REFUSAL, reason.getBytes(StandardCharsets.UTF_8));
    state = State.REFUSED;
  }

  private void retire() {
    if (state != State.OPEN) {
      return;
    }
    state = State.RETIRED;
    sendControlFrame(Frame.Type.GOODBYE, NO_PAYLOAD);
    selectSession();
  }

  private void selectSession() {
    DatagramSession created = session;
    session = null;
    if (created == null) {
      return;
    }
    if (isDialer) {
      created.link.selectSession(created, getSocketAddress());
    } else {
      // The connection's source address can differ from the one that the peer listens on.
      InetAddress source = getSocketAddress().getAddress();
      Resolver resolver = created.link.resolver;
      resolver.resolveHost(
          () -> created.link.selectSession(created, resolver.getDestination(source)),
          reason ->
              mesh.errorLog().reportError(MeshError.UNKNOWN_HOST, created.link.address, reason));
    }
  }

  private void sendControlFrame(Frame.Type type, byte[] payload) {
    sendFrame(type, payload, payload.length, TrafficKind.CONTROL);
    mesh.metrics().packets.countPacket(true, true, link, type.label);
  }

  private void sendFrame(Frame.Type type, byte[] payload, int length, TrafficKind kind) {
    if (state != State.CLOSED) {
      sendBuffer.addFrame(type, payload, length);
      timers.onFrameSent(type);
      mesh.metrics().addSentBytes(kind, getWireBytes(length));
    }
  }

  /** Counts a TLS record for each frame, although the frames of one batch share records. */
  private int getWireBytes(int payloadLength) {
    int frameBytes = payloadLength + Frame.OVERHEAD_BYTES;
    return mesh.isSecured()
        ? frameBytes + Math.ceilDiv(frameBytes, TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES
        : frameBytes;
  }

  /** Acts once both are known: a dialer has its link first, and an acceptor its channel. */
  private void installShaper() {
    if (channel != null && link != null && link.path != null) {
      channel.pipeline().addFirst(new StreamShaper(link.path));
    }
  }

  private InetSocketAddress getSocketAddress() {
    return (InetSocketAddress) Objects.requireNonNull(channel).remoteAddress();
  }

  private String describeRemoteAddress() {
    return link == null ? getSocketAddress().getHostString() : link.address.toString();
  }
}
