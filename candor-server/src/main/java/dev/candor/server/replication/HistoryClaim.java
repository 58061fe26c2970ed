package dev.candor.server.replication;

import dev.candor.server.store.StoreIdentity;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What each end of a replication link says about its data directory. An absent ID is 0.
 *
 * @param runId random for each start of the process
 * @see StoreIdentity.Field
 */
record HistoryClaim(
    long runId, long clusterId, long historyId, long upgradeId, List<Long> upgradedReplicas) {
  static HistoryClaim create(long runId, StoreIdentity identity) {
    return new HistoryClaim(
        runId,
        identity.getId(StoreIdentity.Field.CLUSTER_ID),
        identity.getId(StoreIdentity.Field.HISTORY_ID),
        identity.getId(StoreIdentity.Field.UPGRADE_ID),
        identity.getIds(StoreIdentity.Field.UPGRADED_REPLICAS));
  }

  static HistoryClaim read(DataInputStream input) throws IOException {
    List<Long> upgradedReplicas = new ArrayList<>();
    for (int count = input.readUnsignedByte(); count > 0; count--) {
      upgradedReplicas.add(input.readLong());
    }
    return new HistoryClaim(
        input.readLong(), input.readLong(), input.readLong(), input.readLong(), upgradedReplicas);
  }

  void write(DataOutputStream output) throws IOException {
    output.writeByte(upgradedReplicas.size());
    for (long id : upgradedReplicas) {
      output.writeLong(id);
    }
    output.writeLong(runId);
    output.writeLong(clusterId);
    output.writeLong(historyId);
    output.writeLong(upgradeId);
    output.flush();
  }

  /**
   * Returns whether the data of {@code other}, if it has any, is known to be of another history.
   */
  boolean excludes(HistoryClaim other) {
    return historyId != 0
        && (other.historyId != 0
            ? other.historyId != historyId
            : (other.clusterId != 0 && !isAdoptableBy(other))
                || (other.upgradeId != 0 && !upgradedReplicas.contains(other.upgradeId)));
  }

  /** A replica adopts a cluster's history only once it has learned that it is in that cluster. */
  boolean isAdoptableBy(HistoryClaim other) {
    return clusterId == 0 || clusterId == other.clusterId;
  }

  boolean hasSameHistory(HistoryClaim other) {
    return historyId != 0 && historyId == other.historyId;
  }

  String describeHistory() {
    if (historyId == 0 && upgradeId != 0) {
      return "a store of format 2 that was not upgraded with the others";
    }
    return (historyId == 0 ? "no data" : "history %016x".formatted(historyId))
        + (clusterId == 0 ? "" : " of cluster %016x".formatted(clusterId));
  }
}
