package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.replication.RecoveryGate.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryGateTest {
  @TempDir Path directory;

  /** One run of a replica, on the host that {@code hostName} names. */
  private final class Run {
    final int index;
    final RecoveryGate gate;
    LogBounds disk;

    Run(int replicaCount, int index, String hostName, long term, long lastIndex)
        throws IOException {
      this.index = index;
      gate = new RecoveryGate(replicaCount, VolatileReplicaState.open(directory.resolve(hostName)));
      disk = new LogBounds(term, TermIndex.valueOf(term, lastIndex));
    }

    State probePeers(Run... peers) {
      for (Run peer : peers) {
        gate.update(
            peer.index,
            peer.gate.answerProbe(
                gate.createProbe(index, LeaderView.NONE), () -> peer.disk, LeaderView.NONE),
            disk);
      }
      return gate.getState();
    }

    void appendThrough(long lastIndex) {
      disk = new LogBounds(disk.term(), TermIndex.valueOf(disk.term(), lastIndex));
      gate.rememberBounds(disk);
    }
  }

  @Test
  void boundsAreRememberedOnlyInATmpfs() throws IOException {
    VolatileReplicaState.openInTmpfs(directory.resolve("a"))
        .raiseBounds(new LogBounds(2, TermIndex.valueOf(2, 10)));

    assertThat(VolatileReplicaState.openInTmpfs(directory.resolve("a")).getBounds() != null)
        .isEqualTo(Files.getFileStore(directory).type().equals("tmpfs"));
  }

  @Test
  void rebootedReplicaTakesNoPartUntilBothOthersHaveReported() throws IOException {
    Run old = new Run(3, 0, "a", 2, 10);
    old.probePeers(new Run(3, 1, "b", 2, 20));
    assertThat(old.gate.allowsLeader(2)).isFalse();
    assertThat(old.gate.allowsVote(9, TermIndex.valueOf(2, 20))).isFalse();

    old.probePeers(new Run(3, 2, "c", 3, 30));
    assertThat(old.gate.allowsLeader(2)).as("a deposed leader").isFalse();
    assertThat(old.gate.allowsLeader(3)).isTrue();
    assertThat(old.gate.allowsVote(4, TermIndex.valueOf(2, 20))).as("a lagging log").isFalse();
    assertThat(old.gate.allowsVote(3, TermIndex.valueOf(3, 30))).as("a second vote").isFalse();
    assertThat(old.gate.allowsVote(4, TermIndex.valueOf(3, 30))).isTrue();
  }

  @Test
  void catchesUpWithALeaderThatKeepsWriting() throws IOException {
    Run follower = new Run(3, 0, "a", 2, 10);
    Run leader = new Run(3, 1, "b", 2, 20);
    assertThat(follower.probePeers(leader, new Run(3, 2, "c", 2, 20))).isEqualTo(State.CATCHING_UP);

    leader.appendThrough(40);
    follower.appendThrough(39);
    assertThat(follower.probePeers(leader)).isEqualTo(State.CURRENT);
  }

  @Test
  void volatileStateReplacesTheThirdReplicaAndExposesAnOldDisk() throws IOException {
    Run lagging = new Run(3, 1, "b", 2, 10);
    Run first = new Run(3, 0, "a", 2, 10);
    first.probePeers(lagging, new Run(3, 2, "c", 2, 10));
    first.appendThrough(20);

    Run old = new Run(3, 0, "a", 2, 10);
    assertThat(old.probePeers(lagging)).isEqualTo(State.CATCHING_UP);
    assertThat(old.gate.allowsVote(3, lagging.disk.lastEntry())).isFalse();
    assertThat(new Run(3, 0, "a", 2, 20).probePeers(lagging)).isEqualTo(State.CURRENT);
  }

  @Test
  void volatileStateIsObsoleteOnceTheReplicaHasRunElsewhere() throws IOException {
    Run lagging = new Run(3, 1, "b", 2, 10);
    Run leader = new Run(3, 2, "c", 2, 10);
    new Run(3, 0, "a", 2, 10).probePeers(lagging, leader);
    new Run(3, 0, "replacement", 2, 10).probePeers(lagging, leader);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(new Run(3, 0, "a", 2, 10).probePeers(lagging, lagging))
          .isEqualTo(State.RECOVERING);
    }
  }

  @Test
  void groupOfFiveDoesNotCountOtherRecoveringReplicas() throws IOException {
    Run[] runs = new Run[5];
    for (int index = 0; index < 5; index++) {
      runs[index] = new Run(5, index, "host-" + index, 2, 10);
    }
    assertThat(runs[0].probePeers(runs[1], runs[2], runs[3])).isEqualTo(State.RECOVERING);

    for (Run run : List.of(runs[1], runs[2], runs[3])) {
      run.probePeers(
          Arrays.stream(runs).filter(peer -> peer.index != run.index).toArray(Run[]::new));
    }
    assertThat(runs[0].probePeers(runs[1], runs[2], runs[3])).isEqualTo(State.CURRENT);
  }
}
