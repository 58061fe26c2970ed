package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.io.IOException;

/**
 * What each end of a replication link says about itself and its data directory.
 *
 * @param runId random for each start of the process
 * @param sender the sender's endpoints; its ID and role are those in {@code set}
 * @param set the sender's newest set, whose history ID is 0 for an empty directory
 * @param isCopyable whether the sender holds the shard, under a confirmed {@code shards}
 */
record HistoryClaim(
    long runId, String clusterId, Replica sender, ReplicaSet set, boolean isCopyable) {
  static HistoryClaim decode(byte[] encoded) throws IOException {
    WireReader reader = new WireReader(encoded);
    try {
      return new HistoryClaim(
          reader.readLong(),
          reader.readString(),
          Replica.decode(reader),
          ReplicaSet.decode(reader),
          reader.readBoolean());
    } catch (MalformedMessageException e) {
      throw new IOException("the peer's claim is malformed: " + e.getMessage(), e);
    }
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeLong(runId);
    writer.writeString(clusterId);
    sender.encode(writer);
    set.encode(writer);
    writer.writeBoolean(isCopyable);
    return writer.toByteArray();
  }

  long historyId() {
    return set.historyId();
  }

  /** Returns whether the two replicas can never exchange calls. */
  boolean conflictsWith(HistoryClaim other) {
    return !clusterId.equals(other.clusterId)
        || (historyId() != 0 && other.historyId() != 0 && historyId() != other.historyId());
  }

  boolean hasSameHistory(HistoryClaim other) {
    return historyId() != 0
        && historyId() == other.historyId()
        && clusterId.equals(other.clusterId);
  }

  String describeHistory() {
    return (historyId() == 0 ? "no data" : "history %016x".formatted(historyId()))
        + " of cluster "
        + clusterId.replaceAll("\\p{Cntrl}", "?");
  }
}
