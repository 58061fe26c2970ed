package dev.candor.core.replication;

import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/** The messages of the {@link ReplicaGossip}. Any of them may be lost or skipped. */
public sealed interface ReplicaMessage extends Message {
  /** Names every announcement that the sender holds. The receiver of an offer sends a reply. */
  record Summary(List<ReplicaDirectory.Revision> revisions, boolean isReply)
      implements ReplicaMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(0);
      writer.writeList(revisions, ReplicaDirectory.Revision::encode);
      writer.writeBoolean(isReply);
    }
  }

  /** An announcement that the receiver's summary lacks. */
  record Update(ReplicaDirectory.Announcement announcement) implements ReplicaMessage {
    @Override
    public void encode(WireWriter writer) {
      writer.writeVarLong(1);
      announcement.encode(writer);
    }
  }

  static ReplicaMessage decode(WireReader reader) {
    return reader.readVarInt(1) == 0
        ? new Summary(reader.readList(ReplicaDirectory.Revision::decode), reader.readBoolean())
        : new Update(ReplicaDirectory.Announcement.decode(reader));
  }

  @Override
  default Protocol protocol() {
    return Protocol.REPLICAS;
  }

  @Override
  default Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  default TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }

  @Override
  default boolean isIgnorable() {
    return true;
  }
}
