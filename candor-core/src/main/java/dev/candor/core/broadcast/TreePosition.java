package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An edge's position in the tree of one stripe, computed from the membership alone.
 *
 * <p>Members are ranked by a weight that depends only on their address, and fill the levels in that
 * order. A parent always outranks its child, so edges with different views cannot form a cycle.
 * Each edge has one home stripe in which it outranks all others, so it relays in at most that one
 * when the region is large enough. Consistent hashing with bounded loads assigns children to the
 * level above: the tree is balanced, and a membership change moves only a few edges.
 *
 * @param rank the number of members that outrank this edge; when grouped, each host's first edge
 *     ranks before all others
 * @param depth 0 for a gateway
 * @param isRelay whether this edge may be the parent or a fallback of another
 * @param gateways the stripe's gateways, by rank
 * @param parents the parent, then the fallbacks in the order in which to try them; for a gateway,
 *     the other gateways
 */
record TreePosition(
    int rank, int depth, boolean isRelay, List<Address> gateways, List<Address> parents) {
  private static final long HOME_SUBJECT = 0x686f6d65L << 32;
  private static final long RANK_SUBJECT = 0x72616e6bL << 32;
  private static final int LEVEL_CANDIDATES = 3;

  private record Member(Address address, long weight) {
    /** The low bits of the weight are independent of the rank. */
    int getRingPoint() {
      return (int) weight;
    }
  }

  static TreePosition compute(
      Address self, List<Peer> members, int stripe, int stripeCount, BroadcastSettings settings) {

    List<Member> ranked =
        Stream.concat(
                Stream.of(self),
                members.stream().map(Peer::address).filter(address -> !address.equals(self)))
            .map(address -> createMember(address, stripe, stripeCount))
            .sorted(Comparator.comparingLong(Member::weight).reversed())
            .toList();
    Member selfMember = createMember(self, stripe, stripeCount);
    return settings.groupsByHost()
        ? computeByHost(selfMember, ranked, settings)
        : computeByRank(selfMember, ranked, settings.gatewayCount(), settings.fanout());
  }

  /**
   * The tree spans each host's highest-ranked edge, which is the root of a tree of the host's
   * others.
   */
  private static TreePosition computeByHost(
      Member self, List<Member> ranked, BroadcastSettings settings) {
    Map<String, List<Member>> membersByHost =
        ranked.stream()
            .collect(
                Collectors.groupingBy(
                    member -> member.address().host(), LinkedHashMap::new, Collectors.toList()));
    if (membersByHost.size() < settings.gatewayCount()) {
      return computeByRank(self, ranked, settings.gatewayCount(), settings.fanout());
    }
    List<Member> local = Objects.requireNonNull(membersByHost.get(self.address().host()));
    TreePosition first =
        computeByRank(
            local.getFirst(),
            membersByHost.values().stream().map(List::getFirst).toList(),
            settings.gatewayCount(),
            settings.fanout());
    // Inside a host a child takes no bandwidth, but each hop waits for a core, so there are two.
    int localFanout = Math.max(settings.fanout(), (int) Math.ceil(Math.sqrt(local.size())));
    TreePosition inside = computeByRank(self, local, 1, localFanout);
    return new TreePosition(
        inside.rank == 0 ? first.rank : ranked.size() + ranked.indexOf(self),
        first.depth + inside.depth,
        inside.rank == 0 ? first.isRelay || local.size() > 1 : inside.isRelay,
        first.gateways,
        Stream.concat(inside.parents.stream(), first.parents.stream()).toList());
  }

  private static TreePosition computeByRank(
      Member selfMember, List<Member> ranked, int rootCount, int fanout) {
    int rank = ranked.indexOf(selfMember);
    int parentStart = 0;
    int levelStart = 0;
    int levelEnd = Math.min(rootCount, ranked.size());
    List<Address> gateways = ranked.subList(0, levelEnd).stream().map(Member::address).toList();
    int depth = 0;
    for (; rank >= levelEnd; depth++) {
      parentStart = levelStart;
      levelStart = levelEnd;
      levelEnd += countChildren(parentStart, levelStart, ranked.size(), fanout);
    }
    Stream<Address> parents = gateways.stream();
    if (depth > 0) {
      parents =
          selectParents(
                  selfMember,
                  ranked.subList(parentStart, levelStart),
                  ranked.subList(levelStart, levelEnd),
                  depth == 1 ? 0 : 1,
                  fanout)
              .map(Member::address);
    }
    int childCount = countChildren(levelStart, levelEnd, ranked.size(), fanout);
    return new TreePosition(
        rank,
        depth,
        depth == 0 || rank - levelStart < countRelays(childCount, fanout),
        gateways,
        parents.filter(address -> !address.equals(selfMember.address())).distinct().toList());
  }

  /**
   * Returns the size of the level below the ranks {@code [levelStart, levelEnd)}. Gateways also
   * receive a packet for each shard and tick, so they get only as many children as two levels need.
   */
  private static int countChildren(int levelStart, int levelEnd, int memberCount, int fanout) {
    int descendantCount = memberCount - levelEnd;
    int maxCount = (levelEnd - levelStart) * fanout;
    if (levelStart > 0 || descendantCount <= maxCount) {
      return Math.min(maxCount, descendantCount);
    }
    return levelEnd * Math.clamp(Math.ceilDiv(descendantCount, levelEnd * (1 + fanout)), 2, fanout);
  }

  private static Member createMember(Address address, int stripe, int stripeCount) {
    boolean isHome =
        Math.floorMod(Rendezvous.computeWeight(address, HOME_SUBJECT), stripeCount) == stripe;
    long weight = Rendezvous.computeWeight(address, RANK_SUBJECT + stripe) & Long.MAX_VALUE;
    return new Member(address, isHome ? weight : weight + Long.MIN_VALUE);
  }

  /** Returns how many edges of a level relay to the {@code childCount} of the next. */
  private static int countRelays(int childCount, int fanout) {
    return childCount == 0 ? 0 : Math.max(LEVEL_CANDIDATES, Math.ceilDiv(childCount, fanout));
  }

  /** Returns the parent of {@code self}, then that parent's successors on the ring. */
  private static Stream<Member> selectParents(
      Member self, List<Member> parents, List<Member> children, int spareCapacity, int fanout) {
    List<Member> ring =
        parents.stream()
            .limit(countRelays(children.size(), fanout))
            .sorted(Comparator.comparingInt(Member::getRingPoint))
            .toList();
    int[] ringPoints = ring.stream().mapToInt(Member::getRingPoint).toArray();
    int[] childCounts = new int[ring.size()];
    int capacity = Math.ceilDiv(children.size(), ring.size()) + spareCapacity;
    int index = 0;
    for (Member child : children.subList(0, children.indexOf(self) + 1)) {
      int searchResult = Arrays.binarySearch(ringPoints, child.getRingPoint());
      index = (searchResult >= 0 ? searchResult : -searchResult - 1) % ring.size();
      while (childCounts[index] == capacity) {
        index = (index + 1) % ring.size();
      }
      childCounts[index]++;
    }
    return IntStream.range(index, index + LEVEL_CANDIDATES)
        .mapToObj(candidate -> ring.get(candidate % ring.size()));
  }
}
