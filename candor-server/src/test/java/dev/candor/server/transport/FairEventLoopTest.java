package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FairEventLoopTest {
  private static final int PACKET_COUNT = 20;
  private static final int TASKS_PER_PACKET = 500;

  private final BlockingQueue<Integer> backlogs = new LinkedBlockingQueue<>();
  private int pendingTaskCount;

  /** Each iteration reads one packet in 50 ms, which queues tasks of 2.5 ms in all. */
  @Test
  void tasksKeepUpWithBusySockets() throws Exception {
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (DatagramSocket sender = new DatagramSocket()) {
      Channel receiver =
          new Bootstrap()
              .group(group)
              .channel(EventLoops.getDatagramChannelClass())
              .option(ChannelOption.AUTO_READ, false)
              .option(
                  ChannelOption.RECVBUF_ALLOCATOR,
                  new FixedRecvByteBufAllocator(16).maxMessagesPerRead(1))
              .handler(new SlowHandler())
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      for (int index = 0; index < PACKET_COUNT; index++) {
        sender.send(new java.net.DatagramPacket(new byte[1], 1, receiver.localAddress()));
      }
      receiver.config().setAutoRead(true);
      List<Integer> samples = new ArrayList<>();
      for (int index = 0; index < PACKET_COUNT; index++) {
        samples.add(backlogs.take());
      }

      assertThat(samples.subList(PACKET_COUNT / 2, PACKET_COUNT)).contains(0);
    } finally {
      EventLoops.shutDown(group);
    }
  }

  private final class SlowHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet)
        throws InterruptedException {
      backlogs.add(pendingTaskCount);
      Thread.sleep(50);
      pendingTaskCount += TASKS_PER_PACKET;
      for (int index = 0; index < TASKS_PER_PACKET; index++) {
        context.executor().execute(this::runTask);
      }
    }

    private void runTask() {
      long endNanos = System.nanoTime() + TimeUnit.MICROSECONDS.toNanos(5);
      while (System.nanoTime() - endNanos < 0) {
        Thread.onSpinWait();
      }
      pendingTaskCount--;
    }
  }
}
