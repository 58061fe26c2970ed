package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An edge's second sources for one stripe. They come from a ranking that is independent of the
 * tree's, so that whatever slows the top of the tree leaves them intact.
 *
 * <p>The first edges of this ranking are the reserve gateways. An edge's first peers rank two to
 * eight times nearer to them, so a stream that enters at a reserve reaches every edge in a
 * logarithmic number of hops, with a bounded number of followers each. Its other peers are uniform,
 * so that any edge can be the entry. A new peer costs a handshake, so the first peers stay while
 * they are members, and the uniform ones are the membership's neighbors. On a packed host, only the
 * first two edges have their first peers on other hosts.
 *
 * @param rank the number of members other than gateways that precede this edge
 * @param turnRank the rank by which this edge waits before it turns to the origins. It is far
 *     higher after the first edge of a packed host, where a second stream would congest the same
 *     link.
 * @param isPacked whether this edge's host is packed, and the region has another
 * @param hostRank 0 for the root and the first reserve of that host, and otherwise the number of
 *     its edges that precede this one
 * @param uniformPeers the substitutes for the neighbors that a small region lacks
 */
record ReservePosition(
    long subject,
    long weight,
    int rank,
    int turnRank,
    boolean isPacked,
    int hostRank,
    TreePosition tree,
    @Nullable Address fallback,
    List<Address> nearerPeers,
    List<Address> uniformPeers) {
  private static final long RESERVE_SUBJECT = 0x72657376L << 32;
  private static final int NEARER_PEER_COUNT = 2;
  private static final int UNIFORM_PEER_COUNT = 6;

  /** The second edge of a packed host then waits 7 s for its turn, and the third 29 s. */
  private static final int TURN_RANKS_PER_LOCAL_RANK = 24;

  /** The further reserves of a packed host that have peers on other hosts. */
  private static final int MAX_HEAD_RANK = 10;

  /** The wait of a packed host's next reserve doubles with its rank, from twice this. */
  private static final long HEAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static ReservePosition compute(
      Address self,
      List<Peer> members,
      int stripe,
      TreePosition tree,
      @Nullable ReservePosition previous) {
    long subject = RESERVE_SUBJECT + stripe;
    long weight = Rendezvous.computeWeight(self, subject);
    List<Peer> others = members.stream().filter(peer -> !peer.address().equals(self)).toList();
    List<Peer> preceding =
        others.stream()
            .filter(peer -> isPreceding(peer.address(), subject, weight, tree))
            .sorted(
                Comparator.comparingLong(peer -> Rendezvous.computeWeight(peer.address(), subject)))
            .toList();
    int rank = preceding.size();
    List<Peer> local = listOnHost(self, preceding);
    int otherLocalCount = listOnHost(self, others).size();
    boolean isPacked = 1 + otherLocalCount >= MemberView.PACKED_HOST_EDGE_COUNT;
    boolean hasOtherHost = otherLocalCount < others.size();
    boolean isRoot =
        tree.parents().stream().limit(1).noneMatch(parent -> parent.host().equals(self.host()));
    List<Peer> choices = isPacked && local.size() >= NEARER_PEER_COUNT ? local : preceding;
    int count = choices.size();
    List<Peer> nearer =
        choices.subList(count / 8, Math.min(count, Math.max(NEARER_PEER_COUNT, count / 2)));
    Stream<Peer> kept =
        choices.stream()
            .filter(peer -> previous != null && previous.nearerPeers.contains(peer.address()));
    return new ReservePosition(
        subject,
        weight,
        rank,
        rank + (isPacked && hasOtherHost ? TURN_RANKS_PER_LOCAL_RANK * local.size() : 0),
        isPacked && hasOtherHost,
        isRoot ? 0 : local.size(),
        tree,
        selectFallback(self, tree, others, previous == null ? null : previous.fallback),
        Stream.concat(kept, Rendezvous.selectTop(nearer, weight, NEARER_PEER_COUNT).stream())
            .map(Peer::address)
            .distinct()
            .limit(NEARER_PEER_COUNT)
            .toList(),
        Rendezvous.selectTop(others, weight, UNIFORM_PEER_COUNT).stream()
            .map(Peer::address)
            .toList());
  }

  private static List<Peer> listOnHost(Address self, List<Peer> peers) {
    return peers.stream().filter(peer -> peer.address().host().equals(self.host())).toList();
  }

  /** Lists the edges whose digests this edge requests, best first. */
  List<Address> listPeers(List<Address> neighbors) {
    // On a packed host the neighbors are local, so half of them give way to peers on any host.
    int neighborCount =
        isPacked && hostRank <= MAX_HEAD_RANK ? UNIFORM_PEER_COUNT / 2 : UNIFORM_PEER_COUNT;
    return Stream.of(
            Stream.ofNullable(fallback),
            nearerPeers.stream(),
            Stream.concat(neighbors.stream().limit(neighborCount), uniformPeers.stream())
                .distinct()
                .limit(UNIFORM_PEER_COUNT))
        .flatMap(addresses -> addresses)
        .filter(address -> tree.parents().indexOf(address) != 0)
        .distinct()
        .toList();
  }

  /**
   * Returns whether this edge of a packed host may look for the stream on other hosts, after it has
   * lagged for {@code lagNanos}. Twice the lag adds one such edge.
   */
  boolean isHead(long lagNanos) {
    return hostRank == 0 || (hostRank <= MAX_HEAD_RANK && lagNanos >= HEAD_WAIT_NANOS << hostRank);
  }

  /** Returns whether the edge at {@code address} has its turn at the origins before this one. */
  boolean isPreceding(Address address) {
    return isPreceding(address, subject, weight, tree);
  }

  /**
   * After a single failure, another relay of the parent's level adds no hop. A child of a gateway
   * always takes the other gateway; deeper edges keep their choice, which still outranks them,
   * unless their own host now has a relay.
   */
  private static @Nullable Address selectFallback(
      Address self, TreePosition tree, List<Peer> others, @Nullable Address previous) {
    Address next = tree.parents().stream().skip(1).findFirst().orElse(null);
    boolean keepsPrevious =
        previous != null
            && (next == null
                || !next.host().equals(self.host())
                || previous.host().equals(self.host()))
            && tree.depth() > 1
            && tree.parents().indexOf(previous) != 0
            && others.stream().anyMatch(peer -> peer.address().equals(previous));
    return keepsPrevious ? previous : next;
  }

  private static boolean isPreceding(
      Address address, long subject, long weight, TreePosition tree) {
    return Rendezvous.computeWeight(address, subject) < weight
        && !tree.gateways().contains(address);
  }
}
