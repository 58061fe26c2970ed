package dev.candor.server.replication;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Lineage;
import dev.candor.server.config.NodeConfig;
import java.nio.file.Path;

/**
 * The position of a single copy's last write, in its host's {@code replication.memory_dir}. Until
 * the host reboots, that reveals a directory which lacks the write. Confined to the mesh thread.
 */
public final class SingleCopyMemory {
  private final VolatileReplicaState state;
  private Lineage recordedLineage;

  /** Opens the record, and discards that of another history, as after a restore. */
  public SingleCopyMemory(NodeConfig config, long historyId) {
    state = VolatileReplicaState.openInTmpfs(resolveFile(config));
    if (!state.hasHistory(historyId)) {
      state.discardState();
      state.setHistoryId(historyId);
    }
    recordedLineage = getPosition().lineage();
  }

  public static Path resolveFile(NodeConfig config) {
    return config
        .replication()
        .memoryDir()
        .resolve("candor-single-copy-" + config.getOwnReplica().getReplicationAddress());
  }

  /** Returns the recorded position, which is unknown after a reboot. */
  public Position getPosition() {
    return state.getLastWrite();
  }

  /** Must run before any write of {@code delta} is acknowledged or served. */
  public void recordDelta(Delta delta) {
    if (!delta.lineage().equals(recordedLineage)) {
      recordedLineage = delta.lineage();
      state.setLastWrite(new Position(recordedLineage, delta.toTick()));
    }
  }
}
