package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArrivalTrackerTest {
  private static final int READ_BYTES = 100;
  private static final int SOCKET_BYTES = 10 * READ_BYTES;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private long nowMillis;
  private ArrivalTracker tracker;

  @BeforeEach
  void connect() {
    channel.freezeTime();
    var clock = new PollClock(channel.eventLoop(), () -> nowMillis * 1_000_000);
    tracker = new ArrivalTracker(clock, () -> SOCKET_BYTES, 0);
    channel.pipeline().addFirst(tracker);
    channel.read();
  }

  @Test
  void idleTimeIsNoWait() {
    runLoop(60_000);
    assertThat(readAndGetWaitMillis(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void pauseCountsEvenIfTheTimerRunsBeforeTheRead() {
    runLoop(1_000);
    nowMillis += 20_000;
    runLoop(PollClock.INTERVAL_MILLIS);
    assertThat(readAndGetWaitMillis(READ_BYTES)).isGreaterThan(20_000);
    assertThat(readAndGetWaitMillis(1)).isGreaterThan(20_000);
    assertThat(readAndGetWaitMillis(1)).isZero();
  }

  @Test
  void timeWithoutReadingCounts() {
    channel.config().setAutoRead(false);
    readAndGetWaitMillis(1);
    runLoop(8_000);
    channel.config().setAutoRead(true);
    assertThat(readAndGetWaitMillis(1)).isEqualTo(8_000);
  }

  @Test
  void waitOnASaturatedConnectionIsBoundedByTheSocketCapacity() {
    long waitMillis = 0;
    for (int readCount = 0; readCount < 600; readCount++) {
      runLoop(100);
      waitMillis = readAndGetWaitMillis(READ_BYTES);
    }
    assertThat(waitMillis).isBetween(1_000L, 2_100L);
  }

  private void runLoop(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += PollClock.INTERVAL_MILLIS) {
      nowMillis += PollClock.INTERVAL_MILLIS;
      channel.advanceTimeBy(PollClock.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
  }

  private long readAndGetWaitMillis(int byteCount) {
    channel.writeInbound(Unpooled.buffer(READ_BYTES).writeZero(byteCount));
    channel.releaseInbound();
    return tracker.getWaitNanos() / 1_000_000;
  }
}
