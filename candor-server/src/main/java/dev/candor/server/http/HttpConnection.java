package dev.candor.server.http;

import dev.candor.server.transport.LoopPacer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the exchanges of one HTTP/1.1 connection, or the single exchange of an HTTP/2 stream.
 *
 * <p>Exchanges form a queue: the first owns the output and the last owns the input. There is more
 * than one only where a handler {@linkplain HttpExchange#allowPipelining allows} it. Input that
 * cannot be consumed yet is queued, and the socket is not read meanwhile, so that queue is bounded
 * by one read. No exchange starts while the send buffer is full, or before the {@link DirectQueue}
 * is empty.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** The part of a body that must arrive within each client timeout. */
  static final int BODY_PROGRESS_BYTES = 16 << 10;

  /** User events that the server fires on a connection's pipeline. */
  enum Event {
    /** Close as soon as no exchange is in progress. */
    DRAIN
  }

  private final ServerState server;
  private final HttpHandler handler;
  private final Channel channel;
  private final ClientTimer timer;
  private final ConnectionLimiter.@Nullable Activity activity;
  private final InputQueue input;
  private final DirectQueue directQueue;
  private final Deque<HttpExchange> exchanges = new ArrayDeque<>(1);
  private @Nullable ChannelFuture lastWrite;
  private @Nullable ResponseBatch batch;
  private int bodyProgressBytes;
  private boolean requestComplete = true;
  private boolean partialHead;
  private boolean closeWhenIdle;
  private boolean inputEnded;
  private boolean closing;
  private boolean processing;
  private boolean flushScheduled;
  private boolean flushDue;
  private boolean reading;

  /** Makes the decoder continue; null unless it has left requests unread. */
  private @Nullable Runnable decoderResumption;

  private boolean resumptionScheduled;

  HttpConnection(ServerState server, HttpHandler handler, Channel channel) {
    this.server = server;
    this.handler = handler;
    this.channel = channel;
    activity = ConnectionLimiter.findActivity(channel);
    input = new InputQueue(server.getConcurrencyBudget());
    timer = new ClientTimer(server.getOptions(), channel, this::getWait);
    directQueue = new DirectQueue(this, handler);
  }

  ServerState getServer() {
    return server;
  }

  Channel getChannel() {
    return channel;
  }

  boolean isAnsweringHead() {
    return !exchanges.isEmpty() && exchanges.getFirst().getWriter().isHead();
  }

  /** Returns whether the server is draining and no later exchange has started. */
  boolean isSendingFinalResponse() {
    return server.isDraining() && exchanges.size() == 1;
  }

  DirectQueue getDirectQueue() {
    return directQueue;
  }

  /**
   * Returns whether only direct responses precede the next request, which may keep the connection.
   */
  boolean acceptsDirectRequest() {
    return exchanges.isEmpty()
        && batch == null
        && input.isEmpty()
        && !closing
        && !server.isDraining();
  }

  /** Returns whether there is room for a further direct response. */
  boolean hasDirectCapacity() {
    return channel.isWritable()
        && (directQueue.isEmpty() || directQueue.isShedding() || directQueue.hasCapacity());
  }

  /** Stops reading, and runs {@code resumption} once there is room for a direct response. */
  void pauseDecoder(Runnable resumption) {
    decoderResumption = resumption;
    channel.config().setAutoRead(false);
  }

  /** Notes requests that were started without an exchange. */
  void recordDirectRequests() {
    timer.recordProgress();
    updateActivity();
  }

  void writeEncoded(ByteBuf responses) {
    timer.recordProgress();
    flushDue = true;
    var _ = channel.write(responses, channel.voidPromise());
  }

  void setPartialHead(boolean partialHead) {
    this.partialHead = partialHead;
  }

  /**
   * Writes a message. Pipelined responses that are ready together share one flush.
   *
   * @param promise null if the caller does not need the outcome
   */
  void write(HttpObject message, @Nullable ChannelPromise promise) {
    timer.recordProgress();
    if (promise == null
        && (flushScheduled || exchanges.size() > 1)
        && message instanceof FullHttpResponse response
        && ResponseBatch.acceptsResponse(response)) {
      addToBatch(response);
    } else {
      writeBatch();
      writeToChannel(message, promise == null ? channel.newPromise() : promise);
    }
    if (flushScheduled) {
      return;
    }
    if (exchanges.size() <= 1) {
      flushDue = true;
      flushIfDue();
      return;
    }
    flushScheduled = true;
    channel.eventLoop().execute(this::runScheduledFlush);
  }

  /** Runs {@code task} once everything written so far has been sent or has failed. */
  void runAfterOutput(Runnable task) {
    writeBatch();
    if (lastWrite == null) {
      task.run();
    } else {
      var _ = lastWrite.addListener(_ -> task.run());
    }
  }

  /** Ends the only exchange, and replaces HTTP with a relay to {@code peer}. */
  void startTunnel(Channel peer) {
    channel.flush();
    exchanges.remove().release();
    input.releaseAll();
    requestComplete = true;
    channel.pipeline().replace(this, null, new Tunnel(peer, timer));
    channel.pipeline().remove(HttpResponseEncoder.class);
    channel.pipeline().remove(RequestDecoder.class);
    partialHead = false;
    peer.pipeline().addLast(new Tunnel(channel, timer));
    channel.config().setAutoRead(true);
  }

  void close() {
    channel.flush();
    var _ = channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closing || inputEnded || !(message instanceof HttpObject object)) {
      ReferenceCountUtil.release(message);
      return;
    }
    reading = true;
    if (!input.offer(object)) {
      // The client must repeat the requests that are unanswered at the close (RFC 9112, 9.3.2).
      ReferenceCountUtil.release(message);
      inputEnded = true;
      closeWhenIdle = true;
    }
    processInput();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    reading = false;
    processInput();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    timer.recordProgress();
    if (channel.isWritable()) {
      processInput();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Event.DRAIN || event instanceof ChannelInputShutdownEvent) {
      closeWhenIdle = true;
      if (event != Event.DRAIN) {
        inputEnded = true;
        List.copyOf(exchanges).forEach(HttpExchange::onDisconnected);
      }
      updateActivity();
      if (closing && inputEnded) {
        closeAfterOutput(false);
      }
      processInput();
    }
    ReferenceCountUtil.release(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
    directQueue.close();
    while (!exchanges.isEmpty()) {
      exchanges.remove().release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnError(context, cause);
  }

  /** Closes a connection, with a warning only if its client cannot have caused the error. */
  static void closeOnError(ChannelHandlerContext context, Throwable cause) {
    boolean causedByClient =
        cause instanceof IOException
            || cause instanceof DecoderException
            || cause instanceof Http2Exception;
    (causedByClient ? LOGGER.atDebug() : LOGGER.atWarn())
        .setCause(cause)
        .log("Closing the connection from {}", context.channel().remoteAddress());
    var _ = context.close();
  }

  /** Advances as far as the queued input, the handler and the send buffer allow. */
  void processInput() {
    if (processing) {
      return;
    }
    processing = true;
    try {
      boolean advanced = true;
      while (advanced && !closing) {
        advanced =
            writeDirectResponses()
                || retireExchange()
                || (requestComplete ? startExchange() : deliverChunk());
      }
      if (closeWhenIdle
          && !closing
          && input.isEmpty()
          && directQueue.isEmpty()
          && decoderResumption == null
          && (exchanges.isEmpty() || isTruncated())) {
        closeAfterOutput(inputEnded);
      }
    } finally {
      processing = false;
    }
    flushIfDue();
    if (decoderResumption != null && !resumptionScheduled && (closing || hasDirectCapacity())) {
      // This can run inside the decoder.
      resumptionScheduled = true;
      channel.eventLoop().execute(this::resumeDecoder);
    }
    channel.config().setAutoRead(!input.hasBacklog() && decoderResumption == null);
  }

  private void resumeDecoder() {
    Runnable resumption = Objects.requireNonNull(decoderResumption);
    resumptionScheduled = false;
    decoderResumption = null;
    resumption.run();
  }

  private boolean writeDirectResponses() {
    if (directQueue.isEmpty() || !directQueue.writeReadyResponses()) {
      return false;
    }
    updateActivity();
    return true;
  }

  /** The answers to the requests of one read share a system call. */
  private void flushIfDue() {
    if (flushDue && !processing && (!reading || !channel.isWritable())) {
      flushDue = false;
      channel.flush();
    }
  }

  /** Returns whether the only exchange left waits for a body that can no longer arrive. */
  private boolean isTruncated() {
    return inputEnded && !requestComplete && exchanges.size() == 1;
  }

  private boolean retireExchange() {
    HttpExchange first = exchanges.peek();
    if (first == null || !first.getWriter().isEnded()) {
      return false;
    }
    boolean reusable = first.getWriter().isReusable();
    if (reusable && exchanges.size() == 1 && !requestComplete) {
      return false;
    }
    exchanges.remove().release();
    updateActivity();
    if (!reusable) {
      closeAfterOutput(true);
    } else if (!exchanges.isEmpty()) {
      exchanges.getFirst().getWriter().activate();
    }
    return true;
  }

  private boolean startExchange() {
    if (!(input.peek() instanceof HttpRequest request) || !canStart(request)) {
      return false;
    }
    // A full request stays queued as its own last chunk.
    if (!(request instanceof HttpContent)) {
      input.removeFirst();
    }
    timer.recordProgress();
    requestComplete = false;
    LoopPacer.getCurrent().recordRequest();
    HttpExchange exchange = new HttpExchange(this, request);
    exchanges.add(exchange);
    updateActivity();
    if (exchanges.size() == 1) {
      exchange.getWriter().activate();
    }
    if (inputEnded && channel instanceof DuplexChannel socket && socket.isInputShutdown()) {
      exchange.onDisconnected();
    }
    exchange.start(handler);
    return true;
  }

  private boolean canStart(HttpRequest request) {
    return directQueue.isEmpty()
        && channel.isWritable()
        && (exchanges.isEmpty()
            || (exchanges.size() < HttpOptions.MAX_PIPELINED_REQUESTS
                && !server.isDraining()
                && exchanges.getLast().canOverlap(request)));
  }

  private boolean deliverChunk() {
    HttpExchange last = exchanges.getLast();
    if (!last.acceptsChunk() || !(input.peek() instanceof HttpContent chunk)) {
      return false;
    }
    input.removeFirst();
    requestComplete = chunk instanceof LastHttpContent;
    if (requestComplete
        && last.getWriter().isEnded()
        && !(chunk instanceof HttpRequest)
        && channel instanceof Http2StreamChannel) {
      // After an early response, curl 7.88 finishes its upload and then waits for any frame.
      var _ = channel.parent().writeAndFlush(new DefaultHttp2PingFrame(0));
    }
    // A discarded body is no progress, so it is read for one timeout at most.
    bodyProgressBytes += last.getWriter().isEnded() ? 0 : chunk.content().readableBytes();
    if (bodyProgressBytes >= BODY_PROGRESS_BYTES) {
      bodyProgressBytes = 0;
      timer.recordProgress();
    }
    try {
      last.onChunk(chunk);
    } finally {
      chunk.release();
    }
    return true;
  }

  /**
   * A FIN during a read usually means that the client has gone, and so counts as idle. A write's
   * client cannot safely repeat it, so that keeps its connection.
   */
  private void updateActivity() {
    if (activity != null) {
      activity.setIdle(
          (exchanges.isEmpty() && directQueue.isEmpty())
              || (inputEnded
                  && exchanges.stream().map(HttpExchange::getMethod).allMatch(Requests::isRead)));
    }
  }

  private void addToBatch(FullHttpResponse response) {
    if (batch == null) {
      batch = new ResponseBatch();
    }
    batch.add(response);
    if (batch.isFull()) {
      writeBatch();
    }
  }

  private void writeBatch() {
    if (batch != null) {
      ByteBuf encoded = batch.encode(channel.alloc());
      batch = null;
      writeToChannel(encoded, channel.newPromise());
    }
  }

  private void writeToChannel(Object message, ChannelPromise promise) {
    lastWrite = channel.write(message, promise).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private void runScheduledFlush() {
    flushScheduled = false;
    writeBatch();
    channel.flush();
    processInput();
  }

  /**
   * Closes once the output is sent. With {@code linger} it only half-closes until the client does,
   * because unread input would cause a reset, which can destroy the response.
   */
  private void closeAfterOutput(boolean linger) {
    discardInput();
    writeBatch();
    // An HTTP/2 stream closes by itself once both sides have ended it.
    if (channel instanceof DuplexChannel socket) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      ChannelFuture sent = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
      var _ = sent.addListener(_ -> closeSocket(socket, tls, linger));
    }
  }

  private static void closeSocket(DuplexChannel socket, @Nullable SslHandler tls, boolean linger) {
    if (!linger || socket.isInputShutdown()) {
      var _ = socket.close();
    } else if (tls == null) {
      var _ = socket.shutdownOutput();
    } else {
      // A client that ignores close_notify learns of the close from the FIN.
      var _ = tls.closeOutbound().addListener(_ -> closeSocket(socket, null, true));
    }
  }

  private void discardInput() {
    closing = true;
    input.releaseAll();
  }

  private ClientTimer.Wait getWait() {
    if (!channel.isWritable() || (lastWrite != null && !lastWrite.isDone())) {
      return ClientTimer.Wait.OUTPUT;
    }
    if (closing) {
      return ClientTimer.Wait.CLIENT;
    }
    if (!directQueue.isEmpty()) {
      return ClientTimer.Wait.HANDLER;
    }
    if (exchanges.isEmpty()) {
      return partialHead ? ClientTimer.Wait.CLIENT : ClientTimer.Wait.NEXT_REQUEST;
    }
    return !requestComplete && exchanges.getLast().acceptsChunk()
        ? ClientTimer.Wait.CLIENT
        : ClientTimer.Wait.HANDLER;
  }
}
