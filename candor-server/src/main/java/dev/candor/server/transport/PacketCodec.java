package dev.candor.server.transport;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Protects and checks the UDP packets of one session. A packet starts with the receiver's session
 * ID.
 */
interface PacketCodec {
  /** Fits IPv6's minimum MTU of 1,280, and holds the largest datagram message. */
  int MAX_PACKET_BYTES = 1_232;

  int MAX_PAYLOAD_BYTES = MAX_PACKET_BYTES - AeadPacketCodec.OVERHEAD_BYTES;

  /**
   * Writes the packet for the first {@code payloadLength} bytes of {@code payload}, and returns its
   * length.
   */
  int seal(byte[] payload, int payloadLength, byte[] packet);

  /**
   * Writes the payload of the first {@code packetLength} bytes of {@code packet}.
   *
   * @return the payload's length, or -1 if the packet is corrupt, forged or replayed
   */
  int open(byte[] packet, int packetLength, byte[] payload);

  static PacketCodec create(SessionOffer local, SessionOffer remote, boolean isSecured) {
    return isSecured ? new AeadPacketCodec(local, remote) : new ChecksumPacketCodec(local, remote);
  }

  static ByteBuffer wrapPacket(byte[] packet) {
    return ByteBuffer.wrap(packet).order(ByteOrder.LITTLE_ENDIAN);
  }
}
