package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that move values: between an edge and a key's owner, and between it and an origin.
 */
public sealed interface FillMessage extends Message {
  int shard();

  /** The duty in which the receiver of a request is addressed. */
  enum Target {
    /** The key's owner. A receiver that knows a better one forwards the query. */
    OWNER,
    /** The key's owner, without further forwarding. */
    FINAL_OWNER,
    /** An earlier owner, which answers from what it holds or is already fetching. */
    FORMER_OWNER,
    /** The shard's origin. An edge that receives it is a detour, and relays it. */
    ORIGIN
  }

  /**
   * A batch of queries.
   *
   * @param region the region that the origin accounts the fills to
   * @param epoch the epoch that the sender follows; an origin in another one sends no body
   * @param relayedFor the owner on whose behalf a detour sends this
   */
  record Request(
      int shard,
      Target target,
      String region,
      long epoch,
      @Nullable Address relayedFor,
      List<FillQuery> queries)
      implements FillMessage {
    private static final int TYPE = 0;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, shard, writer);
      writer.writeEnum(target);
      writer.writeString(region);
      writer.writeVarLong(epoch);
      encodeOptionalAddress(relayedFor, writer);
      writer.writeList(queries, FillQuery::encode);
    }
  }

  /**
   * A batch of answers.
   *
   * @param position a point of the history that the answers were read from, at or after all of them
   * @param relayedFor the owner to which a detour passes this on
   */
  record Response(
      int shard, Position position, @Nullable Address relayedFor, List<FillAnswer> answers)
      implements FillMessage {
    private static final int TYPE = 1;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, shard, writer);
      position.encode(writer);
      encodeOptionalAddress(relayedFor, writer);
      writer.writeList(answers, FillAnswer::encode);
    }
  }

  /** An entry that a leaving owner gives to its successor. */
  record Handover(int shard, Position position, String key, Fill fill) implements FillMessage {
    private static final int TYPE = 2;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, shard, writer);
      position.encode(writer);
      writer.writeString(key);
      fill.encode(writer);
    }
  }

  /**
   * The sender holds and fetches only the keys that it owns in the group with {@code groupDigest}.
   * It asks the receiver before it fetches another key, so the receiver need not ask it.
   */
  record Exemption(int shard, long groupDigest) implements FillMessage {
    private static final int TYPE = 3;

    @Override
    public void encode(WireWriter writer) {
      encodeHeader(TYPE, shard, writer);
      writer.writeLong(groupDigest);
    }
  }

  static FillMessage decode(WireReader reader) {
    int type = reader.readByte();
    int shard = Topology.decodeShard(reader);
    return switch (type) {
      case Request.TYPE ->
          new Request(
              shard,
              reader.readEnum(Target.values()),
              reader.readString(),
              reader.readVarLong(),
              decodeOptionalAddress(reader),
              reader.readList(in -> FillQuery.decode(shard, in)));
      case Response.TYPE ->
          new Response(
              shard,
              Position.decode(reader),
              decodeOptionalAddress(reader),
              reader.readList(in -> FillAnswer.decode(shard, in)));
      case Handover.TYPE ->
          new Handover(
              shard, Position.decode(reader), reader.readString(), Fill.decode(shard, reader));
      case Exemption.TYPE -> new Exemption(shard, reader.readLong());
      default -> throw new MalformedMessageException("unknown fill message type " + type);
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.FILL;
  }

  @Override
  default Lane lane() {
    return Lane.FILL;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.FILL;
  }

  private static void encodeHeader(int type, int shard, WireWriter writer) {
    writer.writeByte(type);
    writer.writeVarLong(shard);
  }

  private static void encodeOptionalAddress(@Nullable Address address, WireWriter writer) {
    writer.writeBoolean(address != null);
    if (address != null) {
      address.encode(writer);
    }
  }

  private static @Nullable Address decodeOptionalAddress(WireReader reader) {
    return reader.readBoolean() ? Address.decode(reader) : null;
  }
}
