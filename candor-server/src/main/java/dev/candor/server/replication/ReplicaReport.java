package dev.candor.server.replication;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A replica's answer to a probe.
 *
 * @param registeredMemoryId the {@link VolatileReplicaState} that the probe's sender last
 *     registered, or 0
 * @param isLeaving whether the replica is about to stop
 */
record ReplicaReport(
    RecoveryGate.State state,
    LogBounds bounds,
    long registeredMemoryId,
    boolean isLeaving,
    LeaderView leaderView) {
  static ReplicaReport decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new ReplicaReport(
        reader.readEnum(RecoveryGate.State.values()),
        new LogBounds(
            reader.readVarLong(), TermIndex.valueOf(reader.readVarLong(), reader.readVarLong())),
        reader.readLong(),
        reader.readBoolean(),
        reader.readEnum(LeaderView.values()));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeEnum(state);
    writer.writeVarLong(bounds.term());
    writer.writeVarLong(bounds.lastEntry().getTerm());
    writer.writeVarLong(bounds.lastEntry().getIndex());
    writer.writeLong(registeredMemoryId);
    writer.writeBoolean(isLeaving);
    writer.writeEnum(leaderView);
    return writer.toByteArray();
  }
}
