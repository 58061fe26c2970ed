package dev.candor.core.fill;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** The messages that move values. docs/contributing/fills.md says why each exists. */
public sealed interface FillMessage extends Message permits LogMessage, RegionMessage {
  /** The first byte of each message. */
  enum Type {
    REPORT,
    GRANT,
    REQUEST,
    SEGMENT,
    DETOUR,
    QUERY,
    ANSWER,
    REFUSAL,
    NOTICE,
    PING,
    COPY,
    COPY_ACK,
    KEY_REQUEST,
    FOLLOWERS;

    private static final Type[] VALUES = values();
  }

  int shard();

  Type type();

  void encodeFields(WireWriter writer);

  @Override
  default void encode(WireWriter writer) {
    writer.writeEnum(type());
    writer.writeVarLong(shard());
    encodeFields(writer);
  }

  static FillMessage decode(WireReader reader) {
    return decode(reader, true);
  }

  static FillMessage decode(WireReader reader, boolean allowsDetour) {
    Type type = reader.readEnum(Type.VALUES);
    int shard = Topology.decodeShard(reader);
    if (type == Type.DETOUR && !allowsDetour) {
      throw new MalformedMessageException("a detour message contains another one");
    }
    return switch (type) {
      case REPORT -> Report.decode(shard, reader);
      case GRANT -> Grant.decode(shard, reader);
      case REQUEST -> LogMessage.Request.decode(shard, reader);
      case SEGMENT -> LogMessage.Segment.decode(shard, reader);
      case DETOUR ->
          new LogMessage.Detour(
              Peer.decode(reader), reader.readList(Address::decode), decode(reader, false));
      case QUERY -> RegionMessage.Query.decode(shard, reader);
      case ANSWER -> RegionMessage.Answer.decode(shard, reader);
      case REFUSAL -> new RegionMessage.Refusal(shard, reader.readString());
      case KEY_REQUEST -> new RegionMessage.KeyRequest(shard, reader.readString());
      case FOLLOWERS ->
          new RegionMessage.Followers(
              shard, Ownership.decode(reader), reader.readList(Peer::decode));
      case NOTICE ->
          new RegionMessage.Notice(shard, Ownership.decode(reader), reader.readBoolean());
      case PING ->
          new RegionMessage.Ping(
              reader.readSignedVarLong(), reader.readBoolean(), reader.readBoolean());
      case COPY -> Copy.decode(shard, reader);
      case COPY_ACK -> Copy.Ack.decode(shard, reader);
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.FILL;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.FILL;
  }
}
