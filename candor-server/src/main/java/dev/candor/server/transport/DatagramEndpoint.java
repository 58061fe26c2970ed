package dev.candor.server.transport;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One thread's use of the node's UDP port. It packs each batch's messages for one session into as
 * few packets as possible, and answers a packet of an unknown session with a reset, which makes the
 * sender redial.
 */
final class DatagramEndpoint extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final int IP_AND_UDP_HEADER_BYTES = 28;
  private static final int RESET_BYTES = 2 * Integer.BYTES;

  /** The payloads of one byte. Any message takes more. */
  private static final int PING = 0;

  private static final int PONG = 1;

  /** Beyond this, packets for another thread are dropped, as by a full socket. */
  private static final int MAX_FORWARDED_COUNT = 4_096;

  /** Set only on the endpoint of the stream's flow, which receives the introductions. */
  @Nullable DerivedSessions derivedSessions;

  private final EventLoop loop;
  private final AtomicInteger forwardedCount = new AtomicInteger();

  /** The endpoints of the node, in the order of their sockets. */
  private volatile List<DatagramEndpoint> receivers = List.of(this, this);

  private final SessionTable sessions;
  private final MachineDriver driver;
  private final MeshMetrics metrics;
  private final List<DatagramFlow> pendingFlows = new ArrayList<>();
  private final ArrayDeque<WireWriter> freePayloads = new ArrayDeque<>();
  private final byte[] packetBuffer = new byte[PacketCodec.MAX_PACKET_BYTES];
  private final byte[] payloadBuffer = new byte[PacketCodec.MAX_PACKET_BYTES];
  private final List<Message> decodedMessages = new ArrayList<>();
  private volatile @Nullable Channel channel;
  private WireWriter writer = new WireWriter();
  private boolean hasUnflushedPackets;

  DatagramEndpoint(
      EventLoop loop, SessionTable sessions, MachineDriver driver, MeshMetrics metrics) {
    super(DatagramPacket.class);
    this.loop = loop;
    this.sessions = sessions;
    this.driver = driver;
    this.metrics = metrics;
  }

  /**
   * Leaves the worker flow to the first of {@code others}, and the loops' flows to the rest. Each
   * gets a socket of its own if the kernel can steer packets; the new sockets are returned.
   */
  List<Channel> shareWith(List<DatagramEndpoint> others) {
    List<DatagramEndpoint> endpoints = Stream.concat(Stream.of(this), others.stream()).toList();
    for (DatagramEndpoint endpoint : endpoints) {
      endpoint.channel = channel;
      endpoint.receivers = endpoints;
    }
    List<Channel> sockets = FlowSteering.bindSockets(getChannel(), others);
    for (int index = 0; index < sockets.size(); index++) {
      others.get(index).channel = sockets.get(index);
    }
    return sockets;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Returns false if the socket thread must dial, renew the session or fall back to TCP. */
  boolean trySend(Address destination, int flowIndex, Message message) {
    DatagramSession session = sessions.findSendSession(destination, message);
    // Two threads that sealed packets of one flow would repeat a nonce.
    if (session == null || session.isRenewalDue || !equals(getReceiver(flowIndex))) {
      return false;
    }
    writer.clear();
    MessageCodec.encode(message, writer);
    if (writer.size() > Lane.MAX_DATAGRAM_BYTES) {
      writer = new WireWriter();
      return false;
    }
    DatagramFlow flow = session.getFlow(flowIndex);
    if (flow.pendingPayload == null && checkBlocked(flow)) {
      return false;
    }
    sendMessage(flow, writer, message);
    return true;
  }

  void sendMessage(DatagramFlow flow, WireWriter encoded, Message message) {
    TrafficKind kind = message.trafficKind();
    WireWriter payload = flow.pendingPayload;
    if (payload == null) {
      payload = freePayloads.isEmpty() ? new WireWriter() : freePayloads.pop();
      flow.pendingPayload = payload;
      pendingFlows.add(flow);
      driver.requestFlush();
    } else if (payload.size() + Short.BYTES + encoded.size() > PacketCodec.MAX_PAYLOAD_BYTES) {
      sendPacket(flow, payload);
    }
    int startOffset = payload.size();
    if (startOffset == 0) {
      flow.pendingKind = kind;
      flow.pendingType = PacketCounts.getTypeName(message);
    }
    payload.writeVarLong(encoded.size());
    payload.writeRawBytes(encoded.getBuffer(), 0, encoded.size());
    metrics.addSentBytes(kind, payload.size() - startOffset);
  }

  /** Precedes each send, and returns whether UDP is known to be blocked on the session's path. */
  boolean checkBlocked(DatagramFlow flow) {
    PathProbe probe = flow.session.probe;
    if (probe.recordSend(System.nanoTime())) {
      sendProbePacket(flow, PING);
    }
    return probe.isBlocked();
  }

  void sendPing(DatagramFlow flow) {
    sendProbePacket(flow, PING);
  }

  /** Sends a packet of a session that {@code destination} lacks, which it answers if it runs. */
  void requestReset(int unknownId, InetSocketAddress destination) {
    PacketCodec.wrapPacket(packetBuffer).putInt(unknownId).putInt(0);
    writePacket(packetBuffer, RESET_BYTES, destination);
    driver.requestFlush();
  }

  void flush() {
    for (DatagramFlow flow : pendingFlows) {
      WireWriter payload = Objects.requireNonNull(flow.pendingPayload);
      flow.pendingPayload = null;
      sendPacket(flow, payload);
      freePayloads.push(payload);
    }
    pendingFlows.clear();
    if (hasUnflushedPackets) {
      hasUnflushedPackets = false;
      getChannel().flush();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (channel == null) {
      channel = context.channel();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    dispatchPacket(packet);
  }

  private DatagramEndpoint getReceiver(int flowIndex) {
    List<DatagramEndpoint> endpoints = receivers;
    return endpoints.get(FlowSteering.getSocketIndex(flowIndex, endpoints.size()));
  }

  private void dispatchPacket(DatagramPacket packet) {
    ByteBuf content = packet.content();
    int packetLength = content.readableBytes();
    if (packetLength < RESET_BYTES || packetLength > packetBuffer.length) {
      metrics.countError(MeshError.INVALID_DATAGRAM);
      return;
    }
    int sessionId = content.getIntLE(content.readerIndex());
    int flowIndex = sessionId & DatagramFlow.INDEX_MASK;
    DatagramSession session = sessions.find(sessionId);
    if (!equals(getReceiver(flowIndex))) {
      getReceiver(flowIndex).forwardPacket(packet);
    } else if (session != null) {
      content.readBytes(packetBuffer, 0, packetLength);
      receivePacket(session.getFlow(flowIndex), packetLength);
    } else if (sessionId == SessionTable.INTRODUCTION_ID) {
      receiveIntroduction(packet);
    } else if (sessionId == SessionTable.RESET_ID) {
      sessions.onReset(content.getIntLE(content.readerIndex() + Integer.BYTES));
    } else {
      metrics.countError(MeshError.UNKNOWN_SESSION);
      metrics.addSentBytes(TrafficKind.CONTROL, RESET_BYTES + IP_AND_UDP_HEADER_BYTES);
      PacketCodec.wrapPacket(packetBuffer).putInt(SessionTable.RESET_ID).putInt(sessionId);
      writePacket(packetBuffer, RESET_BYTES, packet.sender());
      driver.requestFlush();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A send error, such as an unreachable network, is packet loss. The socket stays usable.
    metrics.countError(MeshError.DROPPED_DATAGRAM);
    LoggerFactory.getLogger(DatagramEndpoint.class).debug("UDP socket error", cause);
  }

  /** Takes a packet that arrived on another thread's socket. Thread-safe. */
  private void forwardPacket(DatagramPacket packet) {
    if (forwardedCount.get() >= MAX_FORWARDED_COUNT || loop.isShuttingDown()) {
      metrics.countError(MeshError.LIMIT_EXCEEDED);
      return;
    }
    forwardedCount.incrementAndGet();
    DatagramPacket copy = packet.replace(Unpooled.copiedBuffer(packet.content()));
    loop.execute(
        () -> {
          forwardedCount.decrementAndGet();
          dispatchPacket(copy);
        });
  }

  /** If the introduction creates no session, the packet after it is answered with a reset. */
  private void receiveIntroduction(DatagramPacket packet) {
    var reader = new WireReader(ByteBufUtil.getBytes(packet.content().skipBytes(Integer.BYTES)));
    Introduction introduction;
    try {
      introduction = Introduction.decode(reader);
    } catch (MalformedMessageException e) {
      metrics.countError(MeshError.INVALID_DATAGRAM);
      return;
    }
    DatagramPacket inner =
        packet.replace(Unpooled.wrappedBuffer(reader.readRawBytes(reader.getRemainingBytes())));
    if (inner.content().readableBytes() < RESET_BYTES
        || inner.content().getIntLE(0) == SessionTable.INTRODUCTION_ID) {
      metrics.countError(MeshError.INVALID_DATAGRAM);
    } else if (derivedSessions == null) {
      dispatchPacket(inner);
    } else {
      derivedSessions.acceptIntroduction(
          introduction, packet.sender().getAddress(), () -> dispatchPacket(inner));
    }
  }

  private void receivePacket(DatagramFlow flow, int packetLength) {
    DatagramSession session = flow.session;
    int payloadLength = flow.openPacket(packetBuffer, packetLength, payloadBuffer);
    if (payloadLength == 1) {
      metrics.packets.countPacket(false, false, session.link, PacketCounts.PATH_PROBE);
    }
    if (payloadLength == 1 && payloadBuffer[0] == PING) {
      sendProbePacket(flow, PONG);
    } else if (payloadLength == 1 && payloadBuffer[0] == PONG) {
      session.probe.recordAnswer();
    } else if (payloadLength > 0 && tryDecodeMessages(payloadLength, session)) {
      session.probe.recordAnswer();
      metrics.addReceivedBytes(
          decodedMessages.getFirst().trafficKind(),
          packetLength - payloadLength + IP_AND_UDP_HEADER_BYTES);
      metrics.packets.countPacket(
          false, false, session.link, PacketCounts.getTypeName(decodedMessages.getFirst()));
      for (Message message : decodedMessages) {
        driver.deliverMessage(session.peer, message);
      }
    } else {
      metrics.countError(MeshError.INVALID_DATAGRAM);
    }

    decodedMessages.clear();
  }

  /** Decodes the whole payload before any delivery, so that a malformed one changes no state. */
  private boolean tryDecodeMessages(int payloadLength, DatagramSession session) {
    try {
      int offset = 0;
      while (offset < payloadLength) {
        WireReader reader = new WireReader(payloadBuffer, offset, payloadLength - offset);
        int length = reader.readVarInt(payloadLength);
        if (length > reader.getRemainingBytes()) {
          return false;
        }
        int messageOffset = payloadLength - reader.getRemainingBytes();
        Message message = MessageCodec.decode(new WireReader(payloadBuffer, messageOffset, length));
        if (!session.mayCarry(message)) {
          return false;
        }
        decodedMessages.add(message);
        metrics.addReceivedBytes(message.trafficKind(), messageOffset + length - offset);
        offset = messageOffset + length;
      }
      return true;
    } catch (MalformedMessageException e) {
      return false;
    }
  }

  private void sendProbePacket(DatagramFlow flow, int type) {
    if (flow.session.destination != null) {
      WireWriter payload = new WireWriter();
      payload.writeByte(type);
      sendPacket(flow, payload);
      driver.requestFlush();
    }
  }

  private void sendPacket(DatagramFlow flow, WireWriter payload) {
    DatagramSession session = flow.session;
    byte[] prefix = session.introduction;
    if (prefix != null && prefix.length + payload.size() > PacketCodec.MAX_PAYLOAD_BYTES) {
      // A ping carries the introduction for which this packet is too large.
      sendProbePacket(flow, PING);
      prefix = null;
    }
    int packetLength = flow.sealPacket(payload, packetBuffer);
    if (prefix != null) {
      System.arraycopy(packetBuffer, 0, packetBuffer, prefix.length, packetLength);
      System.arraycopy(prefix, 0, packetBuffer, 0, prefix.length);
      packetLength += prefix.length;
    }
    int wireLength = packetLength + IP_AND_UDP_HEADER_BYTES;
    metrics.addSentBytes(flow.pendingKind, wireLength - payload.size());
    metrics.packets.countPacket(
        true,
        false,
        session.link,
        payload.size() == 1 ? PacketCounts.PATH_PROBE : flow.pendingType);
    payload.clear();
    InetSocketAddress destination = Objects.requireNonNull(session.destination);
    ShapedPath path = session.link.path;
    long delayNanos = path == null ? 0 : path.transmitDatagram(wireLength);
    if (delayNanos == 0) {
      writePacket(packetBuffer, packetLength, destination);
    } else if (delayNanos != ShapedPath.DROPPED) {
      byte[] delayedPacket = Arrays.copyOf(packetBuffer, packetLength);
      Runnable delivery =
          () -> {
            writePacket(delayedPacket, delayedPacket.length, destination);
            driver.requestFlush();
          };
      var _ = loop.schedule(delivery, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void writePacket(byte[] packet, int length, InetSocketAddress destination) {
    Channel socket = getChannel();
    if (!socket.isWritable()) {
      socket.flush();
    }
    if (!socket.isWritable()) {
      metrics.countError(MeshError.DROPPED_DATAGRAM);
      return;
    }
    ByteBuf content = socket.alloc().directBuffer(length).writeBytes(packet, 0, length);
    var _ = socket.write(new DatagramPacket(content, destination), socket.voidPromise());
    hasUnflushedPackets = true;
  }

  private Channel getChannel() {
    return Objects.requireNonNull(channel);
  }
}
