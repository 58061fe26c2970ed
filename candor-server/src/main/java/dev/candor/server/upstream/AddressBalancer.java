package dev.candor.server.upstream;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spreads an upstream's requests over its addresses in turn. An address whose last connection
 * attempt failed is tried last, until a probe connects to it. Thread-safe.
 */
final class AddressBalancer {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AtomicInteger requestCount = new AtomicInteger();

  /** The time of the last failure or probe of each failed address. */
  private final Map<InetAddress, Long> failedAddresses = new ConcurrentHashMap<>();

  /**
   * Returns {@code addresses} in the order in which the next request tries them. Only those of the
   * first working address's family take turns, since IPv4 and IPv6 lead to the same servers.
   */
  List<InetAddress> orderAddresses(List<InetAddress> addresses) {
    if (addresses.size() == 1) {
      return addresses;
    }
    List<InetAddress> ordered = new ArrayList<>(addresses.size());
    List<InetAddress> fallbacks = new ArrayList<>();
    List<InetAddress> failed = new ArrayList<>();
    for (InetAddress address : addresses) {
      if (failedAddresses.containsKey(address)) {
        failed.add(address);
      } else if (ordered.isEmpty() || ordered.getFirst().getClass() == address.getClass()) {
        ordered.add(address);
      } else {
        fallbacks.add(address);
      }
    }
    Collections.rotate(ordered, requestCount.getAndIncrement());
    ordered.addAll(fallbacks);
    ordered.addAll(failed);
    return ordered;
  }

  /**
   * Returns the failed addresses that the caller must probe, and forgets those that DNS dropped.
   */
  List<InetAddress> claimProbes(List<InetAddress> addresses, long nowNanos) {
    if (failedAddresses.isEmpty()) {
      return List.of();
    }
    failedAddresses.keySet().retainAll(addresses);
    List<InetAddress> due = new ArrayList<>();
    failedAddresses.forEach(
        (address, attemptNanos) -> {
          if (nowNanos - attemptNanos >= PROBE_INTERVAL_NANOS
              && failedAddresses.replace(address, attemptNanos, nowNanos)) {
            due.add(address);
          }
        });
    return due;
  }

  void recordAttempt(InetAddress address, boolean isConnected, long nowNanos) {
    if (isConnected) {
      failedAddresses.remove(address);
    } else {
      failedAddresses.put(address, nowNanos);
    }
  }
}
