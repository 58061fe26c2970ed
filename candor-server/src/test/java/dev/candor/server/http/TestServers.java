package dev.candor.server.http;

import dev.candor.server.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Starts servers and clients on loopback, and closes them all. */
public final class TestServers implements AutoCloseable {
  /** Never shut down, because that can corrupt the native heap (journal/structure-review.md). */
  private static final class SharedIoUring {
    static final EventLoopGroup LOOPS = HttpLoops.createGroup(1, true, Thread.NORM_PRIORITY);
  }

  private final boolean usesIoUring;
  private final EventLoopGroup loops;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<RawClient> clients = new ArrayList<>();

  public TestServers() {
    this(false);
  }

  TestServers(boolean usesIoUring) {
    this.usesIoUring = usesIoUring;
    loops =
        usesIoUring ? SharedIoUring.LOOPS : HttpLoops.createGroup(1, false, Thread.NORM_PRIORITY);
  }

  public HttpServer startServer(HttpOptions options, HttpHandler handler) {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    servers.add(HttpServer.start(loops, address, options, handler));
    return servers.getLast();
  }

  /** Starts a server with default options and connects to it. */
  public RawClient connectClient(HttpHandler handler) throws IOException {
    return connectClient(startServer(HttpOptions.createDefault(), handler));
  }

  public RawClient connectClient(HttpServer server) throws IOException {
    clients.add(new RawClient(server.getAddress()));
    return clients.getLast();
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    servers.forEach(HttpServer::close);
    if (!usesIoUring) {
      EventLoops.shutDown(loops);
    }
  }
}
