package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its response, over HTTP/1.1 or HTTP/2.
 *
 * <p>The {@code respond} methods, {@link #execute} and the getters work on any thread. The other
 * methods must run on the connection's event loop, as handlers and their callbacks do. The server
 * sets the framing, {@code Date} and {@code Connection} fields, drops the body of a response to
 * HEAD, and discards the request body that is unread when the response ends.
 */
public final class HttpExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpExchange.class);

  /** The socket needs its own copy of a body; a slow reader holds only this much of one. */
  public static final int SLICE_BYTES = 64 << 10;

  /** Covers the exchange and its held response, apart from the request's head. */
  private static final int EXCHANGE_OVERHEAD_BYTES = 2 << 10;

  /** The size of a head or chunk that the limits on connections and streams already account for. */
  static final int UNCOUNTED_BYTES = 8 << 10;

  private final HttpConnection connection;
  private final HttpRequest request;
  private final String target;
  private final ResponseWriter writer;
  private @Nullable BodyListener bodyListener;
  private @Nullable Runnable abortListener;
  private @Nullable Runnable disconnectListener;
  private @Nullable Runnable releaseListener;
  private boolean isDisconnected;
  private boolean bodyPaused;
  private long waitNanos;
  private long arrivalNanos;
  private int pipeliningBytes;
  private int bufferBytes;
  private @Nullable List<byte[]> retainedBodies;

  HttpExchange(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    // Netty decodes the target as Latin-1, but clients that send raw non-ASCII bytes mean UTF-8.
    byte[] targetBytes =
        RequestValidator.convertToOriginForm(request).getBytes(StandardCharsets.ISO_8859_1);
    this.target = new String(targetBytes, StandardCharsets.UTF_8);
    this.writer = new ResponseWriter(connection, request);
  }

  public HttpMethod getMethod() {
    return request.method();
  }

  public HttpHeaders getHeaders() {
    return request.headers();
  }

  /** Returns the path and query as received. */
  public String getTarget() {
    return target;
  }

  /** Returns the path as received, neither decoded nor normalized. */
  public String getPath() {
    int queryIndex = target.indexOf('?');
    return queryIndex < 0 ? target : target.substring(0, queryIndex);
  }

  /** Returns the query's parameters, percent-decoded once. {@code +} and {@code ;} are literal. */
  public Map<String, List<String>> getParameters() {
    return parseParameters(target);
  }

  /** As {@link #getParameters}, for any request target. */
  public static Map<String, List<String>> parseParameters(String target) {
    try {
      return QueryStringDecoder.builder()
          .htmlQueryDecoding(false)
          .semicolonIsNormalChar(true)
          .maxParams(Integer.MAX_VALUE)
          .build(target)
          .parameters();
    } catch (IllegalArgumentException e) {
      throw Problem.createBadRequest("malformed_query", String.valueOf(e.getMessage()))
          .toException();
    }
  }

  public InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) connection.getChannel().remoteAddress();
  }

  public boolean isSecure() {
    return connection.getServer().getOptions().tls() != null;
  }

  /**
   * Returns the time of the request's latest part, minus the longest that any part may have waited
   * in the socket. It needs {@link HttpHandler#getArrivalClock}. Not thread-safe.
   */
  public long getArrivalNanos() {
    Objects.requireNonNull(
        ArrivalTracker.find(connection.getChannel()), "the port's handler has no arrival clock");
    return arrivalNanos;
  }

  public EventLoop getEventLoop() {
    return connection.getChannel().eventLoop();
  }

  /** Passes the whole body to {@code callback}, or answers 413 if it exceeds {@code maxBytes}. */
  public void readBody(int maxBytes, Consumer<byte[]> callback) {
    long declaredBytes = HttpUtil.getContentLength(request, -1L);
    streamBody(
        new BodyCollector(
            connection.getServer().getBufferBudget(), maxBytes, declaredBytes, callback));
  }

  /** Passes the body to {@code listener} as it arrives, after a 100 if the client expects one. */
  public void streamBody(BodyListener listener) {
    if (writer.isEnded()) {
      return;
    }
    bodyListener = listener;
    if (HttpUtil.is100ContinueExpected(request)) {
      sendInterim(HttpResponseStatus.CONTINUE, new DefaultHttpHeaders());
    }
    connection.processInput();
  }

  /** Stops or resumes the delivery of body chunks, and with it the reading of the socket. */
  public void setBodyPaused(boolean paused) {
    bodyPaused = paused;
    connection.processInput();
  }

  /**
   * Lets the next pipelined request start before this one is answered, if it has the same method. A
   * handler calls this once the request has no effects, or they are ordered before later ones. A
   * body that the handler has not asked for by then is discarded.
   */
  public void allowPipelining() {
    if (pipeliningBytes == 0 && !writer.isEnded()) {
      int byteCount = EXCHANGE_OVERHEAD_BYTES + RequestValidator.countHeadBytes(request);
      pipeliningBytes =
          connection.getServer().getConcurrencyBudget().tryReserveOptional(byteCount)
              ? byteCount
              : 0;
      connection.processInput();
    }
  }

  /** Sets the action to run if the connection closes before the response ends. */
  public void setAbortListener(Runnable listener) {
    abortListener = listener;
  }

  /**
   * Sets the action to run if the connection closes, or the client closes its side, before the
   * response ends. A client that has sent FIN has usually gone, but may still be reading.
   */
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
    if (isDisconnected) {
      execute(listener);
    }
  }

  void onDisconnected() {
    isDisconnected = true;
    if (disconnectListener != null) {
      execute(disconnectListener);
    }
  }

  /** Runs {@code task} on the event loop, treating its exceptions like a handler's. */
  public void execute(Runnable task) {
    if (!getEventLoop().inEventLoop()) {
      try {
        getEventLoop().execute(() -> execute(task));
      } catch (RejectedExecutionException e) {
        LOGGER.debug("The server stopped before it answered {}", getPath(), e);
      }
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      respondWithFailure(e);
    }
  }

  public void respond(Problem problem) {
    respond(problem.toResponse());
  }

  /** Responds once {@code response} completes, treating its failure like a handler's exception. */
  public void respond(CompletionStage<FullHttpResponse> response) {
    var _ =
        response.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                respond(result);
              } else {
                execute(() -> respondWithFailure(failure));
              }
            });
  }

  /**
   * Sends a complete response and releases it, or answers a read with 503 if slow readers already
   * hold the port's limit of buffered bytes. Only an exchange's first response is sent.
   */
  public void respond(FullHttpResponse response) {
    // Reserving on the caller's thread also bounds the bodies in the event loop's task queue.
    int length = response.content().readableBytes();
    int byteCount = length > UNCOUNTED_BYTES ? length : 0;
    ByteBudget budget = connection.getServer().getBufferBudget();
    if (!getMethod().equals(HttpMethod.GET) && !writer.isHead()) {
      // The request may have taken effect, which a 503 would deny.
      budget.reserveUnconditionally(byteCount);
    } else if (!budget.tryReserve(byteCount)) {
      response.release();
      respond(budget.describeExhaustion());
      return;
    }
    execute(
        () -> {
          if (writer.isEnded()) {
            budget.release(byteCount);
          } else {
            bufferBytes += byteCount;
          }
          writer.writeComplete(response);
        });
  }

  /**
   * Sends a response whose body wraps an array of a cache, or answers 503. The cache can evict that
   * array at any time, so it counts against the port's limit until it is sent.
   */
  public void respondFromCache(FullHttpResponse response) {
    execute(
        () -> {
          ByteBuf body = response.content();
          // A connection sends one response, but can hold many pipelined ones.
          if (body.capacity()
              > (writer.isActive() ? UNCOUNTED_BYTES : EXCHANGE_OVERHEAD_BYTES / 2)) {
            retainBody(body.array());
          }
          writer.writeComplete(response);
        });
  }

  /** Counts {@code body} against the port's limit until the response is sent, or throws a 503. */
  public void retainBody(byte[] body) {
    if (writer.isEnded()) {
      return;
    }
    ByteBudget budget = connection.getServer().getBufferBudget();
    if (!budget.tryRetain(body)) {
      throw budget.describeExhaustion().toException();
    }
    if (retainedBodies == null) {
      retainedBodies = new ArrayList<>(1);
    }
    retainedBodies.add(body);
  }

  /**
   * Sets a function that adds fields to the final response, whichever handler or error sends it.
   */
  public void setHeadDecorator(Consumer<HttpHeaders> decorator) {
    writer.setHeadDecorator(decorator);
  }

  /** Sets a function that sees the head of the final response just before it is sent. */
  public void setHeadListener(Consumer<HttpResponse> listener) {
    writer.setHeadListener(listener);
  }

  /**
   * Takes the request out of the port's limit of buffered bytes, before a response that may never
   * end. The caller must have dropped the body.
   *
   * @param reserve gets the size of a large head, which stays in memory, or 0; it may throw
   * @param release gets the same size once the exchange ends
   */
  public void transferRequestBytes(IntConsumer reserve, IntConsumer release) {
    int byteCount = bufferBytes;
    reserve.accept(byteCount);
    releaseListener = () -> release.accept(byteCount);
    connection.getServer().getBufferBudget().release(byteCount);
    bufferBytes = 0;
    if (bodyListener instanceof BodyCollector collector) {
      collector.release();
    }
  }

  /** Keeps the kernel from queueing megabytes of an event stream for a slow client. */
  public void limitUnsentBytes() {
    Channel channel = connection.getChannel();
    if ((channel instanceof Http2StreamChannel ? channel.parent() : channel)
            instanceof EpollSocketChannel socket
        && socket.isActive()) {
      socket.config().setTcpNotSentLowAt(2 * UNCOUNTED_BYTES);
    }
  }

  /** Returns whether the node is stopping, so that an endless response must end. */
  public boolean isDraining() {
    return connection.getServer().isDraining();
  }

  /**
   * Sends a 101 with {@code headers}, and then relays bytes between the client and {@code peer}, a
   * channel of the same event loop, until either closes. The request must be HTTP/1.1.
   */
  public void switchProtocols(HttpHeaders headers, Channel peer) {
    writer.writeInterim(HttpResponseStatus.SWITCHING_PROTOCOLS, headers);
    writer.release();
    connection.startTunnel(peer);
  }

  /**
   * Sends {@code head} and one or more unpooled chunks, taking each once the socket took the last.
   */
  public void respond(HttpResponse head, Iterator<ByteBuf> chunks) {
    execute(
        () -> {
          if (writer.isEnded()) {
            return;
          }
          ByteBuf first = chunks.next();
          reserveBuffer(first.capacity());
          if (chunks.hasNext()) {
            startResponse(head);
            sendChunks(first, chunks);
          } else {
            FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, head.status(), first);
            response.headers().set(head.headers());
            writer.writeComplete(response);
          }
        });
  }

  /** Sends a 1xx response, unless the client speaks HTTP/1.0. */
  public void sendInterim(HttpResponseStatus status, HttpHeaders headers) {
    writer.writeInterim(status, headers);
  }

  /** Sends the head of a streamed response, which is chunked unless it has a Content-Length. */
  public void startResponse(HttpResponse head) {
    writer.writeHead(head);
  }

  /**
   * Sends and releases a chunk of a streamed response. The future completes when the socket has
   * taken it; a producer applies back-pressure by waiting for it.
   */
  public ChannelFuture writeChunk(ByteBuf chunk) {
    return writer.writeChunk(chunk);
  }

  /**
   * As {@link #writeChunk}, for bytes that responses share. Returns null at the port's limit. The
   * caller must write nothing else until the future completes.
   */
  public @Nullable ChannelFuture writeSharedChunk(byte[]... parts) {
    ByteBuf chunk = Unpooled.wrappedBuffer(parts);
    if (chunk.readableBytes() <= UNCOUNTED_BYTES) {
      return writeChunk(chunk);
    }
    ByteBudget budget = connection.getServer().getBufferBudget();
    if (!budget.tryRetainAll(parts)) {
      chunk.release();
      return null;
    }
    return writer.writeSlices(chunk).addListener(_ -> budget.releaseAll(parts));
  }

  public void endResponse() {
    writer.writeEnd();
  }

  /** Closes the connection or resets the stream, so that the client sees a truncated response. */
  public void abort() {
    writer.abort();
  }

  void start(HttpHandler handler) {
    recordWait();
    try {
      RequestValidator.checkHead(request, target);
    } catch (ProblemException e) {
      writer.disableReuse();
      respond(e.getProblem());
      return;
    }
    execute(
        () -> {
          reserveBuffer(RequestValidator.countHeadBytes(request));
          handler.handle(this);
        });
  }

  ResponseWriter getWriter() {
    return writer;
  }

  /** Returns whether {@code next} may start while this exchange is in progress. */
  boolean canOverlap(HttpRequest next) {
    return pipeliningBytes > 0 && writer.isReusable() && next.method().equals(getMethod());
  }

  /** Returns whether the next body chunk would be consumed or discarded at once. */
  boolean acceptsChunk() {
    return writer.isEnded()
        || (bodyListener != null && !bodyPaused)
        || (bodyListener == null && pipeliningBytes > 0);
  }

  void onChunk(HttpContent chunk) {
    recordWait();
    if (chunk.decoderResult().isFailure()) {
      writer.disableReuse();
    }
    BodyListener listener = bodyListener;
    if (!writer.isEnded() && listener != null) {
      execute(
          () -> {
            RequestValidator.checkDecoded(chunk);
            listener.onChunk(chunk.content(), chunk instanceof LastHttpContent);
          });
    }
  }

  /** Frees what the exchange holds, once it has ended or its connection has closed. */
  void release() {
    boolean aborted = !writer.isEnded();
    writer.release();
    connection.getServer().getConcurrencyBudget().release(pipeliningBytes);
    if (bufferBytes > 0) {
      connection.runAfterOutput(
          () -> connection.getServer().getBufferBudget().release(bufferBytes));
    }
    List<byte[]> bodies = retainedBodies;
    if (bodies != null) {
      connection.runAfterOutput(
          () -> bodies.forEach(connection.getServer().getBufferBudget()::releaseArray));
    }
    if (bodyListener instanceof BodyCollector collector) {
      collector.release();
    }
    if (releaseListener != null) {
      releaseListener.run();
      releaseListener = null;
    }
    if (aborted && abortListener != null) {
      execute(abortListener);
    }
    if (aborted) {
      onDisconnected();
    }
  }

  private void recordWait() {
    ArrivalTracker tracker = ArrivalTracker.find(connection.getChannel());
    if (tracker != null) {
      long partWaitNanos = tracker.getWaitNanos();
      waitNanos = Math.max(waitNanos, partWaitNanos);
      arrivalNanos = tracker.getArrivalNanos() + partWaitNanos - waitNanos;
    }
  }

  private void reserveBuffer(int byteCount) {
    if (byteCount > UNCOUNTED_BYTES) {
      connection.getServer().getBufferBudget().reserve(byteCount);
      bufferBytes += byteCount;
    }
  }

  private void sendChunks(ByteBuf chunk, Iterator<ByteBuf> remaining) {
    ChannelFuture written = writeChunk(chunk);
    if (writer.isHead() || !remaining.hasNext()) {
      endResponse();
      return;
    }
    Runnable sendNext = () -> sendChunks(remaining.next(), remaining);
    var _ = written.addListener(_ -> execute(written.isSuccess() ? sendNext : this::abort));
  }

  private void respondWithFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (writer.isStarted()) {
      abort();
    }
    if (cause instanceof ProblemException exception) {
      respond(exception.getProblem());
      return;
    }
    LOGGER.error("{} {} failed", getMethod(), getPath(), failure);
    respond(
        new Problem(
            HttpResponseStatus.INTERNAL_SERVER_ERROR,
            "internal_error",
            "the request failed unexpectedly; the node's log has the stack trace"));
  }
}
