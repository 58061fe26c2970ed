package dev.candor.server.status;

import dev.candor.core.node.Address;
import dev.candor.core.status.SummaryTree;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a status request. Either {@code edge} or {@code origin} is set.
 *
 * @param routesHash null at an edge, whose {@code tree} has it, and at an origin of 0.10.0
 * @param contacts at an origin, some edges of each region that it has heard from. At an edge, its
 *     region's gateways, the members that seem to be down, and those of its {@link RegionMemory}
 * @param crashCount the crashed members, of which {@code contacts} may have only some
 * @param departures at an origin, the last edge of each region that was stopped on purpose
 * @param origins on request, the origins that this edge has heard from
 */
public record NodeSummary(
    String name,
    String region,
    Address address,
    String release,
    ClusterReport.@Nullable Edge edge,
    SummaryTree.@Nullable Report tree,
    ClusterReport.@Nullable Origin origin,
    @Nullable String routesHash,
    List<Contact> contacts,
    int memberCount,
    int suspectedCount,
    int crashCount,
    List<Contact> departures,
    List<Contact> origins) {
  /** The sizes of an edge's membership. {@code memberCount} includes {@code suspectedCount}. */
  public record MemberCounts(int memberCount, int suspectedCount, int crashCount) {}

  public static NodeSummary createForEdge(
      String region,
      int shardCount,
      SummaryTree.Report tree,
      MemberCounts counts,
      List<Contact> contacts,
      List<Contact> origins) {
    return new NodeSummary(
        tree.edge().name(),
        region,
        tree.edge().address(),
        Release.NAME,
        ClusterReport.Edge.create(tree.edge(), shardCount),
        tree,
        null,
        null,
        contacts,
        counts.memberCount,
        counts.suspectedCount,
        counts.crashCount,
        List.of(),
        origins);
  }

  public static NodeSummary createForOrigin(
      NodeReport report, List<Contact> contacts, List<Contact> departures) {
    MeshStatus.Shard shard = report.shards().getFirst();
    var origin =
        new ClusterReport.Origin(
            report.name(),
            report.address().toString(),
            report.region(),
            report.describeState(),
            shard.shard(),
            shard.serving() || report.details().getOrDefault("leader", false).equals(true),
            shard.receivedTick(),
            Objects.toString(report.details().get("problem"), ""),
            report.details().getOrDefault("refuses_writes", false).equals(true));
    return new NodeSummary(
        report.name(),
        report.region(),
        report.address(),
        Release.NAME,
        null,
        null,
        origin,
        (String) report.details().get("routes_hash"),
        contacts,
        0,
        0,
        0,
        departures,
        List.of());
  }

  boolean isGateway() {
    return tree != null && tree.gateways().contains(address);
  }
}
