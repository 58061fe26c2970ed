package dev.candor.simulator.engine;

import dev.candor.core.node.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the packets between IP addresses, and can limit their rate. Each address then has one
 * queue for both directions, like a virtual machine whose network is a single thread.
 */
public final class PacketQueues {
  /** A TLS connection's segments from its dial to its close, without its messages. */
  static final int HANDSHAKE_PACKET_COUNT = 20;

  /** A datagram that would wait longer is dropped. */
  static final long MAX_WAIT_NANOS = 500 * Scheduler.MILLISECOND;

  private final Map<String, Long> emptyNanosByAddress = new HashMap<>();
  private final Map<String, Long> packetCountsByCause = new TreeMap<>();
  private long packetNanos;

  /** Limits each address of edges to {@code packetsPerSecond}. Origins have no limit. */
  public void setRateLimit(int packetsPerSecond) {
    packetNanos = Scheduler.SECOND / packetsPerSecond;
  }

  /**
   * Returns and resets the packets that addresses of edges have sent plus those that they have
   * received, by message type.
   */
  public Map<String, Long> takePacketCounts() {
    Map<String, Long> counts = new TreeMap<>(packetCountsByCause);
    packetCountsByCause.clear();
    return counts;
  }

  long getWaitNanos(Host source, Host destination, long nowNanos) {
    return packetNanos == 0 || isSameAddress(source, destination)
        ? 0
        : Math.max(getWaitNanos(source, nowNanos), getWaitNanos(destination, nowNanos));
  }

  /** Counts the packets, and queues them unless the queues are full. */
  void addPackets(Host source, Host destination, String cause, int packetCount, long nowNanos) {
    if (isSameAddress(source, destination)) {
      return;
    }
    for (Host host : new Host[] {source, destination}) {
      if (host.getPeer().role() == Role.EDGE) {
        packetCountsByCause.merge(cause, (long) packetCount, Long::sum);
        long waitNanos = getWaitNanos(host, nowNanos);
        if (packetNanos > 0 && waitNanos <= MAX_WAIT_NANOS) {
          emptyNanosByAddress.put(
              host.getAddress().host(), nowNanos + waitNanos + packetCount * packetNanos);
        }
      }
    }
  }

  private long getWaitNanos(Host host, long nowNanos) {
    return Math.max(
        0, emptyNanosByAddress.getOrDefault(host.getAddress().host(), nowNanos) - nowNanos);
  }

  private static boolean isSameAddress(Host source, Host destination) {
    return source.getAddress().host().equals(destination.getAddress().host());
  }
}
