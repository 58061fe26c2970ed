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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One stripe on an edge: its sources, and the probes that find better ones. */
final class Stripe {
  private static final int MAX_DETOURS = 4;

  /** On a packed host, a current edge other than a head probes in one renewal interval of these. */
  private static final int PACKED_PROBE_PERIOD = 4;

  /** The long gaps that a gateway fetches at a time. They fit its socket's buffer together. */
  private static final int MAX_LONG_GAP_COUNT = 16;

  final SourceSelector selector;
  private final int index;
  private final EdgeContext context;
  private final List<Integer> shards;
  private final ShardReceivers receivers;
  private final Upstreams upstreams;
  private final StreamMonitor monitor;
  private final List<Detour> detours;
  private final RemoteContacts contacts = new RemoteContacts();
  private final PeerProbes probes;
  private final ReserveTurn turn = new ReserveTurn();

  /** The shards whose origins alone keep this gateway current. */
  private final BitSet directShards = new BitSet();

  private TreePosition position = new TreePosition(0, 1, false, List.of(), List.of());
  private @Nullable ReservePosition reserve;
  private List<Address> inheritedDetours = List.of();
  private List<Integer> inheritedImpairedShards = List.of();
  private long peerProbeNanos = Stamps.NONE;
  private long startupEndNanos;
  private int roundCount;
  private int turnCount;

  /** The length of the rounds since no shard was lagging, or another host answered late. */
  private long lagNanos;

  /** While this holds, silent peers are more likely late than gone. */
  private boolean wasLastAnswerLate;

  private String host = "";

  /** Whether a detour or a forwarder may be left from this edge's time as a gateway. */
  private boolean hasDetours;

  private List<Peer> members = List.of();

  Stripe(int index, EdgeContext context, ShardReceivers receivers, Upstreams upstreams) {
    this.index = index;
    this.context = context;
    this.receivers = receivers;
    this.upstreams = upstreams;
    shards = context.listShards(index, context.getStripeCount());
    monitor = new StreamMonitor(context, shards, receivers);
    selector = new SourceSelector(index, context, monitor, upstreams);
    probes = new PeerProbes(index, context, this::mayProbe);
    detours = Stream.generate(Detour::new).limit(shards.size()).toList();
  }

  void setMembers(Address self, List<Peer> members, long nowNanos) {
    if (reserve == null) {
      startupEndNanos = nowNanos + EdgeContext.LONG_GAP_NANOS;
    }
    host = self.host();
    this.members = members.stream().filter(member -> !member.address().equals(self)).toList();
    position =
        TreePosition.compute(self, members, index, context.getStripeCount(), context.settings());
    reserve = ReservePosition.compute(self, members, index, position, reserve);
    turn.setRank(reserve.turnRank(), members.size());
    selector.setPosition(position, reserve.rank(), nowNanos);
  }

  void setNeighbors(List<Address> neighbors) {
    probes.setPeers(Objects.requireNonNull(reserve).listPeers(neighbors));
  }

  /** Returns whether {@code newMembers} lack a gateway or the parent. */
  boolean hasLostUpstream(List<Peer> newMembers) {
    Set<Address> missing = new HashSet<>(position.gateways());
    position.parents().stream().limit(1).forEach(missing::add);
    newMembers.forEach(member -> missing.remove(member.address()));
    return !missing.isEmpty();
  }

  /** Returns whether the sources have been silent for a renewal interval beyond their timeout. */
  boolean hasLostSources(long nowNanos) {
    return probes.hasReachedPeers()
        && selector.getSilenceDeadlineNanos() < nowNanos - context.settings().renewNanos();
  }

  /** Returns whether the stream enters this edge's host here. */
  boolean isHostRoot() {
    return position.depth() == 0 || !position.parents().getFirst().host().equals(host);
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

  /** Returns this edge's index among the stripe's gateways, or -1. A reserve has none. */
  int findGatewayRank() {
    return reserve != null && position.depth() == 0 ? position.rank() : -1;
  }

  /** Returns whether neither the origins of {@code shard} nor its aggregator keep it current. */
  boolean isDirectPathLate(int shard, long nowNanos) {
    return getDetour(shard).isDirectPathSilent(context.settings(), nowNanos)
        || monitor.isLagging(shard, nowNanos);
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

  /** Records that {@code sender} runs, even if its digest is too late to be used. */
  void recordAnswer(Address sender, long roundTripNanos) {
    wasLastAnswerLate = roundTripNanos > context.getSilenceNanos();
    probes.recordAnswer(sender);
    if (reserve != null && reserve.isPreceding(sender)) {
      turn.recordAnswer();
    }
  }

  void onDigest(Peer sender, boolean isLocal, RepairMessage.Digest digest, long nowNanos) {
    if (sender.role() == Role.ORIGIN) {
      if (digest.ticks().size() == 1 && digest.stripe() < receivers.size()) {
        getDetour(digest.stripe()).forwarder.onDirectAnswer(nowNanos);
        upstreams.aggregators.onLeaderDigest(
            digest.stripe(), digest.ticks().getFirst(), digest.estimateStampNanos(0), nowNanos);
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
      if (!digest.referrals().isEmpty()) {
        inheritedDetours = digest.referrals();
        inheritedImpairedShards = digest.impairedShards();
      }
      onLocalDigest(sender.address(), digest, nowNanos);
    } else {
      contacts.recordAnswer(sender, digest.impairedShards(), nowNanos);
      for (int shard :
          isGateway() || turn.isIsolated()
              ? monitor.listLaggingShards(nowNanos)
              : List.<Integer>of()) {
        long tick = digest.ticks().get(shard / context.getStripeCount());
        long stampNanos = digest.estimateStampNanos(shard / context.getStripeCount());
        if (!isGateway()) {
          // Only a gateway takes detours.
          selector.onOriginDigest(sender.address(), shard, tick, stampNanos, nowNanos);
        } else if (Stamps.isFresh(stampNanos, nowNanos)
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

  /** If a packed host's link is congested, each further copy of the stream makes all later. */
  private void onLocalDigest(Address peer, RepairMessage.Digest digest, long nowNanos) {
    boolean isLate =
        nowNanos - TimeUnit.MILLISECONDS.toNanos(digest.echoMillis()) > context.getSilenceNanos();
    if (isRestricted(peer, nowNanos) && isLate) {
      selector.dropPeer(peer, nowNanos);
      lagNanos = 0;
    } else if (mayProbe(peer, nowNanos)) {
      selector.onPeerDigest(peer, digest, nowNanos);
    }
  }

  private boolean mayProbe(Address peer, long nowNanos) {
    return !isRestricted(peer, nowNanos)
        || Objects.requireNonNull(reserve).isHead(lagNanos)
        || selector.listSources().contains(peer);
  }

  /**
   * Returns whether {@code peer} is outside this edge's packed host, and its parent still sends.
   */
  private boolean isRestricted(Address peer, long nowNanos) {
    return reserve != null
        && reserve.isPacked()
        && !peer.host().equals(host)
        && !selector.isParentSilent(nowNanos);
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
      probePeers(false, nowNanos);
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
    if (isGateway() || hasDetours) {
      maintainDetours(renews, nowNanos);
    }
    monitor.takeSample(nowNanos);
    // No digest matters for a shard whose long gap is on its way.
    List<Integer> laggingShards =
        monitor.listLaggingShards(nowNanos).stream()
            .filter(shard -> monitor.lacksTick(shard, Long.MAX_VALUE, nowNanos))
            .toList();
    lagNanos = laggingShards.isEmpty() ? 0 : lagNanos + context.getRoundNanos();
    // A shard that is down must not keep every edge probing at the full rate.
    boolean isUrgent =
        laggingShards.stream().anyMatch(shard -> !context.isFarBehind(shard, nowNanos));
    // The probes that this round sends have had no time for an answer.
    boolean isUnanswered = probes.arePeersSilent(current::isPreceding);

    if (isUrgent
        && turn.isFirstReserve()
        && probes.areConnectedPeersSilent()
        && hasLostSources(nowNanos)) {
      // No peer answers. If the origin does not either, only a gateway's detour is left.
      selector.actAsReserve(nowNanos);
    }
    if (renews) {
      roundCount++;
      probes.keepConnections(nowNanos);
      // Inside a packed host, a path has no delay of its own that only a comparison would show.
      if (!laggingShards.isEmpty()
          || current.isHead(0)
          || !current.isPacked()
          || roundCount % PACKED_PROBE_PERIOD == 0) {
        probes.sendRoutineProbe(position.parents(), !laggingShards.isEmpty(), nowNanos);
      }
    }
    if (isUrgent) {
      probePeers(2 * laggingShards.size() > shards.size(), nowNanos);
    }
    if ((hasLostSources(nowNanos) || (selector.isActingReserve() && isUnanswered))
        && !wasLastAnswerLate
        && laggingShards.stream().anyMatch(shard -> selector.hasLease(shard, nowNanos))) {
      // The origins may have admitted four other reserves, which none of this edge's live peers
      // follows.
      probeRandomMember(nowNanos);
    }
    if (!isGateway()) {
      boolean isLagging = !laggingShards.isEmpty() && !awaitsFirstDelta(nowNanos);
      if (turn.runRound(
          isLagging,
          isUnanswered,
          Math.min(context.settings().silenceNanos(), context.getRoundNanos()),
          nowNanos)) {
        takeTurn(laggingShards.isEmpty() ? shards : laggingShards, nowNanos);
      }
    } else if (isUrgent
        || (renews && !(laggingShards.isEmpty() && listImpairedShards(nowNanos).isEmpty()))) {
      contacts.listAll().forEach(contact -> sendProbe(contact, nowNanos));
      if (renews) {
        probeNext(context.topology().seeds(), roundCount, nowNanos);
      }
    } else if (renews) {
      probeNext(contacts.listAll(), roundCount, nowNanos);
    }
  }

  private void maintainDetours(boolean renews, long nowNanos) {
    hasDetours = isGateway();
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
        if (isGateway() && detour.isDirectPathSilent(context.settings(), nowNanos)) {
          context.contactOtherAddresses(shard);
        }
      }
      hasDetours |= detour.getAddress() != null || detour.forwarder.getAddress() != null;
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
    context.topology().origins().get(shard).forEach(origin -> sendProbe(origin, nowNanos));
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

  /**
   * The first reserves probe a healthy stream too: their sessions stay open, and an answer is
   * already on its way when the stream stalls. An edge whose peers are gone may be cut off from the
   * origins too, so it also tries one member and one edge of another region.
   */
  private void takeTurn(List<Integer> candidateShards, long nowNanos) {
    turnCount++;
    probeShard(candidateShards.get(Math.floorMod(turnCount, candidateShards.size())), nowNanos);
    if (turn.isIsolated() && !turn.isFirstReserve()) {
      probeRandomMember(nowNanos);
      List<Address> remoteEdges =
          inheritedDetours.isEmpty() ? context.topology().seeds() : inheritedDetours;
      probeNext(remoteEdges, turnCount, nowNanos);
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

  private void probeRandomMember(long nowNanos) {
    Rendezvous.selectTop(
            members.stream().filter(member -> !probes.isPeer(member.address())).toList(),
            nowNanos,
            1)
        .forEach(member -> sendProbe(member.address(), nowNanos));
  }

  private void probePeers(boolean includesAll, long nowNanos) {
    peerProbeNanos = nowNanos;
    probes.probePeers(includesAll, nowNanos);
  }

  private void probeNext(List<Address> addresses, int counter, long nowNanos) {
    if (!addresses.isEmpty()) {
      sendProbe(addresses.get(Math.floorMod(counter, addresses.size())), nowNanos);
    }
  }

  private void sendProbe(Address destination, long nowNanos) {
    context.sendProbe(destination, index, Lane.DATAGRAM, nowNanos);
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

  @Nullable Address findForwarder(int shard) {
    return hasDetours ? getDetour(shard).forwarder.getAddress() : null;
  }

  int countDetours() {
    return !isGateway() && !hasDetours
        ? 0
        : (int) detours.stream().filter(detour -> detour.getAddress() != null).count();
  }

  void reportRenewal(RenewalListener listener, long nowNanos) {
    List<Address> parents = position.parents();
    if (position.depth() == 0) {
      listener.onRenewal(position.gateways(), null, nowNanos);
    } else if (!parents.isEmpty()) {
      Upstream parent = upstreams.find(parents.getFirst());
      boolean isSilent = parent != null && nowNanos - parent.activeNanos > Relay.EXPIRY_NANOS;
      listener.onRenewal(
          position.gateways(), parents.get(isSilent && parents.size() > 1 ? 1 : 0), nowNanos);
    }
  }

  BroadcastStatus.Stripe getStatus() {
    return new BroadcastStatus.Stripe(index, isGateway(), position.depth(), selector.listSources());
  }
}
