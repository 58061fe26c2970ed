package dev.candor.core.loop;

import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * The datagrams between the HTTP loops of a region. Each states a fact that needs no request ID, so
 * a duplicate or a late one is harmless.
 */
public sealed interface LoopMessage extends Message {
  /**
   * The loops of an edge that send queries. Further loops leave their fetches to the control
   * thread.
   */
  int MAX_LOOP_COUNT = 62;

  /** The first byte. Append new constants at the end. */
  enum Type {
    QUERY,
    ANSWER,
    REFUSAL;

    private static final Type[] VALUES = values();
  }

  /**
   * Returns the index of the loop that asked. An edge with {@code n} loops handles the message on
   * loop {@code loopIndex % n}.
   */
  int loopIndex();

  int shard();

  /**
   * Asks for a version that was current at {@code tick} or, unless {@code isExact}, later.
   *
   * @param routeStamp the stamp of the route that selected the receiver
   */
  record Query(int loopIndex, int shard, String key, long tick, boolean isExact, long routeStamp)
      implements LoopMessage {
    @Override
    public void encode(WireWriter writer) {
      encodeHeader(Type.QUERY, this, writer);
      writer.writeString(key);
      writer.writeVarLong(tick);
      writer.writeBoolean(isExact);
      writer.writeVarLong(routeStamp);
    }
  }

  /** A version in the history whose current epoch is {@code epoch} of {@code incarnation}. */
  record Answer(int loopIndex, int shard, long incarnation, long epoch, Fill fill)
      implements LoopMessage {
    private static final int MAX_HEADER_BYTES = 56;

    /** Returns whether the answer with {@code value} fits a datagram. */
    static boolean canCarry(String key, Value value) {
      return MAX_HEADER_BYTES
              + key.length()
              + 2 * value.contentType().length()
              + value.getBodyLength()
          <= Lane.MAX_DATAGRAM_BYTES;
    }

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(Type.ANSWER, this, writer);
      writer.writeVarLong(incarnation);
      writer.writeVarLong(epoch);
      writer.writeVarLong(fill.stored().currentThrough());
      fill.encode(fill.stored().currentThrough(), null, writer);
    }
  }

  /**
   * Ends the query for {@code key} at {@code tick}. With {@code isOverloaded} its reads are
   * refused; otherwise the asker's control thread takes them.
   */
  record Refusal(int loopIndex, int shard, String key, long tick, boolean isOverloaded)
      implements LoopMessage {
    @Override
    public void encode(WireWriter writer) {
      encodeHeader(Type.REFUSAL, this, writer);
      writer.writeString(key);
      writer.writeVarLong(tick);
      writer.writeBoolean(isOverloaded);
    }
  }

  static LoopMessage decode(WireReader reader) {
    Type type = reader.readEnum(Type.VALUES);
    int loopIndex = reader.readVarInt(MAX_LOOP_COUNT - 1);
    int shard = Topology.decodeShard(reader);
    return switch (type) {
      case QUERY ->
          new Query(
              loopIndex,
              shard,
              reader.readString(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readVarLong());
      case ANSWER ->
          new Answer(
              loopIndex,
              shard,
              reader.readVarLong(),
              reader.readVarLong(),
              Fill.decode(shard, reader.readVarLong(), null, reader));
      case REFUSAL ->
          new Refusal(
              loopIndex, shard, reader.readString(), reader.readVarLong(), reader.readBoolean());
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.LOOP;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.FILL;
  }

  private static void encodeHeader(Type type, LoopMessage message, WireWriter writer) {
    writer.writeEnum(type);
    writer.writeVarLong(message.loopIndex());
    writer.writeVarLong(message.shard());
  }
}
