package dev.candor.cli;

import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterControl;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.client.Keys;
import dev.candor.client.TrustStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A cluster of real processes for integration tests, started through {@code bin/candor cluster up}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Path dataDirectory;
  private final Process launcher;
  private final Supplier<ClusterManifest> manifest;
  private final HttpClient client;

  private LocalCluster(Path dataDirectory, Process launcher, Supplier<ClusterManifest> manifest)
      throws IOException {
    this.manifest = manifest;
    this.dataDirectory = dataDirectory;
    this.launcher = launcher;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER);
    String caFile = getManifest().caFile();
    client =
        (caFile == null ? builder : builder.sslContext(TrustStores.createContext(Path.of(caFile))))
            .build();
  }

  /** Runs {@code candor cluster up} with {@code flags}, and returns once every node is ready. */
  public static LocalCluster start(Path dataDirectory, String... flags) throws IOException {
    Path log = Files.createDirectories(dataDirectory).resolve("launcher.log");
    Path manifest = dataDirectory.resolve(ClusterManifest.FILE_NAME);
    Files.deleteIfExists(manifest);
    List<String> arguments =
        new ArrayList<>(List.of("cluster", "up", "--data-dir", dataDirectory.toString()));
    arguments.addAll(List.of(flags));
    for (String heapFlag : List.of("--origin-heap", "--edge-heap")) {
      if (Arrays.stream(flags).noneMatch(flag -> flag.startsWith(heapFlag))) {
        arguments.add(heapFlag + "=512MiB");
      }
    }
    Process launcher =
        Candor.createProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(launcher::destroyForcibly));
    try {
      await()
          .atMost(START_TIMEOUT)
          .pollInterval(Duration.ofMillis(20))
          .until(() -> Files.exists(manifest) || !launcher.isAlive());
      if (!launcher.isAlive()) {
        throw new IllegalStateException("cluster up failed: " + Files.readString(log));
      }
      return new LocalCluster(dataDirectory, launcher, () -> ClusterManifest.read(dataDirectory));
    } catch (RuntimeException e) {
      launcher.destroyForcibly();
      throw e;
    }
  }

  /** Uses a cluster that another process runs. Closing the result leaves it running. */
  public static LocalCluster attach(Path dataDirectory, ClusterManifest manifest)
      throws IOException {
    return new LocalCluster(dataDirectory, null, () -> manifest);
  }

  public String getClusterId() {
    return ClusterManifest.read(getDataDirectory()).clusterId();
  }

  /** Runs {@code candor store init} for a stopped single copy. */
  public void initializeStore(ClusterManifest.Node origin) {
    Candor.Result result =
        Candor.run(
            "store",
            "init",
            origin.dataDir(),
            "--shard=" + origin.shard(),
            "--config=" + getDataDirectory().resolve("topology.yaml"));
    if (result.exitCode() != 0) {
      throw new AssertionError(result.stderr());
    }
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Process getLauncher() {
    return launcher;
  }

  public ClusterControl getControl() {
    return new ClusterControl(dataDirectory);
  }

  public ClusterManifest getManifest() {
    return manifest.get();
  }

  public List<Node> getEdges() {
    return getManifest().edges();
  }

  public List<Node> getOrigins() {
    return getManifest().origins();
  }

  public Node getNode(String name) {
    return getManifest().getNode(name);
  }

  /** Returns the first running replica of {@code shard}, or its first replica if none runs. */
  public Node getOrigin(int shard) {
    return getOrigins().stream()
        .filter(origin -> origin.shard() == shard)
        .min(Comparator.comparing(origin -> !origin.state().equals("running")))
        .orElseThrow();
  }

  public int getShardCount() {
    return getOrigins().getLast().shard() + 1;
  }

  /** Returns {@code prefix} followed by the lowest number that hashes the key to {@code shard}. */
  public String findKey(String prefix, int shard) {
    int shardCount = getShardCount();
    return IntStream.range(0, 1_000_000)
        .mapToObj(index -> prefix + index)
        .filter(key -> Keys.getShard(key, shardCount) == shard)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Writes at the key's shard, following redirects. {@code headers} alternates names and values.
   */
  public HttpResponse<String> put(String key, String body, String... headers) {
    return write("PUT", key, body, headers);
  }

  public HttpResponse<String> delete(String key, String... headers) {
    return write("DELETE", key, "", headers);
  }

  public HttpResponse<String> get(Node node, String target, String... headers) {
    return send("GET", URI.create(node.url() + target), "", headers);
  }

  public HttpResponse<String> getAdmin(Node node, String target, String... headers) {
    return send("GET", URI.create(node.adminUrl() + target), "", headers);
  }

  /** Sends one request, and does not follow a redirect. */
  public HttpResponse<String> send(String method, URI url, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .timeout(REQUEST_TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    try {
      return client.send(
          (headers.length == 0 ? request : request.headers(headers)).build(),
          HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(method + " " + url + " failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  /** Sums the samples whose line starts with {@code prefix} and contains each of {@code labels}. */
  public double getMetric(Node node, String prefix, String... labels) {
    return getAdmin(node, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix) && Arrays.stream(labels).allMatch(line::contains))
        .mapToDouble(
            line ->
                Double.parseDouble(
                    line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity")))
        .sum();
  }

  public String readLog(String nodeName) throws IOException {
    return Files.readString(Path.of(getNode(nodeName).logFile()));
  }

  @Override
  public void close() {
    client.shutdownNow();
    if (launcher != null) {
      launcher.destroy();
      launcher.onExit().completeOnTimeout(launcher, 30, TimeUnit.SECONDS).join().destroyForcibly();
    }
  }

  private HttpResponse<String> write(String method, String key, String body, String... headers) {
    HttpResponse<String> response =
        send(
            method,
            URI.create(getOrigin(Keys.getShard(key, getShardCount())).url() + key),
            body,
            headers);
    for (int redirectCount = 0;
        redirectCount < 3 && response.statusCode() == 307;
        redirectCount++) {
      response =
          send(
              method,
              URI.create(response.headers().firstValue("Location").orElseThrow()),
              body,
              headers);
    }
    return response;
  }
}
