package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.store.ShardStore;

/**
 * Asks a replica for a {@link ReplicaReport}.
 *
 * @param memoryId identifies the sender's {@link VolatileReplicaState}
 * @param isRegistration false while the sender asks whether that memory is still its latest
 */
record ReplicaProbe(
    int senderIndex,
    long memoryId,
    boolean isRegistration,
    LeaderView leaderView,
    ShardStore.ServiceState serviceState) {
  static ReplicaProbe decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new ReplicaProbe(
        reader.readVarInt(Replica.INDEX_COUNT - 1),
        reader.readLong(),
        reader.readBoolean(),
        reader.readEnum(LeaderView.values()),
        reader.readEnum(ShardStore.ServiceState.values()));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeVarLong(senderIndex);
    writer.writeLong(memoryId);
    writer.writeBoolean(isRegistration);
    writer.writeEnum(leaderView);
    writer.writeEnum(serviceState);
    return writer.toByteArray();
  }
}
