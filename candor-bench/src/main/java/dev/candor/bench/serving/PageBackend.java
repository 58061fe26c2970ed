package dev.candor.bench.serving;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.client.CandorClient;
import dev.candor.client.Snapshot;
import dev.candor.server.config.PathPattern;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/**
 * Renders each key of the corpus as a page with two inputs: one of its own, and one of its account.
 * They are absent keys of another route, because an upstream route gives no access to stored keys.
 */
final class PageBackend implements AutoCloseable {
  private final HttpServer server;
  private final CandorClient client;

  PageBackend(URI edgeUrl) throws IOException {
    client = CandorClient.builder().edges(List.of(edgeUrl)).build();
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(Sandbox.HOST), 0),
            1_024,
            "/",
            this::render);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://" + Sandbox.HOST + ":" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }

  private void render(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestURI().getRawPath();
      Snapshot snapshot =
          client
              .openSession()
              .getSnapshot(List.of("/inputs" + key, "/inputs/" + PathPattern.getSegment(key, 1)));
      byte[] body = Corpus.createBody(key);
      exchange.getResponseHeaders().set("Candor-Inputs", snapshot.inputs());
      exchange.getResponseHeaders().set("Content-Type", "application/octet-stream");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
