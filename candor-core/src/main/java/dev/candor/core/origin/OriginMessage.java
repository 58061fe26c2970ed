package dev.candor.core.origin;

import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** The exchange by which an origin confirms a dependency that is ahead of its own ticks. */
public sealed interface OriginMessage extends Message {
  /** Asks for the receiver's sealed tick. A replica that does not serve stays silent. */
  record TickQuery(long queryNanos) implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeBoolean(false);
      writer.writeSignedVarLong(queryNanos);
    }
  }

  /**
   * Answers a query.
   *
   * @param stampOffsetNanos the seal's stamp minus the time at which the query arrived
   */
  record TickReport(long queryNanos, int shard, long sealedTick, long stampOffsetNanos)
      implements OriginMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeBoolean(true);
      writer.writeSignedVarLong(queryNanos);
      writer.writeVarLong(shard);
      writer.writeVarLong(sealedTick);
      writer.writeSignedVarLong(stampOffsetNanos);
    }
  }

  static OriginMessage decode(WireReader reader) {
    return reader.readBoolean()
        ? new TickReport(
            reader.readSignedVarLong(),
            Topology.decodeShard(reader),
            reader.readVarLong(),
            reader.readSignedVarLong())
        : new TickQuery(reader.readSignedVarLong());
  }

  @Override
  default Protocol protocol() {
    return Protocol.ORIGIN;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }
}
