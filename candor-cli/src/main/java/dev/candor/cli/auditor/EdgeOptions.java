package dev.candor.cli.auditor;

import dev.candor.cli.auditor.EdgeList.Edge;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name the edges to audit. */
final class EdgeOptions {
  @Option(
      names = "--edges",
      split = ",",
      paramLabel = "URL",
      description =
          "The edges' own base URLs, not a load balancer's (default: those of --data-dir).")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--edges-file",
      paramLabel = "FILE",
      description = "A file with one such URL a line, which may change while the auditor runs.")
  @Nullable Path file;

  List<Edge> readEdges(@Nullable Path dataDirectory) throws IOException {
    if (urls.isEmpty() && file == null && dataDirectory != null) {
      return ClusterManifest.read(dataDirectory).edges().stream()
          .map(node -> new Edge(node.name(), node.url()))
          .toList();
    }
    List<URI> all = new ArrayList<>(urls);
    List<String> lines = file == null ? List.of() : Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          all.add(Ports.parseHttpUrl(line));
        }
      } catch (IllegalArgumentException e) {
        throw new ConfigException(file + ":" + (index + 1), String.valueOf(e.getMessage()));
      }
    }
    ConfigException.require(
        !all.isEmpty(), "", "name at least one edge with --edges, --edges-file or --data-dir");
    return all.stream()
        .map(url -> new Edge(Ports.getAddress(url).toString(), url))
        .distinct()
        .toList();
  }
}
