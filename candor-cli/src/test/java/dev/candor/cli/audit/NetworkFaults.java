package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.Fault;
import dev.candor.cli.cluster.ClusterControl;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.TrustStores;
import dev.candor.server.security.CredentialFiles;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import javax.net.SocketFactory;

/** Fault scenarios on links and client connections. */
final class NetworkFaults {
  static final LinkRule CUT = new LinkRule(true, Duration.ZERO, 0, 0);

  private NetworkFaults() {}

  /** Cuts a region off for longer than a lease. */
  static void partitionRegion(FaultContext context) throws Exception {
    partitionRegion(context, context.drawEdge().region(), () -> Thread.sleep(2_500));
  }

  private static void partitionRegion(FaultContext context, String region, FaultContext.Step during)
      throws Exception {
    ClusterControl control = context.cluster().getControl();
    context.recordFault(
        Fault.Kind.PARTITION,
        List.of(region),
        List.of(),
        () -> control.partitionRegion(region),
        during,
        control::healLinks);
  }

  static void flapPartition(FaultContext context) throws Exception {
    String region = context.drawEdge().region();
    for (int count = 0; count < 6; count++) {
      partitionRegion(context, region, () -> Thread.sleep(context.random().nextLong(50, 1_100)));
      Thread.sleep(context.random().nextLong(20, 400));
    }
  }

  /** Keeps a region cut off until both sides must serve the shards that they can reach. */
  static void removeRegion(FaultContext context) throws Exception {
    partitionRegion(context, context.drawEdge().region(), context::awaitConvergence);
  }

  static void isolateNode(FaultContext context, ClusterManifest.Node node) throws Exception {
    cutLinks(
        context,
        List.of(node.name()),
        context.listNames(other -> !other.name().equals(node.name())),
        true);
  }

  static void splitRegion(FaultContext context) throws Exception {
    String region = context.drawEdge().region();
    List<String> edges =
        context.listNames(node -> node.shard() == null && node.region().equals(region));
    int middle = edges.size() / 2;
    cutLinks(context, edges.subList(0, middle), edges.subList(middle, edges.size()), true);
  }

  static void cutOneDirection(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    List<String> ends = new ArrayList<>(List.of(origin.name(), context.drawOtherRegion(origin)));
    Collections.shuffle(ends, context.random());
    cutLinks(context, ends.subList(0, 1), ends.subList(1, 2), false);
  }

  /**
   * Delays everything that one origin sends, so that effects on other shards overtake their causes.
   */
  static void delayOrigin(FaultContext context) throws Exception {
    String origin = context.drawLeader().name();
    var rule =
        new LinkRule(false, Duration.ofMillis(context.random().nextLong(100, 1_400)), 0, 0.01);
    ClusterControl control = context.cluster().getControl();
    context.recordDegradation(
        origin,
        () -> {
          context
              .cluster()
              .getEdges()
              .forEach(edge -> control.shapeLink(origin, edge.name(), rule));
          Thread.sleep(3_000);
          control.healLinks();
        });
  }

  static void writeLargeValue(FaultContext context) throws IOException {
    String tokenFile = context.cluster().getManifest().tokenFile();
    String[] headers =
        tokenFile == null
            ? new String[0]
            : new String[] {
              "Authorization", "Bearer " + CredentialFiles.readFirstToken(Path.of(tokenFile))
            };
    var response = context.cluster().put("/large", "x".repeat(500_000), headers);
    assertThat(response.statusCode()).as(response::body).isEqualTo(204);
  }

  /**
   * Requests the large value many times and reads nothing. No fault is recorded: other clients must
   * not notice.
   */
  static void stallReaders(FaultContext context, FaultContext.Step during) throws Exception {
    byte[] requests =
        "GET /large HTTP/1.1\r\nHost: edge\r\n\r\n".repeat(100).getBytes(StandardCharsets.US_ASCII);
    URI edge = context.drawEdge().url();
    SocketFactory factory = createSocketFactory(context);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 32) {
        Socket socket = factory.createSocket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4_096);
        socket.connect(new InetSocketAddress(edge.getHost(), edge.getPort()));
        socket.getOutputStream().write(requests);
      }
      during.run();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void cutLinks(
      FaultContext context, List<String> senders, List<String> receivers, boolean isTwoWay)
      throws Exception {
    cutLinks(
        context,
        senders,
        receivers,
        isTwoWay,
        () -> Thread.sleep(context.random().nextLong(1_500, 3_500)));
  }

  static void cutLinks(
      FaultContext context,
      List<String> senders,
      List<String> receivers,
      boolean isTwoWay,
      FaultContext.Step during)
      throws Exception {
    ClusterControl control = context.cluster().getControl();
    long requestedNanos = context.clock().getNanos();
    for (String sender : senders) {
      for (String receiver : receivers) {
        control.shapeLink(sender, receiver, CUT);
        if (isTwoWay) {
          control.shapeLink(receiver, sender, CUT);
        }
      }
    }
    long startNanos = context.clock().getNanos();
    during.run();
    long endNanos = context.clock().getNanos();
    control.healLinks();
    BiConsumer<List<String>, List<String>> recordCut =
        (from, to) ->
            context
                .schedule()
                .accept(
                    new Fault(
                        Fault.Kind.CUT,
                        from,
                        to,
                        requestedNanos,
                        startNanos,
                        endNanos,
                        context.clock().getNanos()));
    recordCut.accept(senders, receivers);
    if (isTwoWay) {
      recordCut.accept(receivers, senders);
    }
  }

  static SocketFactory createSocketFactory(FaultContext context) throws IOException {
    String caFile = context.cluster().getManifest().caFile();
    return caFile == null
        ? SocketFactory.getDefault()
        : TrustStores.createContext(Path.of(caFile)).getSocketFactory();
  }
}
