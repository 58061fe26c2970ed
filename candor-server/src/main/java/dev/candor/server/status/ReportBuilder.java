package dev.candor.server.status;

import static dev.candor.server.status.Phrases.BY_NAME;

import dev.candor.core.node.Topology;
import dev.candor.server.status.ClusterReport.Edge;
import dev.candor.server.status.ClusterReport.Origin;
import dev.candor.server.status.ClusterReport.Region;
import dev.candor.server.status.ClusterReport.Shard;
import dev.candor.server.status.ClusterReport.Unreachable;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Groups the answers of a round by region and by shard, and sorts the worst first. */
public final class ReportBuilder {
  /** Regions whose worst lease ages differ by less keep their order from report to report. */
  private static final int AGE_BAND_MILLIS = 50;

  private final Topology topology;
  private final StatusRound.Result round;
  private final List<NodeSummary> answers;
  private final NodeSummary reporter;
  private final List<RegionTotals> totals;

  /** Whether several regions are silent, and no node outside the reporter's has answered. */
  private final boolean isIsolated;

  private ReportBuilder(Topology topology, StatusRound.Result round) {
    this.topology = topology;
    this.round = round;
    answers = round.answers();
    reporter = answers.getFirst();
    totals =
        Stream.concat(
                answers.stream().filter(answer -> answer.edge() != null).map(NodeSummary::region),
                round.unreachable().stream()
                    .filter(node -> node.shard() == null)
                    .map(Unreachable::region)
                    .filter(Objects::nonNull))
            .distinct()
            .map(name -> new RegionTotals(name, topology.shardCount(), round))
            .toList();
    isIsolated =
        answers.stream().allMatch(answer -> answer.region().equals(reporter.region()))
            && totals.stream().filter(region -> !region.name.equals(reporter.region())).count() > 1;
  }

  public static ClusterReport buildReport(Topology topology, StatusRound.Result round) {
    return new ReportBuilder(topology, round).build();
  }

  private ClusterReport build() {
    List<Region> regions =
        totals.stream()
            .map(this::summarizeRegion)
            .sorted(
                Comparator.comparing(Region::health, Comparator.reverseOrder())
                    .thenComparing(region -> region.edges().isEmpty() == isIsolated)
                    .thenComparingInt(region -> -region.missingCount())
                    .thenComparingLong(
                        region ->
                            -Math.round(Objects.requireNonNullElse(region.leaseAgeMillis(), 0.0))
                                / AGE_BAND_MILLIS)
                    .thenComparing(Region::name, BY_NAME))
            .toList();
    List<Origin> origins =
        answers.stream()
            .map(NodeSummary::origin)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Origin::shard).thenComparing(Origin::name, BY_NAME))
            .toList();
    List<Shard> shards =
        IntStream.range(0, topology.shardCount())
            .mapToObj(shard -> summarizeShard(shard, origins))
            .sorted(
                Comparator.comparing(Shard::health, Comparator.reverseOrder())
                    .thenComparing(Shard::isServing))
            .toList();
    List<Unreachable> unreachable =
        round.unreachable().stream()
            .sorted(Comparator.comparing(Unreachable::description, BY_NAME))
            .toList();
    Diagnosis diagnosis =
        new Diagnosis(round, totals, regions, shards, origins, unreachable, isIsolated);
    ClusterReport.Fleet fleet = FleetTotals.createFleet(totals);
    return new ClusterReport(
        reporter.name(),
        topology.shardCount(),
        diagnosis.getHealth(),
        diagnosis.formatSummary(),
        FleetTotals.formatStaleness(fleet),
        diagnosis.getFindings(),
        fleet,
        regions,
        shards,
        origins,
        unreachable);
  }

  private Region summarizeRegion(RegionTotals region) {
    Health health = Health.FAILING;
    String state;
    if (region.edges.isEmpty()) {
      state = isIsolated ? "unknown" : "no answer";
    } else if (region.countRefusing() > 0) {
      boolean servesAny =
          IntStream.range(0, topology.shardCount())
              .anyMatch(
                  shard ->
                      region.countLapsed(shard)
                          < Math.max(region.edges.size(), region.countReporting()));
      state = servesAny ? "partly refusing" : "refusing reads";
    } else if (region.judgeReads() == Health.FAILING) {
      state = region.summary.reads().servedCount() > 0 ? "partly refusing" : "refusing reads";
    } else if (isIsolated) {
      state = "cut off";
    } else {
      state = describeDegradation(region).orElse("healthy");
      health = state.equals("healthy") ? Health.HEALTHY : Health.DEGRADED;
    }
    return new Region(
        region.name,
        health,
        state,
        region.edgeCount,
        region.memberCount,
        region.silentCount,
        region.countMissing(),
        region.countRefusing(),
        FleetTotals.computeMedianMillis(List.of(region)),
        region.edges.stream()
            .filter(edge -> !edge.isStarting())
            .map(Edge::getAgeMillis)
            .max(Comparator.naturalOrder())
            .orElse(null),
        region.edges);
  }

  private Optional<String> describeDegradation(RegionTotals region) {
    if (region.silentCount > 0) {
      return Optional.of("edges down");
    }
    if (region.judgeReads() == Health.DEGRADED) {
      return Optional.of("some reads refused");
    }
    if (region.countLagging() > 0) {
      return Optional.of("high lease age");
    }
    return region.unreportedCount > 0 ? Optional.of("edges not reporting") : Optional.empty();
  }

  private Shard summarizeShard(int shard, List<Origin> origins) {
    List<Origin> replicas = origins.stream().filter(origin -> origin.shard() == shard).toList();
    Optional<Origin> leading =
        replicas.stream().filter(Origin::leader).max(Comparator.comparing(ReportBuilder::isReady));
    String leader = leading.map(Origin::name).orElse(null);
    int replicaCount = topology.origins().get(shard).size();
    boolean hasSilentLeader =
        leader == null
            && replicas.size() < replicaCount
            && answers.stream()
                .anyMatch(
                    answer ->
                        answer.edge() != null && !answer.edge().lapsedShards().contains(shard));
    boolean isServing =
        hasSilentLeader
            || leading.filter(origin -> isReady(origin) && !origin.refusesWrites()).isPresent();
    int lapsedCount = totals.stream().mapToInt(region -> region.countLapsed(shard)).sum();
    Health health = Health.DEGRADED;
    String state;
    if (!isServing || lapsedCount > 0) {
      health = Health.FAILING;
      state =
          isServing
              ? "leases lapsed"
              : replicas.isEmpty() ? "no answer" : leader == null ? "no leader" : "leader refuses";
    } else if (hasSilentLeader) {
      state = "leader not reached";
    } else if (replicas.size() < replicaCount) {
      state = "replica down";
    } else if (replicas.stream().anyMatch(Diagnosis::needsAttention)) {
      state = "replica problem";
    } else {
      health = Health.HEALTHY;
      state = "healthy";
    }
    return new Shard(
        shard, health, state, leader, isServing, replicaCount, replicas.size(), lapsedCount);
  }

  /** A draining leader still serves. */
  static boolean isReady(Origin origin) {
    return !origin.state().equals("not ready");
  }
}
