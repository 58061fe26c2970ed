package dev.candor.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Resets the connection if it closes before the response's last chunk is written. A body without a
 * length or chunks ends with its connection, so an orderly close would mark a part as complete.
 */
final class TruncationGuard extends ChannelOutboundHandlerAdapter {
  /** With a linger time of 0, the kernel also resets the connection when the process is killed. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setLinger(context.channel(), 0);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof LastHttpContent) {
      var _ =
          promise.addListener(
              written -> {
                if (written.isSuccess()) {
                  setLinger(context.channel(), -1);
                  context.pipeline().remove(this);
                }
              });
    }
    var _ = context.write(message, promise);
  }

  /** Skips the TLS handler, whose close_notify is an orderly close too. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    var _ = context.pipeline().firstContext().close(promise);
  }

  private static void setLinger(Channel channel, int seconds) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }
}
