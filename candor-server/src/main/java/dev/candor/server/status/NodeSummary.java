package dev.candor.server.status;

import dev.candor.core.node.Address;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to a status request. Either {@code edge} or {@code origin} is set.
 *
 * @param contacts at an origin, some edges of each region that it has heard from. At an edge, the
 *     members of its region that seem to be down, on request some of the others, and those of its
 *     {@link RegionMemory}
 * @param crashCount the crashed members, of which {@code contacts} may have only some
 * @param departedRegions at an origin, the regions that were stopped on purpose
 */
public record NodeSummary(
    String name,
    String region,
    Address address,
    ClusterReport.@Nullable Edge edge,
    ClusterReport.@Nullable Origin origin,
    List<Contact> contacts,
    int crashCount,
    List<String> departedRegions) {
  public static NodeSummary create(
      NodeReport report,
      boolean isStarting,
      List<Contact> contacts,
      int crashCount,
      List<String> departedRegions) {
    return new NodeSummary(
        report.name(),
        report.region(),
        report.address(),
        report.isEdge() ? summarizeEdge(report, isStarting) : null,
        report.isEdge() ? null : summarizeOrigin(report),
        contacts,
        crashCount,
        departedRegions);
  }

  private static ClusterReport.Origin summarizeOrigin(NodeReport report) {
    MeshStatus.Shard shard = report.shards().getFirst();
    return new ClusterReport.Origin(
        report.name(),
        report.address().toString(),
        report.region(),
        report.describeState(),
        shard.shard(),
        shard.serving() || report.details().getOrDefault("leader", false).equals(true),
        shard.receivedTick(),
        Objects.toString(report.details().get("problem"), ""),
        report.details().getOrDefault("refuses_writes", false).equals(true));
  }

  private static ClusterReport.Edge summarizeEdge(NodeReport report, boolean isStarting) {
    List<MeshStatus.Shard> started =
        report.shards().stream()
            .filter(shard -> shard.receivedTick() > 0 && shard.appliedTick() > 0)
            .toList();
    long lagMillis =
        started.stream().mapToLong(MeshStatus.Shard::receivedTick).max().orElse(0)
            - started.stream()
                .mapToLong(shard -> Math.min(shard.receivedTick(), shard.appliedTick()))
                .min()
                .orElse(0);
    double leaseAgeMillis =
        report.shards().stream()
            .mapToDouble(
                shard ->
                    Objects.requireNonNullElse(shard.leaseAgeMillis(), Double.POSITIVE_INFINITY))
            .max()
            .orElseThrow();
    return new ClusterReport.Edge(
        report.name(),
        report.address().toString(),
        report.describeState(),
        isStarting && !report.ready(),
        report.memberCount(),
        report.shards().stream()
            .filter(shard -> !shard.serving())
            .map(MeshStatus.Shard::shard)
            .toList(),
        Double.isInfinite(leaseAgeMillis) ? null : leaseAgeMillis,
        lagMillis);
  }
}
