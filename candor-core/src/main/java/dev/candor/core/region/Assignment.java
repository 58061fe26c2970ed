package dev.candor.core.region;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The three candidates of each shard's slot: the preferred owner, its standby and a spare. They are
 * chosen by rendezvous hashing with bounded loads, because plain hashing gives the busiest of 24
 * edges twice the mean. Edges may disagree, which costs time: only the leader's grant makes an
 * owner.
 */
final class Assignment {
  private static final int CANDIDATE_COUNT = 3;

  /** Separates these rendezvous subjects from those of other duties. */
  private static final long SUBJECT_BASE = 1L << 40;

  /** An update takes time in proportion to the members, so updates are spaced by this for each. */
  private static final long UPDATE_DELAY_PER_MEMBER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Peer self;
  private final MemberView members;
  private final List<List<Peer>> candidatesByShard;
  private long revision = Long.MIN_VALUE;
  private long nextUpdateNanos = Stamps.NONE;
  private int maxSlotCount;
  private Relays relays;

  Assignment(Peer self, MemberView members, int shardCount) {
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
    revision = members.getRevision();
    List<Peer> peers = members.getMembers();
    nextUpdateNanos = nowNanos + peers.size() * UPDATE_DELAY_PER_MEMBER_NANOS;
    maxSlotCount = Math.ceilDiv(candidatesByShard.size(), peers.size());
    int[][] slotCounts = new int[Math.min(CANDIDATE_COUNT, peers.size())][peers.size()];
    long[] weights = new long[peers.size()];
    for (int shard = 0; shard < candidatesByShard.size(); shard++) {
      long subject = SUBJECT_BASE + shard;
      Arrays.setAll(
          weights, index -> Rendezvous.computeWeight(peers.get(index).address(), subject) >>> 3);
      List<Peer> candidates = new ArrayList<>(CANDIDATE_COUNT);
      for (int[] counts : slotCounts) {
        int index =
            selectBest(
                peers,
                weights,
                counts,
                candidates.isEmpty() ? "" : candidates.getFirst().address().host());
        candidates.add(peers.get(index));
        counts[index]++;
        weights[index] = -1;
      }
      candidatesByShard.set(shard, candidates);
    }
    relays =
        new Relays(
            self,
            peers,
            candidatesByShard.stream().map(List::getFirst).collect(Collectors.toSet()));
    return true;
  }

  /**
   * Ranks by spare capacity, then by a host other than the owner's, then by weight. A negative
   * weight excludes a member.
   */
  private int selectBest(List<Peer> peers, long[] weights, int[] slotCounts, String ownerHost) {
    int bestIndex = 0;
    long bestScore = -1;
    for (int index = 0; index < weights.length; index++) {
      long score = weights[index] | (slotCounts[index] < maxSlotCount ? 1L << 62 : 0) | 1L << 61;
      if (score > bestScore && peers.get(index).address().host().equals(ownerHost)) {
        score -= 1L << 61;
      }
      if (score > bestScore) {
        bestScore = score;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
