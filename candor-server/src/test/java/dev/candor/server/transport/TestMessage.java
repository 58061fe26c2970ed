package dev.candor.server.transport;

import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/** A message of any size for any lane, which arrives as a fill request. */
record TestMessage(Lane lane, long index, int paddingBytes) implements Message {
  /** The index of every message that is no query. */
  static final long ANSWER_INDEX = -1;

  static long getIndex(Message received) {
    return received instanceof RegionMessage.Query query ? query.generation() : ANSWER_INDEX;
  }

  @Override
  public Protocol protocol() {
    return Protocol.FILL;
  }

  @Override
  public TrafficKind trafficKind() {
    return TrafficKind.FILL;
  }

  @Override
  public int estimatePayloadBytes() {
    return paddingBytes;
  }

  @Override
  public void encode(WireWriter writer) {
    new RegionMessage.Query(
            0,
            index,
            0,
            new FillQuery("x".repeat(paddingBytes), 0, false, List.of(), FillReason.FIRST_READ))
        .encode(writer);
  }
}
