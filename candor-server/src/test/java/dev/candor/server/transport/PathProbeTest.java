package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class PathProbeTest {
  private final PathProbe probe = new PathProbe();
  private long nowNanos;

  @Test
  void unansweredPingsAloneBlockNothing() {
    sendMessages(100);

    assertThat(probe.isCheckDue()).isTrue();
    assertThat(probe.isBlocked()).isFalse();
  }

  @Test
  void pathThatOnlyTcpPassesIsBlockedUntilADatagramIsAnswered() {
    sendMessages(10);

    assertThat(runCheck(round -> false)).isEqualTo(4);
    assertThat(probe.isBlocked()).isTrue();
    sendMessages(10);
    assertThat(probe.isCheckDue()).isFalse();
    probe.recordAnswer();
    assertThat(probe.isBlocked()).isFalse();
  }

  @Test
  void pathOnWhichTcpLosesPacketsTooIsOnlyCongested() {
    for (int count = 0; count < 10; count++) {
      sendMessages(10);
      runCheck(round -> round == 4);

      assertThat(probe.isBlocked()).isFalse();
    }
  }

  @Test
  void lateDatagramEndsTheCheck() {
    sendMessages(10);
    probe.startCheck();
    probe.recordAnswer();

    assertThat(probe.recordTcpAnswer(false)).isFalse();
    assertThat(probe.isBlocked()).isFalse();
  }

  @Test
  void idlePathIsNotCheckedAgain() {
    sendMessages(10);
    runCheck(round -> true);

    assertThat(probe.isCheckDue()).isFalse();
  }

  private void sendMessages(int count) {
    for (int index = 0; index < count; index++) {
      nowNanos += 200_000_000;
      probe.recordSend(nowNanos);
    }
  }

  /** Returns the number of rounds, which count from 1. */
  private int runCheck(IntPredicate hasRetransmitted) {
    probe.startCheck();
    int round = 1;
    while (probe.recordTcpAnswer(hasRetransmitted.test(round))) {
      round++;
    }
    return round;
  }
}
