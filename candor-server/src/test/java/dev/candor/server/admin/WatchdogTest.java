package dev.candor.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("replaces System.err")
class WatchdogTest {
  private final Queue<Runnable> meshTasks = new ArrayDeque<>();
  private final AtomicBoolean timedOut = new AtomicBoolean();
  private final AtomicLong batchCount = new AtomicLong();
  private final Watchdog watchdog =
      new Watchdog(
          meshTasks::add, batchCount::get, Duration.ofSeconds(10), () -> timedOut.set(true));

  @Test
  void failsHealthAndThenEndsTheProcess() {
    advanceSeconds(1);
    assertThat(watchdog.isResponsive()).isTrue();
    advanceSeconds(9);
    assertThat(watchdog.isResponsive()).isFalse();
    assertThat(timedOut).isFalse();
    advanceSeconds(1);
    assertThat(timedOut).isTrue();
    assertThat(meshTasks).hasSize(1);
  }

  @Test
  void endsTheProcessWhileTheLogIsBlocked() {
    PrintStream original = System.err;
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    System.setErr(
        new PrintStream(
            new OutputStream() {
              @Override
              public void write(int value) {
                resumption.join();
              }
            }));
    try {
      assertThat(CompletableFuture.runAsync(() -> advanceSeconds(11), Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(20));
      assertThat(timedOut).isTrue();
    } finally {
      System.setErr(original);
      resumption.complete(null);
    }
  }

  @Test
  void recoversWhenTheMeshThreadResponds() {
    advanceSeconds(9);
    meshTasks.remove().run();
    advanceSeconds(1);
    assertThat(watchdog.isResponsive()).isTrue();
    advanceSeconds(8);
    assertThat(timedOut).isFalse();
  }

  @Test
  void busyThreadFailsHealthButIsNotEnded() {
    for (int second = 0; second < 20; second++) {
      batchCount.incrementAndGet();
      advanceSeconds(1);
    }

    assertThat(watchdog.isResponsive()).isFalse();
    assertThat(timedOut).isFalse();
  }

  private void advanceSeconds(int seconds) {
    for (long i = Duration.ofSeconds(seconds).dividedBy(Watchdog.CHECK_INTERVAL); i > 0; i--) {
      watchdog.checkProgress();
    }
  }
}
