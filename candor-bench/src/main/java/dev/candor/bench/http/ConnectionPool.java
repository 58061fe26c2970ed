package dev.candor.bench.http;

import io.netty.channel.Channel;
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

  /**
   * A presized pool pipelines further requests, so that its queue hides no load from the server.
   */
  private static final int MAX_WAITING_REQUESTS = 64;

  private final ClientLoop loop;
  private final URI url;
  private final int maxConnections;
  private final byte[] fixedHeaders;
  private final List<Connection> connections = new ArrayList<>();
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private final ArrayDeque<Exchange> queued = new ArrayDeque<>();
  private int connectingCount;
  private boolean isSpareQueued;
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
    submitBatch(List.of(exchange));
  }

  /** Pipelines {@code exchanges} on one connection, in one system call and one TLS record. */
  public void submitBatch(List<Exchange> exchanges) {
    if (queued.size() >= MAX_QUEUED_REQUESTS) {
      exchanges.forEach(this::failExchange);
      return;
    }
    for (int index = 0; index < exchanges.size(); index++) {
      exchanges.get(index).setFollowsPrevious(index > 0);
      queued.add(exchanges.get(index));
    }
    dispatchQueued();
    openSpareConnection();
  }

  /** Keeps {@code count} connections open, opening one at a time. */
  public ConnectionPool withMinConnections(int count) {
    loop.execute(
        () -> {
          minConnections = count;
          openSpareConnection();
        });
    return this;
  }

  /** Spare connections keep handshakes out of the latency of the next burst. */
  private void openSpareConnection() {
    if (!isSpareQueued && needsSpareConnection()) {
      isSpareQueued = true;
      loop.queueSpareConnect(
          () -> {
            isSpareQueued = false;
            if (needsSpareConnection()) {
              openConnection(loop::onSpareConnectFinished);
            } else {
              loop.onSpareConnectFinished();
            }
          });
    }
  }

  private boolean needsSpareConnection() {
    return connectingCount == 0
        && (connections.size() < minConnections
            || idle.size() < connections.size() / CONNECTIONS_PER_SPARE)
        && connections.size() < maxConnections;
  }

  private void dispatchQueued() {
    while (!queued.isEmpty() && !idle.isEmpty()) {
      Connection connection = idle.getLast().isKeepAliveDue() ? idle.removeLast() : idle.pop();
      connection.sendNext(queued, fixedHeaders);
    }
    int maxWaitingCount =
        connections.size() == maxConnections
            ? 0
            : isPresized() ? MAX_WAITING_REQUESTS : MAX_QUEUED_REQUESTS;
    while (isPipelined && !connections.isEmpty() && queued.size() > maxWaitingCount) {
      nextIndex = (nextIndex + 1) % connections.size();
      Connection connection = connections.get(nextIndex);
      if (connection.getInFlightCount() < MAX_QUEUED_REQUESTS) {
        connection.sendNext(queued, fixedHeaders);
      } else {
        failExchange(queued.remove());
      }
    }
    while (connectingCount < Math.min(queued.size(), isPresized() ? 1 : MAX_CONCURRENT_CONNECTS)
        && connectingCount + connections.size() < maxConnections) {
      openConnection(() -> {});
    }
  }

  /**
   * Returns whether the pool was sized for its load. Only a slow server exhausts such a pool, and a
   * burst of handshakes would slow it further.
   */
  private boolean isPresized() {
    return isPipelined && minConnections > 0;
  }

  private void openConnection(Runnable onFinished) {
    connectingCount++;
    loop.connect(
        url,
        channel -> {
          onFinished.run();
          onConnected(channel);
        },
        cause -> {
          onFinished.run();
          onConnectFailed(cause);
        });
  }

  private void onConnected(Channel channel) {
    connectingCount--;
    Connection connection = new Connection(this, channel, loop.getClock());
    channel.pipeline().addLast(connection);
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
