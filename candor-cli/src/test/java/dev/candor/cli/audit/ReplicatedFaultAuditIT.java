package dev.candor.cli.audit;

import static dev.candor.cli.audit.FaultScenario.EMPTY_DISK;
import static dev.candor.cli.audit.FaultScenario.ISOLATE_LEADER;
import static dev.candor.cli.audit.FaultScenario.KILL_ALL_REPLICAS;
import static dev.candor.cli.audit.FaultScenario.KILL_LEADER;
import static dev.candor.cli.audit.FaultScenario.PAUSE_LEADER;

import dev.candor.checker.Promise;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of the fault audit for a replicated shard. */
class ReplicatedFaultAuditIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsPromisesWithThreeReplicas() throws Exception {
    FaultAudit.runAudit(
        directory,
        "--regions 2 --edges-per-region 1 --shards 1 --replicas 3 --round-trip 40ms",
        List.of(List.of(KILL_LEADER, PAUSE_LEADER, ISOLATE_LEADER, EMPTY_DISK, KILL_ALL_REPLICAS)),
        EnumSet.complementOf(
            EnumSet.of(Promise.NO_COORDINATOR, Promise.NO_BLIND_SERVING, Promise.COMMIT_ORDER)));
  }
}
