package dev.candor.server.replication;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.HistoryIds;
import dev.candor.server.config.NodeConfig;
import java.nio.file.Path;

/**
 * The position of a single copy's last write, in its host's {@code replication.memory_dir}. Until
 * the host reboots, that reveals a directory which lacks the write. Confined to the mesh thread.
 */
public final class SingleCopyMemory {
  private final VolatileReplicaState state;
  private final long historyId;
  private Lineage recordedLineage;

  /** Opens the record. That of another history stays until {@code historyId} serves. */
  public SingleCopyMemory(NodeConfig config, long historyId) {
    state = VolatileReplicaState.openInTmpfs(resolveFile(config));
    this.historyId = historyId;
    recordedLineage = getPosition().lineage();
  }

  public static Path resolveFile(NodeConfig config) {
    return config
        .replication()
        .memoryDir()
        .resolve(
            "candor-single-copy-"
                + config.requireClusterId()
                + "-"
                + config.getOwnReplica().getReplicationAddress());
  }

  /** Returns the recorded position, which is unknown after a reboot or a restore. */
  public Position getPosition() {
    return state.hasHistory(historyId) ? state.getLastWrite() : Position.NONE;
  }

  /** Returns the recorded tick, or 0. A restore must also exceed that of the replaced history. */
  public long getTick() {
    return HistoryIds.isRestored(historyId) ? state.getLastWrite().tick() : getPosition().tick();
  }

  /** Must run before any write of {@code delta} is acknowledged or served. */
  public void recordDelta(Delta delta) {
    if (!delta.lineage().equals(recordedLineage)) {
      if (!state.hasHistory(historyId)) {
        state.discardState();
        state.setHistoryId(historyId);
      }
      recordedLineage = delta.lineage();
      state.setLastWrite(new Position(recordedLineage, delta.toTick()));
    }
  }
}
