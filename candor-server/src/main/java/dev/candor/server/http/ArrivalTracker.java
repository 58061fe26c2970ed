package dev.candor.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long the input of one connection has waited since it reached the socket, which
 * includes a pause of the process and the time behind pipelined requests. The kernel keeps no
 * arrival times for a stream, so the bound rises only on evidence:
 *
 * <ul>
 *   <li>a poll that included the socket reported nothing;
 *   <li>a read did not fill its buffer, so it emptied the socket;
 *   <li>more bytes were read than the socket can hold.
 * </ul>
 */
final class ArrivalTracker extends ChannelDuplexHandler {
  private static final AttributeKey<ArrivalTracker> KEY = AttributeKey.valueOf("arrival-tracker");

  private final PollClock clock;
  private final IntSupplier socketCapacityBytes;

  /** The bytes of the last read arrived after this time. */
  private long readArrivalNanos;

  /** The bytes of the next read arrive after this time. */
  private long unreadArrivalNanos;

  private long pollingSinceNanos = Long.MAX_VALUE;
  private long backlogStartNanos = Long.MIN_VALUE;
  private long backlogBytes;

  /** Creates the tracker of a connection that was established after {@code connectNanos}. */
  ArrivalTracker(PollClock clock, IntSupplier socketCapacityBytes, long connectNanos) {
    this.clock = clock;
    this.socketCapacityBytes = socketCapacityBytes;
    readArrivalNanos = connectNanos;
    unreadArrivalNanos = connectNanos;
  }

  /** Gives every connection that {@code bootstrap} accepts a tracker. */
  static void install(ServerBootstrap bootstrap, LongSupplier clock) {
    Map<Executor, PollClock> clocks = new HashMap<>();
    bootstrap.config().group().forEach(loop -> clocks.put(loop, new PollClock(loop, clock)));
    Function<Channel, PollClock> clockOfChannel =
        channel -> Objects.requireNonNull(clocks.get(channel.eventLoop()));
    bootstrap
        // Each poll then empties the accept queue.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1 << 16))
        .handler(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                long connectNanos = clockOfChannel.apply(context.channel()).getPolledNanos();
                ChannelHandler initializer =
                    new ChannelInitializer<>() {
                      @Override
                      protected void initChannel(Channel channel) {
                        IntSupplier capacity =
                            () -> channel.config().getOption(ChannelOption.SO_RCVBUF);
                        var tracker =
                            new ArrivalTracker(
                                clockOfChannel.apply(channel), capacity, connectNanos);
                        channel.attr(KEY).set(tracker);
                        channel.pipeline().addFirst(tracker);
                      }
                    };
                ((Channel) message).pipeline().addLast(initializer);
                context.fireChannelRead(message);
              }
            });
  }

  /** Returns the tracker of a connection or an HTTP/2 stream, if its port has trackers. */
  static @Nullable ArrivalTracker find(Channel channel) {
    Channel socket = channel instanceof Http2StreamChannel ? channel.parent() : channel;
    return socket.hasAttr(KEY) ? socket.attr(KEY).get() : null;
  }

  /** Returns a time before the bytes of the last read reached the socket. */
  long getArrivalNanos() {
    return readArrivalNanos;
  }

  /** Returns an upper bound of the time since the bytes of the last read reached the socket. */
  long getWaitNanos() {
    return clock.readNanos() - readArrivalNanos;
  }

  @Override
  public void read(ChannelHandlerContext context) {
    pollingSinceNanos = Math.min(pollingSinceNanos, clock.getLastRunNanos());
    context.read();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      recordRead(bytes);
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // A handler may have resumed and then suspended reading since the last read.
    pollingSinceNanos = Long.MAX_VALUE;
    context.fireChannelReadComplete();
  }

  private void recordRead(ByteBuf bytes) {
    if (clock.getPolledNanos() > pollingSinceNanos) {
      unreadArrivalNanos = Math.max(unreadArrivalNanos, clock.getPolledNanos());
    }
    pollingSinceNanos = Long.MAX_VALUE;
    readArrivalNanos = unreadArrivalNanos;
    backlogBytes -= bytes.readableBytes();
    if (bytes.isWritable()) {
      unreadArrivalNanos = Math.max(unreadArrivalNanos, clock.getLastRunNanos());
      backlogBytes = 0;
    } else if (backlogBytes <= 0) {
      unreadArrivalNanos = Math.max(unreadArrivalNanos, backlogStartNanos);
      backlogStartNanos = clock.getLastRunNanos();
      backlogBytes = socketCapacityBytes.getAsInt();
    }
  }
}
