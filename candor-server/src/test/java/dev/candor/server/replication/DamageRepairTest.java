package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.replication.DamageRepair.Decision;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageRepairTest {
  /** The damaged log ends at index 10, and its host has rebooted. Index 0 is an empty disk. */
  @ParameterizedTest
  @CsvSource({
    "true, CURRENT, 9, 9, REBUILD",
    "false, RECOVERING, 10, 5, REBUILD",
    "true, RECOVERING, 9, 9, REBUILD_AND_KEEP_FILES",
    "true, RECOVERING, 7, 5, REFUSE",
    "true, RECOVERING, 9, 0, REFUSE",
    "true, RECOVERING, 10, 0, REBUILD",
    "false, RECOVERING, 10, 0, REFUSE",
    "true, RECOVERING, 0, 0, REFUSE"
  })
  void filesAreDeletedOnlyIfThePeersHoldEveryWrite(
      boolean isEndReadable,
      RecoveryGate.State peerState,
      long firstIndex,
      long secondIndex,
      Decision expected) {
    List<ReplicaReport> reports =
        Stream.of(firstIndex, secondIndex)
            .map(index -> new LogBounds(2, TermIndex.valueOf(2, index)))
            .map(bounds -> Reports.createReport(peerState, bounds))
            .toList();
    var diskEntry = new LogSegments.LastEntry(TermIndex.valueOf(2, 10), isEndReadable);

    assertThat(DamageRepair.decideRepair(Reports.createQuorum(3, 0), diskEntry, null, reports))
        .isEqualTo(expected);
  }
}
