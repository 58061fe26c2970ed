package dev.candor.cli.page;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** An application server on loopback whose paths each test defines. */
public final class ScriptedApplication implements AutoCloseable {
  /** Answers the {@code requestNumber}th request of a path, counted from 1. */
  public interface Script {
    void respond(HttpExchange exchange, int requestNumber) throws Exception;
  }

  private final HttpServer server;

  public ScriptedApplication() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Starts a cluster with one origin, and one edge that forwards every path here. */
  LocalCluster startCluster(Path directory, String edgeHeap, String setting) throws IOException {
    return LocalCluster.start(
        directory,
        "--regions=1",
        "--edges-per-region=1",
        "--shards=1",
        "--edge-heap=" + edgeHeap,
        "--set=" + setting,
        "--set=routes=[{path: /**, access: public, upstream: '" + getUrl() + "'}]");
  }

  /** Returns the count of the path's requests. */
  public AtomicInteger addPath(String path, Script script) {
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        path,
        exchange -> {
          try {
            script.respond(exchange, requestCount.incrementAndGet());
          } catch (Exception e) {
            // The server then closes the connection without ending the response.
            throw new IOException(e);
          }
          exchange.close();
        });
    return requestCount;
  }

  /**
   * Adds a path whose body is the request's number. {@code headers} alternates names and values.
   */
  public AtomicInteger addCounter(String path, String... headers) {
    return addPath(
        path, (exchange, number) -> send(exchange, 200, Integer.toString(number), headers));
  }

  static void send(HttpExchange exchange, int status, String body, String... headers)
      throws IOException {
    for (int index = 0; index < headers.length; index += 2) {
      exchange.getResponseHeaders().add(headers[index], headers[index + 1]);
    }
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
    if (bytes.length > 0) {
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
