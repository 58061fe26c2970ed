package dev.candor.cli.request;

import dev.candor.cli.support.TextTable;
import dev.candor.server.status.ClusterReport;
import dev.candor.server.status.Finding;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats a {@link ClusterReport} for a terminal: the summary first, then the worst of each kind.
 */
final class StatusText {
  private static final int MAX_ROW_COUNT = 20;
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm:ss z", Locale.ROOT).withZone(ZoneId.systemDefault());

  private final ClusterReport report;
  private final int rowLimit;

  StatusText(ClusterReport report, boolean showsAll) {
    this.report = report;
    rowLimit = showsAll ? Integer.MAX_VALUE : MAX_ROW_COUNT;
  }

  String format() {
    return Stream.of(
            formatSummary(),
            formatRegions(),
            formatShards(),
            formatEdges(),
            formatOrigins(),
            formatUnreachable())
        .filter(section -> !section.isEmpty())
        .collect(Collectors.joining("\n\n"));
  }

  private String formatSummary() {
    StringBuilder text = new StringBuilder(report.summary());
    if (!report.staleness().isEmpty()) {
      text.append(". ").append(report.staleness());
    }
    for (Finding finding : report.findings().stream().limit(rowLimit).toList()) {
      text.append("\n- ").append(finding.text().replaceAll("\\p{Cc}", " "));
      if (finding.sinceMillis() != null) {
        text.append(" (since ").append(formatTime(finding.sinceMillis())).append(')');
      }
    }
    return text
        + formatOmitted(report.findings().size())
        + "\n\nRegions: %d  Edges: %s  Shards: %d  (seen from %s)"
            .formatted(
                report.regions().size(), formatEdgeCount(), report.shardCount(), report.reporter());
  }

  private String formatEdgeCount() {
    ClusterReport.Fleet fleet = report.fleet();
    return (fleet.missingCount() == 0 ? "" : (fleet.edgeCount() - fleet.missingCount()) + " of ")
        + fleet.edgeCount();
  }

  private String formatRegions() {
    return formatTable(
        new TextTable("REGION", "STATE", "EDGES", "MISSING", "REFUSING", "MEDIAN AGE", "WORST AGE"),
        report.regions().stream()
            .map(
                region ->
                    List.of(
                        region.name(),
                        region.state(),
                        region.edgeCount(),
                        region.missingCount(),
                        region.edges().isEmpty() ? "?" : region.refusingCount(),
                        formatLeaseAge(region.medianLeaseAgeMillis(), false),
                        formatLeaseAge(region.leaseAgeMillis(), region.refusingCount() > 0))));
  }

  private String formatShards() {
    return formatTable(
        new TextTable("SHARD", "STATE", "LEADER", "REPLICAS", "EDGES WITHOUT LEASE"),
        report.shards().stream()
            .map(
                shard ->
                    List.of(
                        shard.shard(),
                        shard.state(),
                        Objects.requireNonNullElse(shard.leader(), "none"),
                        shard.answeredCount() + "/" + shard.replicaCount(),
                        shard.lapsedEdgeCount())));
  }

  private String formatEdges() {
    String table =
        formatTable(
            new TextTable("REGION", "EDGE", "STATE", "MEMBERS", "SHARDS", "LEASE AGE", "LAG"),
            report.regions().stream()
                .flatMap(region -> region.edges().stream().map(edge -> Map.entry(region, edge)))
                .sorted(Map.Entry.comparingByValue(ClusterReport.Edge.WORST_FIRST))
                .map(row -> listEdgeCells(row.getKey().name(), row.getValue())));
    int listedCount = report.regions().stream().mapToInt(region -> region.edges().size()).sum();
    return listedCount < report.fleet().reportingCount()
        ? table
            + "\nThese include the slowest of each region, out of %d reporting edges."
                .formatted(report.fleet().reportingCount())
        : table;
  }

  private List<?> listEdgeCells(String region, ClusterReport.Edge edge) {
    return List.of(
        region,
        edge.name(),
        edge.state().equals("ready") && !edge.lapsedShards().isEmpty()
            ? "partly refusing"
            : edge.state(),
        edge.memberCount(),
        (report.shardCount() - edge.lapsedShards().size()) + "/" + report.shardCount(),
        formatLeaseAge(edge.leaseAgeMillis(), !edge.lapsedShards().isEmpty()),
        edge.lagMillis() == null ? "?" : edge.lagMillis() + " ms");
  }

  private String formatOrigins() {
    return formatTable(
        new TextTable("SHARD", "ORIGIN", "REGION", "STATE", "ROLE"),
        report.shards().stream().flatMap(shard -> listReplicaRows(shard.shard())));
  }

  private Stream<List<?>> listReplicaRows(int shard) {
    return Stream.concat(
        report.unreachable().stream()
            .filter(node -> Objects.equals(node.shard(), shard))
            .map(
                node ->
                    List.of(
                        shard,
                        node.region() == null ? node.address() : node.description(),
                        Objects.requireNonNullElse(node.region(), "?"),
                        "no answer",
                        "?")),
        report.origins().stream()
            .filter(origin -> origin.shard() == shard)
            .map(
                origin ->
                    List.of(
                        shard,
                        origin.name(),
                        origin.region(),
                        origin.state(),
                        origin.leader() ? "leader" : "follower")));
  }

  private String formatUnreachable() {
    long unnamedCount =
        report.regions().stream().mapToInt(ClusterReport.Region::silentCount).sum()
            - report.unreachable().stream()
                .filter(node -> node.shard() == null && node.region() != null)
                .count();
    return formatTable(
            new TextTable("UNREACHABLE", "MESH ADDRESS", "NO ANSWER SINCE"),
            report.unreachable().stream()
                .map(
                    node ->
                        List.of(
                            node.description(),
                            node.address(),
                            node.sinceMillis() == null
                                ? "unknown"
                                : formatTime(node.sinceMillis()))))
        + (unnamedCount > 0 ? "\n" + unnamedCount + " more edges are not listed." : "");
  }

  private String formatTable(TextTable table, Stream<? extends List<?>> rows) {
    List<? extends List<?>> allRows = rows.toList();
    allRows.stream().limit(rowLimit).forEach(row -> table.addRow(row.toArray()));
    return allRows.isEmpty() ? "" : table + formatOmitted(allRows.size());
  }

  private String formatOmitted(int rowCount) {
    return rowCount > rowLimit ? "\n(" + (rowCount - rowLimit) + " more; --all lists them)" : "";
  }

  private static String formatLeaseAge(@Nullable Double ageMillis, boolean hasLapsed) {
    if (hasLapsed) {
      return "no lease";
    }
    return ageMillis == null ? "?" : Math.round(ageMillis) + " ms";
  }

  private static String formatTime(long unixMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(unixMillis));
  }
}
