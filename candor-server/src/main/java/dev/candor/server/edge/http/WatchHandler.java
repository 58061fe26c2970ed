package dev.candor.server.edge.http;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.read.ReadRequest;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves {@code /_candor/watch}: snapshots as server-sent events (journal/watch.md). */
public final class WatchHandler implements HttpHandler {
  static final String PATH = "/_candor/watch";

  /** The query parameter of a client that shows a snapshot only while a heartbeat proves it. */
  private static final String CHECKS_AGE = "checks_age";

  private static final int MAX_KEY_COUNT = 4_096;
  private static final int MAX_FORM_BYTES = 1 << 20;

  private final WatchSource source;
  private final AccessControl access;
  private final WatchBudget budget;
  private final LargeReadBudget largeReadBudget;
  private final HttpHandler next;
  private final Map<EventLoop, WatchLoop> loops = new ConcurrentHashMap<>();

  /**
   * Creates a handler whose watches count against {@code memory}. Other paths go to {@code next}.
   */
  public WatchHandler(
      WatchSource source, AccessControl access, MemoryBudget memory, HttpHandler next) {
    budget = new WatchBudget(memory);
    largeReadBudget = new LargeReadBudget(source.topology().shardCount());
    this.source = source;
    this.access = access;
    this.next = next;
    // The first reading links a native function, which would stall an event loop for up to 100 ms.
    var _ = RawClock.readNanos();
  }

  @Override
  public void handle(HttpExchange exchange) {
    if (!exchange.getPath().equals(PATH)) {
      next.handle(exchange);
    } else if (exchange.getMethod().equals(HttpMethod.GET)
        || exchange.getMethod().equals(HttpMethod.HEAD)) {
      startWatch(exchange, parseKeys(exchange.getParameters()));
    } else if (exchange.getMethod().equals(HttpMethod.POST)) {
      exchange.readBody(MAX_FORM_BYTES, body -> startPostedWatch(exchange, body));
    } else {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET, HEAD, POST"));
    }
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    next.respondDirectly(request, response);
  }

  static List<String> parseKeys(Map<String, List<String>> parameters) {
    return EdgeHandler.parseKeys(parameters, "watch", MAX_KEY_COUNT);
  }

  /** The body has the keys that a request line is too short for. */
  private void startPostedWatch(HttpExchange exchange, byte[] body) {
    if (exchange.getParameters().containsKey("key")) {
      throw Problem.createBadRequest(
              "malformed_query", "a POST of a watch has its key parameters in the body only")
          .toException();
    }
    String form = new String(body, StandardCharsets.UTF_8).strip();
    if (form.contains("#")) {
      throw Problem.createBadRequest("malformed_query", "the body has an unescaped #")
          .toException();
    }
    List<String> keys = parseKeys(HttpExchange.parseParameters("?" + form));
    if (CorsHandler.haveCorsOrigins(access, keys)) {
      var _ = CorsHandler.addFieldsToResponse(exchange, access, keys);
    }
    startWatch(exchange, keys);
  }

  private void startWatch(HttpExchange exchange, List<String> keys) {
    HttpHeaders headers = exchange.getHeaders();

    headers.getAll(Watcher.LAST_EVENT_ID).stream()
        .filter(id -> !id.isEmpty())
        .forEach(id -> headers.add(CandorHeaders.AFTER, id));
    WatchLoop watches =
        loops.computeIfAbsent(
            exchange.getEventLoop(), loop -> new WatchLoop(source, budget, largeReadBudget, loop));
    ReadRequest request =
        watches.internRequest(
            new ReadRequest(keys, Requests.parseAfter(headers, source.topology().shardCount())));
    Runnable tokenCheck = access.authorizeWatch(request.keys(), headers);
    if (!exchange.getMethod().equals(HttpMethod.HEAD)
        && !exchange.getParameters().containsKey(CHECKS_AGE)) {
      throw Problem.createBadRequest(
              "unchecked_age",
              "events can be delayed for any time, so a client must show a snapshot only while a heartbeat proves it fresh;"
                  + " use a Candor client or the script in docs/browsers.md, which make that check and send the parameter "
                  + CHECKS_AGE)
          .toException();
    }
    FullHttpResponse head = Responses.create(HttpResponseStatus.OK);
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform")
        // nginx would otherwise buffer the events.
        .set("x-accel-buffering", "no");
    if (exchange.getMethod().equals(HttpMethod.HEAD)) {
      exchange.startResponse(head);
      exchange.endResponse();
      return;
    }
    exchange.transferRequestBytes(budget::reserveBytes, budget::releaseBytes);
    watches.addWatcher(
        request,
        () -> {
          exchange.startResponse(head);
          return new Watcher(exchange, tokenCheck, source.clock());
        });
  }
}
