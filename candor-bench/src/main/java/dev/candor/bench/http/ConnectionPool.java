package dev.candor.bench.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop to one node. A request takes an idle connection or a new one,
 * so that a miss does not delay a hit. At {@code maxConnections}, requests are pipelined. Past
 * {@link #MAX_QUEUED_REQUESTS} they fail, and are counted as failures.
 */
public final class ConnectionPool implements Endpoint {
  private static final int MAX_CONCURRENT_CONNECTS = 8;
  private static final int CONNECTIONS_PER_SPARE = 8;
  private static final int MAX_QUEUED_REQUESTS = 16_384;

  private final ClientLoop loop;
  private final URI url;
  private final int maxConnections;
  private final byte[] fixedHeaders;
  private final List<Connection> connections = new ArrayList<>();
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private final ArrayDeque<Exchange> queued = new ArrayDeque<>();
  private int connectingCount;
  private int minConnections;
  private int nextIndex;
  private boolean isPipelined = true;

  ConnectionPool(ClientLoop loop, URI url, int maxConnections, @Nullable String token) {
    this.loop = loop;
    this.url = url;
    this.maxConnections = maxConnections;
    String authorization = token == null ? "" : "\r\nAuthorization: Bearer " + token;
    fixedHeaders =
        (" HTTP/1.1\r\nHost: " + url.getAuthority() + authorization)
            .getBytes(StandardCharsets.US_ASCII);
  }

  /** Makes a request wait for an idle connection, so that the server reads it when it is sent. */
  void disablePipelining() {
    isPipelined = false;
  }

  @Override
  public void submit(Exchange exchange) {
    if (queued.size() >= MAX_QUEUED_REQUESTS) {
      failExchange(exchange);
      return;
    }
    queued.add(exchange);
    dispatchQueued();
    openSpareConnection();
  }

  /** Keeps {@code count} connections open from the first request on, opening one at a time. */
  public ConnectionPool withMinConnections(int count) {
    minConnections = count;
    return this;
  }

  /** Spare connections keep handshakes out of the latency of the next burst. */
  private void openSpareConnection() {
    if (connectingCount == 0
        && (connections.size() < minConnections
            || idle.size() < connections.size() / CONNECTIONS_PER_SPARE)
        && connections.size() < maxConnections) {
      openConnection();
    }
  }

  private void dispatchQueued() {
    while (!queued.isEmpty() && !idle.isEmpty()) {
      idle.pop().send(queued.remove(), fixedHeaders);
    }
    while (isPipelined && !queued.isEmpty() && connections.size() == maxConnections) {
      nextIndex = (nextIndex + 1) % maxConnections;
      Connection connection = connections.get(nextIndex);
      if (connection.getInFlightCount() < MAX_QUEUED_REQUESTS) {
        connection.send(queued.remove(), fixedHeaders);
      } else {
        failExchange(queued.remove());
      }
    }
    while (connectingCount < Math.min(queued.size(), MAX_CONCURRENT_CONNECTS)
        && connectingCount + connections.size() < maxConnections) {
      openConnection();
    }
  }

  private void openConnection() {
    connectingCount++;
    loop.connect(url, this::onConnected, this::onConnectFailed);
  }

  private void onConnected(Channel channel) {
    connectingCount--;
    Connection connection = new Connection(this, channel, loop.getClock());
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setValidateHeaders(false)
            .setMaxHeaderSize(1 << 16)
            .setMaxChunkSize(1 << 16);
    channel.pipeline().addLast(new HttpResponseDecoder(config), connection);
    connections.add(connection);
    onIdle(connection);
    if (connections.size() < minConnections) {
      openSpareConnection();
    }
  }

  private void onConnectFailed(Throwable cause) {
    connectingCount--;
    onError(cause);
    while (connections.isEmpty() && !queued.isEmpty()) {
      failExchange(queued.remove());
    }
  }

  private void failExchange(Exchange exchange) {
    loop.execute(() -> exchange.onResponse(Response.UNSENT, loop.getNanos()));
  }

  void onIdle(Connection connection) {
    idle.push(connection);
    dispatchQueued();
  }

  void onClosed(Connection connection) {
    connections.remove(connection);
    idle.remove(connection);
    if (!loop.isClosing()) {
      dispatchQueued();
    }
  }

  boolean hasUnsentRequests() {
    return !queued.isEmpty();
  }

  boolean isIdle() {
    return queued.isEmpty() && idle.size() == connections.size();
  }

  void onError(Throwable cause) {
    loop.reportError(url, cause);
  }

  void closeTimedOutConnections(long nowNanos) {
    List.copyOf(connections).forEach(connection -> connection.closeIfTimedOut(nowNanos));
  }
}
