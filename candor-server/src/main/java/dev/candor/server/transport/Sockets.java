package dev.candor.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.UnixChannelOption;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Creates and tunes the mesh's sockets. Options that NIO lacks apply only with epoll. */
final class Sockets {
  /** Restarts a dial before the SYN backoff exceeds 1 s. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** Ends retransmission backoff in the cases that {@link ConnectionTimers} cannot see. */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 5_000;

  /** Keeps a backlog out of the kernel, where {@code isWritable} could not see it. */
  private static final long UNSENT_LIMIT_BYTES = 128 << 10;

  /** Holds a whole storm. The kernel caps it at {@code net.core.rmem_max} and {@code wmem_max}. */
  private static final int DATAGRAM_BUFFER_BYTES = 4 << 20;

  /** Limits accepts, and likewise dials, so that handshakes cannot starve the delta stream. */
  static final int HANDSHAKES_PER_ITERATION = 2;

  private Sockets() {}

  /** Binds a listener, which accepts connections once its auto-read option is set. */
  static ChannelFuture bindListener(
      EventLoop loop, InetSocketAddress address, Consumer<Channel> initializer) {
    return new ServerBootstrap()
        .group(loop)
        .channel(EventLoops.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.AUTO_READ, false)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(HANDSHAKES_PER_ITERATION))
        .childHandler(createInitializer(initializer))
        .bind(address);
  }

  static ChannelFuture bindDatagramSocket(
      EventLoop loop, InetSocketAddress address, boolean sharesPort, ChannelHandler handler) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EventLoops.getDatagramChannelClass())
            .option(ChannelOption.SO_RCVBUF, DATAGRAM_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, DATAGRAM_BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(DATAGRAM_BUFFER_BYTES, DATAGRAM_BUFFER_BYTES))
            .handler(handler);
    if (Epoll.isAvailable()) {
      // Enables recvmmsg.
      bootstrap.option(
          EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DatagramBufferAllocator.SLOT_BYTES);
      bootstrap.option(ChannelOption.RECVBUF_ALLOCATOR, new DatagramBufferAllocator());
      bootstrap.option(UnixChannelOption.SO_REUSEPORT, sharesPort);
    }
    return bootstrap
        .bind(address)
        .addListener(
            (ChannelFuture bind) -> {
              if (bind.isSuccess() && !sharesPort && !address.getAddress().isLoopbackAddress()) {
                checkReceiveBuffer(bind.channel().config().getOption(ChannelOption.SO_RCVBUF));
              }
            });
  }

  private static void checkReceiveBuffer(int grantedBytes) {
    if (grantedBytes < DATAGRAM_BUFFER_BYTES) {
      LoggerFactory.getLogger(MeshTransport.class)
          .warn(
              "The UDP receive buffer has only {} bytes, so a burst of deltas can overflow it; set net.core.rmem_max and net.core.wmem_max to {}",
              grantedBytes,
              DATAGRAM_BUFFER_BYTES);
    }
  }

  static ChannelFuture connectSocket(
      EventLoop loop, InetSocketAddress address, Consumer<Channel> initializer) {
    return new Bootstrap()
        .group(loop)
        .channel(EventLoops.getSocketChannelClass())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        // Lets a restarting node on this host bind its port while a dial uses it as source port.
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(createInitializer(initializer))
        .connect(address);
  }

  /** Returns whether {@code channel} is connected and not in a retransmission timeout. */
  static boolean isAcknowledged(Channel channel) {
    return channel.isActive()
        && channel instanceof EpollSocketChannel socket
        && socket.tcpInfo().retransmits() == 0;
  }

  static long getRetransmissionCount(Channel channel) {
    return channel.isActive() && channel instanceof EpollSocketChannel socket
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  /** Leaves the TCP buffer sizes unset, because setting them disables the kernel's autotuning. */
  private static ChannelHandler createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.TCP_NODELAY, true);
        if (Epoll.isAvailable()) {
          config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
          config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_LIMIT_BYTES);
        }
        initializer.accept(channel);
      }
    };
  }
}
