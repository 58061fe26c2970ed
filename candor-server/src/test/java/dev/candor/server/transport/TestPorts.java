package dev.candor.server.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports that stay free for a test, also while its node is stopped.
 *
 * <p>They lie below the ephemeral range and below the ports of local clusters. Test JVMs exclude
 * each other by holding the UDP port {@code port + PORT_COUNT} until they exit.
 */
public final class TestPorts {
  private static final int MIN_PORT = 2_000;
  private static final int PORT_COUNT = 4_000;
  private static final List<DatagramSocket> LOCKS = new ArrayList<>();

  private TestPorts() {}

  /** Returns a port that is free for TCP and UDP, and that no other call returns. */
  public static synchronized int reservePort() {
    InetAddress host = InetAddress.ofLiteral("127.0.0.1");
    int firstOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = MIN_PORT + (firstOffset + attempt) % PORT_COUNT;
      try {
        LOCKS.add(new DatagramSocket(port + PORT_COUNT, host));
        new DatagramSocket(port, host).close();
        new ServerSocket(port, 1, host).close();
        return port;
      } catch (BindException _) {
        // Another test or program has the port.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException(
        "all " + PORT_COUNT + " ports from " + MIN_PORT + " are in use");
  }
}
