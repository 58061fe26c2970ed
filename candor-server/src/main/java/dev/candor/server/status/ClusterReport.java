package dev.candor.server.status;

import dev.candor.core.status.EdgeSample;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The document at {@code /cluster}: the cluster as {@code reporter} sees it over the mesh. The
 * admin page and {@code candor status} only format it.
 *
 * @param summary one line that says whether the cluster is healthy
 * @param staleness one line with the median and the worst lease age; empty without a started edge
 * @param findings what needs attention, the most severe first
 * @param regions the worst first, including those that do not answer
 * @param shards the worst first
 * @param origins the replicas that answered
 * @param unreachable nodes that are configured or were recently alive, but did not answer
 */
public record ClusterReport(
    String reporter,
    int shardCount,
    Health health,
    String summary,
    String staleness,
    List<Finding> findings,
    Fleet fleet,
    List<Region> regions,
    List<Shard> shards,
    List<Origin> origins,
    List<Unreachable> unreachable) {
  /**
   * Every edge of every region.
   *
   * @param edgeCount includes {@code missingCount}
   * @param missingCount the edges that are silent, report no status, or are in a silent region
   * @param reportingCount the edges that the remaining fields cover
   * @param slowestEdges the worst first
   * @param releases the number of edges of each release
   * @param settingsHashes the number of edges with each hash of routes and access settings
   */
  public record Fleet(
      int edgeCount,
      int missingCount,
      int reportingCount,
      int refusingCount,
      @Nullable Double medianLeaseAgeMs,
      List<SlowEdge> slowestEdges,
      Map<String, Integer> releases,
      Map<String, Integer> settingsHashes) {}

  /** An entry of {@link Fleet#slowestEdges}. */
  public record SlowEdge(String name, String region, double leaseAgeMs, int lapsedShardCount) {}

  /**
   * A region.
   *
   * @param edgeCount includes {@code missingCount}; the last known one if no edge answers, or 0
   * @param memberCount the edges that are believed alive; 0 if none answers
   * @param silentCount the edges that do not answer, or have crashed within the last hour
   * @param missingCount those, and the members that report no status
   * @param refusingCount the started edges that lack a lease
   * @param leaseAgeMillis the highest of all edges
   * @param edges the slowest and those that were asked, the worst first
   */
  public record Region(
      String name,
      Health health,
      String state,
      int edgeCount,
      int memberCount,
      int silentCount,
      int missingCount,
      int refusingCount,
      @Nullable Double medianLeaseAgeMillis,
      @Nullable Double leaseAgeMillis,
      List<Edge> edges) {}

  /**
   * An edge.
   *
   * @param isStarting whether it has only just started, and is not expected to be ready
   * @param lapsedShards the shards without a live lease
   * @param leaseAgeMillis the oldest provable age of any shard's stream
   * @param lagMillis how far its lowest applied tick is behind its highest received tick; null if
   *     it lacks a lease, since it then receives no ticks to compare with
   */
  public record Edge(
      String name,
      String address,
      String state,
      boolean isStarting,
      int memberCount,
      List<Integer> lapsedShards,
      @Nullable Double leaseAgeMillis,
      @Nullable Long lagMillis) {
    /** The order of {@link EdgeSample#WORST_FIRST}. */
    public static final Comparator<Edge> WORST_FIRST =
        Comparator.comparing(Edge::isStarting)
            .thenComparingInt(edge -> -edge.lapsedShards.size())
            .thenComparingDouble(edge -> -edge.getAgeMillis())
            .thenComparing(Edge::name, Phrases.BY_NAME);

    public static Edge create(EdgeSample sample, int shardCount) {
      boolean isStarting = sample.phase() == EdgeSample.Phase.STARTING;
      String state =
          isStarting || sample.lapsedShards().size() == shardCount ? "not ready" : "ready";
      return new Edge(
          sample.name(),
          sample.address().toString(),
          sample.phase() == EdgeSample.Phase.DRAINING ? "draining" : state,
          isStarting,
          sample.memberCount(),
          sample.lapsedShards(),
          sample.leaseAgeMicros() / 1e3,
          sample.lapsedShards().isEmpty() ? sample.lagMillis() : null);
    }

    double getAgeMillis() {
      return Objects.requireNonNullElse(leaseAgeMillis, 0.0);
    }

    boolean isRefusing() {
      return !isStarting && !lapsedShards.isEmpty();
    }

    boolean hasHighLeaseAge() {
      return lapsedShards.isEmpty() && 1e3 * getAgeMillis() > EdgeSample.HIGH_LEASE_AGE_MICROS;
    }

    Edge asStarted() {
      return new Edge(
          name, address, state, false, memberCount, lapsedShards, leaseAgeMillis, lagMillis);
    }
  }

  /**
   * A shard.
   *
   * @param leader the name of the leader, or null if none answered
   * @param isServing whether that leader is ready and takes writes, or is silent but renews leases
   * @param lapsedEdgeCount the edges that have no lease of it
   */
  public record Shard(
      int shard,
      Health health,
      String state,
      @Nullable String leader,
      boolean isServing,
      int replicaCount,
      int answeredCount,
      int lapsedEdgeCount) {}

  /** A replica of a shard. {@code problem} is empty unless it needs an operator's attention. */
  public record Origin(
      String name,
      String address,
      String region,
      String state,
      int shard,
      boolean leader,
      long sealedTick,
      String problem,
      boolean refusesWrites) {}

  /**
   * A node that did not answer.
   *
   * @param description its name, or why it was asked
   * @param region null if no node has heard from it
   * @param shard null unless it is an origin
   * @param sinceMillis the Unix time of its last known message, if there was one
   */
  public record Unreachable(
      String address,
      String description,
      @Nullable String region,
      @Nullable Integer shard,
      @Nullable Long sinceMillis) {
    boolean isEdgeOf(String regionName) {
      return shard == null && regionName.equals(region);
    }
  }
}
