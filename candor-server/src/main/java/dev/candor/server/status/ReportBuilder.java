package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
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
  /** Two thirds of the lease, as in the alert CandorLeaseAgeHigh. */
  static final double HIGH_LEASE_AGE_MILLIS = 2e-6 * Stamps.LEASE_NANOS / 3;

  /** Puts region-2 before region-10. */
  private static final Comparator<String> BY_NAME =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private final Topology topology;
  private final List<NodeSummary> answers;
  private final List<Unreachable> unreachable;

  private ReportBuilder(Topology topology, StatusRound.Result round) {
    this.topology = topology;
    answers = round.answers();
    unreachable =
        round.unreachable().stream()
            .sorted(Comparator.comparing(Unreachable::description, BY_NAME))
            .toList();
  }

  public static ClusterReport buildReport(Topology topology, StatusRound.Result round) {
    return new ReportBuilder(topology, round).build();
  }

  private ClusterReport build() {
    List<Region> regions =
        Stream.concat(
                answers.stream().filter(answer -> answer.edge() != null).map(NodeSummary::region),
                unreachable.stream().map(Unreachable::region).filter(Objects::nonNull))
            .distinct()
            .map(this::summarizeRegion)
            .sorted(
                Comparator.comparing(Region::health, Comparator.reverseOrder())
                    .thenComparing(region -> !region.edges().isEmpty())
                    .thenComparingInt(region -> -region.silentCount())
                    .thenComparing(Region::name, BY_NAME))
            .toList();
    List<Origin> origins =
        answers.stream()
            .map(NodeSummary::origin)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Origin::shard).thenComparing(Origin::name, BY_NAME))
            .toList();
    List<Edge> edges = regions.stream().flatMap(region -> region.edges().stream()).toList();
    List<Shard> shards =
        IntStream.range(0, topology.shardCount())
            .mapToObj(shard -> summarizeShard(shard, origins, edges))
            .sorted(
                Comparator.comparing(Shard::health, Comparator.reverseOrder())
                    .thenComparing(Shard::isServing))
            .toList();
    Diagnosis diagnosis = new Diagnosis(answers.getFirst(), regions, shards, origins, unreachable);
    return new ClusterReport(
        answers.getFirst().name(),
        topology.shardCount(),
        diagnosis.getHealth(),
        diagnosis.formatSummary(),
        diagnosis.getFindings(),
        regions,
        shards,
        origins,
        unreachable);
  }

  private Region summarizeRegion(String name) {
    List<NodeSummary> members =
        answers.stream().filter(answer -> answer.region().equals(name)).toList();
    // A starting edge is excused only while another one can serve the region's reads.
    boolean hasStartedEdge =
        members.stream().anyMatch(member -> member.edge() != null && !member.edge().isStarting());
    List<Edge> edges =
        members.stream()
            .map(NodeSummary::edge)
            .filter(Objects::nonNull)
            .map(edge -> hasStartedEdge ? edge : edge.asStarted())
            .sorted(
                Comparator.comparingInt((Edge edge) -> -edge.lapsedShards().size())
                    .thenComparing(edge -> !hasHighLeaseAge(edge))
                    .thenComparing(Edge::name, BY_NAME))
            .toList();
    int unansweredCount =
        (int) unreachable.stream().filter(node -> name.equals(node.region())).count();
    int silentCount =
        Math.max(
            unansweredCount,
            members.stream()
                .mapToInt(NodeSummary::crashCount)
                .filter(count -> count > CrashLog.MAX_LISTED_COUNT)
                .max()
                .orElse(0));
    int memberCount =
        Math.max(edges.size(), edges.stream().mapToInt(Edge::memberCount).max().orElse(0));
    Health health = Health.DEGRADED;
    String state;
    if (edges.isEmpty() || edges.stream().anyMatch(Edge::isRefusing)) {
      health = Health.FAILING;
      boolean servesAny =
          edges.stream().anyMatch(edge -> edge.lapsedShards().size() < topology.shardCount());
      state = edges.isEmpty() ? "no answer" : servesAny ? "partly refusing" : "refusing reads";
    } else if (silentCount > 0) {
      state = "edges down";
    } else if (edges.stream().anyMatch(ReportBuilder::hasHighLeaseAge)) {
      state = "high lease age";
    } else {
      health = Health.HEALTHY;
      state = "healthy";
    }
    return new Region(
        name,
        health,
        state,
        memberCount,
        silentCount,
        memberCount > edges.size() + unansweredCount,
        edges.stream()
            .filter(edge -> !edge.isStarting())
            .map(Edge::leaseAgeMillis)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(null),
        edges);
  }

  private Shard summarizeShard(int shard, List<Origin> origins, List<Edge> edges) {
    List<Origin> replicas = origins.stream().filter(origin -> origin.shard() == shard).toList();
    Optional<Origin> leading =
        replicas.stream().filter(Origin::leader).max(Comparator.comparing(ReportBuilder::isReady));
    String leader = leading.map(Origin::name).orElse(null);
    int replicaCount = topology.origins().get(shard).size();
    boolean hasSilentLeader =
        leader == null
            && replicas.size() < replicaCount
            && edges.stream().anyMatch(edge -> !edge.lapsedShards().contains(shard));
    boolean isServing =
        hasSilentLeader
            || leading.filter(origin -> isReady(origin) && !origin.refusesWrites()).isPresent();
    int lapsedCount =
        (int)
            edges.stream()
                .filter(edge -> edge.isRefusing() && edge.lapsedShards().contains(shard))
                .count();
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

  static boolean hasHighLeaseAge(Edge edge) {
    return !edge.isStarting()
        && edge.leaseAgeMillis() != null
        && edge.leaseAgeMillis() > HIGH_LEASE_AGE_MILLIS;
  }
}
