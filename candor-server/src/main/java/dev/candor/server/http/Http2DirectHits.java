package dev.candor.server.http;

import dev.candor.server.transport.LoopPacer;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameStreamEvent;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Offers each plain HTTP/2 GET to {@link HttpHandler#respondDirectly}, before Netty's multiplexer
 * creates a channel for its stream (journal/http2-hits.md).
 *
 * <p>The event that opens a stream is held until the stream's HEADERS frame. A direct response is
 * written whole and closes the stream at once, so it never waits for a flow-control window. In
 * every other case the held event is passed on first, because the multiplexer expects a channel for
 * each open stream.
 */
final class Http2DirectHits extends ChannelInboundHandlerAdapter {
  private final ServerState server;
  private final HttpHandler handler;
  private final Http2FrameCodec codec;
  private final ClientTimer timer;
  private @Nullable Http2FrameStreamEvent heldEvent;
  private int lastStreamId;

  Http2DirectHits(
      ServerState server, HttpHandler handler, Http2FrameCodec codec, ClientTimer timer) {
    this.server = server;
    this.handler = handler;
    this.codec = codec;
    this.timer = timer;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    forwardHeldEvent(context);
    if (event instanceof Http2FrameStreamEvent opening && opening.stream().id() > lastStreamId) {
      lastStreamId = opening.stream().id();
      heldEvent = opening;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
    if (!(heldEvent != null
        && message instanceof Http2HeadersFrame head
        && head.stream().id() == lastStreamId
        && head.isEndStream()
        && tryRespond(context, head))) {
      forwardHeldEvent(context);
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    forwardHeldEvent(context);
    context.fireChannelReadComplete();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    forwardHeldEvent(context);
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    forwardHeldEvent(context);
    context.fireExceptionCaught(cause);
  }

  private void forwardHeldEvent(ChannelHandlerContext context) {
    Http2FrameStreamEvent event = heldEvent;
    if (event != null) {
      heldEvent = null;
      context.fireUserEventTriggered(event);
    }
  }

  private boolean tryRespond(ChannelHandlerContext context, Http2HeadersFrame head)
      throws Http2Exception {
    Http2Connection connection = codec.connection();
    Http2RemoteFlowController flowController = connection.remote().flowController();
    Http2Stream stream = connection.stream(lastStreamId);
    DirectBuffers buffers = DirectBuffers.getCurrent();
    if (server.isDraining()
        || !context.channel().isWritable()
        || flowController.windowSize(stream) < DirectResponse.MAX_BYTES
        || flowController.windowSize(connection.connectionStream()) < DirectResponse.MAX_BYTES
        || !Http2Heads.tryParseRequest(head.headers(), buffers)) {
      return false;
    }
    buffers.request.setRemoteAddress((InetSocketAddress) context.channel().remoteAddress());
    DirectResponse response = buffers.response;
    response.resetForStream();
    handler.respondDirectly(buffers.request, response);
    if (!response.isFinished()) {
      return false;
    }
    byte[] body = response.takeStreamBody();
    heldEvent = null;
    stream.close();
    flowController.incrementWindowSize(connection.connectionStream(), -body.length);
    writeResponse(flowController.channelHandlerContext(), stream.id(), response, body);
    timer.recordProgress();
    LoopPacer.getCurrent().recordRequest();
    return true;
  }

  /** The codec flushes after each read, so the responses to one read share a TLS record. */
  private void writeResponse(
      ChannelHandlerContext codecContext, int streamId, DirectResponse response, byte[] body) {
    Http2FrameWriter writer = codec.encoder().frameWriter();
    var _ =
        writer.writeHeaders(
            codecContext,
            streamId,
            response.toHttp2Headers(),
            /* padding= */ 0,
            /* endStream= */ body.length == 0,
            codecContext.voidPromise());
    if (body.length > 0) {
      var _ =
          writer.writeData(
              codecContext,
              streamId,
              Unpooled.wrappedBuffer(body),
              /* padding= */ 0,
              /* endStream= */ true,
              codecContext.voidPromise());
    }
    if (!codecContext.channel().isWritable()) {
      codecContext.flush();
    }
  }
}
