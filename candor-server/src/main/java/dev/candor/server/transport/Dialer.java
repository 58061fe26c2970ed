package dev.candor.server.transport;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Opens a node's outgoing sockets. A TLS handshake takes over 1 ms of the mesh thread, so a burst
 * of dials is spread over iterations of the event loop (journal/transport-security.md).
 */
final class Dialer {
  private record Dial(Link link, Connection connection, InetSocketAddress destination) {}

  private final EventLoop loop;
  private final ArrayDeque<Dial> dueDials = new ArrayDeque<>();

  Dialer(EventLoop loop) {
    this.loop = loop;
  }

  /** Connects {@code connection} after the redial delay of {@code link}, or aborts it. */
  void dialLink(Link link, Connection connection) {
    long delayNanos =
        link.getDialDelayNanos() + (link.path == null ? 0 : link.path.getRoundTripNanos());
    Runnable resolve =
        () ->
            link.resolver.resolveHost(
                () -> enqueueDial(new Dial(link, connection, link.resolver.getDestination(null))),
                reason -> connection.abort(MeshError.UNKNOWN_HOST, reason));
    var _ = loop.schedule(resolve, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void enqueueDial(Dial dial) {
    dueDials.add(dial);
    if (dueDials.size() == 1) {
      scheduleNextIteration();
    }
  }

  /** Unlike an executed task, a scheduled one waits until the loop has handled I/O again. */
  private void scheduleNextIteration() {
    var _ = loop.schedule(this::connectSockets, 0, TimeUnit.NANOSECONDS);
  }

  private void connectSockets() {
    for (int count = 0; count < Sockets.HANDSHAKES_PER_ITERATION && !dueDials.isEmpty(); count++) {
      connectSocket(dueDials.remove());
    }
    if (!dueDials.isEmpty()) {
      scheduleNextIteration();
    }
  }

  private void connectSocket(Dial dial) {
    if (dial.connection.isClosed()) {
      return;
    }
    var _ =
        Sockets.connectSocket(loop, dial.destination, dial.connection::initializeChannel)
            .addListener(
                result -> {
                  if (!result.isSuccess() && !loop.isShuttingDown()) {
                    // If no socket could be created, this listener runs on another thread.
                    loop.execute(() -> abortDial(dial, result.cause()));
                  }
                });
  }

  private static void abortDial(Dial dial, Throwable cause) {
    if (cause instanceof ConnectException
        && !(cause instanceof ConnectTimeoutException)
        && !dial.link.resolver.hasUntriedAddress()) {
      dial.link.recordRefusal();
    }
    dial.connection.abort(MeshError.BROKEN_CONNECTION, cause.toString());
  }
}
