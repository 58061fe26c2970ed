package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;

/** Passes one channel's bytes to another, and reads no faster than that one writes. */
final class Tunnel extends ChannelInboundHandlerAdapter {
  private final Channel peer;
  private final ClientTimer timer;

  Tunnel(Channel peer, ClientTimer timer) {
    this.peer = peer;
    this.timer = timer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf) {
      timer.recordProgress();
      var _ = peer.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    peer.config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == HttpConnection.Event.DRAIN || event instanceof ChannelInputShutdownEvent) {
      closeAfterOutput(peer);
    }
    ReferenceCountUtil.release(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeAfterOutput(peer);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    HttpConnection.closeOnError(context, cause);
  }

  private void closeAfterOutput(Channel channel) {
    var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    timer.closeAfterTimeout(channel);
  }
}
