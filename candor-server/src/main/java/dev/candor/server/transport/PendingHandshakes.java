package dev.candor.server.transport;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Limits the accepted connections whose peers are not admitted yet. Anyone can open those, so they
 * must use up neither the node's limit on connections nor its file descriptors.
 */
final class PendingHandshakes {
  private static final int MAX_COUNT = 2_048;

  private record Handshake(Connection connection, InetAddress source) {}

  private final List<Handshake> handshakes = new ArrayList<>();

  /** Beyond the limit, closes the oldest connection of the address that has the most. */
  void addConnection(Connection connection, InetAddress source) {
    handshakes.add(new Handshake(connection, source));
    if (handshakes.size() > MAX_COUNT) {
      removeFinished();
    }
    if (handshakes.size() > MAX_COUNT) {
      Map<InetAddress, Long> counts =
          handshakes.stream()
              .collect(Collectors.groupingBy(Handshake::source, Collectors.counting()));
      Long maxCount = Collections.max(counts.values());
      handshakes.stream()
          .filter(handshake -> maxCount.equals(counts.get(handshake.source)))
          .findFirst()
          .orElseThrow()
          .connection
          .abort(
              MeshError.LIMIT_EXCEEDED, "more than " + MAX_COUNT + " handshakes are in progress");
    }
  }

  void removeFinished() {
    handshakes.removeIf(
        handshake -> handshake.connection.getPeer() != null || handshake.connection.isClosed());
  }
}
