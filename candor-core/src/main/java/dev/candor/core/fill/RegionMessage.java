package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/** The messages between the edges of a region. */
public sealed interface RegionMessage extends FillMessage
    permits RegionMessage.Query,
        RegionMessage.Answer,
        RegionMessage.Refusal,
        RegionMessage.KeyRequest,
        RegionMessage.Notice,
        RegionMessage.Followers,
        RegionMessage.Ping,
        Copy,
        Copy.Ack {
  /**
   * Asks the owner for a version, or another edge to ask the owner.
   *
   * @param generation the latest that the sender knows; a receiver with a later one sends a notice
   * @param hopCount the number of edges that have sent this query, the sender included
   */
  record Query(int shard, long generation, int hopCount, FillQuery query) implements RegionMessage {
    static Query decode(int shard, WireReader reader) {
      return new Query(
          shard, reader.readVarLong(), reader.readByte(), FillQuery.decode(shard, reader));
    }

    @Override
    public Type type() {
      return Type.QUERY;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeVarLong(generation);
      writer.writeByte(hopCount);
      query.encode(writer);
    }
  }

  /**
   * A version, which answers every query that it covers.
   *
   * @param position a point of the history that the version was read from, at or after it
   */
  record Answer(int shard, Position position, Fill fill) implements RegionMessage {
    private static final int HEADER_BYTES = 48;

    static Answer decode(int shard, WireReader reader) {
      Position position = Position.decode(reader);
      return new Answer(shard, position, Fill.decode(shard, position.tick(), null, reader));
    }

    @Override
    public Type type() {
      return Type.ANSWER;
    }

    @Override
    public int estimatePayloadBytes() {
      return fill.estimateBytes();
    }

    @Override
    public Lane lane() {
      return HEADER_BYTES + fill.estimateBytes() > Lane.MAX_DATAGRAM_BYTES
          ? Lane.FILL
          : Lane.DATAGRAM;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      position.encode(writer);
      fill.encode(position.tick(), null, writer);
    }
  }

  /** The sender cannot fetch {@code key} in time, so its reads are refused. */
  record Refusal(int shard, String key) implements RegionMessage {
    @Override
    public Type type() {
      return Type.REFUSAL;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeString(key);
    }
  }

  /** A new owner asks a former one for {@code key} ahead of the rest of the handover. */
  record KeyRequest(int shard, String key) implements RegionMessage {
    @Override
    public Type type() {
      return Type.KEY_REQUEST;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeString(key);
    }
  }

  /**
   * Names the slot's owner. With {@code isHandoverRequest}, that owner awaits the receiver's copy.
   */
  record Notice(int shard, Ownership ownership, boolean isHandoverRequest)
      implements RegionMessage {
    @Override
    public Type type() {
      return Type.NOTICE;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      ownership.encode(writer);
      writer.writeBoolean(isHandoverRequest);
    }
  }

  /** The owner names the followers that share the slot's queries with it. */
  record Followers(int shard, Ownership ownership, List<Peer> followers) implements RegionMessage {
    @Override
    public Type type() {
      return Type.FOLLOWERS;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      ownership.encode(writer);
      writer.writeList(followers, Peer::encode);
    }
  }

  /** A liveness probe or its reply. Over TCP, the kernel of a paused edge still acknowledges it. */
  record Ping(long sentNanos, boolean usesTcp, boolean isReply) implements RegionMessage {
    @Override
    public int shard() {
      return 0;
    }

    @Override
    public Type type() {
      return Type.PING;
    }

    @Override
    public Lane lane() {
      return usesTcp ? Lane.FILL : Lane.DATAGRAM;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeSignedVarLong(sentNanos);
      writer.writeBoolean(usesTcp);
      writer.writeBoolean(isReply);
    }
  }
}
