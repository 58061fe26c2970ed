package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a connection's Netty pipeline: HTTP/1.1, or over TLS whichever version ALPN selects. */
record Pipelines(ServerState server, HttpHandler handler) {

  /** Unread bodies on all streams stay below the half of this window that Netty waits for. */
  private static final int CONNECTION_WINDOW_BYTES =
      2 * HttpOptions.MAX_STREAMS_PER_CONNECTION * Http2CodecUtil.DEFAULT_WINDOW_SIZE;

  /** A page that cancels its images or searches exceeds Netty's default of 200 in 30 s. */
  private static final int MAX_RESETS_PER_SECOND = 2_000;

  /** Hits wait for one such read from each connection that floods the event loop. */
  private static final int MAX_READ_BYTES = 8 << 10;

  void configure(Channel channel) {
    if (server.getOptions().hasShortReads()) {

      channel
          .config()
          .setOption(
              ChannelOption.RECVBUF_ALLOCATOR,
              new AdaptiveRecvByteBufAllocator(
                      MAX_READ_BYTES / 16, MAX_READ_BYTES / 4, MAX_READ_BYTES)
                  .maxMessagesPerRead(1));
    }
    HttpOptions options = server.getOptions();
    if (options.forwardingTls() == null) {
      addHandlers(channel, options.tls());
    } else {
      channel
          .pipeline()
          .addLast(
              new ForwardingDetector(
                  options.clientTimeout(),
                  isOrigin ->
                      addHandlers(channel, isOrigin ? options.forwardingTls() : options.tls())));
    }
  }

  private void addHandlers(
      Channel channel, @Nullable Function<ByteBufAllocator, SslHandler> tlsFactory) {
    if (tlsFactory == null) {
      configureHttp1(channel);
      return;
    }
    SslHandler tls = tlsFactory.apply(channel.alloc());
    tls.setHandshakeTimeoutMillis(server.getOptions().clientTimeout().toMillis());
    var _ =
        tls.handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.cause() instanceof NotSslRecordException) {
                    refuseCleartext(channel.pipeline().context(tls));
                  }
                });
    ChannelHandler negotiator =
        new ApplicationProtocolNegotiationHandler(ApplicationProtocolNames.HTTP_1_1) {
          @Override
          protected void configurePipeline(ChannelHandlerContext context, String protocol) {
            if (protocol.equals(ApplicationProtocolNames.HTTP_2)) {
              configureHttp2(channel);
            } else {
              configureHttp1(channel);
            }
          }

          @Override
          protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
            HttpConnection.closeOnError(context, cause);
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            HttpConnection.closeOnError(context, cause);
          }
        };
    channel.pipeline().addLast(tls, negotiator);
  }

  private static void refuseCleartext(ChannelHandlerContext tlsContext) {
    ByteBuf body =
        Problem.createBadRequest("tls_required", "this port expects TLS; use an https:// URL")
            .toResponse()
            .content();
    String head =
        "HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-type: %s\r\ncontent-length: %d\r\n\r\n"
            .formatted(Problem.CONTENT_TYPE, body.readableBytes());
    var _ = tlsContext.write(Unpooled.wrappedBuffer(DirectResponse.encodeFragment(head)));
    var _ = tlsContext.writeAndFlush(body);
  }

  private void configureHttp1(Channel channel) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    HttpConnection connection = new HttpConnection(server, handler, channel);
    ChannelHandler encoder =
        new HttpResponseEncoder() {
          // A ResponseBatch or a direct response arrives already encoded.
          @Override
          public boolean acceptOutboundMessage(Object message) throws Exception {
            return !(message instanceof ByteBuf) && super.acceptOutboundMessage(message);
          }

          @Override
          protected boolean isContentAlwaysEmpty(HttpResponse response) {
            return connection.isAnsweringHead() || super.isContentAlwaysEmpty(response);
          }
        };
    channel.pipeline().addLast(new RequestDecoder(connection, handler), encoder, connection);
  }

  private void configureHttp2(Channel channel) {
    Http2FrameCodec codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(
                Http2Settings.defaultSettings()
                    .maxConcurrentStreams(HttpOptions.MAX_STREAMS_PER_CONNECTION)
                    .maxHeaderListSize(
                        HttpOptions.MAX_REQUEST_LINE_BYTES + HttpOptions.MAX_HEADER_BYTES))
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .gracefulShutdownTimeoutMillis(server.getOptions().clientTimeout().toMillis())
            .build();
    ClientTimer timer =
        new ClientTimer(server.getOptions(), channel, () -> getHttp2Wait(channel, codec));
    ConnectionLimiter.Activity activity = ConnectionLimiter.findActivity(channel);
    if (activity != null) {
      codec
          .connection()
          .addListener(
              new Http2ConnectionAdapter() {
                @Override
                public void onStreamActive(Http2Stream stream) {
                  activity.setIdle(false);
                }

                @Override
                public void onStreamClosed(Http2Stream stream) {
                  activity.setIdle(codec.connection().numActiveStreams() == 0);
                }
              });
    }
    ChannelHandler streamInitializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            timer.recordProgress();
            if (codec.connection().numActiveStreams() > 1) {
              stream.pipeline().addLast(new StreamAdmission(server.getConcurrencyBudget()));
            }
            stream
                .pipeline()
                .addLast(
                    new Http2StreamFrameToHttpObjectCodec(true),
                    new HttpConnection(server, handler, stream));
          }
        };
    Http2Traffic traffic = new Http2Traffic(codec.connection());
    channel
        .pipeline()
        .addLast(
            traffic.createWriteCounter(),
            codec,
            traffic,
            new Http2DirectHits(server, handler, codec, timer),
            new Http2MultiplexHandler(streamInitializer),
            new Http2Lifecycle());
    var _ = channel.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
  }

  /** A stream's timer cannot free a stalled socket, because its reset waits behind the output. */
  private static ClientTimer.Wait getHttp2Wait(Channel channel, Http2FrameCodec codec) {
    ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
    if (output != null && output.totalPendingWriteBytes() > 0) {
      return ClientTimer.Wait.OUTPUT;
    }
    return codec.connection().numActiveStreams() == 0
        ? ClientTimer.Wait.NEXT_REQUEST
        : ClientTimer.Wait.HANDLER;
  }

  /** Handles the events of an HTTP/2 connection that belong to no stream. */
  private static final class Http2Lifecycle extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == HttpConnection.Event.DRAIN) {
        // The codec sends GOAWAY and waits for the open streams.
        var _ = context.close();
      }
      ReferenceCountUtil.release(event);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      HttpConnection.closeOnError(context, cause);
    }
  }
}
