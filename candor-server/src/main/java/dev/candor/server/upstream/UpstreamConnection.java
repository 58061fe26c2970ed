package dev.candor.server.upstream;

import dev.candor.server.http.HttpExchange;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes the events of a pooled connection to the call that is using it. */
final class UpstreamConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_HEAD_BYTES = 256 << 10;

  /** Below the keep-alive timeout of common servers, whose close would race with a request. */
  private static final long IDLE_TIMEOUT_MILLIS = 1_500;

  private final class Decoder extends HttpResponseDecoder {
    Decoder() {
      super(
          new HttpDecoderConfig()
              .setMaxHeaderSize(MAX_HEAD_BYTES)
              .setMaxChunkSize(HttpExchange.SLICE_BYTES));
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      return (call != null && call.isHead()) || super.isContentAlwaysEmpty(message);
    }

    boolean hasUnreadBytes() {
      return actualReadableBytes() > 0;
    }
  }

  private final Decoder decoder = new Decoder();
  private @Nullable UpstreamCall call;
  private int callCount;

  static void install(Channel channel) {
    UpstreamConnection connection = new UpstreamConnection();
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(IDLE_TIMEOUT_MILLIS, 0, 0, TimeUnit.MILLISECONDS),
            new HttpRequestEncoder(),
            connection.decoder,
            connection);
  }

  static UpstreamConnection of(Channel channel) {
    return Objects.requireNonNull(channel.pipeline().get(UpstreamConnection.class));
  }

  /** Ends HTTP after a 101. The decoder stays, and passes on all bytes after that response. */
  void uninstall(Channel channel) {
    channel.pipeline().remove(IdleStateHandler.class);
    channel.pipeline().remove(HttpRequestEncoder.class);
    channel.pipeline().remove(this);
    call = null;
  }

  /** Returns whether an earlier call has used the connection. */
  boolean attach(UpstreamCall next) {
    call = next;
    return callCount++ > 0;
  }

  /** Returns false if bytes follow the response, which the next call would take for its own. */
  boolean detach() {
    call = null;
    return !decoder.hasUnreadBytes();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (call == null) {
      var _ = context.close();
    } else {
      call.onMessage(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      call.onClosed();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && call == null) {
      var _ = context.close();
    } else if (event instanceof SslCloseCompletionEvent closure && !closure.isSuccess()) {
      // Without close_notify, the end of a TLS connection ends no body (RFC 9112, 9.8).
      exceptionCaught(context, closure.cause());
    }
  }

  /** Fails the call first, because the decoder takes a close for the end of an unframed body. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channelInactive(context);
    var _ = context.close();
  }
}
