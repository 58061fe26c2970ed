package dev.candor.server.edge.http;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.CompressedValues;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import dev.candor.server.http.ValueResponses;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** The client port of an edge: reads of stored keys, and snapshots. */
public final class EdgeHandler implements HttpHandler {
  static final String SNAPSHOT_PATH = "/_candor/snapshot";

  /** Encoded once, because a flood is refused at its full rate. */
  static final FullHttpResponse OVERLOADED =
      Problem.createRefusal("overloaded", ReadResult.Cause.OVERLOADED.getDescription())
          .toResponse();

  private final EdgeReader reader;
  private final int shardCount;
  private final long clusterId;
  private final AccessControl access;
  private final RequestMetrics metrics;
  private final DirectReads directReads;

  public EdgeHandler(
      EdgeReader reader,
      CompressedValues compressedValues,
      int shardCount,
      long clusterId,
      AccessControl access,
      PrometheusRegistry registry) {
    this.reader = reader;
    this.shardCount = shardCount;
    this.clusterId = clusterId;
    this.access = access;
    this.metrics = new RequestMetrics(registry);
    directReads =
        new DirectReads(
            reader, compressedValues, shardCount, clusterId, access, metrics, this::sendResult);
  }

  public RequestMetrics getMetrics() {
    return metrics;
  }

  /** Returns the value of {@code Cache-Status} (RFC 9211). */
  public static String getCacheStatus(ReadResult.Source source) {
    return switch (source) {
      case HIT -> CandorHeaders.HIT_STATUS;
      case REVALIDATED -> "candor; fwd=stale; fwd-status=304";
      case MISS -> "candor; fwd=miss";
    };
  }

  @Override
  public void handle(HttpExchange exchange) {
    String path = Requests.parsePath(exchange.getPath());
    HttpMethod method = exchange.getMethod();
    if (!method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD)) {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET, HEAD"));
    } else if (path.equals(SNAPSHOT_PATH)) {
      readSnapshot(exchange);
    } else if (Keys.isReserved(path)) {
      exchange.respond(
          new Problem(
              HttpResponseStatus.NOT_FOUND, "unknown_endpoint", "an edge has no endpoint " + path));
    } else {
      readKey(exchange, path);
    }
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    try {
      respondDirectly(Requests.parsePath(request.getPath()), request, response);
    } catch (ProblemException e) {
      // handle() finds the same problem and reports it.
    }
  }

  /**
   * Answers or defers a GET of the normalized path {@code key}, if it needs no exchange.
   *
   * @throws ProblemException if the request is malformed or not authorized
   */
  public void respondDirectly(String key, DirectRequest request, DirectResponse response) {
    directReads.respond(key, request, response);
  }

  private void readKey(HttpExchange exchange, String key) {
    access.checkRead(key, exchange.getHeaders());
    List<Version> after = Requests.parseAfter(exchange.getHeaders(), shardCount);
    Entry hit = reader.findHit(key, after);
    exchange.allowPipelining();
    if (hit != null) {
      sendNewestValue(exchange, key, hit.getValue(), ReadResult.Source.HIT, hit.getVersion(), 0);
      return;
    }
    long startNanos = System.nanoTime();
    readThroughMesh(
        exchange,
        new ReadRequest(List.of(key), after),
        served -> {
          Value value = served.values().getFirst();
          sendNewestValue(
              exchange,
              key,
              value,
              served.source(),
              value.version(),
              System.nanoTime() - startNanos);
        });
  }

  /**
   * Sends {@code value}, or reads again after each version in {@code If-None-Match} above {@code
   * checkedVersion}. A browser cannot drop its entity tag, so one that is lost or not reached is
   * ignored. The lowest comes first, because an unreached one takes the whole timeout.
   */
  private void sendNewestValue(
      HttpExchange exchange,
      String key,
      Value value,
      ReadResult.Source source,
      Version checkedVersion,
      long elapsedNanos) {
    Version held =
        EntityTags.findNewerVersion(
            exchange.getHeaders().getAll(HttpHeaderNames.IF_NONE_MATCH), checkedVersion);
    if (held == null) {
      sendValue(exchange, key, value, source);
      return;
    }
    // A reload may have replaced the routes, whose collection policy the next read uses.
    access.checkRead(key, exchange.getHeaders());
    long startNanos = System.nanoTime() - elapsedNanos;
    Consumer<ReadResult> answer =
        result -> {
          switch (result) {
            case ReadResult.Served served ->
                sendNewestValue(
                    exchange,
                    key,
                    served.values().getFirst(),
                    served.source(),
                    held,
                    System.nanoTime() - startNanos);
            case ReadResult.Refused refused when refused.cause() == ReadResult.Cause.LOST_VERSION ->
                sendNewestValue(exchange, key, value, source, held, System.nanoTime() - startNanos);
            case ReadResult.Refused refused when refused.isVersionRefused() ->
                sendValue(exchange, key, value, source);
            case ReadResult.Refused refused -> sendRefusal(exchange, refused);
          }
        };
    reader.read(
        new ReadRequest(List.of(key), List.of(held), ReadRequest.TIMEOUT_NANOS - elapsedNanos),
        exchange::execute,
        answer);
  }

  /** Returns the normalized keys of a snapshot or a watch. */
  static List<String> parseKeys(HttpExchange exchange) {
    return parseKeys(exchange.getParameters(), "snapshot", ReadRequest.MAX_KEY_COUNT);
  }

  static List<String> parseKeys(
      Map<String, List<String>> parameters, String endpoint, int maxKeyCount) {
    List<String> rawKeys = parameters.getOrDefault("key", List.of());
    if (rawKeys.isEmpty() || rawKeys.size() > maxKeyCount) {
      throw Problem.createBadRequest(
              "invalid_key_count",
              "a %s needs 1 to %d key parameters, but has %d"
                  .formatted(endpoint, maxKeyCount, rawKeys.size()))
          .toException();
    }
    return rawKeys.stream().map(Requests::parseKey).toList();
  }

  private void readSnapshot(HttpExchange exchange) {
    List<String> keys = parseKeys(exchange);
    keys.forEach(key -> access.checkRead(key, exchange.getHeaders()));
    var request = new ReadRequest(keys, Requests.parseAfter(exchange.getHeaders(), shardCount));
    readThroughMesh(exchange, request, served -> sendSnapshot(exchange, request, served));
  }

  private void readThroughMesh(
      HttpExchange exchange, ReadRequest request, Consumer<ReadResult.Served> onServed) {
    reader.read(
        request,
        exchange::execute,
        result -> {
          switch (result) {
            case ReadResult.Served served -> onServed.accept(served);
            case ReadResult.Refused refused -> sendRefusal(exchange, refused);
          }
        });
  }

  private void sendResult(
      HttpExchange exchange, ReadRequest request, boolean isSnapshot, ReadResult result) {
    switch (result) {
      case ReadResult.Served served when isSnapshot -> sendSnapshot(exchange, request, served);
      case ReadResult.Served served ->
          sendValue(
              exchange, request.keys().getFirst(), served.values().getFirst(), served.source());
      case ReadResult.Refused refused -> sendRefusal(exchange, refused);
    }
  }

  private void sendValue(HttpExchange exchange, String key, Value value, ReadResult.Source source) {
    FullHttpResponse response =
        ValueResponses.renderCached(
            key, value, directReads.compressedValues(), exchange.getHeaders());
    response.headers().set(CandorHeaders.CACHE_STATUS, getCacheStatus(source));
    metrics.recordServed(source);
    exchange.respondFromCache(response);
  }

  private void sendSnapshot(HttpExchange exchange, ReadRequest request, ReadResult.Served served) {
    SnapshotFields fields = SnapshotFields.create(request, served, clusterId);
    FullHttpResponse head = Responses.create(HttpResponseStatus.OK);
    head.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .set(HttpHeaderNames.CACHE_CONTROL, ValueResponses.getCacheControl(exchange.getHeaders()))
        .set(CandorHeaders.CACHE_STATUS, getCacheStatus(served.source()))
        .set(CandorHeaders.VERSION, fields.versions())
        .set(CandorHeaders.INPUTS, fields.inputs());
    // A longer body is sent in several chunks, and holds its values until the last.
    if (served.values().stream().mapToLong(Value::getBodyLength).sum() > HttpExchange.SLICE_BYTES) {
      served.values().stream().map(ValueResponses::getBody).forEach(exchange::retainBody);
    }
    metrics.recordServed(served.source());
    exchange.respond(
        head,
        new SnapshotBody(
            request.keys(), served.values(), directReads.compressedValues().getForms()));
  }

  /** Counts a refusal and answers 503. */
  public void sendRefusal(HttpExchange exchange, ReadResult.Refused refused) {
    metrics.recordRefused(refused.cause());
    if (refused.cause() == ReadResult.Cause.OVERLOADED) {
      exchange.respond(
          OVERLOADED.replace(Unpooled.wrappedBuffer(OVERLOADED.content().nioBuffer())));
      return;
    }
    exchange.respond(
        Problem.createRefusal(
            refused.cause().name().toLowerCase(Locale.ROOT),
            "shard " + refused.shard() + ": " + refused.description()));
  }
}
