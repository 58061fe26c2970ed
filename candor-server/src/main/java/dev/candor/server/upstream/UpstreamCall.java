package dev.candor.server.upstream;

import dev.candor.core.page.PageFailure;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request to an application server, and its response. It is confined to one event loop. */
public final class UpstreamCall {
  /**
   * Receives exactly one of {@link #onResponse} and {@link #onFailure}, unless it cancels first.
   */
  public interface Listener {
    /** Returns whether the call waits for a lookup of the host that begins after it. */
    default boolean needsCurrentAddress() {
      return false;
    }

    /** The request's head is written. Unless it is a full request, its body may follow now. */
    default void onConnected(UpstreamCall call) {}

    void onInterim(HttpResponse head);

    /** Takes the final head. The listener must stream, buffer or cancel {@code body}. */
    void onResponse(HttpResponse head, ResponseBody body);

    void onFailure(PageFailure failure);

    /** Takes the 101 of a request with Upgrade in place of a response, and owns {@code channel}. */
    default void onUpgraded(HttpResponse head, Channel channel) {
      throw new IllegalStateException("the listener of a request with Upgrade must take the 101");
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(UpstreamCall.class);

  /** No request offers these with TE, and Netty would pass the body on without decoding it. */
  private static final Set<String> COMPRESSING_CODINGS =
      Set.of("gzip", "x-gzip", "deflate", "compress", "x-compress", "br", "zstd");

  /** The longest wait for a permit, unless half the response timeout is shorter. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(5);

  private final HttpRequest request;
  private final EventLoop loop;
  private final ConnectionPool pool;
  private final Duration responseTimeout;
  private final Duration bodyTimeout;
  private final Listener listener;
  private final CompletableFuture<Boolean> lookup;
  private RequestLimiter.@Nullable Ticket ticket;
  private @Nullable Channel channel;
  private @Nullable Future<?> timeout;
  private @Nullable ResponseBody body;
  private long sentBodyBytes;
  private boolean isGranted;
  private boolean isAbandoned;
  private boolean isRetriable;
  private boolean isHeadSent;
  private boolean isRequestSent;
  private boolean isKeepAlive;
  private boolean isEnded;

  UpstreamCall(
      HttpRequest request,
      EventLoop loop,
      ConnectionPool pool,
      Duration responseTimeout,
      Duration bodyTimeout,
      Listener listener,
      CompletableFuture<Boolean> lookup) {
    this.lookup = lookup;
    this.request = request;
    this.loop = loop;
    this.pool = pool;
    this.responseTimeout = responseTimeout;
    this.bodyTimeout = bodyTimeout;
    this.listener = listener;
  }

  /** Sends and releases a part of the request body. The future completes when it is written. */
  public Future<?> writeBody(HttpContent content) {
    sentBodyBytes += content.content().readableBytes();
    if (!isFramed(content instanceof LastHttpContent)) {
      fail(PageFailure.UPSTREAM_UNREACHABLE);
    }
    Channel current = channel;
    if (current == null) {
      content.release();
      return loop.newSucceededFuture(true);
    }
    isRequestSent = content instanceof LastHttpContent;
    if (body == null) {
      restartTimeout(responseTimeout);
    }
    return current.writeAndFlush(content);
  }

  /**
   * Returns whether the server may have the whole request. Over HTTP/2, the end of the client's
   * stream can follow its last byte.
   */
  public boolean isRequestComplete() {
    return isRequestSent
        || (isHeadSent
            && !HttpUtil.isTransferEncodingChunked(request)
            && sentBodyBytes >= HttpUtil.getContentLength(request, 0L));
  }

  /** Returns whether the server's address is from a lookup that began after this call did. */
  public boolean hasCurrentAddress() {
    return lookup.getNow(false);
  }

  public boolean isHeadSent() {
    return isHeadSent;
  }

  /** Ends the call, and closes its connection if the response is incomplete. */
  public void cancel() {
    end(false);
  }

  /**
   * Sets whether nobody awaits the response. Such a call fails with {@code UPSTREAM_OVERLOADED}
   * once another has to wait for a permit.
   */
  public void setAbandoned(boolean isAbandoned) {
    this.isAbandoned = isAbandoned;
    if (ticket != null) {
      ticket.setAbandoned(isAbandoned);
    }
  }

  void start(RequestLimiter limiter, String path) {
    if (isEnded) {
      return;
    }
    restartTimeout(Collections.min(List.of(QUEUE_TIMEOUT, responseTimeout.dividedBy(2))));
    ticket =
        limiter.requestPermit(
            path,
            isAbandoned,
            () -> loop.execute(this::onGranted),
            () -> loop.execute(() -> fail(PageFailure.UPSTREAM_OVERLOADED)));
  }

  boolean isHead() {
    return request.method().equals(HttpMethod.HEAD);
  }

  /** Stops or resumes reading the body. The body timeout runs only while reading. */
  void setReading(boolean isReading) {
    if (channel != null) {
      channel.config().setAutoRead(isReading);
      restartTimeout(isReading ? bodyTimeout : null);
    }
  }

  void onMessage(HttpObject message) {
    isRetriable = false;
    if (message.decoderResult().isFailure()) {
      fail(PageFailure.UPSTREAM_MALFORMED);
    } else if (message instanceof HttpResponse head) {
      onHead(head);
    } else if (body != null && message instanceof HttpContent content) {
      boolean isLast = content instanceof LastHttpContent;
      if (isLast) {
        end(isKeepAlive && isRequestSent);
      }
      body.onChunk(ByteBufUtil.getBytes(content.content()), isLast);
    }
  }

  void onClosed() {
    if (isRetriable) {
      releaseConnection(false);
      pool.acquireChannel(this::onAcquired);
    } else {
      fail(PageFailure.UPSTREAM_UNREACHABLE);
    }
  }

  /**
   * On a pooled connection, a body of another length than the head's would alter the next request.
   */
  private boolean isFramed(boolean isComplete) {
    long declaredBytes = HttpUtil.getContentLength(request, 0L);
    return HttpUtil.isTransferEncodingChunked(request)
        || (isComplete ? sentBodyBytes == declaredBytes : sentBodyBytes <= declaredBytes);
  }

  private void onGranted() {
    if (!isEnded) {
      isGranted = true;
      restartTimeout(responseTimeout);
      if (lookup.isDone()) {
        pool.acquireChannel(this::onAcquired);
      } else {
        var _ = lookup.thenRunAsync(() -> pool.acquireChannel(this::onAcquired), loop);
      }
    }
  }

  private void onAcquired(@Nullable Channel connected) {
    if (connected == null || !connected.isActive()) {
      fail(PageFailure.UPSTREAM_UNREACHABLE);
      return;
    }

    if (isEnded) {
      pool.releaseChannel(connected);
      return;
    }
    channel = connected;
    isHeadSent = true;
    isRequestSent = request instanceof FullHttpRequest;
    // The server may have closed an idle connection just now. Only GET and HEAD are full requests.
    isRetriable = UpstreamConnection.of(connected).attach(this) && isRequestSent;
    var _ = connected.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    listener.onConnected(this);
  }

  private void onHead(HttpResponse head) {
    int status = head.status().code();
    isKeepAlive = HttpUtil.isKeepAlive(head);
    boolean isUpgrade =
        status == 101
            && ProxyHeaders.isWebSocketUpgrade(head.headers())
            && ProxyHeaders.isWebSocketUpgrade(request.headers());
    List<String> codings =
        ProxyHeaders.parseNames(head.headers(), HttpHeaderNames.TRANSFER_ENCODING);
    if (codings.contains("chunked")) {
      head.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
    }
    ProxyHeaders.removeHopByHop(head.headers());
    if (isUpgrade) {
      Channel upgraded = Objects.requireNonNull(channel);
      channel = null;
      end(false);
      UpstreamConnection.of(upgraded).uninstall(upgraded);
      listener.onUpgraded(head, upgraded);
    } else if (status < 100
        || status > 999
        || status == 101
        || codings.stream().anyMatch(COMPRESSING_CODINGS::contains)) {
      fail(PageFailure.UPSTREAM_MALFORMED);
    } else if (status >= 200) {
      body = new ResponseBody(this);
      restartTimeout(bodyTimeout);
      deliverResponse(head, body);
    } else if (status > 101) {
      listener.onInterim(head);
    }
  }

  /** Other requests may be waiting for this one, so even a defect must end it with an outcome. */
  private void deliverResponse(HttpResponse head, ResponseBody responseBody) {
    try {
      listener.onResponse(head, responseBody);
    } catch (RuntimeException e) {
      LOGGER.error("Cannot process the application server's response", e);
      body = null;
      fail(PageFailure.UPSTREAM_MALFORMED);
    }
  }

  private void restartTimeout(@Nullable Duration duration) {
    if (timeout != null) {
      timeout.cancel(false);
    }
    timeout =
        duration == null
            ? null
            : loop.schedule(
                () ->
                    fail(
                        isGranted ? PageFailure.UPSTREAM_TIMEOUT : PageFailure.UPSTREAM_OVERLOADED),
                duration.toNanos(),
                TimeUnit.NANOSECONDS);
  }

  private void fail(PageFailure failure) {
    if (isEnded) {
      return;
    }
    end(false);
    if (body == null) {
      listener.onFailure(failure);
    } else {
      body.onFailure(failure);
    }
  }

  private void end(boolean isReusable) {
    isEnded = true;
    restartTimeout(null);
    releaseConnection(isReusable);
    if (ticket != null) {
      ticket.release();
      ticket = null;
    }
  }

  private void releaseConnection(boolean isReusable) {
    Channel released = channel;
    channel = null;
    if (released == null) {
      return;
    }
    if (UpstreamConnection.of(released).detach()
        && isReusable
        && !((DuplexChannel) released).isOutputShutdown()) {
      released.config().setAutoRead(true);
      pool.releaseChannel(released);
    } else {
      var _ = released.close();
    }
  }
}
