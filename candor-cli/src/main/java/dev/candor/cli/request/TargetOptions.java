package dev.candor.cli.request;

import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.support.CommandException;
import dev.candor.client.CandorClient;
import dev.candor.client.TrustStores;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.Ports;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select the nodes to contact, the credentials and the output format. */
public final class TargetOptions {
  /** A kind of port, and its number on a node with default settings. */
  public enum Port {
    EDGE(Ports.DEFAULT_EDGE_MESH_PORT + Ports.HTTP_OFFSET),
    ORIGIN(Ports.DEFAULT_ORIGIN_MESH_PORT + Ports.HTTP_OFFSET),
    ADMIN(Ports.DEFAULT_EDGE_MESH_PORT + Ports.ADMIN_OFFSET);

    private final int defaultNumber;

    Port(int defaultNumber) {
      this.defaultNumber = defaultNumber;
    }
  }

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description =
          "Base URLs of the nodes to try (default: CANDOR_EDGE_URL, CANDOR_ORIGIN_URL or CANDOR_ADMIN_URL, else this host's node).")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Take the URLs and credentials from a running 'candor cluster up'.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "With --data-dir, the one node to ask.")
  @Nullable String nodeName;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:CANDOR_CA_FILE}",
      description = "The certificate authority to trust (default: CANDOR_CA_FILE, else the JDK's).")
  @Nullable String caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A file whose first line is the bearer token (default: the value of CANDOR_TOKEN).")
  @Nullable String tokenFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to keep trying (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Option(names = "--json", description = "Print one JSON document.")
  boolean json;

  public boolean namesLocalCluster() {
    return urls.isEmpty() && dataDirectory != null;
  }

  /**
   * Lists the admin URLs of origins, grouped by shard. Only {@code --data-dir} without {@code
   * --node} can yield several groups.
   *
   * @param shard selects one group of a local cluster, unless it is null
   */
  public List<List<URI>> resolveOriginsByShard(@Nullable Integer shard) {
    if (!urls.isEmpty() || dataDirectory == null) {
      boolean hasUrl =
          !urls.isEmpty() || nodeName != null || System.getenv("CANDOR_ADMIN_URL") != null;
      int port = Ports.DEFAULT_ORIGIN_MESH_PORT + Ports.ADMIN_OFFSET;
      return List.of(
          hasUrl ? resolveUrls(Port.ADMIN) : List.of(URI.create("http://127.0.0.1:" + port)));
    }
    ClusterManifest manifest = ClusterManifest.read(dataDirectory);
    if (nodeName != null) {
      ConfigException.require(
          manifest.getNode(nodeName).shard() != null, "--node", nodeName + " is no origin");
      return List.of(resolveUrls(Port.ADMIN));
    }
    Map<Integer, List<ClusterManifest.Node>> originsByShard = new TreeMap<>();
    manifest.origins().stream()
        .filter(origin -> shard == null || shard.equals(origin.shard()))
        .forEach(
            origin ->
                originsByShard
                    .computeIfAbsent(Objects.requireNonNull(origin.shard()), _ -> new ArrayList<>())
                    .add(origin));
    ConfigException.require(
        !originsByShard.isEmpty(), "--shard", "the cluster has no shard " + shard);
    return originsByShard.values().stream()
        .map(origins -> listRunningUrls(origins, Port.ADMIN))
        .toList();
  }

  /** Creates a client of the edges or of the origins. */
  CandorClient openClient(Port port) throws IOException {
    CandorClient.Builder builder = CandorClient.builder().timeout(timeout);
    createSslContext().ifPresent(builder::sslContext);
    readToken().ifPresent(builder::bearerToken);
    return (port == Port.EDGE
            ? builder.edges(resolveUrls(port))
            : builder.origins(resolveUrls(port)))
        .build();
  }

  public @Nullable Path getDataDirectory() {
    return dataDirectory;
  }

  public Duration getTimeout() {
    return timeout;
  }

  /**
   * Returns the key that {@code keyOrUrl} names. A full URL also selects the node, unless that
   * would send the token to another than the user has named.
   */
  String resolveKey(String keyOrUrl) {
    if (!isUrl(keyOrUrl)) {
      return keyOrUrl;
    }
    URI url = Ports.parseHttpUrl(keyOrUrl);
    String base = url.getScheme() + "://" + url.getRawAuthority();
    URI node = URI.create(base);
    ConfigException.require(
        urls.isEmpty()
            ? dataDirectory == null || isLocalNode(node)
            : urls.stream().anyMatch(named -> named.resolve("/").equals(node.resolve("/"))),
        keyOrUrl,
        "names another node than --url, --data-dir or an earlier argument; pass only the key");
    urls = List.of(node);
    return keyOrUrl.substring(base.length());
  }

  static boolean isUrl(String argument) {
    return argument.matches("https?://.*");
  }

  private boolean isLocalNode(URI url) {
    ClusterManifest manifest = ClusterManifest.read(Objects.requireNonNull(dataDirectory));
    return Stream.concat(manifest.origins().stream(), manifest.edges().stream())
        .anyMatch(node -> node.url().equals(url));
  }

  public List<URI> resolveUrls(Port port) {
    ConfigException.require(
        nodeName == null || dataDirectory != null, "--node", "needs --data-dir");
    if (!urls.isEmpty()) {
      return urls;
    }
    if (dataDirectory == null) {
      String text =
          System.getenv()
              .getOrDefault("CANDOR_" + port + "_URL", "http://127.0.0.1:" + port.defaultNumber);
      return Arrays.stream(text.split(",")).map(Ports::parseHttpUrl).toList();
    }
    ClusterManifest manifest = ClusterManifest.read(dataDirectory);
    List<ClusterManifest.Node> nodes =
        nodeName != null
            ? List.of(manifest.getNode(nodeName))
            : port == Port.ORIGIN ? manifest.origins() : manifest.edges();
    return listRunningUrls(nodes, port);
  }

  private static List<URI> listRunningUrls(List<ClusterManifest.Node> nodes, Port port) {
    List<URI> running =
        nodes.stream()
            .filter(node -> node.state().equals("running"))
            .map(node -> port == Port.ADMIN ? node.adminUrl() : node.url())
            .toList();
    if (running.isEmpty()) {
      throw new CommandException(nodes.getFirst().name() + " is " + nodes.getFirst().state());
    }
    return running;
  }

  public Optional<SSLContext> createSslContext() throws IOException {
    String file =
        caFile != null || dataDirectory == null
            ? caFile
            : ClusterManifest.read(dataDirectory).caFile();
    return file == null ? Optional.empty() : Optional.of(TrustStores.createContext(Path.of(file)));
  }

  public Optional<String> readToken() throws IOException {
    String token = System.getenv("CANDOR_TOKEN");
    String file =
        tokenFile != null || token != null || dataDirectory == null
            ? tokenFile
            : ClusterManifest.read(dataDirectory).tokenFile();
    return file == null
        ? Optional.ofNullable(token)
        : Optional.of(CredentialFiles.readFirstToken(Path.of(file)));
  }

  /** Prints {@code document} with {@code --json}, and otherwise {@code text}. */
  public void printResult(Object document, Object text) throws IOException {
    System.out.println(json ? Json.MAPPER.writeValueAsString(document) : text);
  }
}
