package dev.candor.server.upstream;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The current IP addresses of an upstream's host. A request uses a lookup that began less than
 * {@code MAX_AGE_NANOS} before it, and waits for one if there is none, so a page is not rendered by
 * a deployment that the name has left. While lookups fail or hang, the last addresses stay in use.
 * Thread-safe.
 */
final class HostAddresses {
  /** A blocking name lookup. */
  @FunctionalInterface
  interface Resolver {
    InetAddress[] resolveAll(String host) throws UnknownHostException;
  }

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Steady traffic starts the next lookup at this age, and so never waits for one. */
  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS / 2;

  /** A system lookup would pin a virtual thread's carrier, and delay those of other hosts. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("upstream-dns").factory());

  /** The JDK answers a second concurrent lookup of a host with its expired addresses. */
  private static final LoadingCache<String, HostAddresses> INSTANCES =
      Caffeine.newBuilder()
          .weakValues()
          .build(host -> new HostAddresses(host, InetAddress::getAllByName, System::nanoTime));

  private record Lookup(long startNanos, CompletableFuture<List<InetAddress>> result) {}

  private final String host;
  private final Resolver resolver;
  private final LongSupplier nanoClock;
  private volatile @Nullable Lookup lastSuccess;
  private @Nullable Lookup latest;
  private volatile boolean isResolving;

  HostAddresses(String host, Resolver resolver, LongSupplier nanoClock) {
    this.host = host;
    this.resolver = resolver;
    this.nanoClock = nanoClock;
  }

  static HostAddresses getShared(String host) {
    return INSTANCES.get(host);
  }

  /** Returns at least one address, or fails if no lookup has succeeded yet. Never blocks. */
  CompletableFuture<List<InetAddress>> resolve() {
    long nowNanos = nanoClock.getAsLong();
    Lookup known = lastSuccess;
    if (known != null && nowNanos - known.startNanos < REFRESH_AGE_NANOS) {
      return known.result;
    }
    Lookup refresh = refreshIfDue(nowNanos);
    return known != null && nowNanos - known.startNanos < MAX_AGE_NANOS
        ? known.result
        : refresh.result;
  }

  private synchronized Lookup refreshIfDue(long nowNanos) {
    if (latest != null && (isResolving || nowNanos - latest.startNanos < REFRESH_AGE_NANOS)) {
      return latest;
    }
    Lookup known = lastSuccess;
    Lookup lookup = new Lookup(nowNanos, new CompletableFuture<>());
    if (known != null) {
      var _ =
          lookup.result.completeOnTimeout(known.result.join(), MAX_AGE_NANOS, TimeUnit.NANOSECONDS);
    }
    latest = lookup;
    isResolving = true;
    LOOKUP_THREADS.execute(() -> runLookup(lookup, known));
    return lookup;
  }

  private void runLookup(Lookup lookup, @Nullable Lookup known) {
    try {
      List<InetAddress> addresses = List.of(resolver.resolveAll(host));
      Lookup success = new Lookup(lookup.startNanos, CompletableFuture.completedFuture(addresses));
      lastSuccess = success;
      isResolving = false;
      lookup.result.complete(addresses);
    } catch (UnknownHostException | RuntimeException e) {
      isResolving = false;
      if (known == null) {
        lookup.result.completeExceptionally(e);
      } else {
        lookup.result.complete(known.result.join());
      }
    }
  }
}
