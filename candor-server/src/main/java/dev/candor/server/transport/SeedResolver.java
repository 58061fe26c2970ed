package dev.candor.server.transport;

import dev.candor.core.node.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Periodically lists the addresses of the seeds that name several edges. */
public final class SeedResolver implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  /** Passes each result to {@code listener}, on a thread of its own. */
  public SeedResolver(List<Address> seeds, Consumer<List<Address>> listener) {
    thread = Thread.startVirtualThread(() -> resolveSeeds(seeds, listener));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void resolveSeeds(List<Address> seeds, Consumer<List<Address>> listener) {
    try {
      for (List<Address> previous = List.of(); ; Thread.sleep(INTERVAL)) {
        List<Address> addresses =
            seeds.stream()
                .flatMap(seed -> expandSeed(seed, Resolver.lookUpAddresses(seed)).stream())
                .toList();
        if (!addresses.equals(previous)) {
          listener.accept(addresses);
          previous = addresses;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Uses only the first address family, because one host can have an address of each. */
  static List<Address> expandSeed(Address seed, List<InetAddress> ipAddresses) {
    List<Address> addresses =
        ipAddresses.stream()
            .filter(ipAddress -> ipAddress.getClass() == ipAddresses.getFirst().getClass())
            .map(ipAddress -> new Address(NetUtil.toAddressString(ipAddress), seed.port()))
            .toList();
    return addresses.size() > 1 ? addresses : List.of();
  }
}
