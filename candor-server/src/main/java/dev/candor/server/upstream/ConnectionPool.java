package dev.candor.server.upstream;

import dev.candor.core.node.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop's connections to one application server. It is confined to that loop. */
final class ConnectionPool {
  /** A blocking name lookup. */
  @FunctionalInterface
  interface Resolver {
    InetAddress[] resolveAll(String host) throws UnknownHostException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final Address server;
  private final Resolver resolver;
  private final LinkedHashSet<Channel> idleChannels = new LinkedHashSet<>();
  private @Nullable InetAddress lastConnectedAddress;
  private long lastLogNanos = System.nanoTime() - LOG_INTERVAL_NANOS;

  ConnectionPool(EventLoop loop, Bootstrap bootstrap, Address server, Resolver resolver) {
    this.loop = loop;
    this.bootstrap = bootstrap;
    this.server = server;
    this.resolver = resolver;
  }

  /** Passes a connection to {@code callback}, or null if every address of the server has failed. */
  void acquireChannel(Consumer<@Nullable Channel> callback) {
    if (idleChannels.isEmpty()) {
      // Slow DNS must not delay the hits on this loop.
      Thread.startVirtualThread(() -> resolveAndConnect(callback));
    } else {
      callback.accept(idleChannels.removeLast());
    }
  }

  void releaseChannel(Channel channel) {
    if (channel.isActive()) {
      idleChannels.add(channel);
    }
  }

  private void resolveAndConnect(Consumer<@Nullable Channel> callback) {
    try {
      Deque<InetAddress> addresses = new ArrayDeque<>(List.of(resolver.resolveAll(server.host())));
      loop.execute(() -> connectNext(addresses, callback));
    } catch (UnknownHostException e) {
      loop.execute(
          () -> {
            logFailure(e);
            callback.accept(null);
          });
    }
  }

  private void connectNext(Deque<InetAddress> addresses, Consumer<@Nullable Channel> callback) {
    InetAddress address =
        lastConnectedAddress != null && addresses.remove(lastConnectedAddress)
            ? lastConnectedAddress
            : addresses.removeFirst();
    ChannelFuture connected = bootstrap.connect(address, server.port());
    var _ =
        connected.addListener(
            _ -> {
              if (connected.isSuccess()) {
                Channel channel = connected.channel();
                lastConnectedAddress = address;
                var _ = channel.closeFuture().addListener(_ -> idleChannels.remove(channel));
                callback.accept(channel);
                return;
              }
              logFailure(connected.cause());
              if (addresses.isEmpty()) {
                callback.accept(null);
              } else {
                connectNext(addresses, callback);
              }
            });
  }

  private void logFailure(Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastLogNanos >= LOG_INTERVAL_NANOS) {
      lastLogNanos = nowNanos;
      LOGGER.warn("Cannot connect to the application server {}: {}", server, cause.getMessage());
    }
  }
}
