package dev.candor.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.util.ReferenceCountUtil;

/** Reserves the memory of an additional HTTP/2 stream at its first frame, or refuses the stream. */
final class StreamAdmission extends ChannelInboundHandlerAdapter {
  private static final int STREAM_BYTES = 2 * HttpExchange.UNCOUNTED_BYTES;

  private final ByteBudget budget;
  private boolean isRefused;

  StreamAdmission(ByteBudget budget) {
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isRefused && message instanceof Http2HeadersFrame head) {
      // The client may send a window of its body before anything reads it.
      int byteCount = STREAM_BYTES + (head.isEndStream() ? 0 : Http2CodecUtil.DEFAULT_WINDOW_SIZE);
      if (budget.tryReserve(byteCount)) {
        var _ = context.channel().closeFuture().addListener(_ -> budget.release(byteCount));
        context.pipeline().remove(this);
        context.fireChannelRead(message);
        return;
      }
      isRefused = true;
      var _ = context.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM));
    }
    ReferenceCountUtil.release(message);
  }
}
