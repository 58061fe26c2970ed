package dev.candor.server.http;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2WindowUpdateFrame;
import java.util.function.Predicate;

/**
 * Tells a stream that waits for its share of a busy HTTP/2 connection from one that its client has
 * stalled.
 */
final class Http2Traffic extends ChannelInboundHandlerAdapter {
  private final Http2Connection connection;
  private final Http2Connection.PropertyKey windowUpdateKey;
  private long receivedBytes;
  private long sentFrameCount;

  Http2Traffic(Http2Connection connection) {
    this.connection = connection;
    windowUpdateKey = connection.newKey();
  }

  /**
   * Returns the handler for the socket's side of the codec, where flow control has been applied.
   */
  ChannelHandler createWriteCounter() {
    return new ChannelOutboundHandlerAdapter() {
      @Override
      public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        sentFrameCount++;
        var _ = context.write(message, promise);
      }
    };
  }

  /**
   * Returns the {@link ClientTimer}'s test of whether a stream has progressed since the last test.
   */
  Predicate<ClientTimer.Wait> createProbe(Http2StreamChannel channel, long periodNanos) {
    SendProgress socket = new SendProgress(channel.parent());
    return new Predicate<>() {
      private long previousReceivedBytes = receivedBytes;
      private long previousFrameCount = sentFrameCount;

      @Override
      public boolean test(ClientTimer.Wait wait) {
        boolean hasSent = sentFrameCount != previousFrameCount;
        previousFrameCount = sentFrameCount;
        if (wait == ClientTimer.Wait.OUTPUT) {
          return pollWindow(channel) && (hasSent || socket.pollProgress(periodNanos));
        }
        if (receivedBytes - previousReceivedBytes < HttpConnection.BODY_PROGRESS_BYTES) {
          return false;
        }
        previousReceivedBytes = receivedBytes;
        return true;
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof Http2DataFrame data) {
      receivedBytes += data.content().readableBytes();
    } else if (message instanceof Http2WindowUpdateFrame update) {
      Http2Stream stream = connection.stream(update.stream().id());
      if (stream != null) {
        stream.setProperty(windowUpdateKey, true);
      }
    }
    context.fireChannelRead(message);
  }

  /** Returns whether the stream's window is open, or has been since the last call. */
  private boolean pollWindow(Http2StreamChannel channel) {
    Http2Stream stream = connection.stream(channel.stream().id());
    return stream != null
        && (stream.removeProperty(windowUpdateKey) != null
            || connection.remote().flowController().windowSize(stream) > 0);
  }
}
