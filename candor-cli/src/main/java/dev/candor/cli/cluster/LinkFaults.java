package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.transport.LinkRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Edits the {@link LinkTable} file that every node of a local cluster reads. Thread-safe. */
final class LinkFaults {
  private final Path file;
  private final List<ClusterPlan.Node> nodes;
  private final long interRegionDelayNanos;
  private final Set<String> partitionedRegions = new HashSet<>();
  private final List<LinkTable.Link> links = new ArrayList<>();

  LinkFaults(Path dataDirectory, List<ClusterPlan.Node> nodes, Duration roundTrip) {
    this.nodes = new ArrayList<>(nodes);
    file = dataDirectory.resolve(LinkTable.FILE_NAME);
    interRegionDelayNanos = roundTrip.toNanos() / 2;
    writeTable();
  }

  /** Gives a further origin the links of its region. */
  synchronized void addOrigin(ClusterPlan.Node origin) {
    nodes.removeIf(node -> node.meshPort() == origin.meshPort());
    nodes.addFirst(origin);
    writeTable();
  }

  synchronized void partitionRegion(String region) {
    if (nodes.stream().noneMatch(node -> node.region().equals(region))) {
      throw new CommandException(
          "no region is named '"
              + region
              + "'; the regions are region-0 to "
              + nodes.getLast().region());
    }
    partitionedRegions.add(region);
    writeTable();
  }

  synchronized void shapeLink(String from, String to, LinkRule rule) {
    LinkTable.Link link =
        new LinkTable.Link(
            selectPorts(from),
            selectPorts(to),
            rule.isCut(),
            rule.delay().toNanos(),
            rule.bitsPerSecond(),
            rule.lossRatio());
    links.removeIf(
        other ->
            other.sources().equals(link.sources())
                && other.destinations().equals(link.destinations()));
    links.add(link);
    writeTable();
  }

  synchronized void healLinks() {
    partitionedRegions.clear();
    links.clear();
    writeTable();
  }

  private Set<Integer> selectPorts(String name) {
    Set<Integer> ports =
        nodes.stream()
            .filter(node -> node.name().equals(name) || node.region().equals(name))
            .map(ClusterPlan.Node::meshPort)
            .collect(Collectors.toSet());
    if (ports.isEmpty()) {
      throw new CommandException("no region and " + ClusterManifest.describeUnknownNode(name));
    }
    return ports;
  }

  private void writeTable() {
    JsonFiles.write(
        file,
        new LinkTable(
            nodes.stream()
                .collect(Collectors.toMap(ClusterPlan.Node::meshPort, ClusterPlan.Node::region)),
            interRegionDelayNanos,
            partitionedRegions,
            links));
  }
}
