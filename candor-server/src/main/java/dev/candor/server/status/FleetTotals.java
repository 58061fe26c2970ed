package dev.candor.server.status;

import dev.candor.core.status.Configuration;
import dev.candor.core.status.EdgeSummary;
import dev.candor.core.status.EdgeSummary.Variant;
import dev.candor.server.status.ClusterReport.Edge;
import dev.candor.server.status.ClusterReport.Fleet;
import dev.candor.server.status.ClusterReport.SlowEdge;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds up the regions. */
final class FleetTotals {
  private FleetTotals() {}

  static Fleet createFleet(List<RegionTotals> regions) {
    return new Fleet(
        regions.stream().mapToInt(region -> region.edgeCount).sum(),
        regions.stream().mapToInt(RegionTotals::countMissing).sum(),
        regions.stream().mapToInt(RegionTotals::countReporting).sum(),
        regions.stream().mapToInt(RegionTotals::countRefusing).sum(),
        computeMedianMillis(regions),
        regions.stream()
            .flatMap(region -> region.edges.stream().map(edge -> Map.entry(region.name, edge)))
            .filter(entry -> !entry.getValue().isStarting())
            .sorted(Map.Entry.comparingByValue(Edge.WORST_FIRST))
            .limit(EdgeSummary.MAX_EDGE_COUNT)
            .map(
                entry ->
                    new SlowEdge(
                        entry.getValue().name(),
                        entry.getKey(),
                        entry.getValue().getAgeMillis(),
                        entry.getValue().lapsedShards().size()))
            .toList(),
        countEdges(regions, Configuration::release),
        countEdges(
            regions,
            value ->
                Configuration.formatHash(value.routesHash())
                    + "-"
                    + Configuration.formatHash(value.accessHash())));
  }

  static String formatStaleness(Fleet fleet) {
    if (fleet.medianLeaseAgeMs() == null || fleet.slowestEdges().isEmpty()) {
      return "";
    }
    SlowEdge slowest = fleet.slowestEdges().getFirst();
    return "Staleness of %s: median %s, worst %s at %s"
        .formatted(
            Phrases.formatCount(fleet.reportingCount(), "edge"),
            Phrases.formatMillis(fleet.medianLeaseAgeMs()),
            Phrases.formatMillis(slowest.leaseAgeMs()),
            slowest.name());
  }

  /** Returns the median lease age. The histogram's rounding must not put it above the worst. */
  static @Nullable Double computeMedianMillis(List<RegionTotals> regions) {
    double medianMillis =
        Math.min(
            EdgeSummary.merge(regions.stream().map(region -> region.summary).toList())
                .computeMedianMillis(),
            regions.stream()
                .flatMap(region -> region.edges.stream())
                .filter(edge -> !edge.isStarting())
                .mapToDouble(Edge::getAgeMillis)
                .max()
                .orElse(Double.NaN));
    return Double.isNaN(medianMillis) ? null : Math.round(10 * medianMillis) / 10.0;
  }

  private static Map<String, Integer> countEdges(
      List<RegionTotals> regions, Function<Configuration, String> classifier) {
    return regions.stream()
        .flatMap(region -> region.summary.variants().stream())
        .collect(
            Collectors.toMap(
                variant -> classifier.apply(variant.configuration()),
                Variant::edgeCount,
                Integer::sum,
                TreeMap::new));
  }
}
