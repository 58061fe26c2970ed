package dev.candor.bench.serving;

import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Response;
import dev.candor.bench.workload.Batch;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real origin and edge processes. Each edge is a region of its own. */
final class CandorNodes {
  private static final int SHARD_COUNT = 4;
  private static final int ORIGIN_THREAD_COUNT = 2;
  private static final int BATCH_BYTES = 1 << 20;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private final Sandbox sandbox;
  private final ServingOptions options;
  private final Secrets secrets;
  private final ClientLoop loop;
  private final List<Integer> originPorts;

  CandorNodes(Sandbox sandbox, ServingOptions options, Secrets secrets, ClientLoop loop) {
    this.sandbox = sandbox;
    this.options = options;
    this.secrets = secrets;
    this.loop = loop;
    originPorts = Stream.generate(sandbox::reservePorts).limit(SHARD_COUNT).toList();
  }

  /** Starts the origins, stores the corpus, and returns one endpoint for each shard. */
  List<Endpoint> startOrigins(String launcher) throws IOException, InterruptedException {
    List<Process> processes = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      String name = "origin-" + shard;
      String settings =
          "origin: {shard: %d, data_dir: %s}"
              .formatted(shard, sandbox.getDirectory().resolve(name));
      List<String> command =
          createCommand(launcher, "origin", originPorts.get(shard), settings, null);
      List<String> initCommand = List.of(launcher, "store", "init", command.getLast());
      if (sandbox.startProcess(name, Sandbox.Processors.OTHER, initCommand).waitFor() != 0) {
        throw new IOException(name + " was not initialized:\n" + sandbox.readLog(name));
      }
      processes.add(sandbox.startProcess(name, Sandbox.Processors.OTHER, command));
    }
    List<Endpoint> shards = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      int port = originPorts.get(shard);
      awaitSuccess("origin-" + shard, processes.get(shard), createAdminUrl(port), "/readyz");
      shards.add(loop.createEndpoint(options.createUrl(port + Ports.HTTP_OFFSET), 16));
    }
    storeCorpus(shards.getFirst());
    return shards;
  }

  Server startEdge(String name, String launcher) throws IOException {
    int port = sandbox.reservePorts();
    String settings =
        """
        region: region-%2$d
        seeds: ["%1$s:%2$d"]
        edge: {cache_size: 4GiB}
        pages: {cache_size: 4GiB}
        """
            .formatted(Sandbox.HOST, port);
    URI upstream =
        name.equals(Server.PAGES)
            ? sandbox
                .register(new PageBackend(options.createUrl(port + Ports.HTTP_OFFSET)))
                .getUrl()
            : null;
    Process process =
        sandbox.startProcess(
            name,
            Sandbox.Processors.SERVER,
            createCommand(launcher, "edge", port, settings, upstream));
    return new Server(
        name, options.createUrl(port + Ports.HTTP_OFFSET), process, () -> countMisses(port));
  }

  /** Waits until {@code process} answers a GET with 200, or fails with its log. */
  void awaitSuccess(String name, Process process, URI url, String target)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!isListening(url) || loop.sendGet(url, target).join().status() != 200) {
      if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
        throw new IOException(name + " did not start:\n" + sandbox.readLog(name));
      }
      Thread.sleep(100);
    }
  }

  private static URI createAdminUrl(int meshPort) {
    return URI.create("https://" + Sandbox.HOST + ":" + (meshPort + Ports.ADMIN_OFFSET));
  }

  private static boolean isListening(URI url) {
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  private long countMisses(int meshPort) {
    return loop.sendGet(createAdminUrl(meshPort), "/metrics")
        .join()
        .getText()
        .lines()
        .filter(line -> line.startsWith("candor_edge_requests_total") && !line.contains("\"hit\""))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Long::sum)
        .orElseThrow(() -> new IllegalStateException("the edge reported no request counts"));
  }

  private void storeCorpus(Endpoint origin) throws IOException {
    Batch batch = new Batch();
    for (int bodySize : options.bodySizes()) {
      for (int index = 0; index < options.keyCount(); index++) {
        String key = Corpus.getKey(bodySize, index);
        batch.addEntry(key, Corpus.createBody(key));
        if (batch.getKeyCount() * (bodySize + key.length()) >= BATCH_BYTES
            || index == options.keyCount() - 1) {
          Response response =
              loop.sendRequest(origin, "POST", Batch.TARGET, batch.takeBody()).join();
          if (!response.isAcknowledged()) {
            throw new IOException("cannot store the corpus: " + response.describeStatus());
          }
        }
      }
    }
  }

  private List<String> createCommand(
      String launcher, String role, int port, String roleSettings, @Nullable URI upstream)
      throws IOException {
    List<String> shards =
        originPorts.stream().map(origin -> "[\"" + Sandbox.HOST + ":" + origin + "\"]").toList();
    String settings =
        String.join(
            "\n",
            "cluster_id: bench-serving",
            "shards: " + shards,
            "listen: {mesh_port: " + port + "}",
            roleSettings,
            "http: {threads: %d, idle_timeout: 86400s, tls: %b}"
                .formatted(
                    role.equals("edge") ? options.coreCount() : ORIGIN_THREAD_COUNT,
                    options.hasClientTls()),
            secrets.formatSettings(
                role, options.security() == ServingOptions.Security.JWT, upstream));
    Path file = Files.writeString(sandbox.getDirectory().resolve(port + ".yaml"), settings);
    return List.of(launcher, role, "--config=" + file);
  }
}
