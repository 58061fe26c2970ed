package dev.candor.bench.http;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.clock.Scheduler;
import dev.candor.bench.cluster.Cluster;
import dev.candor.server.transport.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client thread with its timers and connection pools. */
public final class ClientLoop implements Scheduler, Executor, AutoCloseable {
  /** A request fails if its response takes longer than this. */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLoop.class);

  private static final int MAX_SPARE_CONNECTS = 4;

  private final RunClock clock;
  private final Credentials credentials;
  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final Queue<ConnectionPool> pools = new ConcurrentLinkedQueue<>();
  private final Map<URI, Endpoint> sharedEndpoints = new ConcurrentHashMap<>();
  private final Set<Class<?>> reportedErrors = new HashSet<>();
  private final Set<Integer> reportedStatuses = new HashSet<>();
  private final Queue<Runnable> spareConnects = new ArrayDeque<>();
  private int spareConnectCount;
  private @Nullable SslContext sslContext;

  public ClientLoop(String name, RunClock clock, Credentials credentials) {
    this.clock = clock;
    this.credentials = credentials;
    group = EventLoops.createGroup(name, 1);
    eventLoop = group.next();
    var _ =
        eventLoop.scheduleAtFixedRate(
            () -> pools.forEach(pool -> pool.closeTimedOutConnections(clock.getNanos())),
            1,
            1,
            TimeUnit.SECONDS);
  }

  /** Creates a pool of at most {@code maxConnections} connections, opened on demand. */
  public ConnectionPool createEndpoint(URI url, int maxConnections) {
    ConnectionPool pool = new ConnectionPool(this, url, maxConnections, credentials.token());
    pools.add(pool);
    return pool;
  }

  /** Creates a pool whose requests wait in the client while all its connections are busy. */
  public ConnectionPool createUnpipelinedEndpoint(URI url, int maxConnections) {
    ConnectionPool pool = createEndpoint(url, maxConnections);
    pool.disablePipelining();
    return pool;
  }

  /** Creates one endpoint for each shard, which follows that shard's leader. */
  public List<Endpoint> createShardEndpoints(Cluster cluster, int maxConnections) {
    return IntStream.range(0, cluster.getShardCount())
        .mapToObj(shard -> createShardEndpoint(cluster.getReplicaUrls(shard), maxConnections))
        .toList();
  }

  /** Creates an endpoint that follows the leader among {@code replicaUrls}. */
  public Endpoint createShardEndpoint(List<URI> replicaUrls, int maxConnections) {
    List<Endpoint> replicas =
        replicaUrls.stream().<Endpoint>map(url -> createEndpoint(url, maxConnections)).toList();
    return replicas.size() == 1
        ? replicas.getFirst()
        : new ShardEndpoint(replicaUrls, replicas, this);
  }

  /** Sends one GET request from any thread. */
  public CompletableFuture<Response> sendGet(URI url, String target) {
    return sendRequest(
        sharedEndpoints.computeIfAbsent(url, _ -> createEndpoint(url, 64)), "GET", target, null);
  }

  /** Sends one request from any thread to an {@code endpoint} that this loop created. */
  public CompletableFuture<Response> sendRequest(
      Endpoint endpoint, String method, String target, byte @Nullable [] body) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    execute(
        () ->
            endpoint.submit(
                new Exchange(method, target, null, body) {
                  @Override
                  protected void onResponse(Response response, long nowNanos) {
                    result.complete(response);
                  }
                }));
    return result;
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public void scheduleAt(long timeNanos, Runnable task) {
    if (!isClosing()) {
      var _ = eventLoop.schedule(task, timeNanos - getNanos(), TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public void close() {
    EventLoops.shutDown(group);
  }

  /** Blocks until every submitted request has been answered or has timed out. */
  public void awaitResponses() throws InterruptedException {
    var _ = awaitResponses(Long.MAX_VALUE);
  }

  /** Returns false if a request is still pending at {@code deadlineNanos}. */
  public boolean awaitResponses(long deadlineNanos) throws InterruptedException {
    return awaitPools(ConnectionPool::isIdle, deadlineNanos);
  }

  /** Blocks until no request waits for a connection. */
  public void awaitRequestsSent() throws InterruptedException {
    var _ = awaitPools(pool -> !pool.hasUnsentRequests(), Long.MAX_VALUE);
  }

  private boolean awaitPools(Predicate<ConnectionPool> condition, long deadlineNanos)
      throws InterruptedException {
    while (!CompletableFuture.supplyAsync(() -> pools.stream().allMatch(condition), this).join()) {
      if (getNanos() > deadlineNanos) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }

  /** Logs the first unexpected response with each status code. */
  public void reportFailure(String nodeName, Response response) {
    if (reportedStatuses.add(response.status())) {
      LOGGER.warn("A request to {} failed: {}", nodeName, response.describeStatus());
    }
  }

  RunClock getClock() {
    return clock;
  }

  boolean isClosing() {
    return eventLoop.isShuttingDown();
  }

  /** Logs the first error of each class; refused and reset connections are normal under faults. */
  void reportError(URI url, Throwable cause) {
    if (reportedErrors.add(cause.getClass())) {
      LOGGER.warn("A request to {} failed: {}", url, cause.toString());
    }
  }

  /**
   * Runs {@code connect} once few others are in progress, each of which ends with {@link
   * #onSpareConnectFinished}. Hundreds of handshakes at once would stall the edges of a densely
   * packed machine.
   */
  void queueSpareConnect(Runnable connect) {
    if (spareConnectCount < MAX_SPARE_CONNECTS) {
      spareConnectCount++;
      connect.run();
    } else {
      spareConnects.add(connect);
    }
  }

  void onSpareConnectFinished() {
    Runnable next = spareConnects.poll();
    if (next == null || isClosing()) {
      spareConnectCount--;
    } else {
      execute(next);
    }
  }

  void connect(URI url, Consumer<Channel> onConnected, Consumer<Throwable> onFailed) {
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(EventLoops.getSocketChannelClass())
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NANOS))
            .handler(new HandshakeErrorHandler())
            .connect(url.getHost(), url.getPort());
    var _ =
        connection.addListener(
            _ -> {
              if (!connection.isSuccess()) {
                execute(() -> onFailed.accept(connection.cause()));
              } else if (url.getScheme().equals("https")) {
                startTls(connection.channel(), url, onConnected, onFailed);
              } else {
                onConnected.accept(connection.channel());
              }
            });
  }

  /** Passes errors on once a connection follows it; until then the handshake's future has them. */
  private static final class HandshakeErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (context.pipeline().get(Connection.class) != null) {
        context.fireExceptionCaught(cause);
      }
    }
  }

  private void startTls(
      Channel channel, URI url, Consumer<Channel> onConnected, Consumer<Throwable> onFailed) {
    if (sslContext == null) {
      sslContext = credentials.createSslContext();
    }
    SslHandler handler = sslContext.newHandler(channel.alloc(), url.getHost(), url.getPort());
    channel.pipeline().addFirst(handler);
    var _ =
        handler
            .handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.isSuccess()) {
                    onConnected.accept(channel);
                  } else {
                    onFailed.accept(handshake.cause());
                  }
                });
  }
}
