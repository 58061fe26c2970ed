package dev.candor.server.status;

import dev.candor.core.node.Peer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about the mesh.
 *
 * @param members the edges of this edge's region; empty at an origin
 * @param remotePeers known edges of other regions; at an origin, its subscribed gateways
 * @param shards every shard at an edge; its own shard at an origin
 * @param details further figures, such as {@code cache_bytes} or {@code leader}
 */
public record MeshStatus(
    List<Peer> members, List<Peer> remotePeers, List<Shard> shards, Map<String, Object> details) {
  /**
   * The progress of one shard's stream. An origin reports its sealed tick as both ticks.
   *
   * @param leaseAgeMillis the provable age of the last stamp, or null if there is none
   * @param serving whether the lease is live, or whether the origin is the leader
   */
  public record Shard(
      int shard,
      long receivedTick,
      long appliedTick,
      @Nullable Double leaseAgeMillis,
      boolean serving) {}
}
