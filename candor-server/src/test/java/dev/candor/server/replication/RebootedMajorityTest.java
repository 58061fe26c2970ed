package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RebootedMajorityTest {
  @Test
  @ExpectedToFail(
      value =
          "After a reboot, a current disk looks like one that lacks the absent replica's writes",
      withExceptions = AssertionError.class)
  void rebootedReplicaVotesWhileOneOfThreeIsDown(@TempDir Path directory) throws IOException {
    LogBounds disk = new LogBounds(2, TermIndex.valueOf(2, 10));
    RecoveryGate gate =
        new RecoveryGate(
            () -> Reports.createQuorum(3, 0),
            VolatileReplicaState.open(directory.resolve("memory")));

    gate.update(1, Reports.createReport(RecoveryGate.State.CURRENT, disk), disk);
    gate.update(2, null, disk);

    assertThat(gate.allowsVote(Long.MAX_VALUE, disk.lastEntry())).isTrue();
  }
}
