package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.core.causal.Position;
import dev.candor.core.node.Role;
import dev.candor.core.wire.WireReader;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.edge.EdgeServer;
import dev.candor.server.origin.OriginServer;
import dev.candor.server.origin.ReplicaAdmin;
import dev.candor.server.origin.StoreAdmin;
import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.awaitility.core.ThrowingRunnable;

/** Whole nodes in this JVM, each with its own settings. A node index selects a loopback address. */
public final class Deployment implements AutoCloseable {
  private static final int MAX_NODE_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final PortReservation ports = PortReservation.reserve(MAX_NODE_COUNT);
  private final Map<Integer, NodeHost> hosts = new HashMap<>();
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();
  private final Set<String> existingShards = new HashSet<>();
  private final Path root;
  private final Path memoryRoot;
  private int bootCount;

  public Deployment(Path root) throws IOException {
    this(root, root);
  }

  /** Replicas keep state across restarts only if {@code memoryRoot} is in a tmpfs. */
  Deployment(Path root, Path memoryRoot) throws IOException {
    this.memoryRoot = memoryRoot;
    this.root = root;
  }

  public static void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(assertion);
  }

  static void assertForSeconds(int seconds, ThrowingRunnable assertion) {
    await()
        .during(Duration.ofSeconds(seconds))
        .atMost(TIMEOUT)
        .failFast(assertion)
        .until(() -> true);
  }

  int getMeshPort(int nodeIndex) {
    return ports.getMeshPort(nodeIndex);
  }

  String getAddress(int nodeIndex) {
    return "127.0.0.1:" + ports.getMeshPort(nodeIndex);
  }

  /** Formats a YAML list of mesh addresses. */
  public String formatAddresses(int... nodeIndexes) {
    return Arrays.stream(nodeIndexes)
        .mapToObj(nodeIndex -> "'" + getAddress(nodeIndex) + "'")
        .toList()
        .toString();
  }

  /**
   * Starts an origin with the YAML {@code settings}, whose {@code shards} must list its address. It
   * first initializes an empty single copy, and replica 0 of a shard that has never had data.
   */
  public void startOrigin(int nodeIndex, String directoryName, String settings) throws IOException {
    NodeConfig config = createOriginConfig(nodeIndex, directoryName, settings);
    String shardName = config.clusterId() + " " + config.origin().shard();
    if (StoreIdentity.read(root.resolve(directoryName)).hasHistory()) {
      existingShards.add(shardName);
    } else if (config.shards().get(config.origin().shard()).size() == 1
        || (config.origin().replica() == 0 && existingShards.add(shardName))) {
      StoreBootstrap.initialize(config);
    }
    startNode(nodeIndex, config);
  }

  /** As {@link #startOrigin}, but never initializes the directory. */
  void startUnpreparedOrigin(int nodeIndex, String directoryName, String settings)
      throws IOException {
    startNode(nodeIndex, createOriginConfig(nodeIndex, directoryName, settings));
  }

  void initializeStore(int nodeIndex, String directoryName, String settings) throws IOException {
    StoreBootstrap.initialize(createOriginConfig(nodeIndex, directoryName, settings));
  }

  void adoptStore(int nodeIndex, String directoryName, String settings) throws IOException {
    StoreBootstrap.adopt(createOriginConfig(nodeIndex, directoryName, settings), null);
  }

  NodeConfig createOriginConfig(int nodeIndex, String directoryName, String settings)
      throws IOException {
    List<List<String>> shards =
        ConfigLoader.parse(settings).toTopology().origins().stream()
            .map(replicas -> replicas.stream().map(Object::toString).toList())
            .toList();
    String address = getAddress(nodeIndex);
    List<String> replicas =
        shards.stream().filter(shard -> shard.contains(address)).findFirst().orElseThrow();
    return parseSettings(
        settings,
        """
        role: origin
        origin: {shard: %d, replica: %d, data_dir: '%s', witness_wait: 100ms}
        replication: {memory_dir: '%s'}
        """
            .formatted(
                shards.indexOf(replicas),
                replicas.indexOf(address),
                root.resolve(directoryName),
                Files.createDirectories(memoryRoot.resolve("memory-" + bootCount))));
  }

  /** Copies a stopped origin's files, as a restore from an archive does. */
  void copyFiles(String sourceName, String targetName) throws IOException {
    Candor.run(new ProcessBuilder("cp", "-R", root + "/" + sourceName, root + "/" + targetName));
  }

  /** As {@link #copyFiles}, but keeps the lock file's creation time, as a volume snapshot does. */
  void snapshotDisk(String sourceName, String targetName) throws IOException {
    copyFiles(sourceName, targetName);
    Path lock = root.resolve(targetName).resolve("lock");
    Files.delete(lock);
    Files.createLink(lock, root.resolve(sourceName).resolve("lock"));
  }

  void restoreBackup(Path backup, String directoryName) throws IOException {
    try (DataDirectory directory = DataDirectory.lock(root.resolve(directoryName))) {
      BackupArchive.restore(backup, directory);
    }
  }

  void startEdge(int nodeIndex, String settings) throws IOException {
    startNode(
        nodeIndex,
        parseSettings(settings, "listen: {mesh_port: " + ports.getMeshPort(nodeIndex) + "}"));
  }

  public void stopNode(int nodeIndex) {
    hosts.remove(nodeIndex).close();
  }

  /** Stops every node, and empties {@code replication.memory_dir}. */
  void rebootHosts() {
    rebootHosts(List.copyOf(hosts.keySet()));
  }

  void rebootHosts(List<Integer> nodeIndexes) {
    nodeIndexes.forEach(this::stopNode);
    bootCount++;
  }

  public HttpResponse<String> get(int nodeIndex, String key)
      throws IOException, InterruptedException {
    return send(createRequest(nodeIndex, Ports.HTTP_OFFSET, key));
  }

  HttpResponse<String> get(int nodeIndex, String key, String fieldName, String fieldValue)
      throws IOException, InterruptedException {
    return send(createRequest(nodeIndex, Ports.HTTP_OFFSET, key).header(fieldName, fieldValue));
  }

  HttpResponse<String> put(int nodeIndex, String key, String value)
      throws IOException, InterruptedException {
    return send(
        createRequest(nodeIndex, Ports.HTTP_OFFSET, key)
            .PUT(HttpRequest.BodyPublishers.ofString(value)));
  }

  HttpResponse<String> sendKeyedWrite(
      int nodeIndex, String method, String path, String body, String idempotencyKey)
      throws IOException, InterruptedException {
    return send(
        createRequest(nodeIndex, Ports.HTTP_OFFSET, path)
            .header("Idempotency-Key", idempotencyKey)
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Purges exactly {@code purgeKey}, as an origin that forwards a purge to {@code shard} does. */
  HttpResponse<String> forwardPurge(
      int nodeIndex, int shard, String purgeKey, String idempotencyKey)
      throws IOException, InterruptedException {
    return send(
        createRequest(nodeIndex, Ports.HTTP_OFFSET, "/_candor/purge")
            .header("Candor-Shard", Integer.toString(shard))
            .header("Idempotency-Key", idempotencyKey)
            .POST(HttpRequest.BodyPublishers.ofString(purgeKey)));
  }

  HttpResponse<String> getAdmin(int nodeIndex, String path)
      throws IOException, InterruptedException {
    return send(createRequest(nodeIndex, Ports.ADMIN_OFFSET, path));
  }

  HttpResponse<String> changeReplicas(int nodeIndex, String method, String query)
      throws IOException, InterruptedException {
    return send(
        createRequest(nodeIndex, Ports.ADMIN_OFFSET, ReplicaAdmin.PATH + "?" + query)
            .method(method, HttpRequest.BodyPublishers.noBody()));
  }

  HttpResponse<String> acceptLoss(int nodeIndex) throws IOException, InterruptedException {
    return send(
        createRequest(nodeIndex, Ports.ADMIN_OFFSET, StoreAdmin.ACCEPT_LOSS_PATH)
            .POST(HttpRequest.BodyPublishers.noBody()));
  }

  /** Waits until the origin in {@code directoryName} has stored that many writes of shard 0. */
  void waitUntilWitnessed(String directoryName, long writeCount) {
    waitUntilWitnessed(directoryName, 0, position -> position.lineage().writeCount() >= writeCount);
  }

  void waitUntilWitnessed(String directoryName, int shard, Predicate<Position> condition) {
    Path file = root.resolve(directoryName).resolve("seen-positions");
    waitUntilAsserted(
        () -> {
          var reader = new WireReader(HexFormat.of().parseHex(Files.readAllLines(file).getLast()));
          assertThat(reader.readList(Position::decode).get(shard)).matches(condition);
        });
  }

  void saveBackup(int nodeIndex, Path file) {
    HttpRequest request =
        createRequest(nodeIndex, Ports.ADMIN_OFFSET, StoreAdmin.BACKUP_PATH).build();
    waitUntilAsserted(
        () -> {
          Files.deleteIfExists(file);
          assertThat(client.send(request, HttpResponse.BodyHandlers.ofFile(file)).statusCode())
              .isEqualTo(200);
        });
  }

  @Override
  public void close() {
    rebootHosts();
    client.shutdownNow();
    ports.close();
  }

  private static NodeConfig parseSettings(String settings, String nodeSettings) {
    return new ConfigLoader()
        .addYaml(
            "{cluster_id: test, access: {allow_anonymous: true}, http: {threads: 1}}", "defaults")
        .addYaml(settings, "settings")
        .addYaml(nodeSettings, "node")
        .load();
  }

  private void startNode(int nodeIndex, NodeConfig config) throws IOException {
    hosts.put(
        nodeIndex,
        NodeHost.start(
            List.of(config), config.role() == Role.EDGE ? EdgeServer::start : OriginServer::start));
  }

  private HttpRequest.Builder createRequest(int nodeIndex, int portOffset, String path) {
    int port = ports.getMeshPort(nodeIndex) + portOffset;
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).timeout(TIMEOUT);
  }

  private HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
