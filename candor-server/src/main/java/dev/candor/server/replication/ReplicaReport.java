package dev.candor.server.replication;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A replica's answer to a probe.
 *
 * @param registeredMemoryId the {@link VolatileReplicaState} that the probe's sender last
 *     registered, or 0
 * @param commitIndex an index up to which its log is committed; 0 from release 0.10.0
 * @param isLeaving whether the replica is about to stop
 * @param fitness see {@link LeaderFitness}
 */
record ReplicaReport(
    RecoveryGate.State state,
    LogBounds bounds,
    Evidence evidence,
    long registeredMemoryId,
    boolean isLeaving,
    int fitness,
    LeaderView leaderView,
    long commitIndex) {
  /**
   * What the sender knows beyond its disk. An unknown value is 0, or {@link LogBounds#NO_ENTRY}.
   *
   * @param leaderTerm the last term that it has led since it started
   * @param syncedEntry its {@link VolatileReplicaState#getSyncedEntry}
   * @param acceptedLossTerm its {@link VolatileReplicaState#getAcceptedLossTerm}
   */
  record Evidence(long leaderTerm, TermIndex syncedEntry, long acceptedLossTerm) {}

  /**
   * Returns whether the sender's disk is empty, or lacks an entry that it is known to have held.
   */
  boolean hasLostEntries() {
    return bounds.lastEntry().getIndex() == 0
        || bounds.lastEntry().compareTo(evidence.syncedEntry) < 0;
  }

  static ReplicaReport decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new ReplicaReport(
        reader.readEnum(RecoveryGate.State.values()),
        new LogBounds(reader.readVarLong(), readEntry(reader)),
        new Evidence(reader.readVarLong(), readEntry(reader), reader.readVarLong()),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarInt(Integer.MAX_VALUE) + LeaderFitness.IN_CONFLICT,
        reader.readEnum(LeaderView.values()),
        reader.getRemainingBytes() > 0 ? reader.readVarLong() : 0);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeEnum(state);
    writer.writeVarLong(bounds.term());
    writeEntry(writer, bounds.lastEntry());
    writer.writeVarLong(evidence.leaderTerm);
    writeEntry(writer, evidence.syncedEntry);
    writer.writeVarLong(evidence.acceptedLossTerm);
    writer.writeLong(registeredMemoryId);
    writer.writeBoolean(isLeaving);
    writer.writeVarLong((long) fitness - LeaderFitness.IN_CONFLICT);
    writer.writeEnum(leaderView);
    writer.writeVarLong(commitIndex);
    return writer.toByteArray();
  }

  private static TermIndex readEntry(WireReader reader) {
    return TermIndex.valueOf(reader.readVarLong(), reader.readVarLong());
  }

  private static void writeEntry(WireWriter writer, TermIndex entry) {
    writer.writeVarLong(entry.getTerm());
    writer.writeVarLong(entry.getIndex());
  }
}
