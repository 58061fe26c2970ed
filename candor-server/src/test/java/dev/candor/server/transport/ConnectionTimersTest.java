package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.Lane;
import dev.candor.server.transport.ConnectionTimers.Action;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionTimersTest {
  private final ConnectionTimers timers = new ConnectionTimers();

  @Test
  void handshakeTimesOut() {
    assertThat(countSweepsUntil(Action.ABORT)).isEqualTo(Sweeps.fromSeconds(10) + 1);
  }

  @Test
  void handshakeWaitsUpToAMinuteForAPeerThatAnswersPings() {
    int sweepCount = 0;
    for (Action action = Action.NONE; action != Action.ABORT; sweepCount++) {
      assertThat(timers.isPeerBusy()).isEqualTo(sweepCount >= Sweeps.fromSeconds(1));
      action = timers.onSweep(0, false);
      if (timers.isPingDue()) {
        timers.onPong();
      }
    }
    assertThat(sweepCount).isEqualTo(Sweeps.fromSeconds(60) + 1);
  }

  @Test
  void unansweredMessageAbortsAndAnsweredOneIdles() {
    timers.onEstablished(true, Lane.LIVE);
    timers.onFrameSent(Frame.Type.MESSAGE);
    timers.onFrameReceived(Frame.Type.ACKNOWLEDGEMENT);
    assertThat(countSweepsUntil(Action.RETIRE)).isEqualTo(Sweeps.fromSeconds(60));

    timers.onFrameSent(Frame.Type.GOODBYE);
    assertThat(countSweepsUntil(Action.ABORT)).isEqualTo(Sweeps.fromSeconds(3));
  }

  @Test
  void slowlyArrivingFrameIsAcknowledgedAndProvesLiveness() {
    timers.onEstablished(false, Lane.LIVE);
    timers.onFrameSent(Frame.Type.MESSAGE);
    for (int receivedBytes = 1; receivedBytes < 100; receivedBytes += 2) {
      assertThat(timers.onSweep(receivedBytes, true)).isEqualTo(Action.NONE);
      assertThat(timers.onSweep(receivedBytes + 1L, true)).isEqualTo(Action.ACKNOWLEDGE);
      timers.onFrameSent(Frame.Type.ACKNOWLEDGEMENT);
    }
  }

  @Test
  void reloadRetiresThenAborts() {
    timers.onEstablished(false, Lane.LIVE);
    timers.lifetime.shorten();
    int sweepCount = countSweepsUntil(Action.RETIRE);
    assertThat(sweepCount).isLessThanOrEqualTo(Sweeps.fromSeconds(30));
    while (timers.onSweep(0, false) != Action.ABORT) {
      sweepCount++;
    }
    assertThat(sweepCount + 1).isEqualTo(Sweeps.fromSeconds(60));
  }

  private int countSweepsUntil(Action expected) {
    for (int sweepCount = 1; ; sweepCount++) {
      Action action = timers.onSweep(0, false);
      if (action != Action.NONE) {
        assertThat(action).isEqualTo(expected);
        return sweepCount;
      }
    }
  }

  @Test
  void fillLaneRepliesOnlyToEveryFourthFrame() {
    ConnectionTimers receiver = new ConnectionTimers();
    timers.onEstablished(true, Lane.FILL);
    receiver.onEstablished(true, Lane.FILL);
    for (int frameCount = 1; frameCount <= 4; frameCount++) {
      timers.onFrameSent(Frame.Type.MESSAGE);
      receiver.onFrameReceived(Frame.Type.MESSAGE);
      assertThat(findActionWithinFiveSeconds(timers))
          .isEqualTo(frameCount < 4 ? Action.NONE : Action.ABORT);
      assertThat(findActionWithinFiveSeconds(receiver))
          .isEqualTo(frameCount < 4 ? Action.NONE : Action.ACKNOWLEDGE);
    }
  }

  private static Action findActionWithinFiveSeconds(ConnectionTimers timers) {
    return Stream.generate(() -> timers.onSweep(0, false))
        .limit(Sweeps.fromSeconds(5))
        .filter(action -> action != Action.NONE)
        .findFirst()
        .orElse(Action.NONE);
  }
}
