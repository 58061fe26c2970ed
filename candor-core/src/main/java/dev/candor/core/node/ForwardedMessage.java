package dev.candor.core.node;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;

/**
 * A message of {@code edge} that another edge passes on to {@code origin}, which answers directly.
 */
public record ForwardedMessage(Peer edge, Address origin, Message message) implements Message {
  public ForwardedMessage {
    if (edge.role() != Role.EDGE) {
      throw new IllegalArgumentException("edge has the role " + edge.role());
    }
  }

  @Override
  public Protocol protocol() {
    return Protocol.FORWARDED;
  }

  /** No TCP connection crosses a one-way cut. */
  @Override
  public Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  public TrafficKind trafficKind() {
    return message.trafficKind();
  }

  @Override
  public void encode(WireWriter writer) {
    edge.encode(writer);
    origin.encode(writer);
    writer.writeEnum(message.protocol());
    message.encode(writer);
  }
}
