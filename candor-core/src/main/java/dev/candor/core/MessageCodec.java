package dev.candor.core;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.membership.MembershipMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.ForwardedMessage;
import dev.candor.core.node.Peer;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.page.PageMessage;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** Converts between messages and bytes. The transport adds framing and checks the wire version. */
public final class MessageCodec {
  public static final int WIRE_VERSION = 6;

  private static final Protocol[] PROTOCOLS = Protocol.values();

  private MessageCodec() {}

  public static void encode(Message message, WireWriter writer) {
    writer.writeEnum(message.protocol());
    message.encode(writer);
  }

  /**
   * Decodes the one message that fills {@code reader}. The result does not alias its buffer.
   *
   * @throws MalformedMessageException if the bytes are anything else
   */
  public static Message decode(WireReader reader) {
    Message message;
    try {
      message = decodeBody(reader.readEnum(PROTOCOLS), reader);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("invalid field: " + e.getMessage(), e);
    }
    if (reader.getRemainingBytes() > 0) {
      throw new MalformedMessageException(reader.getRemainingBytes() + " bytes follow the message");
    }
    return message;
  }

  private static Message decodeBody(Protocol protocol, WireReader reader) {
    return switch (protocol) {
      case CLOCK -> ClockMessage.decode(reader);
      case MEMBERSHIP -> MembershipMessage.decode(reader);
      case BROADCAST -> BroadcastMessage.decode(reader);
      case REPAIR -> RepairMessage.decode(reader);
      case FILL -> FillMessage.decode(reader);
      case ORIGIN -> OriginMessage.decode(reader);
      case STATUS -> StatusMessage.decode(reader);
      case PAGE -> PageMessage.decode(reader);
      case LOOP -> LoopMessage.decode(reader);
      case FORWARDED -> decodeForwarded(reader);
    };
  }

  private static Message decodeForwarded(WireReader reader) {
    Peer edge = Peer.decode(reader);
    Address origin = Address.decode(reader);
    Protocol protocol = reader.readEnum(PROTOCOLS);
    if (protocol == Protocol.FORWARDED) {
      throw new MalformedMessageException("a forwarded message contains another one");
    }
    return new ForwardedMessage(edge, origin, decodeBody(protocol, reader));
  }
}
