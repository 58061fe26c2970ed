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
  private final EventLoopGroup loops = EventLoops.createGroup("http", 1);
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<RawClient> clients = new ArrayList<>();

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

  public RawClient connectClient(HttpServer server, String localHost) throws IOException {
    clients.add(new RawClient(server.getAddress(), new InetSocketAddress(localHost, 0)));
    return clients.getLast();
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    servers.forEach(HttpServer::close);
    EventLoops.shutDown(loops);
  }
}
