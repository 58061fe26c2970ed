package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timer of replica 1, whose log ends at index 10. A replica's rank is its index. */
class ElectionTimerTest {
  private static final long TIMEOUT_NANOS = 200;

  private long nowNanos;
  private boolean claimsLeadership;
  private final ElectionTimer timer =
      new ElectionTimer(TIMEOUT_NANOS, () -> nowNanos, () -> claimsLeadership);

  @Test
  void expiresOneProbeIntervalAfterTheTimeout() {
    pollFor(TIMEOUT_NANOS + 40);
    assertThat(timer.getView()).isEqualTo(LeaderView.OTHER);
    pollFor(1);
    assertThat(timer.getView()).isEqualTo(LeaderView.NONE);
  }

  @Test
  void stallOfThisProcessExpiresNothing() {
    nowNanos += 100 * TIMEOUT_NANOS;
    pollFor(TIMEOUT_NANOS / 2);

    assertThat(timer.getView()).isEqualTo(LeaderView.OTHER);
  }

  @Test
  void slowCandidateIsNotInterruptedWhileItProbes() {
    pollFor(2 * TIMEOUT_NANOS);
    for (int count = 0; count < 20; count++) {
      timer.recordView(LeaderView.SELF);
      pollFor(TIMEOUT_NANOS / 2);
      addLeaderlessPeer(2, RecoveryGate.State.CURRENT, 9);
      assertThat(isCandidate(3)).isFalse();
    }
  }

  @Test
  void formerLeaderWaitsForItsSuccessor() {
    claimsLeadership = true;
    pollFor(10 * TIMEOUT_NANOS);
    claimsLeadership = false;
    pollFor(TIMEOUT_NANOS / 2);

    assertThat(timer.getView()).isEqualTo(LeaderView.OTHER);
  }

  @ParameterizedTest
  @CsvSource({
    "0, CURRENT, 9, 3, true",
    "0, CURRENT, 10, 3, false",
    "2, CURRENT, 10, 3, true",
    "2, CURRENT, 11, 3, false",
    "2, CATCHING_UP, 9, 3, false",
    "2, CURRENT, 9, 5, false"
  })
  void candidateIsTheBestOfAMajorityWithoutLeader(
      int peerIndex, RecoveryGate.State state, long lastIndex, int replicaCount, boolean expected) {
    pollFor(2 * TIMEOUT_NANOS);
    addLeaderlessPeer(peerIndex, state, lastIndex);

    assertThat(isCandidate(replicaCount)).isEqualTo(expected);
  }

  @Test
  void oldReportMakesNoMajority() {
    addLeaderlessPeer(2, RecoveryGate.State.CURRENT, 9);
    pollFor(2 * TIMEOUT_NANOS);

    assertThat(isCandidate(3)).isFalse();
  }

  private void pollFor(long durationNanos) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      long delayNanos = timer.poll();
      nowNanos += delayNanos;
    }
  }

  private void addLeaderlessPeer(int peerIndex, RecoveryGate.State state, long lastIndex) {
    var bounds = new LogBounds(1, TermIndex.valueOf(1, lastIndex));
    timer.recordReport(peerIndex, Reports.createReport(state, bounds));
  }

  private boolean isCandidate(int replicaCount) {
    return timer.isCandidate(1, TermIndex.valueOf(1, 10), replicaCount, index -> index);
  }
}
