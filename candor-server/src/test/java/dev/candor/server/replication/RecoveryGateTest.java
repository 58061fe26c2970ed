package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.origin.StoredHistory;
import dev.candor.core.replication.Quorum;
import dev.candor.server.replication.RecoveryGate.State;
import dev.candor.server.store.ShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryGateTest {
  @TempDir Path directory;

  /** One run of a replica, on the host that {@code hostName} names. */
  private final class Run {
    final int index;
    final RecoveryGate gate;
    LogBounds disk;
    Quorum quorum;
    long commitIndex;

    Run(int replicaCount, int index, String hostName, long term, long lastIndex)
        throws IOException {
      this.index = index;
      quorum = Reports.createQuorum(replicaCount, index);
      gate = new RecoveryGate(() -> quorum, VolatileReplicaState.open(directory.resolve(hostName)));
      disk = new LogBounds(term, TermIndex.valueOf(term, lastIndex));
    }

    State probePeers(Run... peers) {
      for (Run peer : peers) {
        gate.update(
            peer.index,
            peer.gate.answerProbe(
                gate.createProbe(index, LeaderView.NONE),
                () -> peer.disk,
                peer.commitIndex,
                0,
                LeaderView.NONE),
            disk);
      }
      return gate.getState();
    }

    void appendThrough(long lastIndex) {
      disk = new LogBounds(disk.term(), TermIndex.valueOf(disk.term(), lastIndex));
      gate.rememberBounds(disk);
    }

    VoteReply grantVote() throws IOException {
      RequestVoteReplyProto.Builder reply = RequestVoteReplyProto.newBuilder();
      reply.getServerReplyBuilder().setReplyId(ReplicaGroup.toPeerId(index).toByteString());
      return VoteReply.decode(new VoteReply(gate.listMemoryIds(index), reply.build()).encode());
    }
  }

  /** The old disks have the first entry of a later term, but no branch. */
  @ParameterizedTest
  @CsvSource({"11, CURRENT", "12, RECOVERING"})
  void interruptedElectionOfOldDisksOutranksNoCommittedEntry(long commitIndex, State expectedState)
      throws IOException {
    Run firstOld = new Run(3, 0, "a", 1 << 21, 11);
    Run secondOld = new Run(3, 1, "b", 1 << 21, 11);
    Run current = new Run(3, 2, "c", 2, commitIndex + 2);
    current.commitIndex = commitIndex;

    assertThat(firstOld.probePeers(secondOld, current)).isEqualTo(expectedState);
    assertThat(secondOld.probePeers(firstOld, current)).isEqualTo(expectedState);
  }

  @Test
  void boundsAreRememberedOnlyInATmpfs() throws IOException {
    VolatileReplicaState.openInTmpfs(directory.resolve("a"))
        .setBounds(new LogBounds(2, TermIndex.valueOf(2, 10)));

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

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void evenNumberOfVotersRecoversFromAllReports(int voterCount) throws IOException {
    Run rebooted = new Run(voterCount, 0, "a", 2, 10);
    for (int index = 1; index < voterCount; index++) {
      assertThat(rebooted.gate.getState()).isEqualTo(State.RECOVERING);
      rebooted.probePeers(new Run(voterCount, index, "peer" + index, 2, 10));
    }
    assertThat(rebooted.gate.getState()).isEqualTo(State.CURRENT);
  }

  @Test
  void oneOfTwoVotersNeedsItsLearnersReportButNotItsEntries() throws IOException {
    Run rebooted = new Run(2, 0, "a", 2, 10);
    rebooted.quorum = new Quorum(2, Set.of(1), Set.of(2), true);

    assertThat(rebooted.probePeers(new Run(2, 1, "b", 2, 10))).isEqualTo(State.RECOVERING);
    assertThat(rebooted.probePeers(new Run(2, 2, "c", 2, 11))).isEqualTo(State.CURRENT);
  }

  @Test
  void removedReplicasReportDoesNotReplaceThatOfItsSuccessor() throws IOException {
    Run rebooted = new Run(3, 0, "a", 2, 10);
    rebooted.probePeers(new Run(3, 2, "c", 2, 10));
    rebooted.quorum = new Quorum(4, Set.of(1, 3), Set.of(), true);

    assertThat(rebooted.probePeers(new Run(3, 1, "b", 2, 10))).isEqualTo(State.RECOVERING);
    assertThat(rebooted.probePeers(new Run(3, 3, "d", 2, 30))).isEqualTo(State.CATCHING_UP);
  }

  @Test
  void memoryIsNoSourceUnderAnOlderSetThanItsOwn() throws IOException {
    Run first = new Run(3, 0, "a", 2, 10);
    Run peer = new Run(3, 1, "b", 2, 10);
    first.probePeers(peer, new Run(3, 2, "c", 2, 10));
    first.quorum = new Quorum(4, Set.of(1, 3), Set.of(), true);
    first.appendThrough(20);
    Run restarted = new Run(3, 0, "a", 2, 10);

    assertThat(restarted.probePeers(peer)).isEqualTo(State.RECOVERING);
    restarted.quorum = first.quorum;
    assertThat(restarted.probePeers(peer)).isEqualTo(State.CATCHING_UP);
  }

  @Test
  void onlyVoterReportsALossOnlyOnAnOldDisk() throws IOException {
    Run first = new Run(1, 0, "a", 2, 10);
    first.gate.recoverAlone(first.disk);
    first.appendThrough(20);
    assertThat(first.gate.findLostEntry()).isNull();

    Run old = new Run(1, 0, "a", 2, 10);
    old.gate.recoverAlone(old.disk);
    assertThat(old.gate.allowsVote(9, old.disk.lastEntry())).isFalse();
    assertThat(old.gate.findLostEntry()).isEqualTo(TermIndex.valueOf(2, 20));

    assertThat(old.gate.acceptLoss()).isTrue();
    old.gate.recoverAlone(old.disk);
    assertThat(old.gate.getState()).isEqualTo(State.CURRENT);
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
  void rejectedCallDoesNotMakeTheMemoryCoverAnotherDisk() throws IOException {
    Run leader = new Run(3, 1, "b", 2, 10);
    new Run(3, 0, "a", 2, 10).probePeers(leader, new Run(3, 2, "c", 2, 10));
    Run abandoned = new Run(3, 0, "a", 1L << 30, 50);

    abandoned.gate.rememberBounds(abandoned.disk);

    assertThat(abandoned.probePeers(leader)).isEqualTo(State.RECOVERING);
  }

  @Test
  void onlyCurrentDiskRecoversIfAnotherHostRemembersItsTerm() throws IOException {
    long term = 1L << 30;
    Run first = new Run(3, 0, "a", term, 20);
    new Run(3, 2, "c", term, 20).probePeers(first, new Run(3, 1, "b", term, 20));
    Run remembering = new Run(3, 2, "c", term, 20);
    remembering.probePeers(first, new Run(3, 1, "b", term, 20));
    remembering.appendThrough(21);
    remembering.disk = new LogBounds(2, TermIndex.valueOf(2, 10));
    Run rebooted = new Run(3, 1, "rebooted", 2, 10);
    assertThat(rebooted.probePeers(remembering, new Run(3, 0, "old", 2, 10)))
        .isEqualTo(State.CURRENT);
    rebooted.gate.recordLeader(2);

    Run current = new Run(3, 0, "restarted", term, 21);

    assertThat(current.probePeers(rebooted, remembering)).isEqualTo(State.CURRENT);
  }

  @Test
  void onlyCurrentDiskRecoversBesideAReplicaThatMissedTheFirstElection() throws IOException {
    Run lagging = startGroup(3)[2];

    assertThat(restartOnlyCurrentDisk(lagging)).isEqualTo(State.CURRENT);
  }

  @Test
  void onlyCurrentDiskRecoversBesideAReplicaThatMissedALaterElection() throws IOException {
    Run lagging = startGroup(3)[2];
    lagging.gate.recordLeader(2);

    assertThat(restartOnlyCurrentDisk(lagging)).isEqualTo(State.CURRENT);
  }

  /** The two others took writes after a jump of the term, and rebooted; one lost its disk. */
  private State restartOnlyCurrentDisk(Run lagging) throws IOException {
    Run intact = new Run(3, 0, "rebooted", 1L << 30, 20);
    return intact.probePeers(lagging, new Run(3, 1, "emptied", 1, 0));
  }

  @Test
  void lossIsReportedIfOnlyTheHostOfTheLongestLogRemembersIt() throws IOException {
    startGroup(3)[0].appendThrough(30);
    Run[] runs = {
      new Run(3, 0, "host-0", 2, 20), new Run(3, 1, "b", 2, 10), new Run(3, 2, "c", 2, 10)
    };
    probeAllPeers(runs);
    probeAllPeers(runs);

    assertThat(runs).allMatch(run -> TermIndex.valueOf(2, 30).equals(run.gate.findLostEntry()));
    assertThat(runs[1].gate.acceptLoss()).isTrue();
    probeAllPeers(runs);
    probeAllPeers(runs);
    assertThat(runs[0].gate.getState()).isEqualTo(State.CURRENT);
    assertThat(runs).allMatch(run -> run.gate.findLostEntry() == null);
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, false, true", "2, true, true"})
  void laterTermHidesNoWriteOfARolledBackStore(
      long lastWriteEpoch, boolean isWriteRemembered, boolean isLoss) throws IOException {
    Run[] runs = startGroup(3);
    var history =
        new StoredHistory(new EpochChain(1, List.of(new EpochChain.Link(1, 10, 0))), 5, 50);
    for (Run run : runs) {
      run.appendThrough(11);
      if (isWriteRemembered) {
        run.gate.recordWrite();
      }
      run.gate.setServiceState(ShardStore.ServiceState.ROLLED_BACK);
      run.gate.recordLastWrite(new Position(new Lineage(1, lastWriteEpoch, 3), 30));
      Run restarted = new Run(3, run.index, "host-" + run.index, 1L << 30, 20 + run.index);
      restarted.gate.checkMemory(history, restarted.disk);
      runs[run.index] = restarted;
    }
    probeAllPeers(runs);

    assertThat(runs[0].gate.acceptLoss()).isEqualTo(isLoss);
    assertThat(runs[2].gate.getState()).isEqualTo(isLoss ? State.CATCHING_UP : State.CURRENT);
    probeAllPeers(runs);
    probeAllPeers(runs);
    assertThat(runs[2].gate.getState()).isEqualTo(State.CURRENT);
  }

  @Test
  void longestLogWithoutItsEndIsNoLossBesideACurrentMajority() throws IOException {
    Run[] runs = startGroup(3);
    runs[0].appendThrough(12);
    runs[0] = new Run(3, 0, "host-0", 2, 11);

    probeAllPeers(runs);

    assertThat(runs).allMatch(run -> run.gate.findLostEntry() == null);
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
    runs[1].gate.recordLeadership(2);
    assertThat(runs[0].probePeers(runs[1], runs[2], runs[3])).isEqualTo(State.CURRENT);
  }

  @Test
  void groupOfFiveNeedsTheLeaderThatMayCountAForgottenEntry() throws IOException {
    Run[] runs = startGroup(5);
    runs[0].appendThrough(11);
    runs[1].appendThrough(11);

    Run rebooted = new Run(5, 1, "rebooted", 1, 0);
    assertThat(rebooted.probePeers(runs[2], runs[3], runs[4])).isEqualTo(State.RECOVERING);
    rebooted.gate.update(4, null, rebooted.disk);
    assertThat(rebooted.probePeers(runs[0])).isEqualTo(State.CATCHING_UP);
    assertThat(rebooted.gate.allowsVote(3, TermIndex.valueOf(2, 10))).isFalse();
    assertThat(rebooted.gate.allowsVote(3, TermIndex.valueOf(2, 11))).isTrue();
  }

  @Test
  void forgottenVoteDoesNotCountBesideALaterOne() throws IOException {
    Run[] runs = startGroup(5);
    VoteReply forgottenVote = runs[1].grantVote();
    Run rebooted = new Run(5, 1, "rebooted", 2, 10);
    assertThat(rebooted.probePeers(runs[0], runs[2], runs[3])).isEqualTo(State.CURRENT);
    VoteCounter counter = new VoteCounter();

    assertThat(counter.tryCountVote(3, forgottenVote)).isTrue();
    assertThat(counter.tryCountVote(3, runs[2].grantVote())).isFalse();
    assertThat(counter.tryCountVote(4, runs[2].grantVote())).isTrue();
    assertThat(counter.tryCountVote(4, forgottenVote)).isFalse();
    runs[2].probePeers(rebooted);
    assertThat(counter.tryCountVote(4, rebooted.grantVote())).isTrue();
  }

  @Test
  void reportsDoNotLowerTheBoundBelowASyncedEntry() throws IOException {
    Run[] runs = startGroup(3);
    runs[0].appendThrough(11);
    runs[1].appendThrough(11);

    Run emptied = new Run(3, 0, "host-0", 1, 0);
    Run rebooted = new Run(3, 1, "rebooted", 1, 0);
    rebooted.probePeers(emptied, runs[2]);
    emptied.probePeers(rebooted, runs[2]);

    assertThat(emptied.gate.allowsVote(3, runs[2].disk.lastEntry())).isFalse();
    assertThat(rebooted.gate.allowsVote(3, runs[2].disk.lastEntry())).isFalse();
    assertThat(emptied.gate.findLostEntry()).isEqualTo(TermIndex.valueOf(2, 11));
  }

  @Test
  void entryThatOnlyOneLostDiskHeldIsNoLoss() throws IOException {
    Run[] runs = startGroup(3);
    runs[0].appendThrough(11);

    Run emptied = new Run(3, 0, "host-0", 1, 0);
    Run rebooted = new Run(3, 1, "rebooted", 2, 10);

    assertThat(rebooted.probePeers(emptied, runs[2])).isEqualTo(State.CURRENT);
    emptied.probePeers(rebooted, runs[2]);
    assertThat(emptied.gate.acceptLoss()).isFalse();
  }

  @Test
  void truncatedEntryIsNotRequiredAfterARestart() throws IOException {
    Run[] runs = startGroup(3);
    runs[0].appendThrough(11);
    runs[0].gate.recordTruncation(runs[1].disk);

    assertThat(new Run(3, 0, "host-0", 2, 10).probePeers(runs[1])).isEqualTo(State.CURRENT);
  }

  /** Starts current replicas whose logs end at index 10. Replica 0 leads term 2. */
  private Run[] startGroup(int replicaCount) throws IOException {
    Run[] runs = new Run[replicaCount];
    for (int index = 0; index < replicaCount; index++) {
      runs[index] = new Run(replicaCount, index, "host-" + index, 2, 10);
    }
    probeAllPeers(runs);
    runs[0].gate.recordLeadership(2);
    return runs;
  }

  private static void probeAllPeers(Run[] runs) {
    for (Run run : runs) {
      run.probePeers(
          Arrays.stream(runs).filter(peer -> peer.index != run.index).toArray(Run[]::new));
    }
  }
}
