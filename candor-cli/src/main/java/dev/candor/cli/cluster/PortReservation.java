package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.server.config.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive loopback ports that stay free for a cluster, even while a node is down.
 *
 * <p>They lie below the default ephemeral ranges of Linux, macOS and Windows, so no outgoing
 * connection takes one. On a Linux host with a wider range, the ports inside it stay bound.
 * Launchers exclude each other by holding the UDP port that has the number of each node's HTTP
 * port, which the kernel releases however the launcher ends.
 */
public final class PortReservation implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final int MAX_NODE_COUNT = 4_000;
  private static final int MIN_PORT = 10_000;
  private static final int SLOT_COUNT = (32_768 - MIN_PORT) / Ports.PORTS_PER_NODE;
  private static final int MAX_ATTEMPTS = 200;

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final int firstPort;
  private final List<Closeable> locks = new ArrayList<>();

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  public static PortReservation reserve(int nodeCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int slot = ThreadLocalRandom.current().nextInt(SLOT_COUNT - nodeCount);
      PortReservation reservation = tryReserve(MIN_PORT + slot * Ports.PORTS_PER_NODE, nodeCount);
      if (reservation != null) {
        return reservation;
      }
    }
    throw new CommandException(
        "found no " + nodeCount * Ports.PORTS_PER_NODE + " consecutive free ports on " + HOST);
  }

  /** Returns null if any of the ports is in use. */
  public static @Nullable PortReservation tryReserve(int firstPort, int nodeCount)
      throws IOException {
    PortReservation reservation = new PortReservation(firstPort);
    int firstEphemeralPort = readFirstEphemeralPort();
    try {
      for (int node = 0; node < nodeCount; node++) {
        reservation.lockPorts(reservation.getMeshPort(node), firstEphemeralPort);
      }
      return reservation;
    } catch (BindException _) {
      reservation.close();
      return null;
    }
  }

  public int getMeshPort(int nodeIndex) {
    return firstPort + nodeIndex * Ports.PORTS_PER_NODE;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(locks);
  }

  private static int readFirstEphemeralPort() throws IOException {
    return Files.exists(EPHEMERAL_RANGE_FILE)
        ? Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2)[0])
        : Integer.MAX_VALUE;
  }

  private void lockPorts(int meshPort, int firstEphemeralPort) throws IOException {
    InetAddress host = InetAddress.ofLiteral(HOST);
    locks.add(new DatagramSocket(meshPort + Ports.HTTP_OFFSET, host));
    new DatagramSocket(meshPort, host).close();
    for (int offset = 0; offset < Ports.PORTS_PER_NODE; offset++) {
      new ServerSocket(meshPort + offset, 1, host).close();
      if (meshPort + offset >= firstEphemeralPort) {
        // On Linux, a node can listen beside a bound socket if both have SO_REUSEADDR.
        Socket socket = new Socket();
        locks.add(socket);
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(host, meshPort + offset));
      }
    }
  }
}
