package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MachineDriverTest {
  @AutoClose private final TestMesh mesh = new TestMesh();
  private final List<Integer> flushedCounts = new ArrayList<>();
  private long clockNanos;
  private int receivedCount;
  private int polledCount;

  @Test
  void longIterationIsPolledAndFlushedAtIntervals() {
    EventLoop loop = mesh.loops.next();
    MachineDriver driver =
        new MachineDriver(
            loop,
            new LeaseClock(() -> clockNanos, () -> clockNanos / 1_000_000),
            () -> flushedCounts.add(polledCount));
    Peer sender = mesh.createPeer(Role.EDGE, new Address("127.0.0.1", 1));
    List<Integer> countsInIteration =
        loop.submit(
                () -> {
                  driver.start(new SlowMachine());
                  for (int index = 0; index < 12; index++) {
                    driver.deliverMessage(sender, new RegionMessage.Ping(0, false, false));
                  }
                  return List.copyOf(flushedCounts);
                })
            .syncUninterruptibly()
            .getNow();
    assertThat(countsInIteration).containsExactly(5, 10);
  }

  private final class SlowMachine implements StateMachine {
    @Override
    public void onMessage(Peer sender, Message message, long nowNanos) {
      receivedCount++;
      clockNanos += MachineDriver.MAX_BATCH_NANOS / 4;
    }

    @Override
    public long poll(long nowNanos) {
      polledCount = receivedCount;
      return Long.MAX_VALUE;
    }
  }
}
