package dev.candor.server.status;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The document at {@code /status}.
 *
 * @param role {@code origin} or {@code edge}
 * @param memberCount the edges that this edge believes alive in its region
 * @param peers some of the edges that this node knows, a bounded number per region
 */
public record NodeReport(
    String name,
    String role,
    String region,
    Address address,
    boolean ready,
    boolean draining,
    int memberCount,
    List<KnownPeer> peers,
    List<MeshStatus.Shard> shards,
    Map<String, Object> details) {
  private static final int MAX_PEERS_PER_REGION = 32;

  /** Another node. */
  public record KnownPeer(String name, String region, Address address) {}

  public static NodeReport create(Peer self, boolean ready, boolean draining, MeshStatus status) {
    Map<String, Integer> countsByRegion = new HashMap<>();
    List<KnownPeer> peers =
        Stream.concat(status.members().stream(), status.remotePeers().stream())
            .distinct()
            .filter(
                peer ->
                    countsByRegion.merge(peer.region(), 1, Integer::sum) <= MAX_PEERS_PER_REGION)
            .map(peer -> new KnownPeer(peer.name(), peer.region(), peer.address()))
            .toList();
    return new NodeReport(
        self.name(),
        self.role().getLabel(),
        self.region(),
        self.address(),
        ready,
        draining,
        status.members().size(),
        peers,
        status.shards(),
        status.details());
  }

  @JsonIgnore
  public boolean isEdge() {
    return role.equals("edge");
  }

  public int countServingShards() {
    return (int) shards.stream().filter(MeshStatus.Shard::serving).count();
  }

  String describeState() {
    return draining ? "draining" : ready ? "ready" : "not ready";
  }
}
