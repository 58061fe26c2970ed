package dev.candor.bench.http;

import dev.candor.bench.clock.RunClock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. Pipelined requests of one event-loop turn share a system call. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final AsciiString VERSION = AsciiString.cached("candor-version");
  private static final AsciiString CACHE_STATUS = AsciiString.cached("cache-status");

  /** Below the server's idle timeout, whose close could otherwise race with a request. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(100);

  private final ConnectionPool pool;
  private final Channel channel;
  private final RunClock clock;
  private final ArrayDeque<Exchange> inFlight = new ArrayDeque<>(1);
  private final ByteBuf body = Unpooled.buffer(256);
  private @Nullable ByteBuf output;
  private @Nullable HttpResponse head;
  private long lastSendNanos;

  Connection(ConnectionPool pool, Channel channel, RunClock clock) {
    this.pool = pool;
    this.channel = channel;
    this.clock = clock;
    lastSendNanos = clock.getNanos();
  }

  int getInFlightCount() {
    return inFlight.size();
  }

  void send(Exchange exchange, byte[] fixedHeaders) {
    lastSendNanos = clock.getNanos();
    exchange.setSendStartNanos(lastSendNanos);
    boolean isFlushScheduled = output != null;
    if (output == null) {
      output = channel.alloc().ioBuffer(1024);
    }
    exchange.encode(output, fixedHeaders);
    inFlight.add(exchange);
    if (inFlight.size() == 1) {
      flushOutput();
    } else if (!isFlushScheduled) {
      channel.eventLoop().execute(this::flushOutput);
    }
    exchange.setSentNanos(clock.getNanos());
  }

  private void flushOutput() {
    if (output != null) {
      ByteBuf buffer = output;
      output = null;
      var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }
  }

  void closeIfTimedOut(long nowNanos) {
    Exchange oldest = inFlight.peek();
    if (oldest == null
        ? nowNanos - lastSendNanos > IDLE_TIMEOUT_NANOS
        : nowNanos - oldest.getSentNanos() > oldest.getTimeoutNanos()) {
      var _ = channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure() || inFlight.isEmpty()) {
      var _ = channel.close();
      return;
    }
    if (message instanceof HttpResponse response) {
      head = response;
    }
    if (message instanceof HttpContent content) {
      body.writeBytes(content.content());
      if (content instanceof LastHttpContent) {
        completeExchange(Objects.requireNonNull(head));
      }
    }
  }

  private void completeExchange(HttpResponse response) {
    String cacheStatus = response.headers().get(CACHE_STATUS);
    Response result =
        new Response(
            response.status().code(),
            response.headers().get(VERSION),
            cacheStatus != null && cacheStatus.contains("hit"),
            ByteBufUtil.getBytes(body));
    body.clear().capacity(Math.min(body.capacity(), 4096));
    Exchange exchange = inFlight.remove();
    if (!HttpUtil.isKeepAlive(response)) {
      var _ = channel.close();
    } else if (inFlight.isEmpty()) {
      pool.onIdle(this);
    }
    exchange.onResponse(result, clock.getNanos());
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
