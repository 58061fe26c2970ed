package dev.candor.server.log;

import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Requests;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The outermost handler of a client port, which times every response and logs it. */
public final class RequestObserver implements HttpHandler {
  private final HttpHandler next;
  private final @Nullable LatencyHistogram latencies;
  private final @Nullable AccessLog accessLog;

  public RequestObserver(
      HttpHandler next, @Nullable LatencyHistogram latencies, @Nullable AccessLog accessLog) {
    this.next = next;
    this.latencies = latencies;
    this.accessLog = accessLog;
  }

  @Override
  public void handle(HttpExchange exchange) {
    observeDeferred(exchange, beginRequest());
    next.handle(exchange);
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    long startNanos = beginRequest();
    next.respondDirectly(request, response);
    if (response.isFinished()) {
      recordDeferred(request, response, startNanos);
    }
  }

  @Override
  public void recordDeferred(DirectRequest request, DirectResponse response, long startNanos) {
    long durationNanos = System.nanoTime() - startNanos;
    String path = request.getPath();
    if (latencies != null) {
      String cacheStatus = response.getCacheStatus();
      latencies.recordRead(
          path, LatencyHistogram.Result.classify(cacheStatus, cacheStatus == null), durationNanos);
    }
    if (accessLog != null) {
      accessLog.recordDirect(
          path, request, response, accessLog.findArrival(startNanos), durationNanos);
    }
  }

  @Override
  public void observeDeferred(HttpExchange exchange, long startNanos) {
    if (latencies != null || accessLog != null) {
      LeaseAges.Arrival arrival = accessLog == null ? null : accessLog.findArrival(startNanos);
      exchange.setHeadListener(
          head -> recordResponse(exchange, head, arrival, System.nanoTime() - startNanos));
    }
  }

  @Override
  public void recordShedRequests(int count) {
    next.recordShedRequests(count);
  }

  @Override
  public @Nullable LongSupplier getArrivalClock() {
    return next.getArrivalClock();
  }

  /** Returns this cache's entry, which follows those of caches behind it. */
  static @Nullable String findCacheStatus(HttpHeaders response) {
    List<String> values = response.getAll(CandorHeaders.CACHE_STATUS);
    return values.isEmpty() ? null : values.getLast();
  }

  /** Returns the start time of a request that has just arrived. */
  private long beginRequest() {
    if (accessLog != null) {
      accessLog.recordArrival();
    }
    return System.nanoTime();
  }

  private void recordResponse(
      HttpExchange exchange,
      HttpResponse head,
      LeaseAges.@Nullable Arrival arrival,
      long durationNanos) {
    if (latencies != null && Requests.isRead(exchange.getMethod())) {
      latencies.recordRead(
          exchange.getPath(), LatencyHistogram.Result.classify(head), durationNanos);
    }
    if (accessLog != null) {
      accessLog.recordResponse(exchange, head, arrival, durationNanos);
    }
  }
}
