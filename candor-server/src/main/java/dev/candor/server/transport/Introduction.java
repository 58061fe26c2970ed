package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** The prefix of a derived session's packets, until its initiator has received one in return. */
record Introduction(Address initiator, long counter, byte[] tag) {
  /** Reads the fields after {@link SessionTable#INTRODUCTION_ID}. */
  static Introduction decode(WireReader reader) {
    return new Introduction(
        Address.decode(reader), reader.readVarLong(), reader.readRawBytes(SessionKeys.TAG_BYTES));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeInt(SessionTable.INTRODUCTION_ID);
    initiator.encode(writer);
    writer.writeVarLong(counter);
    writer.writeRawBytes(tag, 0, tag.length);
    return writer.toByteArray();
  }
}
