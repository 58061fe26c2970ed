package dev.candor.server.upstream;

import dev.candor.core.node.Address;
import dev.candor.server.transport.HostAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop's connections to one application server. It is confined to that loop. */
final class ConnectionPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A load balancer behind one address selects a server only for a new connection. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Endpoint(InetAddress address, long connectNanos) {}

  private static final AttributeKey<Endpoint> ENDPOINT =
      AttributeKey.valueOf(Endpoint.class, "endpoint");

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final Address server;
  private final HostAddresses hostAddresses;
  private final AddressBalancer balancer;
  private final LongSupplier nanoClock;

  /** Those of an address that DNS has dropped are never selected, and reach their idle timeout. */
  private final Map<InetAddress, LinkedHashSet<Channel>> idleChannels = new HashMap<>();

  private long lastLogNanos;

  ConnectionPool(
      EventLoop loop,
      Bootstrap bootstrap,
      Address server,
      HostAddresses hostAddresses,
      AddressBalancer balancer,
      LongSupplier nanoClock) {
    this.loop = loop;
    this.bootstrap = bootstrap;
    this.server = server;
    this.hostAddresses = hostAddresses;
    this.balancer = balancer;
    this.nanoClock = nanoClock;
    lastLogNanos = nanoClock.getAsLong() - LOG_INTERVAL_NANOS;
  }

  /** Passes a connection to {@code callback}, or null if every address of the server has failed. */
  void acquireChannel(Consumer<@Nullable Channel> callback) {
    CompletableFuture<List<InetAddress>> lookup = hostAddresses.resolve();
    if (lookup.isDone()) {
      onResolved(lookup, callback);
    } else {
      var _ = lookup.whenComplete((_, _) -> loop.execute(() -> onResolved(lookup, callback)));
    }
  }

  void releaseChannel(Channel channel) {
    Endpoint endpoint = channel.attr(ENDPOINT).get();
    if (nanoClock.getAsLong() - endpoint.connectNanos >= MAX_AGE_NANOS) {
      var _ = channel.close();
    } else if (channel.isActive()) {
      idleChannels.computeIfAbsent(endpoint.address, _ -> new LinkedHashSet<>()).add(channel);
    }
  }

  private void onResolved(
      CompletableFuture<List<InetAddress>> lookup, Consumer<@Nullable Channel> callback) {
    if (lookup.isCompletedExceptionally()) {
      logFailure(lookup.exceptionNow());
      callback.accept(null);
      return;
    }
    List<InetAddress> addresses = lookup.resultNow();
    for (InetAddress failed : balancer.claimProbes(addresses, nanoClock.getAsLong())) {
      connect(failed, channel -> Optional.ofNullable(channel).ifPresent(this::releaseChannel));
    }
    tryNextAddress(balancer.orderAddresses(addresses).iterator(), callback);
  }

  private void tryNextAddress(
      Iterator<InetAddress> addresses, Consumer<@Nullable Channel> callback) {
    if (!addresses.hasNext()) {
      callback.accept(null);
      return;
    }
    InetAddress address = addresses.next();
    LinkedHashSet<Channel> idle = idleChannels.get(address);
    if (idle == null) {
      connect(
          address,
          channel -> {
            if (channel == null) {
              tryNextAddress(addresses, callback);
            } else {
              callback.accept(channel);
            }
          });
    } else {
      Channel channel = idle.getLast();
      removeIdle(address, channel);
      callback.accept(channel);
    }
  }

  /** Passes a new connection to {@code callback}, or null if the attempt fails. */
  private void connect(InetAddress address, Consumer<@Nullable Channel> callback) {
    ChannelFuture connected = bootstrap.connect(address, server.port());
    var _ =
        connected.addListener(
            _ -> {
              long nowNanos = nanoClock.getAsLong();
              balancer.recordAttempt(address, connected.isSuccess(), nowNanos);
              if (connected.isSuccess()) {
                Channel channel = connected.channel();
                channel.attr(ENDPOINT).set(new Endpoint(address, nowNanos));
                var _ = channel.closeFuture().addListener(_ -> removeIdle(address, channel));
                callback.accept(channel);
              } else {
                logFailure(connected.cause());
                callback.accept(null);
              }
            });
  }

  private void removeIdle(InetAddress address, Channel channel) {
    idleChannels.computeIfPresent(
        address, (_, idle) -> idle.remove(channel) && idle.isEmpty() ? null : idle);
  }

  private void logFailure(Throwable cause) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastLogNanos >= LOG_INTERVAL_NANOS) {
      lastLogNanos = nowNanos;
      LOGGER.warn("Cannot connect to the application server {}: {}", server, cause.getMessage());
    }
  }
}
