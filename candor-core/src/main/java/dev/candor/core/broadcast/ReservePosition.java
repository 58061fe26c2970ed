package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An edge's second sources for one stripe. They come from a ranking that is independent of the
 * tree's, so that whatever slows the top of the tree leaves them intact.
 *
 * <p>The first edges of this ranking are the reserve gateways. An edge's first peers rank two to
 * eight times nearer to them, so a stream that enters at a reserve reaches every edge in a
 * logarithmic number of hops, with a bounded number of followers each. Its other peers are uniform,
 * so that any edge can be the entry.
 *
 * @param rank the number of members other than gateways that precede this edge
 * @param peers the edges whose digests this edge requests, best first
 */
record ReservePosition(int rank, List<Address> peers) {
  private static final long RESERVE_SUBJECT = 0x72657376L << 32;
  private static final int NEARER_PEER_COUNT = 2;
  private static final int UNIFORM_PEER_COUNT = 8;

  static ReservePosition compute(Address self, List<Peer> members, int stripe, TreePosition tree) {
    long subject = RESERVE_SUBJECT + stripe;
    long weight = Rendezvous.computeWeight(self, subject);
    List<Peer> others = members.stream().filter(peer -> !peer.address().equals(self)).toList();
    List<Peer> preceding =
        others.stream()
            .filter(
                peer ->
                    Rendezvous.computeWeight(peer.address(), subject) < weight
                        && !tree.gateways().contains(peer.address()))
            .sorted(
                Comparator.comparingLong(peer -> Rendezvous.computeWeight(peer.address(), subject)))
            .toList();
    int rank = preceding.size();
    List<Peer> nearer =
        preceding.subList(rank / 8, Math.min(rank, Math.max(NEARER_PEER_COUNT, rank / 2)));
    Stream<Peer> peers =
        Stream.concat(
            Rendezvous.selectTop(nearer, weight, NEARER_PEER_COUNT).stream(),
            Rendezvous.selectTop(others, weight, UNIFORM_PEER_COUNT).stream());
    // After a single failure, another relay of the parent's level adds no hop.
    return new ReservePosition(
        rank,
        Stream.concat(tree.parents().stream().skip(1).limit(1), peers.map(Peer::address))
            .filter(address -> tree.parents().indexOf(address) != 0)
            .distinct()
            .toList());
  }
}
