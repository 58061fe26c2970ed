package dev.candor.server.transport;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The current IP addresses of a host. A caller gets a lookup that began less than {@code
 * MAX_AGE_NANOS} before it, and waits for one if there is none. While lookups fail or hang, the
 * last addresses stay in use. An edge turns off the JDK's cache, which would hide the age and the
 * failure of a lookup. Thread-safe.
 */
public final class HostAddresses {
  /** A blocking name lookup. */
  @FunctionalInterface
  public interface Resolver {
    InetAddress[] resolveAll(String host) throws UnknownHostException;
  }

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Steady traffic starts the next lookup at this age, and so never waits for one. */
  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS / 2;

  /** Limits {@link #requestLookup} to 100 lookups a second, since resolvers throttle clients. */
  private static final long MIN_LOOKUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A system lookup would pin a virtual thread's carrier, and delay those of other hosts. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("dns").factory());

  private static final LoadingCache<String, HostAddresses> INSTANCES =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofDays(1))
          .build(host -> new HostAddresses(host, InetAddress::getAllByName, System::nanoTime));

  private record Lookup(long startNanos, CompletableFuture<List<InetAddress>> result) {}

  private final String host;
  private final boolean isLiteral;
  private final Resolver resolver;
  private final LongSupplier nanoClock;
  private volatile @Nullable Lookup lastSuccess;
  private @Nullable Lookup latest;
  private boolean isResolving;

  /** The result of {@link #requestLookup} that the next lookup to start completes. */
  private @Nullable CompletableFuture<Boolean> requested;

  public HostAddresses(String host, Resolver resolver, LongSupplier nanoClock) {
    this.host = host;
    this.resolver = resolver;
    this.nanoClock = nanoClock;
    isLiteral = NetUtil.createInetAddressFromIpAddressString(host) != null;
  }

  public static HostAddresses getShared(String host) {
    return INSTANCES.get(host);
  }

  /** Returns at least one address, or fails if no lookup has succeeded yet. Never blocks. */
  public CompletableFuture<List<InetAddress>> resolve() {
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

  /**
   * Completes with true once {@link #resolve} gives only lookups that began after this call, and
   * with false if such a lookup fails, or if it or the wait for its start takes {@code
   * MAX_AGE_NANOS}. Never blocks.
   */
  public CompletableFuture<Boolean> requestLookup() {
    return isLiteral ? CompletableFuture.completedFuture(true) : joinNextLookup();
  }

  private synchronized CompletableFuture<Boolean> joinNextLookup() {
    if (isResolving
        && latest != null
        && nanoClock.getAsLong() - latest.startNanos >= MAX_AGE_NANOS) {
      return CompletableFuture.completedFuture(false);
    }
    if (requested != null && !requested.isDone()) {
      return requested;
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    requested = result;
    CompletableFuture.delayedExecutor(MAX_AGE_NANOS, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> failIfUnstarted(result));
    scheduleRequestedLookup();
    return result;
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void failIfUnstarted(CompletableFuture<Boolean> result) {
    if (result == requested) {
      result.complete(false);
    }
  }

  private synchronized void scheduleRequestedLookup() {
    if (requested == null || isResolving) {
      return;
    }
    long delayNanos =
        latest == null ? 0 : latest.startNanos + MIN_LOOKUP_INTERVAL_NANOS - nanoClock.getAsLong();
    if (delayNanos <= 0) {
      startRequestedLookup();
    } else {
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::startRequestedLookup);
    }
  }

  private synchronized void startRequestedLookup() {
    if (requested != null && !isResolving) {
      startLookup(nanoClock.getAsLong());
    }
  }

  private synchronized Lookup refreshIfDue(long nowNanos) {
    return latest != null && (isResolving || nowNanos - latest.startNanos < REFRESH_AGE_NANOS)
        ? latest
        : startLookup(nowNanos);
  }

  private synchronized Lookup startLookup(long nowNanos) {
    Lookup known = lastSuccess;
    Lookup lookup = new Lookup(nowNanos, new CompletableFuture<>());
    if (known != null) {
      var _ =
          lookup.result.completeOnTimeout(known.result.join(), MAX_AGE_NANOS, TimeUnit.NANOSECONDS);
    }
    CompletableFuture<Boolean> success = requested;
    if (success != null) {
      var _ = success.completeOnTimeout(false, MAX_AGE_NANOS, TimeUnit.NANOSECONDS);
    }
    requested = null;
    latest = lookup;
    isResolving = true;
    LOOKUP_THREADS.execute(
        () -> {
          boolean isSuccessful = runLookup(lookup, known);
          if (success != null) {
            success.complete(isSuccessful);
          }
        });
    return lookup;
  }

  private boolean runLookup(Lookup lookup, @Nullable Lookup known) {
    try {
      List<InetAddress> addresses = List.of(resolver.resolveAll(host));
      lastSuccess = new Lookup(lookup.startNanos, CompletableFuture.completedFuture(addresses));
      endLookup();
      lookup.result.complete(addresses);
      return true;
    } catch (UnknownHostException | RuntimeException e) {
      endLookup();
      if (known == null) {
        lookup.result.completeExceptionally(e);
      } else {
        lookup.result.complete(known.result.join());
      }
      return false;
    }
  }

  private synchronized void endLookup() {
    isResolving = false;
    scheduleRequestedLookup();
  }
}
