package dev.candor.core.region;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Backoff;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The three candidates of each shard's slot: the preferred owner, its standby and a spare. They are
 * chosen by rendezvous hashing with bounded loads, because plain hashing gives the busiest of 24
 * edges twice the mean. Edges may disagree, which costs time: only the leader's grant makes an
 * owner.
 */
final class Assignment {
  private static final int CANDIDATE_COUNT = 3;

  /** Gateways take no slots if the region has this many edges for each of them. */
  private static final int MIN_EDGES_PER_GATEWAY = 4;

  /** Separates these rendezvous subjects from those of other duties. */
  private static final long SUBJECT_BASE = 1L << 40;

  private final Peer self;
  private final MemberView members;
  private final Function<List<Peer>, Set<Address>> gatewaySelector;
  private final List<List<Peer>> candidatesByShard;
  private long revision = Long.MIN_VALUE;
  private long nextUpdateNanos = Stamps.NONE;
  private final Backoff backoff = new Backoff();
  private int maxSlotCount;
  private Relays relays;

  Assignment(
      Peer self,
      MemberView members,
      int shardCount,
      Function<List<Peer>, Set<Address>> gatewaySelector) {
    this.gatewaySelector = gatewaySelector;
    this.self = self;
    relays = new Relays(self, List.of(), Set.of());
    this.members = members;
    candidatesByShard = new ArrayList<>(Collections.nCopies(shardCount, List.of()));
    maxSlotCount = shardCount;
  }

  /** Returns the candidates, best first; none until this edge has joined its region. */
  List<Peer> getCandidates(int shard) {
    return candidatesByShard.get(shard);
  }

  List<Peer> getRelays(int shard) {
    return relays.getRelays(shard);
  }

  /** Returns the highest number of slots that prefer one owner. */
  int getMaxSlotCount() {
    return maxSlotCount;
  }

  /** Follows the membership, and returns whether the candidates may have changed. */
  boolean update(long nowNanos) {
    if (revision == members.getRevision() || nowNanos < nextUpdateNanos || !members.isJoined()) {
      return false;
    }
    long intervalNanos = MemberView.getUpdateIntervalNanos(members.getMembers().size());
    nextUpdateNanos = nowNanos + intervalNanos;
    // Each new candidate dials its peers and the leader, so a mass start is followed less often.
    if (!backoff.tryRun(intervalNanos, nowNanos) && hasAllCandidates()) {
      return false;
    }
    revision = members.getRevision();
    List<Peer> peers = listEligiblePeers();
    int shardCount = candidatesByShard.size();
    maxSlotCount = Math.ceilDiv(shardCount, peers.size());
    candidatesByShard.replaceAll(_ -> new ArrayList<>(CANDIDATE_COUNT));
    // A standby installs every value as the owner does, so their loads are bounded together.
    int[] dutyCounts = new int[peers.size()];
    for (int rank = 0; rank < Math.min(CANDIDATE_COUNT, peers.size()); rank++) {
      int maxDutyCount = Math.ceilDiv((rank + 1) * shardCount, peers.size());
      for (int shard = 0; shard < shardCount; shard++) {
        int index = selectBest(peers, shard, dutyCounts, maxDutyCount);
        candidatesByShard.get(shard).add(peers.get(index));
        dutyCounts[index]++;
      }
    }
    Set<Peer> owners = candidatesByShard.stream().map(List::getFirst).collect(Collectors.toSet());
    relays = new Relays(self, peers, owners);
    return true;
  }

  private boolean hasAllCandidates() {
    Set<Peer> missing = new HashSet<>();
    candidatesByShard.forEach(missing::addAll);
    members.getMembers().forEach(missing::remove);
    return missing.isEmpty();
  }

  /**
   * A gateway's packets take as much of its machine as several slots, and every edge waits for it.
   */
  private List<Peer> listEligiblePeers() {
    List<Peer> peers = members.getMembers();
    Set<Address> gateways = gatewaySelector.apply(peers);
    return peers.size() < MIN_EDGES_PER_GATEWAY * gateways.size()
        ? peers
        : peers.stream().filter(peer -> !gateways.contains(peer.address())).toList();
  }

  /**
   * Returns the index of the next candidate of {@code shard}. It ranks by spare capacity, then by a
   * host other than the owner's, then by weight.
   */
  private int selectBest(List<Peer> peers, int shard, int[] dutyCounts, int maxDutyCount) {
    List<Peer> candidates = candidatesByShard.get(shard);
    String ownerHost = candidates.isEmpty() ? "" : candidates.getFirst().address().host();
    int bestIndex = 0;
    long bestScore = -1;
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      long score =
          Rendezvous.computeWeight(peer.address(), SUBJECT_BASE + shard) >>> 3
              | (dutyCounts[index] < maxDutyCount ? 1L << 62 : 0)
              | 1L << 61;
      if (score > bestScore && peer.address().host().equals(ownerHost)) {
        score -= 1L << 61;
      }
      if (score > bestScore && !candidates.contains(peer)) {
        bestScore = score;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
