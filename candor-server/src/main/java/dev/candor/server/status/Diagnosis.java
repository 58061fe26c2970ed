package dev.candor.server.status;

import dev.candor.server.status.ClusterReport.Edge;
import dev.candor.server.status.ClusterReport.Origin;
import dev.candor.server.status.ClusterReport.Region;
import dev.candor.server.status.ClusterReport.Shard;
import dev.candor.server.status.ClusterReport.Unreachable;
import java.util.ArrayList;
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
  private static final int MAX_LISTED_NAME_COUNT = 4;

  private final List<Region> regions;
  private final List<Unreachable> unreachable;
  private final List<Finding> findings = new ArrayList<>();
  private final List<String> headlines = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  Diagnosis(
      NodeSummary reporter,
      List<Region> regions,
      List<Shard> shards,
      List<Origin> origins,
      List<Unreachable> unreachable) {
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
    List<Integer> unservedShards = listShards(shards, shard -> !shard.isServing());
    addHeadline(
        "no leader of",
        "shard",
        listShards(shards, shard -> shard.leader() == null && !shard.isServing()));
    addHeadline(
        "refusals by the leader of",
        "shard",
        listShards(shards, shard -> shard.leader() != null && !shard.isServing()));
    addHeadline("no answer from", "", listRegions(region -> region.edges().isEmpty()));
    addHeadline(
        "reads refused in",
        "",
        listRegions(region -> !listLapsed(region, unservedShards).isEmpty()));
    shards.forEach(this::examineShard);
    origins.stream().filter(Diagnosis::needsAttention).forEach(this::examineOrigin);
    regions.forEach(region -> examineRegion(region, unservedShards));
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
      case DEGRADED -> "Degraded: " + String.join("; ", warnings);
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
              .formatted(
                  shard.shard(),
                  formatCount(
                      shard.lapsedEdgeCount(),
                      regions.stream().anyMatch(Region::isSample) ? "sampled edge" : "edge"),
                  silence),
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

  private void examineRegion(Region region, List<Integer> unservedShards) {
    List<Unreachable> silent = listSilent(node -> region.name().equals(node.region()));
    if (region.edges().isEmpty()) {
      addFinding(Health.FAILING, region.name() + " is cut off or down: no edge answers", silent);
      return;
    }
    List<Edge> lapsed = listLapsed(region, unservedShards);
    if (!lapsed.isEmpty()) {
      List<Integer> lapsedShards =
          lapsed.stream()
              .flatMap(edge -> edge.lapsedShards().stream())
              .filter(shard -> !unservedShards.contains(shard))
              .distinct()
              .sorted()
              .toList();
      addFinding(
          Health.FAILING,
          "%s: no lease of %s at %s"
              .formatted(
                  region.name(), formatList("shard", lapsedShards), formatEdges(lapsed, region)),
          List.of());
    }
    if (!silent.isEmpty()) {
      addFinding(
          Health.DEGRADED,
          "%s: no answer from %s: %s"
              .formatted(
                  region.name(),
                  formatCount(region.silentCount(), "edge"),
                  formatList(
                      silent.stream().map(Unreachable::description).toList(),
                      region.silentCount())),
          silent);
    }
    List<Edge> lagging =
        region.edges().stream()
            .filter(edge -> edge.lapsedShards().isEmpty() && ReportBuilder.hasHighLeaseAge(edge))
            .toList();
    if (!lagging.isEmpty()) {
      addFinding(
          Health.DEGRADED,
          "%s: a lease is older than %.0f ms at %s"
              .formatted(
                  region.name(), ReportBuilder.HIGH_LEASE_AGE_MILLIS, formatEdges(lagging, region)),
          List.of());
    }
  }

  /** Lists the edges that refuse a shard whose leader serves. */
  private static List<Edge> listLapsed(Region region, List<Integer> unservedShards) {
    return region.edges().stream()
        .filter(edge -> edge.isRefusing() && !unservedShards.containsAll(edge.lapsedShards()))
        .toList();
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

  /** A replica's name is known only if it has answered this reporter before. */
  private static String getReplicaName(Unreachable replica) {
    return replica.sinceMillis() == null ? replica.address() : replica.description();
  }

  private static String formatLeaseAge(@Nullable Edge edge) {
    return edge == null || edge.leaseAgeMillis() == null
        ? ""
        : "; its oldest lease was renewed %.0f s ago".formatted(edge.leaseAgeMillis() / 1e3);
  }

  private static String formatEdges(List<Edge> edges, Region region) {
    return "%d of %s: %s"
        .formatted(
            edges.size(),
            formatCount(region.edges().size(), region.isSample() ? "sampled edge" : "edge"),
            formatList("", edges.stream().map(Edge::name).toList()));
  }

  private static String formatCount(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  private static String formatList(String noun, List<?> items) {
    String prefix = noun.isEmpty() ? "" : noun + (items.size() == 1 ? " " : "s ");
    return prefix + formatList(items, items.size());
  }

  private static String formatList(List<?> items, int totalCount) {
    List<String> listed =
        items.stream().limit(MAX_LISTED_NAME_COUNT).map(Object::toString).toList();
    return String.join(", ", listed)
        + (totalCount > listed.size() ? " and " + (totalCount - listed.size()) + " more" : "");
  }
}
