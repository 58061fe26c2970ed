package dev.candor.cli.node;

import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.core.node.Role;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.edge.EdgeServer;
import dev.candor.server.origin.OriginServer;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/** Temporary origins and edges in this process, on loopback, with credentials of their own. */
public final class ScratchCluster implements AutoCloseable {
  static final int SHARD_COUNT = 2;

  /** Two gateways and a leaf. They are the first nodes. */
  private static final int EDGE_COUNT = 3;

  private static final String SOURCE = "the scratch cluster";

  private final ResourceStack resources = new ResourceStack();
  private final ClusterId clusterId = ClusterId.createRandom();
  private final boolean secure;
  private final int replicaCount;
  private final Path directory;
  private final ClusterCredentials credentials;
  private final PortReservation ports;

  public ScratchCluster(boolean secure, int replicaCount) throws IOException {
    this.replicaCount = replicaCount;
    int nodeCount = EDGE_COUNT + SHARD_COUNT * replicaCount;
    this.secure = secure;
    directory = Files.createTempDirectory("candor-scratch");
    credentials = new ClusterCredentials(directory);
    try {
      resources.push(() -> IoUtil.delete(directory.toFile(), false));
      credentials.createFiles(List.of("127.0.0.1"));
      ports = resources.push(PortReservation.reserve(nodeCount));
      for (int index = nodeCount - 1; index >= 0; index--) {
        startNode(index);
      }
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterCredentials getCredentials() {
    return credentials;
  }

  /** Lists the URLs of the edges' ports at {@code portOffset}. */
  public List<URI> listEdgeUrls(int portOffset) {
    return IntStream.range(0, EDGE_COUNT).mapToObj(index -> createUrl(index, portOffset)).toList();
  }

  public List<URI> listReplicaUrls(int shard) {
    return streamReplicaIndexes(shard)
        .mapToObj(index -> createUrl(index, Ports.HTTP_OFFSET))
        .toList();
  }

  @Override
  public void close() {
    resources.close();
  }

  private IntStream streamReplicaIndexes(int shard) {
    return IntStream.range(0, replicaCount)
        .map(replica -> EDGE_COUNT + shard * replicaCount + replica);
  }

  private URI createUrl(int index, int portOffset) {
    return URI.create(
        (secure ? "https" : "http") + "://127.0.0.1:" + (ports.getMeshPort(index) + portOffset));
  }

  private String formatAddress(int index) {
    return "'127.0.0.1:" + ports.getMeshPort(index) + "'";
  }

  private void startNode(int index) throws IOException {
    Role role = index < EDGE_COUNT ? Role.EDGE : Role.ORIGIN;
    int originIndex = Math.max(0, index - EDGE_COUNT);
    // Short ticks run the code of commits and deltas often enough to have it compiled.
    String settings =
        """
        role: %s
        cluster_id: %s
        name: scratch-%d
        shards: %s
        seeds: [%s]
        listen: {mesh_port: %d}
        http: {threads: 1}
        routes: [{path: /**, access: public}]
        access: {allow_anonymous: %b}
        origin: {witness_wait: 0s, tick_interval: 2ms, shard: %d, replica: %d}
        replication: {memory_dir: '%s'}
        mesh: {broadcast: {bundle_ms: 2}}
        """
            .formatted(
                role,
                clusterId,
                index,
                IntStream.range(0, SHARD_COUNT)
                    .mapToObj(
                        shard -> streamReplicaIndexes(shard).mapToObj(this::formatAddress).toList())
                    .toList(),
                formatAddress(EDGE_COUNT - 1),
                ports.getMeshPort(index),
                !secure,
                originIndex / replicaCount,
                originIndex % replicaCount,
                directory);
    ConfigLoader loader =
        new ConfigLoader()
            .addYaml(settings, SOURCE)
            .set("origin.data_dir", directory.resolve("store-" + index).toString(), SOURCE);
    NodeConfig config = (secure ? loader.addFile(credentials.getConfigFile(role)) : loader).load();
    if (role == Role.ORIGIN) {
      StoreBootstrap.initialize(config);
    }
    resources.push(
        NodeHost.start(
            List.of(config),
            role == Role.ORIGIN ? OriginServer::start : EdgeServer::startEligible));
  }
}
