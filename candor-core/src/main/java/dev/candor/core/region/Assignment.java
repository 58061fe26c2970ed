package dev.candor.core.region;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Backoff;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The three candidates of each shard's slot: the preferred owner and two followers. They are chosen
 * from a pool of at most 24 edges by rendezvous hashing with bounded loads, because plain hashing
 * gives the busiest of 24 edges twice the mean. Edges may disagree, which costs time: only the
 * leader's grant makes an owner.
 */
final class Assignment {
  private static final int CANDIDATE_COUNT = 3;

  /**
   * Bounds the edges that a reader asks, and so its sessions and pings, in a region of any size. A
   * takeover or a fallback then leads it to an edge that it has asked before
   * (journal/followers.md).
   */
  static final int MAX_POOL_SIZE = 24;

  /** Gateways take no slots if the region has this many edges for each of them. */
  private static final int MIN_EDGES_PER_GATEWAY = 4;

  /** Separates these rendezvous subjects from those of other duties. */
  private static final long SUBJECT_BASE = 1L << 40;

  private static final long POOL_SUBJECT = SUBJECT_BASE - 1;

  private final Peer self;
  private final MemberView members;
  private final Function<List<Peer>, Set<Address>> gatewaySelector;
  private final List<List<Peer>> candidatesByShard;
  private long revision = Long.MIN_VALUE;
  private long nextUpdateNanos = Stamps.NONE;
  private final Backoff backoff = new Backoff();
  private int maxSlotCount;
  private boolean isInPool = true;
  private int hostPoolCount;
  private List<Peer> pool = List.of();
  private List<Peer> outsiders = List.of();

  Assignment(
      Peer self,
      MemberView members,
      int shardCount,
      Function<List<Peer>, Set<Address>> gatewaySelector) {
    this.gatewaySelector = gatewaySelector;
    this.self = self;
    this.members = members;
    candidatesByShard = new ArrayList<>(Collections.nCopies(shardCount, List.of()));
    maxSlotCount = shardCount;
  }

  /** Returns the candidates, best first; none until this edge has joined its region. */
  List<Peer> getCandidates(int shard) {
    return candidatesByShard.get(shard);
  }

  /** Returns whether this edge is in the pool, or its region is no larger than one. */
  boolean isInPool() {
    return isInPool;
  }

  /**
   * Returns up to {@code maxCount} edges outside the pool that may follow this edge's slots. Each
   * owner of the pool gets an equal share of them.
   */
  List<Peer> selectOutsiders(int maxCount) {
    int share = outsiders.size() / Math.min(MAX_POOL_SIZE, candidatesByShard.size());
    return Rendezvous.selectTop(
        outsiders,
        Rendezvous.computeWeight(self.address(), POOL_SUBJECT),
        Math.min(maxCount, share));
  }

  List<Peer> getPool() {
    return pool;
  }

  /** Returns the number of the pool's edges on this edge's host. */
  int getHostPoolCount() {
    return hostPoolCount;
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
    List<Peer> ranked = rankPeers(listEligiblePeers());
    List<Peer> peers = ranked.subList(0, Math.min(MAX_POOL_SIZE, ranked.size()));
    pool = peers;
    outsiders = ranked.subList(peers.size(), ranked.size());
    isInPool = outsiders.isEmpty() || peers.contains(self);
    hostPoolCount =
        (int)
            peers.stream()
                .filter(peer -> peer.address().host().equals(self.address().host()))
                .count();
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
    return true;
  }

  /**
   * Orders {@code peers} by weight, with the hosts in turns, so that they share the pool evenly.
   */
  private static List<Peer> rankPeers(List<Peer> peers) {
    if (peers.size() <= MAX_POOL_SIZE) {
      return peers;
    }
    record Weighted(Peer peer, long weight) {}
    List<Peer> byWeight =
        peers.stream()
            .map(peer -> new Weighted(peer, Rendezvous.computeWeight(peer.address(), POOL_SUBJECT)))
            .sorted(Comparator.comparingLong(Weighted::weight))
            .map(Weighted::peer)
            .toList();
    Map<String, Integer> countsByHost = new HashMap<>();
    List<List<Peer>> turns = new ArrayList<>();
    for (Peer peer : byWeight) {
      int turn = countsByHost.merge(peer.address().host(), 1, Integer::sum) - 1;
      if (turn == turns.size()) {
        turns.add(new ArrayList<>());
      }
      turns.get(turn).add(peer);
    }
    return turns.stream().flatMap(List::stream).toList();
  }

  private boolean hasAllCandidates() {
    return pool.stream()
        .allMatch(
            peer ->
                members.findIndex(peer) >= 0
                    || candidatesByShard.stream()
                        .noneMatch(candidates -> candidates.contains(peer)));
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
   * host other than the owner's, then by one other than the standby's, then by weight.
   */
  private int selectBest(List<Peer> peers, int shard, int[] dutyCounts, int maxDutyCount) {
    List<Peer> candidates = candidatesByShard.get(shard);
    String ownerHost = candidates.isEmpty() ? "" : candidates.getFirst().address().host();
    String lastHost = candidates.isEmpty() ? "" : candidates.getLast().address().host();
    int bestIndex = 0;
    long bestScore = -1;
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      long score =
          Rendezvous.computeWeight(peer.address(), SUBJECT_BASE + shard) >>> 4
              | (dutyCounts[index] < maxDutyCount ? 1L << 62 : 0)
              | 3L << 60;
      if (score > bestScore && peer.address().host().equals(ownerHost)) {
        score -= 1L << 61;
      }
      if (score > bestScore && peer.address().host().equals(lastHost)) {
        score -= 1L << 60;
      }
      if (score > bestScore && !candidates.contains(peer)) {
        bestScore = score;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
