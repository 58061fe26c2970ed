package dev.candor.server.transport;

import dev.candor.core.wire.Lane;

/**
 * The liveness and idle timeouts of one connection. Whoever receives data sends something within
 * half a second, so silence after a send means a dead path. Closing then replaces TCP's
 * retransmission backoff, which reaches minutes, with a dial.
 *
 * <p>An edge has a hundred nearly idle fill connections, on which those replies would double the
 * packets. There, only several frames in a row need one; TCP's user timeout covers fewer.
 */
final class ConnectionTimers {
  private static final int HANDSHAKE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(10);
  private static final int REPLY_TIMEOUT_SWEEPS = Sweeps.fromSeconds(3);
  private static final int PING_INTERVAL_SWEEPS = REPLY_TIMEOUT_SWEEPS / 3;
  private static final int ACKNOWLEDGEMENT_DELAY_SWEEPS = 2;
  private static final int FILL_FRAMES_PER_REPLY = 4;
  private static final int SHORT_IDLE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(60);
  private static final int LONG_IDLE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(300);

  /** What the connection must do after a sweep. */
  enum Action {
    NONE,
    ACKNOWLEDGE,
    /** Close without losing a message. */
    RETIRE,
    ABORT
  }

  final KeyLifetime lifetime = new KeyLifetime();

  private boolean isEstablished;
  private boolean hasLaneMessage;
  private boolean hasDatagram;
  private int framesPerReply = 1;
  private int sentFrameCount;
  private int receivedFrameCount;
  private boolean isReplyDue;
  private long receivedBytes;
  private int idleTimeoutSweeps;
  private int ageSweeps;
  private int idleSweeps;
  private int silentSweeps;
  private int replyDelaySweeps;

  /** Records a message. A connection that has carried only datagrams is soon retired. */
  void onMessage(Lane lane) {
    hasLaneMessage |= lane != Lane.DATAGRAM;
    hasDatagram |= lane == Lane.DATAGRAM;
  }

  void onEstablished(boolean isSameRegion, Lane lane) {
    isEstablished = true;
    silentSweeps = 0;
    framesPerReply = lane == Lane.FILL ? FILL_FRAMES_PER_REPLY : 1;
    idleTimeoutSweeps =
        isSameRegion && lane != Lane.FILL ? SHORT_IDLE_TIMEOUT_SWEEPS : LONG_IDLE_TIMEOUT_SWEEPS;
  }

  /** Returns whether to find out, after this sweep, if the peer of a slow handshake runs. */
  boolean isPingDue() {
    return !isEstablished && ageSweeps % PING_INTERVAL_SWEEPS == 0;
  }

  /** Restarts the handshake timeout. A redial would only lose the position in the peer's queue. */
  void onPong() {
    silentSweeps = 0;
  }

  /** Returns whether the handshake is slow although the peer has recently answered a ping. */
  boolean isPeerBusy() {
    return !isEstablished && silentSweeps < Math.min(ageSweeps, REPLY_TIMEOUT_SWEEPS);
  }

  void onFrameSent(Frame.Type type) {
    isReplyDue = false;
    receivedFrameCount = 0;
    replyDelaySweeps = 0;
    if (type != Frame.Type.ACKNOWLEDGEMENT) {
      sentFrameCount++;
      idleSweeps = 0;
    }
  }

  void onFrameReceived(Frame.Type type) {
    sentFrameCount = 0;
    if (type != Frame.Type.ACKNOWLEDGEMENT) {
      isReplyDue |= ++receivedFrameCount >= framesPerReply;
      idleSweeps = 0;
    }
  }

  /** Advances by one sweep. A part of a large frame counts as traffic, and is acknowledged. */
  Action onSweep(long totalReceivedBytes, boolean hasPartialFrame) {
    lifetime.onSweep();
    if (!isEstablished) {
      return ++silentSweeps > HANDSHAKE_TIMEOUT_SWEEPS || ++ageSweeps > SHORT_IDLE_TIMEOUT_SWEEPS
          ? Action.ABORT
          : Action.NONE;
    }
    boolean hasProgress = totalReceivedBytes != receivedBytes;
    receivedBytes = totalReceivedBytes;
    isReplyDue |= hasProgress && hasPartialFrame;
    silentSweeps = sentFrameCount >= framesPerReply && !hasProgress ? silentSweeps + 1 : 0;
    idleSweeps++;
    if (silentSweeps >= REPLY_TIMEOUT_SWEEPS || lifetime.isExpired()) {
      return Action.ABORT;
    }
    if (isReplyDue && ++replyDelaySweeps >= ACKNOWLEDGEMENT_DELAY_SWEEPS) {
      return Action.ACKNOWLEDGE;
    }
    return idleSweeps >= (hasDatagram && !hasLaneMessage ? REPLY_TIMEOUT_SWEEPS : idleTimeoutSweeps)
            || lifetime.isRenewalDue()
        ? Action.RETIRE
        : Action.NONE;
  }
}
