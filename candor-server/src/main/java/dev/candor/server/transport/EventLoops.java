package dev.candor.server.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Chooses Netty's I/O implementation: epoll where its native library loads, otherwise NIO. */
public final class EventLoops {
  private static final boolean HAS_EPOLL = Epoll.isAvailable();
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

  static {
    // Timers then use a timerfd. A timeout on epoll_wait arms and cancels a hardware timer at every
    // wake-up, which is slow in a virtual machine.
    System.getProperties().putIfAbsent("io.netty.channel.epoll.epollWaitThreshold", "0");
  }

  private EventLoops() {}

  /** Creates {@code threadCount} event loops whose thread names start with {@code name}. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return createGroup(new DefaultThreadFactory(name), threadCount);
  }

  public static EventLoopGroup createGroup(ThreadFactory threads, int threadCount) {
    IoHandlerFactory factory =
        HAS_EPOLL ? PersistentEpollHandler.createFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        threadCount, threads, PacedIoHandler.wrapFactory(factory)) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new FairEventLoop(this, executor, handlerFactory);
      }
    };
  }

  /** Closes the group's channels, runs its queued tasks and waits for its threads to end. */
  public static void shutDown(EventLoopGroup group) {
    group
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return HAS_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return HAS_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends DatagramChannel> getDatagramChannelClass() {
    return HAS_EPOLL ? EpollDatagramChannel.class : NioDatagramChannel.class;
  }
}
