package dev.candor.server.page;

import dev.candor.client.Version;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.page.CachedPage;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.edge.http.EdgeHandler;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import dev.candor.server.upstream.ProxyHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * The client port of an edge that has upstream routes. Other paths go to the stored-key handler.
 */
public final class PageHandler implements HttpHandler {
  /** Bounds the mesh thread's task queue while that thread is slow. */
  private static final int MAX_MISS_COUNT = 16_384;

  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final AsciiString[] CONDITION_NAMES = {
    HttpHeaderNames.IF_NONE_MATCH,
    HttpHeaderNames.IF_MODIFIED_SINCE,
    HttpHeaderNames.RANGE,
    HttpHeaderNames.IF_MATCH,
    HttpHeaderNames.IF_UNMODIFIED_SINCE
  };

  private final PageServices services;
  private final EdgeHandler keyHandler;
  private final AccessControl access;
  private final int shardCount;
  private final PageRouter router;
  private final CaffeinePageCache cache;

  private final Semaphore missPermits = new Semaphore(MAX_MISS_COUNT);

  /** The response timeout of each unsafe request that has no outcome yet. */
  private final Map<PassThrough, Duration> unsafeRequests = new ConcurrentHashMap<>();

  /** Must run before the mesh thread starts, or on it. */
  public PageHandler(NodeContext context, EdgeNode node, EdgeHandler keyHandler) {
    NodeConfig config = context.config();
    HeapSize heap = context.heap();
    MemoryBudget renderedBytes =
        context.memory().createBudget(HeapShare.RENDERED_PAGES, Integer.MAX_VALUE / 2);
    long unusedEntryBytes =
        Math.max(
            0, heap.getShareBytes(HeapShare.CACHED_ENTRIES) - config.edge().cacheSize().bytes());
    long capacityBytes =
        Math.min(
            config.pages().cacheSize().bytes(),
            heap.getShareBytes(HeapShare.CACHED_PAGES) + unusedEntryBytes);
    if (capacityBytes < config.pages().cacheSize().bytes()) {
      LoggerFactory.getLogger(PageHandler.class)
          .warn(
              "pages.cache_size {} is limited to {} MiB, by the heap for each edge; lower edge.cache_size, or raise -Xmx in CANDOR_JAVA_OPTS",
              config.pages().cacheSize(),
              capacityBytes >> 20);
    }
    router = new PageRouter(config, context.access());
    cache =
        new CaffeinePageCache(
            capacityBytes, heap, context.clock(), key -> router.getKeyFilter().test(key));
    services =
        new PageServices(
            context,
            config.toTopology(),
            node.getCausalState(),
            node.enablePages(cache),
            router,
            keyHandler,
            new PageMetrics(context.metrics(), cache),
            Math.min(capacityBytes / 4, renderedBytes.getMaxBytes() / 2),
            renderedBytes,
            context.memory().createBudget(HeapShare.WAITING_PAGE_READS));
    this.keyHandler = keyHandler;
    access = context.access();
    shardCount = config.shards().size();
  }

  /**
   * Returns an action that switches to the upstreams of {@code routes}, keeping those that remain.
   * The pages of a path with another upstream are dropped, since their URL may return with another
   * release.
   */
  public Runnable prepareUpstreams(List<RouteConfig> routes) {
    Runnable setUpstreams = router.prepareUpstreams(routes);
    return () -> {
      setUpstreams.run();
      // Every event loop waits for this action.
      Predicate<String> keyFilter = router.getKeyFilter();
      Thread.startVirtualThread(() -> cache.removeRejectedSlots(keyFilter));
    };
  }

  /**
   * Blocks until each unsafe request has an outcome. One that is still being uploaded gets its
   * response timeout from now, after the waits for its intent and its permit.
   */
  public void waitForUnsafeRequests() {
    long deadlineNanos =
        System.nanoTime()
            + 2 * EdgePages.PURGE_TIMEOUT_NANOS
            + unsafeRequests.values().stream().mapToLong(Duration::toNanos).max().orElse(0);
    while (!unsafeRequests.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(DRAIN_POLL_NANOS);
    }
  }

  @Override
  public void handle(HttpExchange exchange) {
    RoutedRequest routed = router.routeRequest(exchange);
    if (routed == null) {
      keyHandler.handle(exchange);
      return;
    }
    switch (exchange.getMethod().name()) {
      case "GET", "HEAD" -> {
        if (isPlainRead(exchange.getHeaders())) {
          read(routed);
        } else {
          forward(routed);
        }
      }
      case "PURGE" ->
          exchange.respond(
              Responses.createMethodNotAllowed(
                  exchange, "GET, HEAD, POST, PUT, PATCH, DELETE, OPTIONS"));
      default -> forward(routed);
    }
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    try {
      String rawPath = request.getPath();
      String path = Requests.parsePath(rawPath);
      RouteConfig route = router.findUpstreamRoute(path);
      if (route == null) {
        keyHandler.respondDirectly(path, request, response);
      } else if (path.equals(rawPath) && !hasCondition(request)) {
        encodeHit(route, path, request, response);
      }
    } catch (ProblemException e) {
      // handle() finds the same problem and reports it.
    }
  }

  private void encodeHit(
      RouteConfig route, String path, DirectRequest request, DirectResponse response) {
    String principal = access.checkPath(path, path, access.getAuthorization(request));
    if (principal == null && request.hasField(HttpHeaderNames.AUTHORIZATION)) {
      return;
    }
    String key =
        router.createKey(
            route,
            request.getTarget(),
            principal,
            request.getField(ProxyHeaders.FORWARDED_PROTO),
            request.getField(HttpHeaderNames.HOST));
    List<Version> after = Requests.parseAfter(request.getField(CandorHeaders.AFTER), shardCount);
    long nowNanos = services.node().clock().readNanos();
    CachedPage hit =
        services
            .pages()
            .findHit(
                key,
                name -> PageFields.normalizeValue(name, request.getField(AsciiString.of(name))),
                after,
                nowNanos);
    if (hit != null
        && PageHead.of(hit, principal != null)
            .encodeHit(services.pages(), request, response, nowNanos)) {
      keyHandler.getMetrics().recordServed(ReadResult.Source.HIT);
    }
  }

  private void read(RoutedRequest routed) {
    String principal = routed.principal();
    HttpExchange exchange = routed.exchange();
    HttpHeaders headers = exchange.getHeaders();
    List<Version> after = Requests.parseAfter(headers, shardCount);
    List<Version> tagVersions = PageTags.parseVersions(headers, shardCount);
    PageRequest request = null;
    // Credentials that this edge has not verified name no principal to store the page under.
    if ((principal != null || !routed.isAuthorized())
        && !headers.contains(HttpHeaderNames.IF_MATCH)
        && !headers.contains(HttpHeaderNames.IF_UNMODIFIED_SINCE)) {
      String key = router.createKey(routed);
      request = new PageRequest(key, PageFields.combine(ProxyHeaders.copyEndToEnd(exchange)));
      CachedPage hit =
          services
              .pages()
              .findHit(
                  key,
                  request,
                  PageMiss.concatenateVersions(after, tagVersions),
                  services.node().clock().readNanos());
      if (hit != null) {
        PageMiss.sendPage(services, routed, hit, hit.getVersions(), ReadResult.Source.HIT);
        return;
      }
    }
    PageMiss miss =
        new PageMiss(
            services,
            routed,
            headers.contains(HttpHeaderNames.RANGE) && !Conditions.hasSingleRange(exchange)
                ? null
                : request);
    miss.start(after, tagVersions, reserveRead(routed));
  }

  private void forward(RoutedRequest routed) {
    List<Version> after = Requests.parseAfter(routed.exchange().getHeaders(), shardCount);
    var request = new PassThrough(services, routed);
    Runnable release = reserveRead(routed);
    if (!request.isSafe()) {
      unsafeRequests.put(request, routed.getResponseTimeout(services.getConfig()));
    }
    request.start(
        after,
        () -> {
          unsafeRequests.remove(request);
          release.run();
        });
  }

  /** Counts a read against the limits, or throws a 503. Returns the action that undoes it. */
  private Runnable reserveRead(RoutedRequest routed) {
    int weight = routed.getWeight();
    if (missPermits.tryAcquire()) {
      if (services.waitingBytes().tryReserve(weight)) {
        return () -> {
          missPermits.release();
          services.waitingBytes().release(weight);
        };
      }
      missPermits.release();
    }
    throw PageServices.describeFailure(PageFailure.UPSTREAM_OVERLOADED).toException();
  }

  private static boolean isPlainRead(HttpHeaders headers) {
    return headers.get(HttpHeaderNames.CONTENT_LENGTH, "0").equals("0")
        && !headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
        && !ProxyHeaders.isWebSocketUpgrade(headers);
  }

  private static boolean hasCondition(DirectRequest request) {
    for (AsciiString name : CONDITION_NAMES) {
      if (request.hasField(name)) {
        return true;
      }
    }
    return false;
  }
}
