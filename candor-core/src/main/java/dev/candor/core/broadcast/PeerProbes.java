package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Requests the digests of one stripe's peers. A peer has at most one unanswered probe in each
 * renewal interval, so the later it answers, the fewer it gets.
 */
final class PeerProbes {
  /** The peers to which an edge stays connected, so that a failover waits for no handshake. */
  private static final int CONNECTED_PEER_COUNT = 4;

  /** One round of probes in this many also uses TCP. */
  private static final int KEEP_ALIVE_PERIOD = 64;

  /** Selects the peers that may get a probe now. */
  interface PeerFilter {
    boolean mayProbe(Address peer, long nowNanos);
  }

  private final PeerFilter filter;
  private final int stripe;
  private final EdgeContext context;

  /** When the last probe was sent, for each peer that has not answered since. */
  private final Map<Address, Long> unansweredNanosByPeer = new HashMap<>();

  /** The connected peers that have ever answered. */
  private final Set<Address> reachedPeers = new HashSet<>();

  private List<Address> peers = List.of();
  private List<Address> connectedPeers = List.of();
  private int roundCount;
  private int routineProbeCount;
  private int nextIndex;

  PeerProbes(int stripe, EdgeContext context, PeerFilter filter) {
    this.filter = filter;
    this.stripe = stripe;
    this.context = context;
  }

  /** Takes the peers, best first. */
  void setPeers(List<Address> peers) {
    this.peers = peers;
    unansweredNanosByPeer.keySet().retainAll(peers);
  }

  boolean isPeer(Address address) {
    return peers.contains(address);
  }

  void recordAnswer(Address peer) {
    unansweredNanosByPeer.remove(peer);
    if (connectedPeers.contains(peer)) {
      reachedPeers.add(peer);
    }
  }

  /** Until this holds, a peer's silence may only be the time of a dial. */
  boolean hasReachedPeers() {
    return !connectedPeers.isEmpty() && reachedPeers.size() == connectedPeers.size();
  }

  boolean areConnectedPeersSilent() {
    return unansweredNanosByPeer.keySet().containsAll(connectedPeers);
  }

  /** Returns whether every peer that {@code filter} accepts has left a probe unanswered. */
  boolean arePeersSilent(Predicate<Address> filter) {
    return peers.stream()
        .filter(filter)
        .allMatch(
            peer -> unansweredNanosByPeer.containsKey(peer) && !context.network().isBusy(peer));
  }

  /**
   * Probes the connected peers, or with {@code includesAll} every peer. On a host that is short of
   * CPU, they take turns.
   */
  void probePeers(boolean includesAll, long nowNanos) {
    List<Address> targets = includesAll ? peers : connectedPeers;
    int count = Math.min(targets.size(), context.pushInterval().scaleDown(targets.size()));
    int firstIndex = count < targets.size() ? nextIndex : 0;
    for (nextIndex = firstIndex; nextIndex < firstIndex + count; nextIndex++) {
      probePeer(targets.get(nextIndex % targets.size()), nowNanos);
    }
    nextIndex %= Math.max(1, peers.size());
  }

  /** Runs once per renewal interval. */
  void keepConnections(long nowNanos) {
    roundCount++;
    List<Address> previous = connectedPeers;
    connectedPeers = peers.subList(0, Math.min(CONNECTED_PEER_COUNT, peers.size()));
    reachedPeers.retainAll(connectedPeers);
    for (Address peer : connectedPeers) {
      if (roundCount % KEEP_ALIVE_PERIOD == 0 || !previous.contains(peer)) {
        context.sendProbe(peer, stripe, Lane.LIVE, nowNanos);
      }
    }
  }

  /**
   * Probes one of {@code parents} and the peers in turn. The parent's digest brings the detours
   * down the tree.
   */
  void sendRoutineProbe(List<Address> parents, boolean includesAll, long nowNanos) {
    List<Address> targets = new ArrayList<>(parents.subList(0, Math.min(1, parents.size())));
    targets.addAll(includesAll ? peers : connectedPeers);
    if (!targets.isEmpty()) {
      probePeer(targets.get(Math.floorMod(++routineProbeCount, targets.size())), nowNanos);
    }
  }

  private void probePeer(Address peer, long nowNanos) {
    Long sentNanos = unansweredNanosByPeer.get(peer);
    if ((sentNanos == null || nowNanos - sentNanos >= context.getRenewNanos())
        && filter.mayProbe(peer, nowNanos)) {
      unansweredNanosByPeer.put(peer, nowNanos);
      context.sendProbe(peer, stripe, Lane.DATAGRAM, nowNanos);
    }
  }
}
