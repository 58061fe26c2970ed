package dev.candor.cli.audit;

import dev.candor.cli.audit.BlockingClient.Request;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.server.admin.ResourceStack;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.SSLSocket;

/** Leaves writes in the sockets of a paused origin for longer than they may take effect. */
final class LateWriteFault {
  private static final Duration PAUSE = Duration.ofSeconds(17);

  private LateWriteFault() {}

  /**
   * Sends a PUT and a batch for each shard. The origin would forward the batches when it resumes.
   */
  static void delayWrites(FaultContext context, ClusterManifest.Node origin) throws Exception {
    BlockingClient client = new BlockingClient(context);
    List<Request> requests = new ArrayList<>();
    for (int shard = 0; shard < context.cluster().getShardCount(); shard++) {
      for (boolean isBatch : new boolean[] {false, true}) {
        requests.add(
            Request.createWrite(
                context.cluster().findKey("/late/" + UUID.randomUUID() + "/", shard),
                "late",
                isBatch,
                null));
      }
    }
    try (ResourceStack sockets = new ResourceStack()) {
      Map<Socket, Request> requestsBySocket = new HashMap<>();
      for (Request request : requests) {
        Socket socket =
            sockets.push(
                NetworkFaults.createSocketFactory(context)
                    .createSocket(origin.url().getHost(), origin.url().getPort()));
        if (socket instanceof SSLSocket secured) {
          secured.startHandshake();
        }
        requestsBySocket.put(socket, request);
      }
      context.pauseNode(
          origin.name(),
          () -> {
            for (var entry : requestsBySocket.entrySet()) {
              entry.getKey().getOutputStream().write(client.encodeRequest(entry.getValue()));
            }
            Thread.sleep(PAUSE);
          });
      context.awaitConvergence();
    }
    for (Request request : requests) {
      context
          .guarantees()
          .addCase(
              Guarantee.NO_LATE_WRITE,
              client.readAtOrigin(request.key()).statusCode() == 404,
              request + " took effect after " + PAUSE + " in a socket of " + origin.name());
    }
  }
}
