package dev.candor.core.membership;

import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * A member's public key, from which any other member derives a datagram session with it, without a
 * handshake. The words are its 32 bytes in the order of the wire.
 */
public record MemberKey(long word0, long word1, long word2, long word3) {
  /**
   * Returns whether a derived session may carry {@code message}. The membership vouches for the
   * keys, so only a handshake with a certificate may carry its messages. A subscription needs a
   * connection anyway.
   */
  public static boolean mayCarry(Message message) {
    Protocol protocol = message.protocol();
    return protocol != Protocol.MEMBERSHIP
        && protocol != Protocol.BROADCAST
        && protocol != Protocol.FORWARDED
        && protocol != Protocol.REPLICAS;
  }

  public static MemberKey decode(WireReader reader) {
    return new MemberKey(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  public void encode(WireWriter writer) {
    writer.writeLong(word0);
    writer.writeLong(word1);
    writer.writeLong(word2);
    writer.writeLong(word3);
  }
}
