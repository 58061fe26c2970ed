package dev.candor.server.http;

import dev.candor.server.config.ConfigException;
import dev.candor.server.transport.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/** The event loops of HTTP ports and their channels: those of {@link EventLoops}, or io_uring. */
public final class HttpLoops {
  private static final short BUFFER_GROUP_ID = 0;
  private static final short RECEIVE_BUFFER_COUNT = 256;
  private static final int RECEIVE_BUFFER_BYTES = 4 << 10;
  private static final int SUBMISSION_QUEUE_SIZE = 256;
  private static final int COMPLETION_QUEUE_SIZE = 4_096;

  private HttpLoops() {}

  /**
   * Creates {@code threadCount} event loops with the Java thread {@code priority}.
   *
   * @throws ConfigException if {@code usesIoUring} is set and the system does not offer it
   */
  public static EventLoopGroup createGroup(int threadCount, boolean usesIoUring, int priority) {
    ThreadFactory threads = new DefaultThreadFactory("http", priority);
    if (!usesIoUring) {
      return EventLoops.createGroup(threads, threadCount);
    }
    ConfigException.require(
        isIoUringAvailable(),
        "http.io_uring",
        "needs Linux 6.0 on x86-64, and no seccomp profile or sysctl that disables io_uring");
    IoUringBufferRingConfig receiveBuffers =
        IoUringBufferRingConfig.builder()
            .bufferGroupId(BUFFER_GROUP_ID)
            .bufferRingSize(RECEIVE_BUFFER_COUNT)
            .batchSize(RECEIVE_BUFFER_COUNT / 2)
            .allocator(new IoUringFixedBufferRingAllocator(RECEIVE_BUFFER_BYTES))
            .build();
    return EventLoops.createGroup(
        threads,
        threadCount,
        IoUringIoHandler.newFactory(
            new IoUringIoHandlerConfig()
                .setRingSize(SUBMISSION_QUEUE_SIZE)
                .setCqSize(COMPLETION_QUEUE_SIZE)
                .setBufferRingConfig(receiveBuffers)));
  }

  /** Returns the class of an outgoing connection on {@code loops}. */
  public static Class<? extends SocketChannel> getSocketChannelClass(EventLoopGroup loops) {
    return usesIoUring(loops) ? IoUringSocketChannel.class : EventLoops.getSocketChannelClass();
  }

  static boolean isIoUringAvailable() {
    return IoUring.isAvailable() && IoUring.isRegisterBufferRingSupported();
  }

  static ServerBootstrap createBootstrap(EventLoopGroup loops) {
    ServerBootstrap bootstrap = new ServerBootstrap().group(loops);
    return usesIoUring(loops)
        ? bootstrap
            .channel(IoUringServerSocketChannel.class)
            .childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID)
        : bootstrap.channel(EventLoops.getServerChannelClass());
  }

  private static boolean usesIoUring(EventLoopGroup loops) {
    return loops instanceof IoEventLoopGroup group && group.isIoType(IoUringIoHandler.class);
  }
}
