package dev.candor.server.upstream;

import dev.candor.core.node.Address;
import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.HostAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One application server: its HTTP/1.1 connections, pooled per event loop, and its request limit.
 */
public final class UpstreamServer {
  private static final int MAX_WAITING_COUNT = 4_096;
  private static final CompletableFuture<Boolean> UNCONFIRMED =
      CompletableFuture.completedFuture(false);

  private final URI url;
  private final String pathPrefix;
  private final Address address;
  private final HostAddresses hostAddresses;
  private final AddressBalancer balancer = new AddressBalancer();
  private final LongSupplier nanoClock;
  private final PagesConfig config;
  private final @Nullable SslContext tls;
  private final RequestLimiter limiter;
  private final Map<EventLoop, ConnectionPool> pools = new ConcurrentHashMap<>();

  /** Takes the client port's connection limit as {@code maxConnections}. */
  public UpstreamServer(URI url, PagesConfig config, int maxConnections) {
    this(
        url,
        config,
        maxConnections,
        HostAddresses.getShared(Ports.getAddress(url).host()),
        System::nanoTime,
        SslContextBuilder.forClient());
  }

  UpstreamServer(
      URI url,
      PagesConfig config,
      int maxConnections,
      HostAddresses hostAddresses,
      LongSupplier nanoClock,
      SslContextBuilder tlsBuilder) {
    this.url = url;
    this.hostAddresses = hostAddresses;
    this.nanoClock = nanoClock;
    this.config = config;
    pathPrefix = url.getRawPath().replaceFirst("/$", "");
    tls = url.getScheme().equals("https") ? createTlsContext(tlsBuilder) : null;
    address = Ports.getAddress(url);
    // A waiting request keeps its client's connection, and a quarter of those must stay for hits.
    int waitingCount = Math.max(maxConnections / 4, maxConnections / 4 * 3 - config.maxRequests());
    limiter =
        new RequestLimiter(
            config.maxRequests(), Math.clamp(waitingCount, 1, MAX_WAITING_COUNT), nanoClock);
  }

  /** Returns whether a request waits for a permit, or has had to within the last second. */
  public boolean isContended() {
    return limiter.isContended();
  }

  /** Starts a request on {@code loop}, which must be the calling thread. */
  public UpstreamCall send(
      HttpRequest request,
      Duration responseTimeout,
      EventLoop loop,
      UpstreamCall.Listener listener) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    request.setUri(pathPrefix + request.uri());
    if (!request.headers().contains(HttpHeaderNames.HOST)) {
      request.headers().set(HttpHeaderNames.HOST, url.getRawAuthority());
    }
    var call =
        new UpstreamCall(
            request,
            loop,
            pools.computeIfAbsent(loop, this::createPool),
            responseTimeout,
            config.bodyTimeout(),
            listener,
            listener.needsCurrentAddress() ? hostAddresses.requestLookup() : UNCONFIRMED);
    loop.execute(() -> call.start(limiter, path));
    return call;
  }

  private ConnectionPool createPool(EventLoop loop) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EventLoops.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) config.connectTimeout().toMillis())
            // A server that refuses an upload closes first, and its response must still be read.
            .option(ChannelOption.AUTO_CLOSE, false)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
                    }
                    UpstreamConnection.install(channel);
                  }
                });
    return new ConnectionPool(loop, bootstrap, address, hostAddresses, balancer, nanoClock);
  }

  private static SslContext createTlsContext(SslContextBuilder builder) {
    try {
      return builder.endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
