package dev.candor.server.admin;

import dev.candor.server.access.AccessControl;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import dev.candor.server.metrics.Meters;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The admin port. Documents are rendered on a worker thread, so that a scrape delays no read. */
final class AdminHandler implements HttpHandler {
  private static final long READINESS_TIMEOUT_SECONDS = 1;
  private static final long REPORT_TIMEOUT_SECONDS = 10;

  private final NodeRuntime node;
  private final AccessControl access;
  private final PrometheusRegistry metrics;
  private volatile boolean isReady;

  AdminHandler(NodeRuntime node, AccessControl access, PrometheusRegistry metrics) {
    this.node = node;
    this.access = access;
    this.metrics = metrics;
    Meters.registerGauge(
        metrics, "candor_node_ready", "1 while /readyz passes", () -> isReady ? 1 : 0);
  }

  @Override
  public void handle(HttpExchange exchange) {
    HttpHandler action = node.getAdminHandlers().get(exchange.getPath());
    if (action != null) {
      access.checkAdmin(exchange.getHeaders());
      action.handle(exchange);
    } else if (exchange.getMethod().equals(HttpMethod.GET)
        || exchange.getMethod().equals(HttpMethod.HEAD)) {
      handleGet(exchange);
    } else {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET, HEAD"));
    }
  }

  private void handleGet(HttpExchange exchange) {
    switch (exchange.getPath()) {
      case "/healthz" -> exchange.respond(node.isHealthy() ? createOk() : createStallResponse());
      case "/readyz" -> respondWithReadiness(exchange);
      case "/metrics" ->
          exchange.respond(
              node.requestReadiness()
                  .completeOnTimeout(false, READINESS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                  .thenApplyAsync(this::renderMetrics, NodeRuntime.WORKER));
      case "/status" -> respondWithJson(exchange, node::requestReport);
      case "/cluster" -> respondWithJson(exchange, node::requestClusterReport);
      case "/explain" ->
          respondWithJson(exchange, () -> node.requestExplanation(parseKeyParameter(exchange)));
      default -> exchange.respond(AdminPage.render(exchange.getPath()));
    }
  }

  private void respondWithJson(HttpExchange exchange, Supplier<CompletableFuture<?>> document) {
    access.checkAdmin(exchange.getHeaders());
    exchange.respond(
        limitWait(
            document
                .get()
                .thenApplyAsync(
                    value -> Responses.createJson(HttpResponseStatus.OK, value),
                    NodeRuntime.WORKER),
            REPORT_TIMEOUT_SECONDS));
  }

  private void respondWithReadiness(HttpExchange exchange) {
    Integer shard = parseShardParameter(exchange);
    exchange.respond(
        limitWait(
            (shard == null ? node.requestReadiness() : node.requestReadiness(shard))
                .thenApplyAsync(ready -> renderReadiness(ready, shard), NodeRuntime.WORKER),
            READINESS_TIMEOUT_SECONDS));
  }

  private @Nullable Integer parseShardParameter(HttpExchange exchange) {
    List<String> values = exchange.getParameters().get("shard");
    if (values == null) {
      return null;
    }
    String value = String.join(",", values);
    if (!value.matches("[0-9]{1,4}") || Integer.parseInt(value) >= node.getShardCount()) {
      throw Problem.createBadRequest(
              "malformed_query",
              "shard must be one number from 0 to %d, but is '%s'"
                  .formatted(node.getShardCount() - 1, value))
          .toException();
    }
    return Integer.valueOf(value);
  }

  private FullHttpResponse renderReadiness(boolean ready, @Nullable Integer shard) {
    if (ready) {
      return createOk();
    }
    return (node.isDraining()
            ? Problem.createRefusal("draining", "the node is shutting down")
            : Problem.createRefusal(
                "not_ready",
                shard == null
                    ? "the node is starting, catching up or cut off; see /status"
                    : "the node does not serve shard " + shard + "; see /status"))
        .toResponse();
  }

  private FullHttpResponse renderMetrics(boolean ready) {
    isReady = ready;
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, metrics.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Responses.create(
        HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static String parseKeyParameter(HttpExchange exchange) {
    List<String> keys = exchange.getParameters().getOrDefault("key", List.of());
    if (keys.size() != 1) {
      throw Problem.createBadRequest(
              "malformed_query", "expected one key, as in /explain?key=/prices/BTC-USD")
          .toException();
    }
    return Requests.parseKey(keys.getFirst());
  }

  private static CompletableFuture<FullHttpResponse> limitWait(
      CompletableFuture<FullHttpResponse> response, long timeoutSeconds) {
    return response
        .orTimeout(timeoutSeconds, TimeUnit.SECONDS)
        .exceptionallyCompose(
            failure ->
                failure instanceof TimeoutException
                    ? CompletableFuture.completedFuture(createStallResponse())
                    : CompletableFuture.failedFuture(failure));
  }

  private static FullHttpResponse createOk() {
    return Responses.create(
        HttpResponseStatus.OK, "text/plain", "ok\n".getBytes(StandardCharsets.UTF_8));
  }

  private static FullHttpResponse createStallResponse() {
    return Problem.createRefusal("mesh_thread_stalled", "the mesh thread does not respond")
        .toResponse();
  }
}
