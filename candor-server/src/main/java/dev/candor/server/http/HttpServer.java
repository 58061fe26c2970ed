package dev.candor.server.http;

import dev.candor.server.transport.EventLoops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** One listening HTTP port. Edges, origins and admin ports differ only in their handlers. */
public final class HttpServer implements AutoCloseable {
  /** Connections above the limit that may wait for their 503; further ones are closed at once. */
  private static final int MAX_REFUSED_CONNECTIONS = 128;

  /** How long a draining server lets busy clients learn of the drain from a response. */
  private static final Duration DRAIN_NOTICE = Duration.ofMillis(250);

  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(20);

  private final ChannelGroup connections =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final ChannelGroup refusedConnections =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private final ConnectionLimiter limiter;
  private final Pipelines servingPipelines;
  private final Pipelines refusingPipelines;
  private final Channel listener;

  private HttpServer(
      EventLoopGroup loops,
      InetSocketAddress address,
      HttpOptions options,
      PortBudgets budgets,
      HttpHandler handler) {
    limiter = budgets.connections();
    servingPipelines = new Pipelines(new ServerState(options, budgets), handler);
    Problem refusal =
        Problem.createRefusal(
            "too_many_connections",
            "the limit of " + limiter.getMaxCount() + " connections is reached");
    // The first problem loads Jackson, which would otherwise stall an event loop under load.
    refusal.toResponse().release();
    refusingPipelines =
        new Pipelines(new ServerState(options, budgets), exchange -> exchange.respond(refusal));
    refusingPipelines.server().startDraining();
    ServerBootstrap bootstrap =
        new ServerBootstrap().group(loops).channel(EventLoops.getServerChannelClass());
    LongSupplier arrivalClock = handler.getArrivalClock();
    if (arrivalClock != null) {
      ArrivalTracker.install(bootstrap, arrivalClock);
    }
    ChannelFuture bound =
        bootstrap
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admitConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          new IOException(bound.cause()));
    }
    listener = bound.channel();
    long tickNanos = ConnectionLimiter.TICK_INTERVAL.toNanos();
    Future<?> ticks =
        listener
            .eventLoop()
            .scheduleWithFixedDelay(
                limiter::advanceTick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
    var _ = listener.closeFuture().addListener(_ -> ticks.cancel(false));
  }

  /**
   * Binds {@code address} and serves it on {@code loops}, which the caller still owns.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static HttpServer start(
      EventLoopGroup loops, InetSocketAddress address, HttpOptions options, HttpHandler handler) {
    return start(loops, address, options, PortBudgets.create(options), handler);
  }

  /**
   * Like the other {@code start}, with {@code budgets} in place of the sizes in {@code options}.
   */
  public static HttpServer start(
      EventLoopGroup loops,
      InetSocketAddress address,
      HttpOptions options,
      PortBudgets budgets,
      HttpHandler handler) {
    return new HttpServer(loops, address, options, budgets, handler);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /**
   * Answers pipelined requests, stops accepting, lets requests in progress finish, and closes, all
   * within {@code timeout} and the time that {@code waitForRequests} blocks.
   *
   * @param waitForRequests runs once no connection takes a further request
   */
  public void drain(Duration timeout, Runnable waitForRequests) {
    long startNanos = System.nanoTime();
    awaitPipelinedRequests(startNanos + timeout.toNanos() / 2);
    long remainingMillis = timeout.minusNanos(System.nanoTime() - startNanos).toMillis();
    servingPipelines.server().startDraining();
    closeListener();
    long noticeMillis = Math.min(DRAIN_NOTICE.toMillis(), remainingMillis);
    connections.newCloseFuture().awaitUninterruptibly(noticeMillis);
    connections.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.Event.DRAIN));
    waitForRequests.run();
    connections.newCloseFuture().awaitUninterruptibly(remainingMillis - noticeMillis);
    close();
  }

  /** Closes the port and every connection, abandoning requests in progress. */
  @Override
  public void close() {
    closeListener();
    for (ChannelGroup group : List.of(connections, refusedConnections)) {
      group.forEach(HttpServer::abortConnection);
      var _ = group.close().awaitUninterruptibly();
    }
  }

  /** Closing from the first handler bypasses the graceful shutdown of TLS and HTTP/2. */
  static void abortConnection(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }

  /**
   * Serves on while any request is queued behind another, because {@code Connection: close} would
   * discard it. The second poll covers a socket whose reading has only just resumed.
   */
  private void awaitPipelinedRequests(long deadlineNanos) {
    int emptyPollCount = 0;
    while (emptyPollCount < 2 && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(BACKLOG_POLL_INTERVAL.toNanos());
      boolean hasBacklog = connections.stream().anyMatch(channel -> !channel.config().isAutoRead());
      emptyPollCount = hasBacklog ? 0 : emptyPollCount + 1;
    }
  }

  private void closeListener() {
    if (listener.isOpen()) {
      var _ = listener.close().awaitUninterruptibly();
    }
  }

  private void admitConnection(Channel channel) {
    if (limiter.tryAdmit(channel)) {
      servingPipelines.configure(channel);
      connections.add(channel);
    } else if (refusedConnections.size() < MAX_REFUSED_CONNECTIONS) {
      refusingPipelines.configure(channel);
      refusedConnections.add(channel);
    } else {
      var _ = channel.close();
    }
  }
}
