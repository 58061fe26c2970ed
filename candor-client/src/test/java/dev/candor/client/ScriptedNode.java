package dev.candor.client;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A loopback HTTP server that gives scripted answers, repeats the last, and records requests. It
 * refuses a probe as an origin of two shards does, and records it separately.
 */
final class ScriptedNode implements AutoCloseable {
  record ReceivedRequest(String target, Headers headers, String body) {}

  static final long INITIAL_TICK = 40_000;

  final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
  final List<ReceivedRequest> probes = new CopyOnWriteArrayList<>();

  /** Whether the node acts as if a proxy removed {@code Candor-Ticks}. */
  volatile boolean ignoresTicks;

  private final List<HttpHandler> answers = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  ScriptedNode() {
    try {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      server = HttpServer.create(address, 0, "/", this::handleRequest);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  ScriptedNode addAnswer(int status, String body, String... headers) {
    return addHandler(createAnswer(status, body, headers));
  }

  private static HttpHandler createAnswer(int status, String body, String... headers) {
    return exchange -> {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().putAll(Headers.of(headers));
      exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
      if (bytes.length > 0) {
        exchange.getResponseBody().write(bytes);
      }
      exchange.close();
    };
  }

  ScriptedNode addVersion(int status, String version) {
    return addAnswer(status, "", "Candor-Version", version);
  }

  ScriptedNode addHandler(HttpHandler handler) {
    answers.add(handler);
    return this;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    var request =
        new ReceivedRequest(
            exchange.getRequestURI().toString(), exchange.getRequestHeaders(), body);
    if (!ignoresTicks && "1-0".equals(exchange.getRequestHeaders().getFirst("Candor-Ticks"))) {
      probes.add(request);
      createAnswer(
              503,
              "{\"cause\":\"write_expired\"}",
              "Candor-Tick",
              Long.toString(INITIAL_TICK),
              "Candor-Shard-Count",
              "2")
          .handle(exchange);
      return;
    }
    requests.add(request);
    answers.get(Math.min(requests.size(), answers.size()) - 1).handle(exchange);
  }
}
