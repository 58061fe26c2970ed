package dev.candor.core.fill;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each key an owner in the region: a shard hashes to a small group of edges, and a key to
 * one of them. Edges may disagree for a moment, which costs a forwarded query and never a wrong
 * answer.
 *
 * <p>Nor does it cost a fill. Before an edge asks the origin, it asks every edge that may hold or
 * be fetching the key, and each of those then asks it in turn. Only a {@link FillMessage.Exemption}
 * between edges that agree on the group ends this.
 */
final class Owners {
  /** Groups are sized so that an edge has about this many owners to talk to. */
  private static final int OWNER_COUNT = 128;

  private static final int SPARE_COUNT = 2;

  /** The edges that share one relay for a hot key. */
  private static final int RELAY_BLOCK_SIZE = 32;

  /** Views of the membership may differ for this long after a change. */
  private static final long TRANSITION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A new owner accepts entries only once it follows the shard's stream. */
  private static final long HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Long enough for the handover of a large cache to drain. */
  private static final long FOREIGN_KEY_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Separates these rendezvous subjects from those of other duties. */
  private static final long SUBJECT_BASE = 1L << 40;

  private static final class Ranking {
    /** The group, followed by the spares that would enter it next. */
    List<Address> addresses = List.of();

    /** Other edges that may hold or fetch keys of the shard, with their expiry times. */
    final Map<Address, Long> formerOwners = new LinkedHashMap<>(0);

    final Set<Address> exempt = new HashSet<>(0);
    long groupDigest;
    long revision = -1;
    long handoverNanos = Long.MAX_VALUE;
    boolean hasOwnedKeys;

    /** Whether this edge is among {@link #addresses}, or will be once it is eligible. */
    boolean isCandidate;

    /** When this edge last may have got a key that another edge owns. */
    long foreignKeyNanos = Stamps.NONE;
  }

  private final FillContext context;
  private final Address self;
  private final MemberView members;
  private final Set<Address> preferredOwners;
  private final int groupSize;
  private final Int2ObjectHashMap<Ranking> rankings = new Int2ObjectHashMap<>();

  /** Edges that act as owners before the membership lists them, with their expiry times. */
  private final Map<Peer, Long> claimants = new LinkedHashMap<>();

  private long localRevision;
  private boolean isLeaving;

  /** While enough of {@code preferredOwners} are members, no other edge owns keys. */
  Owners(FillContext context, MemberView members, Set<Address> preferredOwners) {
    this.preferredOwners = preferredOwners;
    this.context = context;
    this.self = context.self().address();
    this.members = members;
    this.groupSize = Math.clamp(OWNER_COUNT / context.topology().shardCount(), 2, 8);
  }

  /**
   * Returns the best owner that is neither unreachable nor {@code excluded}; possibly this edge.
   */
  @Nullable Address selectOwner(String key, int shard, List<Address> excluded, long nowNanos) {
    return selectBest(
        key,
        shard,
        address ->
            excluded.contains(address) || context.liveness().isUnreachable(address, nowNanos),
        nowNanos);
  }

  /** As {@link #selectOwner}, but skips a paused edge too. */
  @Nullable Address selectResponsiveOwner(
      String key, int shard, List<Address> excluded, long nowNanos) {
    return selectBest(
        key,
        shard,
        address -> excluded.contains(address) || context.liveness().isSilent(address, nowNanos),
        nowNanos);
  }

  private @Nullable Address selectBest(
      String key, int shard, Predicate<Address> isSkipped, long nowNanos) {
    List<Address> candidates = getRanking(shard, nowNanos).addresses;
    while (!candidates.isEmpty()) {
      Address owner = selectInGroup(candidates, key);
      if (!isSkipped.test(owner)) {
        return owner;
      }
      candidates = copyWithout(candidates, owner);
    }
    return isSkipped.test(self) ? null : self;
  }

  /** Returns the edge that collapses this edge's queries for a hot key, or null for none. */
  @Nullable Address selectRelay(String key, long nowNanos) {
    List<Peer> peers = selectPreferred(members.getMembers());
    if (peers.size() <= 2 * RELAY_BLOCK_SIZE) {
      return null;
    }
    int block = Math.floorMod(Rendezvous.computeWeight(self, 0), peers.size() / RELAY_BLOCK_SIZE);
    Address relay =
        peers
            .get(Math.floorMod(key.hashCode() + (long) block * RELAY_BLOCK_SIZE, peers.size()))
            .address();
    return relay.equals(self) || context.liveness().isSilent(relay, nowNanos) ? null : relay;
  }

  /** Records that this edge acts as the key's owner, and lists the edges that may have before. */
  List<Address> listFormerOwners(String key, int shard, long nowNanos) {
    addOwnedKey(key, shard, nowNanos);
    Ranking ranking = getRanking(shard, nowNanos);
    boolean isPrimary = isPrimary(ranking, key);
    return Stream.concat(ranking.addresses.stream(), ranking.formerOwners.keySet().stream())
        .filter(
            address ->
                !address.equals(self)
                    && !(isPrimary && ranking.exempt.contains(address))
                    && !context.liveness().isGone(address, nowNanos))
        .distinct()
        .toList();
  }

  /**
   * Records that {@code peer} is about to fetch the keys of {@code request}, and returns this
   * edge's exemption if that peer need not ask again.
   */
  FillMessage.@Nullable Exemption addContender(
      Peer peer, FillMessage.Request request, long nowNanos) {
    addClaimant(peer, request.shard(), nowNanos);
    Ranking ranking = getRanking(request.shard(), nowNanos);
    ranking.formerOwners.put(peer.address(), nowNanos + FOREIGN_KEY_NANOS);
    if (request.queries().stream().anyMatch(query -> isPrimary(ranking, query.key()))) {
      ranking.exempt.remove(peer.address());
      return null;
    }
    return nowNanos - ranking.foreignKeyNanos < FOREIGN_KEY_NANOS
        ? null
        : new FillMessage.Exemption(request.shard(), ranking.groupDigest);
  }

  /** Stops asking {@code address} about this edge's keys, if both edges have the same group. */
  void addExemption(Address address, FillMessage.Exemption exemption, long nowNanos) {
    Ranking ranking = getRanking(exemption.shard(), nowNanos);
    if (exemption.groupDigest() == ranking.groupDigest) {
      ranking.exempt.add(address);
    }
  }

  /** Returns true once after each change of the shard's group, when its keys should move. */
  boolean pollHandover(int shard, long nowNanos) {
    Ranking ranking = getRanking(shard, nowNanos);
    if (nowNanos < ranking.handoverNanos) {
      return false;
    }
    ranking.handoverNanos = Long.MAX_VALUE;
    return true;
  }

  /** Records that this edge holds entries of {@code shard} for its region. */
  void addOwnedKey(String key, int shard, long nowNanos) {
    Ranking ranking = getRanking(shard, nowNanos);
    ranking.hasOwnedKeys = true;
    if (!isPrimary(ranking, key)) {
      ranking.foreignKeyNanos = nowNanos;
    }
  }

  boolean hasOwnedKeys(int shard) {
    Ranking ranking = rankings.get(shard);
    return ranking != null && ranking.hasOwnedKeys;
  }

  /** Returns whether {@code shard} is read, and this edge owns keys of it or soon may. */
  boolean isCandidate(int shard) {
    Ranking ranking = rankings.get(shard);
    return ranking != null && ranking.isCandidate;
  }

  boolean isPrimary(String key, int shard, long nowNanos) {
    return isPrimary(getRanking(shard, nowNanos), key);
  }

  boolean outranksSelf(Address address, String key) {
    return computeWeight(address, key) > computeWeight(self, key);
  }

  /** Counts {@code peer}, which acts as an owner of {@code shard}, as a member for a while. */
  private void addClaimant(Peer peer, int shard, long nowNanos) {
    if (!getRanking(shard, nowNanos).addresses.contains(peer.address())
        && !members.listLeavers(2 * TRANSITION_NANOS).contains(peer)
        && claimants.putIfAbsent(peer, nowNanos + TRANSITION_NANOS) == null) {
      localRevision++;
    }
  }

  /** Takes this edge out of every group. */
  void leave() {
    isLeaving = true;
    localRevision++;
  }

  void removeExpired(long nowNanos) {
    for (Ranking ranking : rankings.values()) {
      if (!ranking.formerOwners.isEmpty()) {
        ranking.formerOwners.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
      }
    }
    if (claimants.values().removeIf(expiryNanos -> expiryNanos <= nowNanos)) {
      localRevision++;
    }
  }

  private Ranking getRanking(int shard, long nowNanos) {
    Ranking ranking = rankings.computeIfAbsent(shard, key -> new Ranking());
    long revision = members.getRevision() + localRevision;
    if (ranking.revision != revision) {
      ranking.revision = revision;
      List<Address> addresses = rankMembers(shard, List.of());
      if (!addresses.equals(ranking.addresses)) {
        updateRanking(ranking, shard, addresses, nowNanos);
      }
    }
    return ranking;
  }

  private void updateRanking(Ranking ranking, int shard, List<Address> addresses, long nowNanos) {
    // Only an owner keeps its ranking up to date. A removed edge may be leaving, or only paused.
    List<Address> previous = new ArrayList<>(ranking.hasOwnedKeys ? ranking.addresses : List.of());
    previous.addAll(rankMembers(shard, members.listRemoved(TRANSITION_NANOS)));
    previous.forEach(address -> ranking.formerOwners.put(address, nowNanos + FOREIGN_KEY_NANOS));
    ranking.addresses = addresses;
    ranking.exempt.removeIf(
        address -> !addresses.contains(address) && !ranking.formerOwners.containsKey(address));
    ranking.isCandidate =
        addresses.contains(self)
            || (!members.getMembers().contains(context.self())
                && rankMembers(shard, List.of(context.self())).contains(self));

    long groupDigest =
        addresses.stream()
            .limit(groupSize)
            .mapToLong(address -> Rendezvous.computeWeight(address, SUBJECT_BASE))
            .sum();
    if (groupDigest != ranking.groupDigest) {
      ranking.groupDigest = groupDigest;
      ranking.exempt.clear();
      ranking.handoverNanos = nowNanos + HANDOVER_DELAY_NANOS;
      if (ranking.hasOwnedKeys) {
        ranking.foreignKeyNanos = nowNanos;
      }
    }
  }

  private List<Address> rankMembers(int shard, List<Peer> removed) {
    List<Peer> peers = new ArrayList<>(members.getMembers());
    peers.addAll(removed);
    for (Peer claimant : claimants.keySet()) {
      if (peers.stream().noneMatch(peer -> peer.address().equals(claimant.address()))) {
        peers.add(claimant);
      }
    }
    if (isLeaving && peers.size() > 1) {
      peers.removeIf(peer -> peer.address().equals(self));
    }
    return Rendezvous.selectTop(
            selectPreferred(peers), SUBJECT_BASE + shard, groupSize + SPARE_COUNT)
        .stream()
        .map(Peer::address)
        .toList();
  }

  private List<Peer> selectPreferred(List<Peer> peers) {
    if (preferredOwners.isEmpty()) {
      return peers;
    }
    List<Peer> preferred =
        peers.stream().filter(peer -> preferredOwners.contains(peer.address())).toList();
    return preferred.size() >= groupSize + SPARE_COUNT ? preferred : peers;
  }

  private boolean isPrimary(Ranking ranking, String key) {
    return selectInGroup(ranking.addresses, key).equals(self);
  }

  private Address selectInGroup(List<Address> addresses, String key) {
    Address best = addresses.getFirst();
    for (int index = 1; index < Math.min(groupSize, addresses.size()); index++) {
      if (computeWeight(addresses.get(index), key) > computeWeight(best, key)) {
        best = addresses.get(index);
      }
    }
    return best;
  }

  private static long computeWeight(Address address, String key) {
    return Rendezvous.computeWeight(address, key.hashCode());
  }

  private static List<Address> copyWithout(List<Address> addresses, Address address) {
    List<Address> remaining = new ArrayList<>(addresses);
    remaining.remove(address);
    return remaining;
  }
}
