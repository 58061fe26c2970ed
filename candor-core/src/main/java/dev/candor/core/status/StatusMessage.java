package dev.candor.core.status;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** Lets any node collect the status of others without access to their admin ports. */
public sealed interface StatusMessage extends Message {
  /** The first byte of a message. */
  enum Type {
    REQUEST,
    RESPONSE,
    DEPARTURE,
    SUMMARY,
    REGION_SIZE,
    RELAYED
  }

  /** Asks for the receiver's status, and optionally for the entries of its {@link OriginLog}. */
  record Request(long requestId, boolean includesOrigins) implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.REQUEST);
      writer.writeVarLong(requestId);
      writer.writeBoolean(includesOrigins);
    }
  }

  /**
   * Carries the status as JSON, so that nodes of different releases can report different fields.
   */
  record Response(long requestId, byte[] json) implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.RESPONSE);
      writer.writeVarLong(requestId);
      writer.writeBytes(json);
    }
  }

  /** Tells an origin that the sender stops on purpose, so that its silence is no incident. */
  record Departure() implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.DEPARTURE);
    }
  }

  /** Replaces the sender's previous summary in the receiver's {@link SummaryTree}. */
  record Summary(EdgeSummary summary) implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.SUMMARY);
      summary.encode(writer);
    }
  }

  /** Tells an origin how many edges the sender's region has, for the time that it is cut off. */
  record RegionSize(int edgeCount) implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.REGION_SIZE);
      writer.writeVarLong(edgeCount);
    }
  }

  /** A request or a response that passes through a third node, around a broken link. */
  record Relayed(Address source, Address destination, StatusMessage content)
      implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.RELAYED);
      source.encode(writer);
      destination.encode(writer);
      content.encode(writer);
    }
  }

  static StatusMessage decode(WireReader reader) {
    return decode(reader, true);
  }

  private static StatusMessage decode(WireReader reader, boolean allowsRelayed) {
    return switch (reader.readEnum(Type.values())) {
      case REQUEST -> new Request(reader.readVarLong(), reader.readBoolean());
      case RESPONSE -> new Response(reader.readVarLong(), reader.readBytes());
      case DEPARTURE -> new Departure();
      case SUMMARY -> new Summary(EdgeSummary.decode(reader));
      case REGION_SIZE -> new RegionSize(reader.readVarInt(Integer.MAX_VALUE));
      case RELAYED -> {
        if (!allowsRelayed) {
          throw new MalformedMessageException("a relayed status message contains another one");
        }
        yield new Relayed(Address.decode(reader), Address.decode(reader), decode(reader, false));
      }
    };
  }

  @Override
  default boolean isIgnorable() {
    return true;
  }

  @Override
  default Protocol protocol() {
    return Protocol.STATUS;
  }

  @Override
  default Lane lane() {
    return this instanceof Summary || this instanceof Departure ? Lane.DATAGRAM : Lane.BULK;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }
}
