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
import dev.candor.core.replication.ReplicaMessage;
import dev.candor.core.routes.RouteMessage;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.IgnoredMessage;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** Converts between messages and bytes. The transport adds framing and checks the wire version. */
public final class MessageCodec {
  public static final int WIRE_VERSION = 6;

  private static final Protocol[] PROTOCOLS = Protocol.values();

  /** The bit of a message's first byte that lets a release which cannot decode it skip it. */
  private static final int IGNORABLE_FLAG = 0x80;

  private MessageCodec() {}

  @SuppressWarnings("EnumOrdinal")
  public static void encode(Message message, WireWriter writer) {
    writer.writeByte(message.protocol().ordinal() | (message.isIgnorable() ? IGNORABLE_FLAG : 0));
    message.encode(writer);
  }

  /**
   * Decodes the one message that fills {@code reader}. The result does not alias its buffer.
   *
   * @return an {@link IgnoredMessage} for an ignorable message that this release does not
   *     understand
   * @throws MalformedMessageException if the bytes are anything else
   */
  public static Message decode(WireReader reader) {
    int header = reader.readByte();
    try {
      return decodeMessage(header & ~IGNORABLE_FLAG, reader);
    } catch (MalformedMessageException e) {
      if ((header & IGNORABLE_FLAG) == 0) {
        throw e;
      }
      return new IgnoredMessage();
    }
  }

  private static Message decodeMessage(int protocolCode, WireReader reader) {
    if (protocolCode >= PROTOCOLS.length) {
      throw new MalformedMessageException(
          "the message has the unknown protocol " + protocolCode + ", which needs a later release");
    }
    try {
      Message message = decodeBody(PROTOCOLS[protocolCode], reader);
      TaggedField.skipRemaining(reader);
      return message;
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("invalid field: " + e.getMessage(), e);
    }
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
      case REPLICAS -> ReplicaMessage.decode(reader);
      case ROUTES -> RouteMessage.decode(reader);
      case FORWARDED -> decodeForwarded(reader);
      case IGNORED -> new IgnoredMessage();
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
