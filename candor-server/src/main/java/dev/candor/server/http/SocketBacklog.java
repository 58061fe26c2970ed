package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Finds out whether the input of a connection waits in its socket. It marks the end of the unread
 * bytes, and measures the time until they have been read, which is a lower bound of their wait. A
 * blocked sender has a queue that the socket does not show, so the time adds up while each mark has
 * {@link #DEEP_BACKLOG_BYTES} before it. Time with a full send buffer is the client's, and does not
 * count.
 */
final class SocketBacklog extends ChannelInboundHandlerAdapter {
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Half of Linux's initial receive window. */
  static final int DEEP_BACKLOG_BYTES = 32 << 10;

  /** Bounds the system calls of a connection whose marks are reached quickly. */
  private static final long MARK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A pause of the process counts as this time at most. */
  private static final long MAX_STEP_NANOS = MAX_WAIT_NANOS / 2;

  private final IntSupplier unreadBytes;
  private final LongSupplier clock;

  /** The unread bytes before the mark. */
  private int markedBytes;

  private long waitNanos;
  private long checkNanos;
  private boolean isDeep;
  private boolean mayHaveUnreadBytes = true;

  SocketBacklog(IntSupplier unreadBytes, LongSupplier clock) {
    this.unreadBytes = unreadBytes;
    this.clock = clock;
    checkNanos = clock.getAsLong() - MARK_INTERVAL_NANOS;
  }

  /** Returns whether unread bytes have waited for {@link #MAX_WAIT_NANOS}. */
  boolean checkOverdue(long nowNanos) {
    waitNanos += Math.min(nowNanos - checkNanos, MAX_STEP_NANOS);
    checkNanos = nowNanos;
    if (markedBytes == 0 && (isDeep || (mayHaveUnreadBytes && waitNanos >= MARK_INTERVAL_NANOS))) {
      markedBytes = unreadBytes.getAsInt();
      boolean wasDeep = isDeep;
      isDeep = markedBytes >= DEEP_BACKLOG_BYTES;
      waitNanos = wasDeep && isDeep ? waitNanos : 0;
    }
    return markedBytes > 0 && waitNanos >= MAX_WAIT_NANOS;
  }

  /** Records that the socket is not read for a while. */
  void recordPause() {
    mayHaveUnreadBytes = true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      markedBytes = Math.max(0, markedBytes - bytes.readableBytes());
      mayHaveUnreadBytes = !bytes.isWritable();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      checkNanos = clock.getAsLong();
    } else {
      var _ = checkOverdue(clock.getAsLong());
    }
    context.fireChannelWritabilityChanged();
  }
}
