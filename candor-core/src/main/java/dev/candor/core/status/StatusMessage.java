package dev.candor.core.status;

import dev.candor.core.wire.Lane;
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
    DEPARTURE
  }

  /** Asks for the receiver's status, and optionally for a sample of its region's members. */
  record Request(long requestId, boolean includesMembers) implements StatusMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeEnum(Type.REQUEST);
      writer.writeVarLong(requestId);
      writer.writeBoolean(includesMembers);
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

  static StatusMessage decode(WireReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case REQUEST -> new Request(reader.readVarLong(), reader.readBoolean());
      case RESPONSE -> new Response(reader.readVarLong(), reader.readBytes());
      case DEPARTURE -> new Departure();
    };
  }

  @Override
  default Protocol protocol() {
    return Protocol.STATUS;
  }

  @Override
  default Lane lane() {
    return Lane.BULK;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }
}
