package dev.candor.bench.transport;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;

/** A message of any size for any lane, encoded as a fill request. */
record Payload(Lane lane, Message content) implements Message {
  Payload(Lane lane, int index, String padding) {
    this(lane, new RegionMessage.Refusal(index, padding));
  }

  @Override
  public Protocol protocol() {
    return content.protocol();
  }

  @Override
  public TrafficKind trafficKind() {
    return content.trafficKind();
  }

  @Override
  public void encode(WireWriter writer) {
    content.encode(writer);
  }
}
