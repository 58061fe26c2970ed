package dev.candor.server.transport;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * One node's half of a datagram session.
 *
 * @param sessionId what the peer puts in the header of datagrams for this node
 * @param key what this node protects its own datagrams with
 */
record SessionOffer(int sessionId, byte[] key) {
  static final int KEY_BYTES = 16;

  static SessionOffer decode(WireReader reader) {
    return new SessionOffer(reader.readInt(), reader.readRawBytes(KEY_BYTES));
  }

  SessionOffer forFlow(int index) {
    return new SessionOffer((sessionId & ~DatagramFlow.INDEX_MASK) | index, key);
  }

  void encode(WireWriter writer) {
    writer.writeInt(sessionId);
    writer.writeRawBytes(key, 0, KEY_BYTES);
  }
}
