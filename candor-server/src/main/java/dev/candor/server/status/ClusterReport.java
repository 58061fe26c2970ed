package dev.candor.server.status;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The document at {@code /cluster}: the cluster as {@code reporter} sees it over the mesh. The
 * admin page and {@code candor status} only format it.
 *
 * @param summary one line that says whether the cluster is healthy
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
    List<Finding> findings,
    List<Region> regions,
    List<Shard> shards,
    List<Origin> origins,
    List<Unreachable> unreachable) {
  /**
   * A region.
   *
   * @param memberCount the edges that are believed alive; 0 if none answers
   * @param silentCount the edges that do not answer, or have crashed within the last hour
   * @param isSample whether some members were not asked
   * @param leaseAgeMillis the highest of {@code edges}
   * @param edges those that answered, the worst first
   */
  public record Region(
      String name,
      Health health,
      String state,
      int memberCount,
      int silentCount,
      boolean isSample,
      @Nullable Double leaseAgeMillis,
      List<Edge> edges) {}

  /**
   * An edge.
   *
   * @param isStarting whether it has only just started, and is not expected to be ready
   * @param lapsedShards the shards without a live lease
   * @param leaseAgeMillis the oldest provable age of any shard's stream, or null if a shard has
   *     sent no stamp
   * @param lagMillis how far its lowest applied tick is behind its highest received tick
   */
  public record Edge(
      String name,
      String address,
      String state,
      boolean isStarting,
      int memberCount,
      List<Integer> lapsedShards,
      @Nullable Double leaseAgeMillis,
      long lagMillis) {
    boolean isRefusing() {
      return !isStarting && !lapsedShards.isEmpty();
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
   * @param lapsedEdgeCount the edges that answered and have no lease of it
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
   * @param region null for an origin, and for a seed that no node has heard from
   * @param shard null unless it is an origin
   * @param sinceMillis the Unix time of its last known message, if there was one
   */
  public record Unreachable(
      String address,
      String description,
      @Nullable String region,
      @Nullable Integer shard,
      @Nullable Long sinceMillis) {}
}
