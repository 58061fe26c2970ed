package dev.candor.server.transport;

import dev.candor.core.node.Address;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The IP addresses of one link's host. Lookups run off the mesh thread, with the system's resolver
 * and {@link HostAddresses} as their cache.
 *
 * <p>A failed dial moves on to the host's next address. They are sorted, so that edges whose seed
 * is a name with many addresses meet at one of them, in whatever order DNS lists them.
 */
final class Resolver {
  private static final Comparator<byte[]> ADDRESS_ORDER =
      Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned);

  private final Address address;
  private final EventLoop loop;
  private final boolean isLiteral;
  private List<InetAddress> ipAddresses;
  private int selectedIndex;

  Resolver(Address address, EventLoop loop) {
    this.address = address;
    this.loop = loop;
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    isLiteral = literal != null;
    ipAddresses = literal == null ? List.of() : List.of(literal);
  }

  /** Calls one of the two callbacks on the mesh thread; at once if the host is an IP address. */
  void resolveHost(Runnable onSuccess, Consumer<String> onFailure) {
    if (isLiteral) {
      onSuccess.run();
      return;
    }
    var _ =
        CompletableFuture.supplyAsync(() -> lookUpAddresses(address), Thread::startVirtualThread)
            .thenAcceptAsync(
                result -> {
                  if (result.isEmpty()) {
                    onFailure.accept("cannot resolve host " + address.host());
                  } else {
                    ipAddresses = result;
                    onSuccess.run();
                  }
                },
                loop);
  }

  /**
   * Returns {@code preferred} if the last successful lookup has it, or else the selected address.
   */
  InetSocketAddress getDestination(@Nullable InetAddress preferred) {
    return new InetSocketAddress(
        preferred != null && hasAddress(preferred)
            ? preferred
            : ipAddresses.get(Math.floorMod(selectedIndex, ipAddresses.size())),
        address.port());
  }

  boolean hasAddress(InetAddress ipAddress) {
    return ipAddresses.contains(ipAddress);
  }

  boolean isResolved() {
    return !ipAddresses.isEmpty();
  }

  boolean hasAlternatives() {
    return ipAddresses.size() > 1;
  }

  /** Returns whether an address other than the selected one has never been dialed. */
  boolean hasUntriedAddress() {
    return selectedIndex < ipAddresses.size() - 1;
  }

  void selectNextAddress() {
    selectedIndex++;
  }

  /** Blocks, and returns no address if no lookup has succeeded yet. */
  static List<InetAddress> lookUpAddresses(Address address) {
    try {
      return HostAddresses.getShared(address.host()).resolve().join().stream()
          .sorted(Comparator.comparing(InetAddress::getAddress, ADDRESS_ORDER))
          .toList();
    } catch (CompletionException _) {
      return List.of();
    }
  }
}
