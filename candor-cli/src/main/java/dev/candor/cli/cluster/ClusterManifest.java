package dev.candor.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.JsonFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param clusterId null in the manifest of a fleet
 * @param caFile the authority of the nodes' certificates, if the cluster is secured
 * @param tokenFile holds the bearer token, if the cluster is secured
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterManifest(
    @Nullable String clusterId,
    List<Node> origins,
    List<Node> edges,
    double roundTripMs,
    @Nullable String caFile,
    @Nullable String tokenFile) {
  public static final String FILE_NAME = "cluster.json";

  /**
   * One node. Only origins have {@code shard}, {@code replica} and {@code dataDir}.
   *
   * @param pid the node's latest process, which has ended if {@code state} is {@code stopped}
   * @param state {@code running}, {@code paused} or {@code stopped}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(
      String name,
      @Nullable Integer shard,
      @Nullable Integer replica,
      String region,
      URI url,
      URI adminUrl,
      String meshAddress,
      long pid,
      String state,
      @Nullable String dataDir,
      String logFile) {}

  public static ClusterManifest read(Path dataDirectory) {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new CommandException(describeMissingCluster(dataDirectory));
    }
    return JsonFiles.read(file, ClusterManifest.class);
  }

  public List<Node> listNodes() {
    return Stream.concat(origins.stream(), edges.stream()).toList();
  }

  public Node getNode(String name) {
    return listNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new CommandException(describeUnknownNode(name)));
  }

  static String describeUnknownNode(String name) {
    return "no node is named '" + name + "'; " + FILE_NAME + " lists the names, such as edge-0-0";
  }

  static String describeMissingCluster(Path dataDirectory) {
    return "no cluster is running in "
        + dataDirectory
        + "; start one with 'candor cluster up --data-dir "
        + dataDirectory
        + "'";
  }
}
