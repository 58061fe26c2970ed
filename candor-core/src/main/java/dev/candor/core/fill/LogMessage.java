package dev.candor.core.fill;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/** The messages between an edge and a shard's leader. */
public sealed interface LogMessage extends FillMessage
    permits Report, Grant, LogMessage.Request, LogMessage.Segment, LogMessage.Detour {
  /**
   * Asks the leader to append versions to the sender's log.
   *
   * @param sequence equal in the two copies that are sent against packet loss
   * @param cursor the sender's cursor when it listed the held versions, or an earlier one
   * @param isSplit whether the sender asks without the grant, because the owner is gone for it
   */
  record Request(
      int shard,
      long logId,
      long generation,
      long sequence,
      long cursor,
      boolean isSplit,
      List<FillQuery> queries)
      implements LogMessage {
    static Request decode(int shard, WireReader reader) {
      return new Request(
          shard,
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readList(in -> FillQuery.decode(shard, in)));
    }

    @Override
    public Type type() {
      return Type.REQUEST;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeVarLong(logId);
      writer.writeVarLong(generation);
      writer.writeVarLong(sequence);
      writer.writeVarLong(cursor);
      writer.writeBoolean(isSplit);
      writer.writeList(queries, FillQuery::encode);
    }
  }

  /**
   * One datagram of a log.
   *
   * @param parityCount if positive, the payload is the XOR of that many segments from {@code index}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  record Segment(int shard, long logId, long index, int parityCount, byte[] payload)
      implements LogMessage {
    public static final int MAX_PAYLOAD_BYTES = Lane.MAX_DATAGRAM_BYTES - 32 - Detour.HEADER_BYTES;
    public static final int MAX_PARITY_COUNT = 8;

    static Segment decode(int shard, WireReader reader) {
      return new Segment(
          shard,
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt(MAX_PARITY_COUNT),
          reader.readRawBytes(reader.readVarInt(MAX_PAYLOAD_BYTES)));
    }

    @Override
    public Type type() {
      return Type.SEGMENT;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeVarLong(logId);
      writer.writeVarLong(index);
      writer.writeVarLong(parityCount);
      writer.writeBytes(payload);
    }
  }

  /**
   * A message from or to {@code edge}, which other edges relay.
   *
   * @param relays the edges between {@code edge} and the leader, nearest to {@code edge} first.
   *     Each appends itself on the way to the leader, and removes itself on the way back.
   */
  record Detour(Peer edge, List<Address> relays, FillMessage message) implements LogMessage {
    /** Allows for the levels of a tree and a chain of regions. */
    public static final int MAX_RELAY_COUNT = 16;

    /**
     * The room that a datagram leaves for an edge and one further address. A longer header makes a
     * full message take TCP, which does not cross a one-way cut.
     */
    public static final int HEADER_BYTES = 128;

    @Override
    public int shard() {
      return message.shard();
    }

    @Override
    public Type type() {
      return Type.DETOUR;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      edge.encode(writer);
      writer.writeList(relays, Address::encode);
      message.encode(writer);
    }
  }
}
