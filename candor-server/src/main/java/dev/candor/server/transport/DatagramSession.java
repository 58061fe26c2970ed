package dev.candor.server.transport;

import dev.candor.core.node.Peer;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The right of two node runs to exchange datagrams. It outlives the connection that created it. */
final class DatagramSession {
  /** Longer than any expected partition, so that a heal needs no handshake. */
  private static final int IDLE_TIMEOUT_TICKS = Ticks.fromSeconds(2 * 3_600);

  /** Well below the 2^28 packets of this size that QUIC allows for one AES-GCM key. */
  private static final int RENEWAL_PACKET_COUNT = 1 << 23;

  final int localId;
  final int remoteId;
  final Peer peer;
  final Link link;
  final KeyLifetime lifetime = new KeyLifetime();

  /** Null until the peer's host is resolved and the peer is known to have the session. */
  @Nullable InetSocketAddress destination;

  /** The messages of this batch that are not yet in a packet. */
  @Nullable WireWriter pendingPayload;

  /** The kind of the first pending message, to which the packet's headers are attributed. */
  TrafficKind pendingKind = TrafficKind.CONTROL;

  /** Counts ticks, from 1, since the first packet that was sent after the last one received. */
  int silentTicks;

  private final PacketCodec codec;
  private int idleTicks;
  private int sentPacketCount;

  DatagramSession(
      SessionOffer local, SessionOffer remote, Peer peer, Link link, boolean isSecured) {
    this.localId = local.sessionId();
    this.remoteId = remote.sessionId();
    this.peer = peer;
    this.link = link;
    codec = PacketCodec.create(local, remote, isSecured);
  }

  int sealPacket(WireWriter payload, byte[] packet) {
    idleTicks = 0;
    silentTicks = Math.max(silentTicks, 1);
    if (++sentPacketCount == RENEWAL_PACKET_COUNT) {
      lifetime.shorten();
    }
    return codec.seal(payload.getBuffer(), payload.size(), packet);
  }

  int openPacket(byte[] packet, int packetLength, byte[] payload) {
    int payloadLength = codec.open(packet, packetLength, payload);
    if (payloadLength >= 0) {
      silentTicks = 0;
      idleTicks = 0;
    }
    return payloadLength;
  }

  void onTick() {
    idleTicks++;
    silentTicks += Integer.signum(silentTicks);
    lifetime.onTick();
  }

  boolean isExpired() {
    return idleTicks > IDLE_TIMEOUT_TICKS || lifetime.isExpired();
  }
}
