package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import dev.candor.core.node.Role;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One stripe on an edge: its sources, and the probes that find better ones. */
final class Stripe {
  private static final int MAX_DETOURS = 4;

  /** The peers to which an edge stays connected, so that a failover waits for no handshake. */
  private static final int CONNECTED_PEER_COUNT = 4;

  /** One round of probes in this many also uses TCP. */
  private static final int KEEP_ALIVE_PERIOD = 64;

  /** The long gaps that a gateway fetches at a time. They fit its socket's buffer together. */
  private static final int MAX_LONG_GAP_COUNT = 16;

  /** With fewer live peers, a lagging edge also probes random members. */
  private static final double MIN_LIVE_RATIO = 0.75;

  final SourceSelector selector;
  private final int index;
  private final EdgeContext context;
  private final List<Integer> shards;
  private final List<ShardReceiver> receivers;
  private final Upstreams upstreams;
  private final StreamMonitor monitor;
  private final List<Detour> detours;
  private final RemoteContacts contacts = new RemoteContacts();

  /** The shards whose origins alone keep this gateway current. */
  private final BitSet directShards = new BitSet();

  private TreePosition position = new TreePosition(0, 1, false, List.of(), List.of());
  private @Nullable ReservePosition reserve;
  private List<Address> connectedPeers = List.of();
  private List<Address> inheritedDetours = List.of();
  private List<Integer> inheritedImpairedShards = List.of();
  private long peerProbeNanos = Stamps.NONE;
  private long originProbeNanos;
  private long startupEndNanos;
  private int roundCount;
  private int originProbeCount;
  private List<Peer> members = List.of();

  private int answerCount;

  /** The connected peers that have ever answered. */
  private final Set<Address> reachedPeers = new HashSet<>();

  Stripe(int index, EdgeContext context, List<ShardReceiver> receivers, Upstreams upstreams) {
    this.index = index;
    this.context = context;
    this.receivers = receivers;
    this.upstreams = upstreams;
    shards = context.listShards(index, context.getStripeCount());
    monitor = new StreamMonitor(context, shards, receivers);
    selector = new SourceSelector(index, context, monitor, upstreams);
    detours = Stream.generate(Detour::new).limit(shards.size()).toList();
  }

  void setMembers(Address self, List<Peer> members, long nowNanos) {
    if (reserve == null) {
      originProbeNanos = nowNanos;
      startupEndNanos = nowNanos + EdgeContext.LONG_GAP_NANOS;
    }
    this.members = members.stream().filter(member -> !member.address().equals(self)).toList();
    position =
        TreePosition.compute(self, members, index, context.getStripeCount(), context.settings());
    reserve = ReservePosition.compute(self, members, index, position);
    selector.setPosition(position, reserve.rank(), nowNanos);
  }

  /** Returns whether the sources have been silent for a renewal interval beyond their timeout. */
  boolean hasLostSources(long nowNanos) {
    return hasReachedPeers()
        && selector.getSilenceDeadlineNanos() < nowNanos - context.settings().renewNanos();
  }

  /** Until this holds, a peer's silence may only be the time of a dial. */
  private boolean hasReachedPeers() {
    return !connectedPeers.isEmpty() && reachedPeers.size() == connectedPeers.size();
  }

  boolean isRelay() {
    return position.isRelay() || isGateway();
  }

  boolean isGateway() {
    return selector.isGateway();
  }

  /** Lists every node from which this edge receives {@code shard}. */
  List<Address> listSources(int shard) {
    List<Address> sources = new ArrayList<>(selector.listSources());
    if (isGateway()) {
      sources.addAll(context.topology().origins().get(shard));
      Optional.ofNullable(getDetour(shard).getAddress()).ifPresent(sources::add);
    }
    return sources;
  }

  /** Returns whether {@code source} is another gateway whose copy of the shard is not needed. */
  boolean isStandby(Address source, int shard) {
    return directShards.get(shard) && selector.listOtherGateways().contains(source);
  }

  /** Returns a gateway that can repair a gap without a round trip to the origin. */
  @Nullable Upstream findOtherGateway() {
    List<Address> gateways = selector.listOtherGateways();
    return gateways.isEmpty() ? null : upstreams.find(gateways.getFirst());
  }

  boolean admitsLongGap(long nowNanos) {
    return shards.stream().filter(shard -> receivers.get(shard).isFetchingLongGap(nowNanos)).count()
        < MAX_LONG_GAP_COUNT;
  }

  Detour getDetour(int shard) {
    return detours.get(shard / context.getStripeCount());
  }

  void onDigest(Peer sender, boolean isLocal, RepairMessage.Digest digest, long nowNanos) {
    if (sender.role() == Role.ORIGIN) {
      if (digest.ticks().size() == 1 && digest.stripe() < receivers.size()) {
        getDetour(digest.stripe()).forwarder.onDirectAnswer(nowNanos);
        selector.onOriginDigest(
            sender.address(),
            digest.stripe(),
            digest.ticks().getFirst(),
            digest.estimateStampNanos(0),
            nowNanos);
      }
      return;
    }
    if (digest.ticks().size() != shards.size()) {
      return;
    }
    if (isLocal) {
      if (connectedPeers.contains(sender.address())) {
        answerCount++;
        reachedPeers.add(sender.address());
      }
      if (!digest.referrals().isEmpty()) {
        inheritedDetours = digest.referrals();
        inheritedImpairedShards = digest.impairedShards();
      }
      selector.onPeerDigest(sender.address(), digest, nowNanos);
    } else {
      contacts.recordAnswer(sender, digest.impairedShards(), nowNanos);
      for (int shard : isGateway() ? monitor.listLaggingShards(nowNanos) : List.<Integer>of()) {
        long tick = digest.ticks().get(shard / context.getStripeCount());
        long stampNanos = digest.estimateStampNanos(shard / context.getStripeCount());
        if (Stamps.isFresh(stampNanos, nowNanos)
            && (monitor.lacksTick(shard, tick, nowNanos)
                || selector.isBetterLease(shard, tick, stampNanos, nowNanos))
            && getDetour(shard)
                .offerContact(
                    sender.address(),
                    context.isFarBehind(shard, nowNanos) || selector.isInStorm(nowNanos),
                    nowNanos)) {
          upstreams.requestUpdate();
        }
      }
    }
    addContacts(digest.referrals(), nowNanos);
  }

  void addContacts(List<Address> addresses, long nowNanos) {
    addresses.forEach(address -> contacts.add(address, nowNanos));
  }

  /** Reacts to an overdue tick or the start of a silence, and returns the next deadline. */
  long poll(long nowNanos) {
    long deadlineNanos = selector.checkLeads(nowNanos);
    long silenceNanos = selector.getSilenceDeadlineNanos();
    if (nowNanos < silenceNanos) {
      return Math.min(deadlineNanos, silenceNanos);
    }
    if (peerProbeNanos < silenceNanos) {
      probePeers(connectedPeers, nowNanos);
    }
    return deadlineNanos;
  }

  /** Runs once per silence timeout; {@code renews} is true once per renewal interval. */
  void maintain(boolean renews, long nowNanos) {
    if (reserve == null) {
      return;
    }
    ReservePosition current = reserve;
    selector.checkReturn(nowNanos);
    for (int shard : shards) {
      Detour detour = getDetour(shard);
      boolean isImpaired =
          isGateway()
              && (detour.isDirectPathSilent(context.settings(), nowNanos)
                  || !selector.isOriginCurrent(shard, nowNanos));
      if (detour.getAddress() != null && detour.checkReturn(isImpaired, nowNanos)) {
        upstreams.requestUpdate();
      }
      if (isGateway()) {
        updateDirectShard(shard, isImpaired, nowNanos);
      }
      if (renews) {
        updateForwarder(shard, nowNanos);
      }
    }
    monitor.takeSample(nowNanos);
    // No digest matters for a shard whose long gap is on its way.
    List<Integer> laggingShards =
        monitor.listLaggingShards(nowNanos).stream()
            .filter(shard -> monitor.lacksTick(shard, Long.MAX_VALUE, nowNanos))
            .toList();
    // A shard that is down must not keep every edge probing at the full rate.
    boolean isUrgent =
        laggingShards.stream().anyMatch(shard -> !context.isFarBehind(shard, nowNanos));
    if (renews) {
      sendRoutineProbes(current.peers(), !laggingShards.isEmpty(), nowNanos);
    }
    // The share of the connected peers that answered the last probes, this edge included.
    double liveRatio =
        hasReachedPeers() && nowNanos - peerProbeNanos < context.settings().renewNanos()
            ? Math.min(1, (answerCount + 1.0) / (connectedPeers.size() + 1))
            : 1;
    if (isUrgent) {
      if (liveRatio < 1 && answerCount == 0 && hasLostSources(nowNanos)) {
        // No peer answers. If the origin does not either, only a gateway's detour is left.
        selector.actAsReserve(nowNanos);
      } else if (liveRatio < MIN_LIVE_RATIO) {
        // The peers that still answer may be cut off together with this edge.
        Rendezvous.selectTop(members, nowNanos, 1)
            .forEach(member -> sendProbe(member.address(), Lane.DATAGRAM, nowNanos));
      }
      probePeers(
          2 * laggingShards.size() > shards.size() ? current.peers() : connectedPeers, nowNanos);
    }
    if (!isGateway()) {
      probeOrigins((int) (current.rank() * liveRatio), laggingShards, nowNanos);
    } else if (isUrgent
        || (renews && !(laggingShards.isEmpty() && listImpairedShards(nowNanos).isEmpty()))) {
      contacts.listAll().forEach(contact -> sendProbe(contact, Lane.DATAGRAM, nowNanos));
      probeNext(context.topology().seeds(), nowNanos);
    } else if (renews) {
      probeNext(contacts.listAll(), nowNanos);
    }
  }

  private void updateForwarder(int shard, long nowNanos) {
    Forwarder forwarder = getDetour(shard).forwarder;
    boolean isNeeded = isGateway() && selector.hasLongGap(shard, nowNanos);
    forwarder.selectNext(isNeeded ? contacts.listResponsive(nowNanos) : List.of(), nowNanos);
    // Until the stream arrives, there is no forwarding to end.
    if (forwarder.getAddress() != null && !isNeeded) {
      probeShard(shard, nowNanos);
    }
  }

  private void probeShard(int shard, long nowNanos) {
    context
        .topology()
        .origins()
        .get(shard)
        .forEach(origin -> sendProbe(origin, Lane.DATAGRAM, nowNanos));
  }

  private void updateDirectShard(int shard, boolean isImpaired, long nowNanos) {
    // In a storm both gateways lag, and a second copy would slow them further.
    boolean isLate =
        selector.isInStorm(nowNanos)
            ? getDetour(shard).getDirectSilenceNanos(nowNanos) > Stamps.LEASE_NANOS / 2
            : isImpaired || getDetour(shard).isDirectPathTcp || monitor.isLagging(shard, nowNanos);
    boolean isDirect = getDetour(shard).checkDirectPath(isLate, nowNanos);
    if (isDirect != directShards.get(shard)) {
      directShards.set(shard, isDirect);
      upstreams.requestUpdate();
    }
  }

  private void sendRoutineProbes(List<Address> peers, boolean isLagging, long nowNanos) {
    roundCount++;
    List<Address> previous = connectedPeers;
    connectedPeers = peers.subList(0, Math.min(CONNECTED_PEER_COUNT, peers.size()));
    reachedPeers.retainAll(connectedPeers);
    for (Address peer : connectedPeers) {
      if (roundCount % KEEP_ALIVE_PERIOD == 0 || !previous.contains(peer)) {
        sendProbe(peer, Lane.LIVE, nowNanos);
      }
    }
    // The parent's digest brings the detours down the tree.
    probeNext(
        Stream.concat(
                position.parents().stream().limit(1), (isLagging ? peers : connectedPeers).stream())
            .toList(),
        nowNanos);
  }

  /**
   * The interval grows with the square of {@code rank}, an estimate among the live edges, so edges
   * take their turn in order, and a region of any size sends a bounded rate. The first reserves
   * probe a healthy stream too: their sessions stay open, and an answer is already on its way when
   * the stream stalls.
   */
  private void probeOrigins(int rank, List<Integer> laggingShards, long nowNanos) {
    long intervalNanos =
        2 * context.settings().silenceNanos() * Math.max(1, (long) rank * rank / 8);
    if (rank >= Relay.MAX_RESERVES && (laggingShards.isEmpty() || awaitsFirstDelta(nowNanos))) {
      originProbeNanos = nowNanos;
    } else if (nowNanos - originProbeNanos >= intervalNanos) {
      originProbeNanos = nowNanos;
      List<Integer> candidates = laggingShards.isEmpty() ? shards : laggingShards;
      probeShard(candidates.get(Math.floorMod(originProbeCount++, candidates.size())), nowNanos);
    }
  }

  /**
   * Returns whether this edge has just started, and has no lease to save. In a mass start, most
   * edges would otherwise reach their turn at the origins while the tree still forms.
   */
  private boolean awaitsFirstDelta(long nowNanos) {
    return nowNanos < startupEndNanos
        && shards.stream().allMatch(shard -> context.sink().getReceivedTick(shard) == 0);
  }

  private void probePeers(List<Address> peers, long nowNanos) {
    peerProbeNanos = nowNanos;

    answerCount = 0;
    peers.forEach(peer -> sendProbe(peer, Lane.DATAGRAM, nowNanos));
  }

  private void probeNext(List<Address> addresses, long nowNanos) {
    if (!addresses.isEmpty()) {
      sendProbe(
          addresses.get(Math.floorMod(roundCount, addresses.size())), Lane.DATAGRAM, nowNanos);
    }
  }

  private void sendProbe(Address destination, Lane lane, long nowNanos) {
    context
        .network()
        .send(
            destination,
            new RepairMessage.Probe(
                lane, index, context.getStripeCount(), TimeUnit.NANOSECONDS.toMillis(nowNanos)));
  }

  List<Integer> listImpairedShards(long nowNanos) {
    return isGateway()
        ? shards.stream()
            .filter(shard -> getDetour(shard).isDirectPathSilent(context.settings(), nowNanos))
            .toList()
        : inheritedImpairedShards;
  }

  /** Returns edges of other regions that may relay fills of {@code shard}, best first. */
  List<Address> listDetours(int shard, long nowNanos) {
    if (!isGateway()) {
      return inheritedDetours;
    }
    Stream<Address> preferred =
        Stream.concat(
            detours.stream().flatMap(detour -> Stream.ofNullable(detour.getAddress())),
            contacts.listResponsive(nowNanos).stream());
    return Stream.concat(
            preferred.distinct().sorted(contacts.compareByImpairment(shard)),
            contacts.listAll().stream())
        .distinct()
        .limit(MAX_DETOURS)
        .toList();
  }

  List<Address> getGateways() {
    return position.gateways();
  }

  int countDetours() {
    return (int) detours.stream().filter(detour -> detour.getAddress() != null).count();
  }

  BroadcastStatus.Stripe getStatus() {
    return new BroadcastStatus.Stripe(index, isGateway(), position.depth(), selector.listSources());
  }
}
