package dev.candor.core.region;

import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Chooses the edge that renders a page for its region. Pages have no grant, because they must be
 * served while their path's shard is down: a shard hashes to a small group, and a path to one
 * member.
 */
final class PageOwners {
  /** Groups are sized so that an edge has about this many owners to talk to. */
  private static final int OWNER_COUNT = 128;

  private static final int SPARE_COUNT = 2;

  /** Separates these rendezvous subjects from those of other duties. */
  private static final long SUBJECT_BASE = 1L << 41;

  private final EdgeFills.Environment environment;
  private final FailureDetector peers;
  private final int groupSize;
  private final Int2ObjectHashMap<List<Peer>> rankings = new Int2ObjectHashMap<>();
  private long revision;

  PageOwners(EdgeFills.Environment environment, FailureDetector peers) {
    this.environment = environment;
    this.peers = peers;
    groupSize = Math.clamp(OWNER_COUNT / environment.topology().shardCount(), 2, 8);
  }

  /** Returns the best owner that is healthy and not {@code excluded}, or else this edge. */
  Address selectOwner(String key, List<Address> excluded, boolean isLeaving) {
    MemberView members = environment.members();
    if (revision != members.getRevision()) {
      revision = members.getRevision();
      rankings.clear();
    }
    return rankings
        .computeIfAbsent(
            environment.topology().getShard(key),
            shard ->
                Rendezvous.selectTop(
                    members.getMembers(), SUBJECT_BASE + shard, groupSize + SPARE_COUNT))
        .stream()
        .filter(
            peer ->
                !(isLeaving && peer.equals(environment.self()))
                    && !excluded.contains(peer.address()))
        .filter(peer -> peers.isHealthy(peer, Expectation.DUTY))
        .limit(groupSize)
        .map(Peer::address)
        .max(Comparator.comparingLong(address -> Rendezvous.computeWeight(address, key.hashCode())))
        .orElse(environment.self().address());
  }

  void pingOwner(Address address) {
    environment.members().getMembers().stream()
        .filter(peer -> peer.address().equals(address))
        .forEach(peers::probePeer);
  }
}
