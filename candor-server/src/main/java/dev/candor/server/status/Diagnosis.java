package dev.candor.server.status;

import static dev.candor.server.status.Phrases.formatCount;
import static dev.candor.server.status.Phrases.formatList;

import dev.candor.core.status.EdgeSample;
import dev.candor.core.status.ReadCounts;
import dev.candor.core.status.ReadWindow;
import dev.candor.server.status.ClusterReport.Edge;
import dev.candor.server.status.ClusterReport.Origin;
import dev.candor.server.status.ClusterReport.Region;
import dev.candor.server.status.ClusterReport.Shard;
import dev.candor.server.status.ClusterReport.Unreachable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says in words what is wrong. A cause is listed without its consequences: a shard without a leader
 * is one finding, not one for each region.
 */
final class Diagnosis {
  private final Map<String, RegionTotals> totalsByName;
  private final List<Region> regions;
  private final List<Unreachable> unreachable;
  private final List<Finding> findings = new ArrayList<>();
  private final List<String> headlines = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  Diagnosis(
      StatusRound.Result round,
      List<RegionTotals> totals,
      List<Region> regions,
      List<Shard> shards,
      List<Origin> origins,
      List<Unreachable> unreachable,
      boolean isIsolated) {
    NodeSummary reporter = round.answers().getFirst();
    totalsByName =
        totals.stream().collect(Collectors.toMap(region -> region.name, region -> region));
    this.regions = regions;
    this.unreachable = unreachable;
    if (isCutOff(reporter, origins) && shards.stream().noneMatch(Shard::isServing)) {
      headlines.add(reporter.region() + " is cut off, or everything else is down");
      addFinding(
          Health.FAILING,
          "%s reaches no origin and no other region%s. Ask a node outside %s for the rest of the cluster"
              .formatted(reporter.name(), formatLeaseAge(reporter.edge()), reporter.region()),
          unreachable);
      return;
    }
    if (isIsolated) {
      headlines.add(reporter.region() + " is cut off, or every other region is down");
      addFinding(
          Health.FAILING,
          "%s reaches none of the %d other regions, so their state is unknown. Ask a node outside %s"
              .formatted(
                  reporter.name(),
                  listRegions(region -> !region.name().equals(reporter.region())).size(),
                  reporter.region()),
          listSilent(node -> !reporter.region().equals(node.region())));
    }
    List<Region> examined =
        regions.stream()
            .filter(region -> !isIsolated || region.name().equals(reporter.region()))
            .toList();
    addHeadline(
        "no leader of",
        "shard",
        listShards(shards, shard -> shard.leader() == null && !shard.isServing()));
    addHeadline(
        "refusals by the leader of",
        "shard",
        listShards(shards, shard -> shard.leader() != null && !shard.isServing()));
    addHeadline(
        "no answer from",
        "",
        listRegions(region -> examined.contains(region) && region.edges().isEmpty()));
    addHeadline(
        "reads refused in",
        "",
        listRegions(
            region ->
                !listLapsedShards(region, shards).isEmpty()
                    || getTotals(region).judgeReads() == Health.FAILING));
    shards.forEach(this::examineShard);
    origins.stream().filter(Diagnosis::needsAttention).forEach(this::examineOrigin);
    examined.forEach(region -> examineRegion(region, shards));
    round.relayRegionsByRegion().forEach((region, relay) -> examineLink(reporter, region, relay));
    List<Unreachable> seeds = listSilent(node -> node.region() == null && node.shard() == null);
    addWarnings(
        "",
        regions.stream()
            .filter(region -> region.health() == Health.DEGRADED)
            .map(region -> Map.entry(region.state(), region.name())));
    addWarnings(
        "shard",
        shards.stream()
            .filter(shard -> shard.health() == Health.DEGRADED)
            .map(shard -> Map.entry(shard.state(), Integer.toString(shard.shard()))));
    if (!seeds.isEmpty()) {
      warnings.add("no answer from " + formatCount(seeds.size(), "seed"));
      addFinding(
          Health.DEGRADED,
          "No answer from " + formatList("seed", seeds.stream().map(Unreachable::address).toList()),
          seeds);
    }
    for (Differences.Difference difference : Differences.findDifferences(totals, round.answers())) {
      warnings.add(difference.warning());
      addFinding(Health.DEGRADED, difference.text(), List.of());
    }
    findings.sort(Comparator.comparing(Finding::health, Comparator.reverseOrder()));
  }

  static boolean needsAttention(Origin origin) {
    return !origin.problem().isEmpty() || !ReportBuilder.isReady(origin);
  }

  List<Finding> getFindings() {
    return findings;
  }

  Health getHealth() {
    return findings.isEmpty() ? Health.HEALTHY : findings.getFirst().health();
  }

  String formatSummary() {
    return switch (getHealth()) {
      case HEALTHY -> "Healthy";
      case DEGRADED -> "Degraded: " + String.join("; ", warnings.stream().distinct().toList());
      case FAILING -> "Failing: " + String.join("; ", headlines);
    };
  }

  /** With one region and no silent seed, nothing distinguishes a cut from dead origins. */
  private boolean isCutOff(NodeSummary reporter, List<Origin> origins) {
    return origins.isEmpty()
        && regions.stream().filter(region -> !region.edges().isEmpty()).count() == 1
        && unreachable.stream()
            .anyMatch(node -> node.shard() == null && !reporter.region().equals(node.region()));
  }

  private void examineShard(Shard shard) {
    List<Unreachable> silent = listSilent(node -> Objects.equals(node.shard(), shard.shard()));
    String silence =
        silent.isEmpty()
            ? ""
            : ". No answer from "
                + formatList("", silent.stream().map(Diagnosis::getReplicaName).toList());
    if (shard.leader() == null && shard.isServing()) {
      addFinding(
          Health.DEGRADED,
          "Shard %d renews leases, but this node does not reach its leader%s"
              .formatted(shard.shard(), silence),
          silent);
    } else if (shard.leader() == null) {
      addFinding(
          Health.FAILING,
          "Shard %d has no leader that answers, and is refused at %s%s"
              .formatted(shard.shard(), formatCount(shard.lapsedEdgeCount(), "edge"), silence),
          silent);
    } else if (!shard.isServing()) {
      addFinding(
          Health.FAILING,
          "Shard %d is refused by its leader %s%s"
              .formatted(shard.shard(), shard.leader(), silence),
          silent);
    } else if (!silent.isEmpty()) {
      addFinding(
          Health.DEGRADED,
          "Shard %d runs on %d of %d replicas%s"
              .formatted(shard.shard(), shard.answeredCount(), shard.replicaCount(), silence),
          silent);
    }
  }

  private void examineOrigin(Origin origin) {
    addFinding(
        Health.DEGRADED,
        origin.problem().isEmpty()
            ? "%s of shard %d is not ready: it is starting, catching up, or reaches no leader"
                .formatted(origin.name(), origin.shard())
            : "PROBLEM at %s: %s".formatted(origin.name(), origin.problem()),
        List.of());
  }

  private void examineLink(NodeSummary reporter, String region, String relayRegion) {
    warnings.add("broken link between " + reporter.region() + " and " + region);
    addFinding(
        Health.DEGRADED,
        "The link between %s and %s is broken: %s answers %s only through %s"
            .formatted(reporter.region(), region, region, reporter.name(), relayRegion),
        List.of());
  }

  private void examineRegion(Region region, List<Shard> shards) {
    RegionTotals totals = getTotals(region);
    List<Unreachable> silent = listSilent(node -> node.isEdgeOf(region.name()));
    if (region.edges().isEmpty()) {
      addFinding(Health.FAILING, region.name() + " is cut off or down: no edge answers", silent);
      return;
    }
    List<Integer> lapsedShards = listLapsedShards(region, shards);
    if (!lapsedShards.isEmpty()) {
      // Only the counts for each shard tell these edges from those that lack just a dead shard.
      int edgeCount =
          shards.stream().allMatch(Shard::isServing)
              ? totals.countRefusing()
              : lapsedShards.stream().mapToInt(totals::countLapsed).max().orElseThrow();
      addFinding(
          Health.FAILING,
          "%s: no lease of %s at %s"
              .formatted(
                  region.name(),
                  formatList("shard", lapsedShards),
                  formatEdges(
                      region,
                      edgeCount,
                      edge ->
                          edge.isRefusing()
                              && !Collections.disjoint(edge.lapsedShards(), lapsedShards))),
          List.of());
    }
    if (totals.judgeReads() != Health.HEALTHY) {
      addFinding(totals.judgeReads(), formatRefusals(region, totals.summary.reads()), List.of());
    }
    if (region.silentCount() > 0) {
      addFinding(
          Health.DEGRADED,
          "%s: no answer from %s%s"
              .formatted(
                  region.name(),
                  formatCount(region.silentCount(), "edge"),
                  formatNames(
                      silent.stream().map(Unreachable::description).toList(),
                      region.silentCount())),
          silent);
    }
    if (totals.countLagging() > 0) {
      addFinding(
          Health.DEGRADED,
          "%s: a lease is older than %d ms at %s"
              .formatted(
                  region.name(),
                  EdgeSample.HIGH_LEASE_AGE_MICROS / 1_000,
                  formatEdges(region, totals.countLagging(), Edge::hasHighLeaseAge)),
          List.of());
    }
    if (totals.unreportedCount > 0) {
      addFinding(
          Health.DEGRADED,
          "%s: no status from %s of its membership. They, or relays above them, are stalled or unreachable"
              .formatted(region.name(), formatCount(totals.unreportedCount, "edge")),
          List.of());
    }
  }

  /** Lists the shards that an edge of {@code region} refuses although their leader serves. */
  private List<Integer> listLapsedShards(Region region, List<Shard> shards) {
    return listShards(
            shards, shard -> shard.isServing() && getTotals(region).countLapsed(shard.shard()) > 0)
        .stream()
        .sorted()
        .toList();
  }

  private RegionTotals getTotals(Region region) {
    return Objects.requireNonNull(totalsByName.get(region.name()));
  }

  private static List<Integer> listShards(List<Shard> shards, Predicate<Shard> condition) {
    return shards.stream().filter(condition).map(Shard::shard).toList();
  }

  private List<String> listRegions(Predicate<Region> condition) {
    return regions.stream().filter(condition).map(Region::name).toList();
  }

  private List<Unreachable> listSilent(Predicate<Unreachable> condition) {
    return unreachable.stream().filter(condition).toList();
  }

  private void addHeadline(String prefix, String noun, List<?> subjects) {
    if (!subjects.isEmpty()) {
      headlines.add(prefix + " " + formatList(noun, subjects));
    }
  }

  /** Adds one warning for each state, which names the regions or shards that are in it. */
  private void addWarnings(String noun, Stream<Map.Entry<String, String>> statesAndNames) {
    statesAndNames
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                Collectors.mapping(Map.Entry::getValue, Collectors.toList())))
        .forEach((state, names) -> warnings.add(state + " in " + formatList(noun, names)));
  }

  /** Dates the finding by the latest message from any of {@code silent}. */
  private void addFinding(Health health, String text, List<Unreachable> silent) {
    findings.add(
        new Finding(
            health,
            text,
            silent.stream()
                .map(Unreachable::sinceMillis)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(null)));
  }

  /** A replica's name is known only if this reporter or a gateway has heard from it. */
  private static String getReplicaName(Unreachable replica) {
    return replica.region() == null ? replica.address() : replica.description();
  }

  private static String formatLeaseAge(@Nullable Edge edge) {
    return edge == null || edge.leaseAgeMillis() == null
        ? ""
        : "; its oldest lease was renewed %.0f s ago".formatted(edge.leaseAgeMillis() / 1e3);
  }

  private static String formatRefusals(Region region, ReadCounts reads) {
    return "%s: %d of %d reads were refused in the last %d s (%s), as at %s"
        .formatted(
            region.name(),
            reads.countRefused(),
            reads.countRefused() + reads.servedCount(),
            ReadWindow.WINDOW_SECONDS,
            reads.refusedCountsByCause().entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", ")),
            String.join(", ", reads.refusingNames()));
  }

  private static String formatEdges(Region region, int edgeCount, Predicate<Edge> condition) {
    List<String> names = region.edges().stream().filter(condition).map(Edge::name).toList();
    int totalCount = Math.max(edgeCount, names.size());
    return "%d of %s%s"
        .formatted(
            totalCount, formatCount(region.memberCount(), "edge"), formatNames(names, totalCount));
  }

  private static String formatNames(List<String> names, int totalCount) {
    return names.isEmpty() ? "" : ": " + formatList(names, totalCount);
  }
}
