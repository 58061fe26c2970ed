package dev.candor.server.replication;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * What each end of a replication link says about its data directory.
 *
 * @param runId random for each start of the process
 * @param historyId 0 for an empty directory
 * @param isCopyable whether the sender holds the shard, under a confirmed {@code shards}
 */
record HistoryClaim(long runId, String clusterId, long historyId, boolean isCopyable) {
  static HistoryClaim read(DataInputStream input) throws IOException {
    return new HistoryClaim(
        input.readLong(), input.readUTF(), input.readLong(), input.readBoolean());
  }

  void write(DataOutputStream output) throws IOException {
    output.writeLong(runId);
    output.writeUTF(clusterId);
    output.writeLong(historyId);
    output.writeBoolean(isCopyable);
    output.flush();
  }

  /** Returns whether the two replicas can never exchange calls. */
  boolean conflictsWith(HistoryClaim other) {
    return !clusterId.equals(other.clusterId)
        || (historyId != 0 && other.historyId != 0 && historyId != other.historyId);
  }

  boolean hasSameHistory(HistoryClaim other) {
    return historyId != 0 && historyId == other.historyId && clusterId.equals(other.clusterId);
  }

  String describeHistory() {
    return (historyId == 0 ? "no data" : "history %016x".formatted(historyId))
        + " of cluster "
        + clusterId.replaceAll("\\p{Cntrl}", "?");
  }
}
