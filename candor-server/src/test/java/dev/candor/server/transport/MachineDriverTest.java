package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MachineDriverTest {
  private final EventLoopGroup group = EventLoops.createGroup("driver", 1);
  private final EventLoop loop = group.next();
  private final MachineDriver driver =
      new MachineDriver(
          loop, new LeaseClock(System::nanoTime, System::currentTimeMillis), () -> {});

  @AfterEach
  void stopLoop() {
    EventLoops.shutDown(group);
  }

  @Test
  void everyCallOfTheMachineHoldsTheLockAndReleasesItAfterAFailure() {
    Map<String, Boolean> wasFreeByCall = new ConcurrentHashMap<>();
    StateMachine machine =
        new StateMachine() {
          @Override
          public void onMessage(Peer sender, Message message, long nowNanos) {
            wasFreeByCall.put("message", isLockFree());
            throw new IllegalStateException("expected by the test");
          }

          @Override
          public long poll(long nowNanos) {
            wasFreeByCall.put("poll", isLockFree());
            return Long.MAX_VALUE;
          }
        };

    loop.execute(
        () -> {
          driver.start(machine);
          driver.deliverMessage(
              new Peer("edge", Role.EDGE, "east", new Address("edge", 1), 1),
              new TestMessage(Lane.LIVE, 1, 0));
          driver.runTask(() -> wasFreeByCall.put("task", isLockFree()));
        });

    TestNode.waitUntil(() -> wasFreeByCall.size() == 3);
    assertThat(wasFreeByCall).doesNotContainValue(true);
    TestNode.waitUntil(this::isLockFree);
  }

  /** Tries the lock on another thread. */
  private boolean isLockFree() {
    return CompletableFuture.supplyAsync(
            () -> {
              boolean isFree = driver.lock.tryLock();
              if (isFree) {
                driver.lock.unlock();
              }
              return isFree;
            },
            Thread::startVirtualThread)
        .join();
  }
}
