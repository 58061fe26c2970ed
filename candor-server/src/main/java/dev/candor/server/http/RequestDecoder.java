package dev.candor.server.http;

import dev.candor.server.transport.LoopPacer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes HTTP/1.1. While the connection has no exchange in progress, it first offers each plain
 * GET to {@link HttpHandler#respondDirectly}, which skips Netty's message objects in both
 * directions (journal/hit-path.md). Netty's decoder takes all other requests.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** Beyond this, unread requests go to Netty's decoder, and count against the port's budget. */
  private static final int MAX_PAUSED_BYTES = 64 << 10;

  /**
   * The reads of one iteration on a connection that pipelines misses. Together they hold a full
   * pipeline, so that {@link ReadAdmission} sees the queue.
   */
  private static final int PIPELINED_READ_COUNT = 8;

  /** The same while it sheds, so that its socket is read empty. */
  private static final int SHEDDING_READ_COUNT = 32;

  private final HttpConnection connection;
  private final HttpHandler handler;
  private int fieldCount;
  private final Runnable resumption = this::resumeDecoding;
  private @Nullable ChannelHandlerContext pausedContext;

  /** Null until the connection has pipelined a request. */
  private @Nullable SocketBacklog backlog;

  private int readCount = 1;
  private boolean atMessageStart = true;
  private boolean wasDirect;
  private boolean isInputEnding;

  RequestDecoder(HttpConnection connection, HttpHandler handler) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpOptions.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(HttpOptions.MAX_HEADER_BYTES)
            .setMaxChunkSize(HttpExchange.SLICE_BYTES));
    this.connection = connection;
    this.handler = handler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (atMessageStart && respondDirectly(context, input)) {
      return;
    }
    wasDirect = false;
    fieldCount = atMessageStart ? 0 : fieldCount;
    super.decode(context, input, output);
    atMessageStart =
        !output.isEmpty()
            && output.getLast() instanceof LastHttpContent last
            && last.decoderResult().isSuccess();
    connection.setPartialHead(output.isEmpty());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (pausedContext == null) {
      super.channelReadComplete(context);
    } else {
      // The superclass would read on, because it has produced no message.
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    isInputEnding |= event instanceof ChannelInputShutdownEvent;
    super.userEventTriggered(context, event);
  }

  /** Counts fields, because 32 KiB of empty ones would take a megabyte of heap. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fieldCount > HttpOptions.MAX_HEADER_BYTES / RequestValidator.FIELD_OVERHEAD_BYTES) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  /**
   * Starts leading requests of {@code input}. Returns false if Netty's decoder must take the first
   * one now.
   */
  private boolean respondDirectly(ChannelHandlerContext context, ByteBuf input) {
    if (!connection.acceptsDirectRequest()) {
      return false;
    }
    DirectQueue queue = connection.getDirectQueue();
    long nowNanos = backlog == null && !queue.isShedding() ? 0 : System.nanoTime();
    if (backlog != null && context.channel().isWritable() && backlog.checkOverdue(nowNanos)) {
      queue.recordOverdue(nowNanos);
    }
    if (!connection.hasDirectCapacity()) {
      return (!queue.isEmpty() || queue.isShedding()) && tryPause(context, input);
    }
    DirectBuffers buffers = DirectBuffers.getCurrent();
    int length = Math.min(input.readableBytes(), DirectBuffers.MAX_INPUT_BYTES);
    input.getBytes(input.readerIndex(), buffers.input, 0, length);
    buffers.input[length] = 0;
    buffers.request.setRemoteAddress((InetSocketAddress) context.channel().remoteAddress());
    boolean isFlushDue = false;
    int offset = 0;
    int requestCount = 0;
    int shedCount = 0;
    do {
      int end = buffers.request.parse(offset);
      if (end == DirectRequest.NOT_ACCEPTED) {
        break;
      }
      requestCount++;
      if (queue.isShedding() && !queue.tryAdmit(nowNanos)) {
        shedCount++;
        offset = end;
        continue;
      }
      DirectResponse response = buffers.response;
      response.reset(context.alloc(), buffers.request, queue);
      handler.respondDirectly(buffers.request, response);
      ByteBuf encoded = response.getEncoded();
      if (encoded != null) {
        var _ = context.write(encoded, context.voidPromise());
        isFlushDue = true;
      } else if (response.isFinished()) {
        queue.addEncoded(response.takeQueuedBytes());
      } else if (!response.isDeferred()) {
        break;
      }
      LoopPacer.getCurrent().recordRequest();
      offset = end;
    } while (offset < length
        && connection.acceptsDirectRequest()
        && connection.hasDirectCapacity());
    if (offset == 0) {
      // Netty's decoder would take the rest of a pipeline with the request that a read has split.
      boolean awaitsRest =
          wasDirect && length < DirectBuffers.MAX_INPUT_BYTES && buffers.request.isPrefix(length);
      connection.setPartialHead(awaitsRest);
      return awaitsRest;
    }
    wasDirect = true;
    input.skipBytes(offset);
    connection.setPartialHead(false);
    connection.recordDirectRequests();
    if (isFlushDue) {
      context.flush();
    }
    if (shedCount > 0) {
      handler.recordShedRequests(shedCount);
    }
    if (requestCount > 1) {
      adaptToPipelining(context, input.isReadable() && !queue.isEmpty());
    }
    return true;
  }

  private void adaptToPipelining(ChannelHandlerContext context, boolean hasQueuedMisses) {
    if (backlog == null
        && connection.getServer().getOptions().hasShortReads()
        && context.channel() instanceof EpollSocketChannel socket) {
      backlog = new SocketBacklog(() -> UnreadBytes.countBytes(socket), System::nanoTime);
      context.pipeline().addFirst(backlog);
    }
    int count =
        connection.getDirectQueue().isShedding()
            ? SHEDDING_READ_COUNT
            : hasQueuedMisses || readCount > 1 ? PIPELINED_READ_COUNT : 1;
    if (count != readCount
        && context.channel().config().getRecvByteBufAllocator()
            instanceof MaxMessagesRecvByteBufAllocator allocator) {
      readCount = count;
      allocator.maxMessagesPerRead(count);
    }
  }

  private boolean tryPause(ChannelHandlerContext context, ByteBuf input) {
    if (isInputEnding || input.readableBytes() > MAX_PAUSED_BYTES) {
      return false;
    }
    if (backlog != null) {
      backlog.recordPause();
    }
    pausedContext = context;
    connection.pauseDecoder(resumption);
    return true;
  }

  private void resumeDecoding() {
    ChannelHandlerContext context = Objects.requireNonNull(pausedContext);
    pausedContext = null;
    try {
      if (context.channel().isActive()) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      }
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
    context.fireChannelReadComplete();
  }
}
