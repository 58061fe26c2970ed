package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The direct responses of an HTTP/1.1 connection that wait, in request order: deferred ones, and
 * those behind them. The responses that become ready in one iteration of the event loop leave in
 * one buffer (journal/read-loops.md).
 */
final class DirectQueue {
  /** Counted for each deferred response, whose size is not known yet. Most are smaller. */
  private static final int EXPECTED_RESPONSE_BYTES = 2 << 10;

  /** The port's budget is shared between threads, so it is reserved in blocks. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final byte[] NO_REQUEST = {};

  private final HttpConnection connection;
  private final HttpHandler handler;
  private final Channel channel;
  private final ByteBudget budget;
  private final ReadAdmission.Share share = new ReadAdmission.Share();
  private @Nullable ReadAdmission admission;
  private final ArrayDeque<DeferredResponse> responses = new ArrayDeque<>(1);
  private final Runnable writeTask = this::runScheduledWrite;
  private int queuedBytes;
  private int reservedBytes;
  private boolean isWriteScheduled;
  private boolean isClosed;

  DirectQueue(HttpConnection connection, HttpHandler handler) {
    this.connection = connection;
    this.handler = handler;
    channel = connection.getChannel();
    budget = connection.getServer().getConcurrencyBudget();
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  boolean isEmpty() {
    return responses.isEmpty();
  }

  /** Returns whether a further request may start. */
  boolean hasCapacity() {
    return responses.size() < HttpOptions.MAX_PIPELINED_REQUESTS && tryReserve(0);
  }

  /** Returns whether each request needs {@link #tryAdmit}, and is otherwise refused. */
  boolean isShedding() {
    return admission != null && admission.isShedding(share);
  }

  /** Records that the connection's input is overdue in its socket. */
  void recordOverdue(long nowNanos) {
    getAdmission().recordOverdue(share, nowNanos);
  }

  /** Queues a refusal unless the connection's share and its pipeline have room for a request. */
  boolean tryAdmit(long nowNanos) {
    if (getAdmission().tryAdmit(share, isEmpty() || hasCapacity(), nowNanos)) {
      return true;
    }
    if (isEmpty() || responses.getLast().refusalCount == 0) {
      responses.add(new DeferredResponse(this, NO_REQUEST, 0));
    }
    responses.getLast().refusalCount++;
    scheduleWrite();
    return false;
  }

  /** Returns null if the event loop is overloaded, and this connection has had its share. */
  @Nullable DeferredResponse tryDefer(DirectRequest request) {
    long nowNanos = System.nanoTime();
    if (!isShedding() && !getAdmission().tryAdmit(share, true, nowNanos)) {
      return null;
    }
    DeferredResponse response = new DeferredResponse(this, request.copyBytes(), nowNanos);
    responses.add(response);
    setQueuedBytes(response, response.requestBytes.length + EXPECTED_RESPONSE_BYTES);
    return response;
  }

  /** Queues a finished response behind those that wait. */
  void addEncoded(byte[] encoded) {
    DeferredResponse response = new DeferredResponse(this, NO_REQUEST, 0);
    response.encoded = encoded;
    responses.add(response);
    setQueuedBytes(response, encoded.length);
  }

  boolean tryEncodeResponse(
      DeferredResponse deferred, int bodyBytes, BiConsumer<DirectRequest, DirectResponse> encoder) {
    if (isClosed || deferred.isComplete()) {
      return true;
    }
    if (bodyBytes > DirectResponse.MAX_BODY_BYTES
        || (bodyBytes > EXPECTED_RESPONSE_BYTES && !tryReserve(bodyBytes))) {
      return false;
    }
    DirectBuffers buffers = DirectBuffers.getCurrent();
    DirectRequest request = parseRequest(deferred, buffers);
    DirectResponse response = buffers.deferredResponse;
    response.resetForQueue();
    encoder.accept(request, response);
    handler.recordDeferred(request, response, deferred.startNanos);
    byte[] encoded = response.takeQueuedBytes();
    deferred.encoded = encoded;
    setQueuedBytes(deferred, encoded.length);
    scheduleWrite();
    return true;
  }

  void startExchange(DeferredResponse deferred, Consumer<HttpExchange> responder) {
    if (isClosed || deferred.isComplete()) {
      return;
    }
    HttpExchange exchange =
        new HttpExchange(
            connection, parseRequest(deferred, DirectBuffers.getCurrent()).toHttpRequest());
    deferred.exchange = exchange;
    handler.observeDeferred(exchange, deferred.startNanos);
    exchange.execute(() -> responder.accept(exchange));
    scheduleWrite();
  }

  /** Writes the leading responses that are ready, and returns whether there were any. */
  boolean writeReadyResponses() {
    int initialCount = responses.size();
    for (DeferredResponse first; (first = responses.peek()) != null && channel.isWritable(); ) {
      HttpExchange exchange = first.exchange;
      if (exchange != null) {
        if (!exchange.getWriter().isActive()) {
          exchange.getWriter().activate();
        }
        if (isClosed || !exchange.getWriter().isEnded()) {
          break;
        }
        removeFirst();
        exchange.release();
      } else if (first.encoded != null) {
        writeEncodedResponses();
      } else if (first.refusalCount > 0) {
        writeRefusals(first);
      } else {
        break;
      }
    }
    int spareBytes = (reservedBytes - queuedBytes) / BLOCK_BYTES * BLOCK_BYTES;
    if (spareBytes > 0) {
      reservedBytes -= spareBytes;
      budget.release(spareBytes);
    }
    return responses.size() < initialCount;
  }

  /** Discards every response, and ignores those that complete later. */
  void close() {
    isClosed = true;
    while (!responses.isEmpty()) {
      HttpExchange exchange = removeFirst().exchange;
      if (exchange != null) {
        exchange.release();
      }
    }
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  private void writeEncodedResponses() {
    int byteCount = 0;
    int responseCount = 0;
    for (DeferredResponse response : responses) {
      if (response.encoded == null || byteCount >= HttpExchange.SLICE_BYTES / 2) {
        break;
      }
      byteCount += response.encoded.length;
      responseCount++;
    }
    ByteBuf output = channel.alloc().directBuffer(byteCount);
    for (; responseCount > 0; responseCount--) {
      output.writeBytes(removeFirst().encoded);
    }
    connection.writeEncoded(output);
  }

  private void writeRefusals(DeferredResponse first) {
    int count = (int) Math.min(first.refusalCount, FloodRefusals.MAX_COUNT);
    first.refusalCount -= count;
    if (first.refusalCount == 0) {
      removeFirst();
    }
    connection.writeEncoded(FloodRefusals.sliceResponses(count));
  }

  private ReadAdmission getAdmission() {
    if (admission == null) {
      admission = DirectBuffers.getCurrent().getAdmission(getEventLoop());
    }
    return admission;
  }

  private DeferredResponse removeFirst() {
    DeferredResponse first = responses.remove();
    setQueuedBytes(first, 0);
    return first;
  }

  private void setQueuedBytes(DeferredResponse response, int byteCount) {
    queuedBytes += byteCount - response.queuedBytes;
    response.queuedBytes = byteCount;
  }

  /** The first {@link HttpExchange#UNCOUNTED_BYTES} are part of the limit on connections. */
  private boolean tryReserve(int additionalBytes) {
    while (queuedBytes + additionalBytes > reservedBytes + HttpExchange.UNCOUNTED_BYTES) {
      if (!budget.tryReserveOptional(BLOCK_BYTES)) {
        return false;
      }
      reservedBytes += BLOCK_BYTES;
    }
    return true;
  }

  private DirectRequest parseRequest(DeferredResponse deferred, DirectBuffers buffers) {
    DirectRequest request = buffers.deferredRequest;
    request.parseCopy(deferred.requestBytes);
    request.setRemoteAddress((InetSocketAddress) channel.remoteAddress());
    return request;
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && responses.element().isComplete()) {
      isWriteScheduled = true;
      ((SingleThreadEventLoop) getEventLoop()).executeAfterEventLoopIteration(writeTask);
    }
  }

  private void runScheduledWrite() {
    isWriteScheduled = false;
    connection.processInput();
  }
}
