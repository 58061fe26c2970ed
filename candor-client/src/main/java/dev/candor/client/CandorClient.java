package dev.candor.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Connections to a Candor cluster. Create one for the process and open a {@link Session} for each
 * user or job. Thread-safe.
 */
public final class CandorClient implements AutoCloseable {
  private final HttpClient http;
  private final RequestExecutor executor;
  private final @Nullable NodeSelector edges;
  private final List<URI> origins;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final Map<Integer, NodeSelector> originsByShard = new ConcurrentHashMap<>();

  /** One more than the highest shard seen. A wrong estimate only costs a redirect. */
  private final AtomicInteger estimatedShardCount = new AtomicInteger(1);

  private volatile boolean isClosed;

  private CandorClient(Builder builder) {
    HttpClient.Builder httpBuilder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(builder.attemptTimeout);
    if (builder.sslContext != null) {
      httpBuilder.sslContext(builder.sslContext);
    }
    http = httpBuilder.build();
    executor =
        new RequestExecutor(
            http,
            builder.timeout,
            builder.attemptTimeout,
            builder.tokenSupplier,
            /* isDirect= */ false);
    edges = builder.edges.isEmpty() ? null : new NodeSelector(builder.edges);
    origins = builder.origins;
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Opens a session with no past. Sessions hold no resources. */
  public Session openSession() {
    return openSession(VersionVector.EMPTY);
  }

  /** Opens a session that continues after {@code after}, such as an incoming Candor-After. */
  public Session openSession(VersionVector after) {
    return new Session(this, after);
  }

  /** Ends all watches, waits for requests in flight and closes all connections. */
  @Override
  public void close() {
    isClosed = true;
    watches.forEach(Watch::close);
    http.close();
  }

  HttpResponse<byte[]> sendToEdge(Request request) {
    return executor.execute(request, getEdges());
  }

  Watch startWatch(
      Supplier<Request> request,
      Predicate<Snapshot> isSkipped,
      Consumer<Snapshot> snapshotListener,
      Watch.Listener listener,
      Runnable endListener) {
    Iterator<URI> nodes = getEdges().iterateFromPreferredNode();
    Watch watch =
        new Watch(
            () -> {
              URI node = nodes.next();
              return () -> executor.openStream(request.get(), node, isSkipped);
            },
            snapshotListener,
            listener,
            ended -> {
              watches.remove(ended);
              endListener.run();
            });
    watches.add(watch);
    if (isClosed) {
      watches.remove(watch);
      throw new IllegalStateException("a watch needs an open client; this one is closed");
    }
    watch.start();
    return watch;
  }

  private NodeSelector getEdges() {
    if (edges == null) {
      throw new IllegalStateException("a read needs at least one edge URL; none is configured");
    }
    return edges;
  }

  HttpResponse<byte[]> sendWrite(Request request, String routingKey, WriteFence fence) {
    int shard = Keys.getShard(routingKey, estimatedShardCount.get());
    return executor.executeWrite(request, routingKey, getOrigins(shard), fence);
  }

  HttpResponse<byte[]> sendToShard(Request request, int shard) {
    return executor.execute(request, getOrigins(shard));
  }

  private NodeSelector getOrigins(int shard) {
    if (origins.isEmpty()) {
      throw new IllegalStateException("a write needs at least one origin URL; none is configured");
    }
    return originsByShard.computeIfAbsent(shard, _ -> new NodeSelector(origins));
  }

  void recordShards(VersionVector versions) {
    if (!versions.isEmpty()) {
      estimatedShardCount.accumulateAndGet(versions.versions().getLast().shard() + 1, Math::max);
    }
  }

  /** The settings of a client. */
  public static final class Builder {
    private List<URI> edges = List.of();
    private List<URI> origins = List.of();
    private Duration timeout = Duration.ofSeconds(10);
    private Duration attemptTimeout = Duration.ofMillis(2_500);
    private Supplier<String> tokenSupplier = () -> "";
    private @Nullable SSLContext sslContext;

    private Builder() {}

    /** Sets the edges that serve reads, in order of preference. */
    public Builder edges(List<URI> urls) {
      edges = urls.stream().map(NodeSelector::toNodeUrl).distinct().toList();
      return this;
    }

    /** Sets origins that take writes. Any subset works, since origins redirect to the leader. */
    public Builder origins(List<URI> urls) {
      origins = urls.stream().map(NodeSelector::toNodeUrl).distinct().toList();
      return this;
    }

    /** Sets the limit for one call, with all its retries. The default is 10 s. */
    public Builder timeout(Duration value) {
      timeout = requirePositive("timeout", value);
      return this;
    }

    /** Sets the wait for one node before trying the next. The default is 2.5 s. */
    public Builder attemptTimeout(Duration value) {
      attemptTimeout = requirePositive("attemptTimeout", value);
      return this;
    }

    /** Sets the bearer token of every request. */
    public Builder bearerToken(String token) {
      return bearerTokenSupplier(() -> token);
    }

    /** Sets a source of tokens that expire. It is called before each attempt. */
    public Builder bearerTokenSupplier(Supplier<String> supplier) {
      tokenSupplier = () -> supplier.get().strip();
      return this;
    }

    /** Sets the trusted authorities and client certificate for HTTPS. The default is the JVM's. */
    public Builder sslContext(SSLContext context) {
      sslContext = context;
      return this;
    }

    public CandorClient build() {
      if (edges.isEmpty() && origins.isEmpty()) {
        throw new IllegalStateException("a client needs at least one URL in edges or origins");
      }
      return new CandorClient(this);
    }

    private static Duration requirePositive(String name, Duration value) {
      if (!value.isPositive()) {
        throw new IllegalArgumentException(name + " must be positive, but is " + value);
      }
      return value;
    }
  }
}
