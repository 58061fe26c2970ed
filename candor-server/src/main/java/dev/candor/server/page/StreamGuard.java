package dev.candor.server.page;

import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.ProblemException;
import dev.candor.server.upstream.ResponseBody;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a WebSocket or a streamed response that a reload has forbidden. A WebSocket or an event
 * stream has no end of its own, so it also ends when its JWT expires or is revoked.
 */
final class StreamGuard {
  private static final long CHECK_INTERVAL_MILLIS = 500;

  private final PageRouter router;
  private final boolean isEndless;
  private final Runnable originCheck;
  private @Nullable RoutedRequest routed;

  private StreamGuard(
      PageRouter router, RoutedRequest routed, boolean isEndless, Runnable originCheck) {
    this.router = router;
    this.routed = routed;
    this.isEndless = isEndless;
    this.originCheck = originCheck;
  }

  /** CORS does not apply to a WebSocket; {@link PageRouter} checks its origin. */
  static void guardWebSocket(PageServices services, RoutedRequest routed, Channel upstream) {
    Future<?> checks =
        new StreamGuard(services.router(), routed, true, () -> {})
            .scheduleChecks(
                upstream.eventLoop(),
                () -> {
                  var _ = upstream.close();
                });
    var _ = upstream.closeFuture().addListener(_ -> checks.cancel(false));
  }

  /** Call it before {@link ResponseBody#streamTo}. */
  static void guardResponse(
      PageServices services, RoutedRequest routed, HttpResponse head, ResponseBody body) {
    HttpExchange exchange = routed.exchange();
    boolean isEventStream =
        HttpHeaderValues.TEXT_EVENT_STREAM.contentEqualsIgnoreCase(HttpUtil.getMimeType(head));
    Future<?> checks =
        new StreamGuard(services.router(), routed, isEventStream, routed.originCheck())
            .scheduleChecks(exchange.getEventLoop(), exchange::abort);
    body.setEndListener(() -> checks.cancel(false));
  }

  private Future<?> scheduleChecks(EventLoop loop, Runnable closeAction) {
    Runnable check =
        () -> {
          if (!isAuthorized()) {
            closeAction.run();
          }
        };
    return loop.scheduleWithFixedDelay(
        check, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean isAuthorized() {
    try {
      originCheck.run();
      if (routed != null) {
        routed = isEndless ? router.routeRequest(routed.exchange()) : router.updateRoute(routed);
      }
      return routed != null;
    } catch (ProblemException e) {
      return false;
    }
  }
}
