package dev.candor.cli.audit;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * An application server. Its page {@code /pages/REGION?key=A&key=B} is a snapshot read in that
 * region, so the page's body tells the audit which versions it was rendered from.
 */
public final class SnapshotApplication implements AutoCloseable {
  public static final String PATH_PREFIX = "/pages/";

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;

  public SnapshotApplication(InetSocketAddress address) throws IOException {
    server = HttpServer.create(address, 1_024);
    server.setExecutor(threads);
    server.start();
  }

  /** Returns the route to a server at {@code address}. */
  public static String formatRoute(InetSocketAddress address) {
    return "{path: '%s**', upstream: 'http://%s:%d', access: public}"
        .formatted(PATH_PREFIX, address.getHostString(), address.getPort());
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  public void servePages(LocalCluster cluster) {
    List<ClusterManifest.Node> edges = cluster.getEdges();
    server.createContext(PATH_PREFIX, exchange -> renderPage(cluster, edges, exchange));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  /** Asks all edges of the region at once, so that a fault on one does not delay the page. */
  private void renderPage(
      LocalCluster cluster, List<ClusterManifest.Node> edges, HttpExchange exchange)
      throws IOException {
    var reads = new ExecutorCompletionService<HttpResponse<String>>(threads);
    String after =
        String.join(",", exchange.getRequestHeaders().getOrDefault("Candor-After", List.of()));
    String target = "/_candor/snapshot?" + exchange.getRequestURI().getRawQuery();
    int readCount =
        edges.stream()
            .filter(edge -> exchange.getRequestURI().getPath().equals(PATH_PREFIX + edge.region()))
            .map(edge -> reads.submit(() -> cluster.get(edge, target, "Candor-After", after)))
            .toList()
            .size();
    try (exchange) {
      for (int index = 0; index < readCount; index++) {
        Future<HttpResponse<String>> read = reads.take();
        if (read.state() == Future.State.SUCCESS && read.resultNow().statusCode() == 200) {
          byte[] body = read.resultNow().body().getBytes(StandardCharsets.UTF_8);
          exchange
              .getResponseHeaders()
              .put("Candor-Inputs", read.resultNow().headers().allValues("Candor-Inputs"));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          return;
        }
      }
      exchange.sendResponseHeaders(503, -1);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
