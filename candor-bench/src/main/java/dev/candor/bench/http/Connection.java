package dev.candor.bench.http;

import dev.candor.bench.clock.RunClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. Pipelined requests of one event-loop turn share a system call. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {

  /** Below the server's idle timeout, whose close could otherwise race with a request. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(100);

  private final ConnectionPool pool;
  private final Channel channel;
  private final RunClock clock;
  private final ArrayDeque<Exchange> inFlight = new ArrayDeque<>(1);
  private final ResponseParser parser = new ResponseParser();
  private @Nullable ByteBuf output;
  private long lastSendNanos;
  private boolean isKeepAliveDue;

  Connection(ConnectionPool pool, Channel channel, RunClock clock) {
    this.pool = pool;
    this.channel = channel;
    this.clock = clock;
    lastSendNanos = clock.getNanos();
  }

  int getInFlightCount() {
    return inFlight.size();
  }

  /** Returns whether this connection needs a request, or else a handshake will soon replace it. */
  boolean isKeepAliveDue() {
    return isKeepAliveDue;
  }

  /**
   * Removes and sends the first request of {@code queue}, and those that follow it in its batch.
   */
  void sendNext(ArrayDeque<Exchange> queue, byte[] fixedHeaders) {
    isKeepAliveDue = false;
    lastSendNanos = clock.getNanos();
    boolean wasIdle = inFlight.isEmpty();
    boolean isFlushScheduled = output != null;
    if (output == null) {
      output = channel.alloc().ioBuffer(1024);
    }
    int count = 0;
    do {
      Exchange exchange = queue.remove();
      exchange.setSendStartNanos(lastSendNanos);
      exchange.encode(output, fixedHeaders);
      inFlight.add(exchange);
      count++;
    } while (!queue.isEmpty() && queue.element().followsPrevious());
    if (wasIdle) {
      flushOutput();
    } else if (!isFlushScheduled) {
      channel.eventLoop().execute(this::flushOutput);
    }
    long sentNanos = clock.getNanos();
    for (Iterator<Exchange> sent = inFlight.descendingIterator();
        count > 0 && sent.hasNext();
        count--) {
      sent.next().setSentNanos(sentNanos);
    }
  }

  private void flushOutput() {
    if (output != null) {
      ByteBuf buffer = output;
      output = null;
      var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  void closeIfTimedOut(long nowNanos) {
    isKeepAliveDue = nowNanos - lastSendNanos > IDLE_TIMEOUT_NANOS / 2;
    Exchange oldest = inFlight.peek();
    if (oldest == null
        ? nowNanos - lastSendNanos > IDLE_TIMEOUT_NANOS
        : nowNanos - oldest.getSentNanos() > oldest.getTimeoutNanos()) {
      var _ = channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    long nowNanos = clock.getNanos();
    parser.appendBytes(input);
    for (Response response = parser.parseResponse();
        response != null;
        response = parser.parseResponse()) {
      if (inFlight.isEmpty()) {
        var _ = channel.close();
        return;
      }
      completeExchange(response, nowNanos);
    }
  }

  private void completeExchange(Response response, long nowNanos) {
    Exchange exchange = inFlight.remove();
    if (parser.isLastResponse()) {
      var _ = channel.close();
    } else if (inFlight.isEmpty()) {
      pool.onIdle(this);
    }
    exchange.onResponse(response, nowNanos);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pool.onClosed(this);
    while (!inFlight.isEmpty()) {
      inFlight.remove().onResponse(Response.FAILED, clock.getNanos());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    pool.onError(cause);
    var _ = channel.close();
  }
}
