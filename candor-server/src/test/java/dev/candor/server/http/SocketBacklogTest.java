package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketBacklogTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private long nowNanos;
  private int unreadBytes;
  private final SocketBacklog backlog = new SocketBacklog(() -> unreadBytes, () -> nowNanos);
  private final EmbeddedChannel channel = new EmbeddedChannel(backlog);

  @Test
  void shallowBacklogIsOverdueOnlyIfItIsReadSlowly() {
    unreadBytes = 8_000;
    assertThat(runSteps(500, 1_000)).isFalse();
    assertThat(runSteps(100, 100)).isTrue();
  }

  @Test
  void deepBacklogIsOverdueHoweverFastItIsRead() {
    unreadBytes = SocketBacklog.DEEP_BACKLOG_BYTES;
    assertThat(runSteps(45, unreadBytes)).isFalse();
    assertThat(runSteps(10, unreadBytes)).isTrue();
    unreadBytes = 0;
    assertThat(runSteps(100, SocketBacklog.DEEP_BACKLOG_BYTES)).isFalse();
  }

  @Test
  void pauseOfTheProcessIsNoBacklog() {
    unreadBytes = 8_000;
    runSteps(2, 1_000);
    nowNanos += TimeUnit.SECONDS.toNanos(5);
    assertThat(runSteps(100, 1_000)).isFalse();
  }

  @Test
  void timeWithAFullSendBufferDoesNotCount() {
    unreadBytes = 8_000;
    for (int round = 0; round < 10; round++) {
      setWritable(false);
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      setWritable(true);
      assertThat(runSteps(1, 1)).isFalse();
    }
  }

  private void setWritable(boolean isWritable) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, isWritable);
    channel.runPendingTasks();
  }

  /** Returns whether any check found overdue input. The sender replaces what each step reads. */
  private boolean runSteps(int stepCount, int readBytes) {
    boolean isOverdue = false;
    for (int step = 0; step < stepCount; step++) {
      nowNanos += STEP_NANOS;
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[readBytes]));
      isOverdue |= backlog.checkOverdue(nowNanos);
    }
    return isOverdue;
  }
}
