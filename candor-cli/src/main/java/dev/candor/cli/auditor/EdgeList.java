package dev.candor.cli.auditor;

import dev.candor.cli.support.CommandException;
import dev.candor.client.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** The edges to audit, in groups that stay the same while edges come and go. */
final class EdgeList {
  /** An edge, by the name that reports give it. */
  record Edge(String name, URI url) {}

  /** The edges of one round. {@code index} is below {@code groupCount}. */
  record Group(int index, int groupCount, int listedEdgeCount, List<Edge> edges) {}

  /** Reads the current edges. */
  interface Source {
    List<Edge> readEdges() throws IOException;
  }

  private final Source source;
  private List<Edge> edges;
  private String lastFailure = "";

  EdgeList(Source source) throws IOException {
    this.source = source;
    edges = source.readEdges();
  }

  /** Reads the edges again, and returns the groups that have any. A failure keeps the old edges. */
  List<Group> listGroups(int sampleSize) {
    try {
      edges = source.readEdges();
      lastFailure = "";
    } catch (IOException | UncheckedIOException | IllegalArgumentException | CommandException e) {
      if (!e.toString().equals(lastFailure)) {
        lastFailure = e.toString();
        LoggerFactory.getLogger(EdgeList.class).warn("Keeping the previous edges: {}", lastFailure);
      }
    }
    int groupCount = Math.ceilDiv(edges.size(), sampleSize);
    return edges.stream()
        .collect(
            Collectors.groupingBy(
                edge -> Keys.getShard(edge.name, groupCount), TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(group -> new Group(group.getKey(), groupCount, edges.size(), group.getValue()))
        .toList();
  }
}
