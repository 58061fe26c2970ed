package dev.candor.server.transport;

import io.netty.buffer.ByteBuf;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * The unit of a TCP lane: a header with the type and length, the payload, and a CRC-32C of both.
 *
 * @param payload a message's may be longer than {@code length}, and is overwritten by the thread's
 *     next message
 */
record Frame(Type type, byte[] payload, int length) {
  static final int OVERHEAD_BYTES = 2 * Integer.BYTES;
  static final int LENGTH_BITS = 28;

  /** The high 4 bits of the header. */
  enum Type {
    /** The first frame in each direction. */
    HELLO(0),
    /** The acceptor's reason for refusing a hello, as UTF-8. */
    REFUSAL(1),
    MESSAGE(2),
    /** Shows that the connection is alive, when there is nothing else to send. */
    ACKNOWLEDGEMENT(3),
    /** No more messages follow in this direction. */
    GOODBYE(4),
    /** Confirms a goodbye, after the sender's own: all messages have arrived in both directions. */
    CLOSE(5),
    /** Asks for a pong, in a check of the UDP path. */
    PING(6),
    PONG(7);

    final int code;
    final String label = "connection_" + name().toLowerCase(Locale.ROOT);

    Type(int code) {
      this.code = code;
    }
  }

  static void encode(Type type, byte[] payload, int length, ByteBuf output) {
    int header = type.code << LENGTH_BITS | length;
    output.ensureWritable(length + OVERHEAD_BYTES);
    output
        .writeIntLE(header)
        .writeBytes(payload, 0, length)
        .writeIntLE(computeChecksum(header, payload, length));
  }

  static int computeChecksum(int header, byte[] payload, int length) {
    CRC32C checksum = new CRC32C();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      checksum.update(header >>> shift);
    }
    checksum.update(payload, 0, length);
    return (int) checksum.getValue();
  }
}
