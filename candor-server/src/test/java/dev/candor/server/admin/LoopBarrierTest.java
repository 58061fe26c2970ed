package dev.candor.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LoopBarrierTest {
  private final EventLoopGroup loops = EventLoops.createGroup("barrier", 2);

  @AfterEach
  void stopLoops() {
    EventLoops.shutDown(loops);
  }

  @Test
  void neverRunsTheActionAfterATimeout() {
    AtomicInteger runCount = new AtomicInteger();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    loops.execute(resumed::join);
    var firstLoop = loops.next();

    assertThatThrownBy(
            () ->
                LoopBarrier.runExclusively(
                    Set.of(firstLoop, loops.next()), 500, runCount::incrementAndGet))
        .hasMessageContaining("an HTTP thread was busy");
    resumed.complete(null);
    loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());

    assertThat(runCount).hasValue(0);
  }
}
