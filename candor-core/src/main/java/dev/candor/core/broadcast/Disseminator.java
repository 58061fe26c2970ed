package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Backoff;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An edge's side of dissemination: it obtains the stream of every shard for a {@link DeltaSink},
 * and relays it. The overlay affects only latency. The one step here that safety depends on is that
 * each stamp is translated into this node's clock before anything else sees it.
 */
public final class Disseminator implements StateMachine {
  /** With this many subscribers beyond its children, an edge no longer shows that it is ahead. */
  private static final int MAX_FOLLOWER_COUNT = 24;

  private final Peer self;
  private final MemberView members;

  private final EdgeContext context;
  private final Relay relay;
  private final Upstreams upstreams;
  private final Reassembler reassembler = new Reassembler();
  private final Reassembler aggregatedReassembler = new Reassembler();
  private final List<Stripe> stripes = new ArrayList<>();
  private final ShardReceivers receivers;
  private final LeafFiltering filtering;
  private final Backoff treeBackoff = Backoff.createAtMaximum();
  private RenewalListener renewalListener = (_, _, _) -> {};
  private long memberRevision = Long.MIN_VALUE;
  private long treeRevision = Long.MIN_VALUE;
  private long replicaChangeCount;
  private long nextRenewalNanos = Stamps.NONE;
  private long nextMaintenanceNanos = Stamps.NONE;

  private long slackNanos;
  private boolean hasReceivedPush;

  private long unsupportedCount;
  private long lastPollNanos;
  private long stallEndNanos = Stamps.NONE;

  public Disseminator(
      Peer self,
      Topology topology,
      Network network,
      PeerClocks clocks,
      MemberView members,
      DeltaSink sink,
      BroadcastSettings settings) {
    this.self = self;
    this.members = members;

    List<Address> otherSeeds =
        topology.seeds().stream().filter(seed -> !seed.equals(self.address())).toList();
    context =
        new EdgeContext(
            new Topology(
                topology.replicas(), otherSeeds, topology.placement(), topology.purgePlacement()),
            network,
            clocks,
            sink,
            settings,
            new PushInterval());
    relay = new Relay(self, network, settings, 0, topology.shardCount());

    receivers = new ShardReceivers(context, relay);
    upstreams = new Upstreams(context, receivers, relay);
    for (int stripe = 0; stripe < context.getStripeCount(); stripe++) {
      stripes.add(new Stripe(stripe, context, receivers, upstreams));
    }
    filtering = new LeafFiltering(self, context, relay, upstreams, receivers, stripes);
  }

  public void setRenewalListener(RenewalListener listener) {
    renewalListener = listener;
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    detectStall(nowNanos);
    switch (message) {
      case BroadcastMessage.Push push -> {
        acceptPush(sender, push, push.lane(), nowNanos);
        filtering.followWholePush(sender, push, nowNanos);
      }
      case BroadcastMessage.FilteredPush filtered -> {
        BroadcastMessage.Push push = filtering.admitRows(sender, filtered, nowNanos);
        acceptPush(sender, push, push.lane(), nowNanos);
        filtering.followFilteredPush(nowNanos);
      }
      case BroadcastMessage.FilterUpdate update -> relay.applyFilterUpdate(sender, update);
      case BroadcastMessage.Fragment fragment -> {
        BroadcastMessage.Push push = reassembler.add(sender, fragment, nowNanos);
        if (push != null) {
          acceptPush(sender, push, Lane.DATAGRAM, nowNanos);
        }
      }
      case BroadcastMessage.AggregatedPush(BroadcastMessage content) -> {
        BroadcastMessage.Push push =
            content instanceof BroadcastMessage.Fragment fragment
                ? aggregatedReassembler.add(sender, fragment, nowNanos)
                : (BroadcastMessage.Push) content;
        if (push != null) {
          acceptAggregatedPush(sender, push, content.lane(), nowNanos);
        }
      }
      case BroadcastMessage.Referral referral ->
          getStripe(referral.shard()).addContacts(referral.gateways(), nowNanos);
      case BroadcastMessage.PositionQuery(int shard, int queryId) when shard < receivers.size() ->
          context
              .network()
              .send(
                  sender.address(),
                  new BroadcastMessage.PositionAnswer(
                      shard, queryId, context.sink().getSeenPosition(shard)));
      case RepairMessage.Probe probe -> sendDigest(sender, probe, nowNanos);
      case RepairMessage.Digest digest -> {
        Stripe stripe = getStripe(digest.stripe());
        if (relay.isLocal(sender)) {
          stripe.recordAnswer(
              sender.address(), nowNanos - TimeUnit.MILLISECONDS.toNanos(digest.echoMillis()));
        }
        if (!hasBacklog(stripe, nowNanos)) {
          stripe.onDigest(sender, relay.isLocal(sender), digest, nowNanos);
        }
      }
      case BroadcastMessage.Subscribe subscribe -> {
        relay.onMessage(sender, subscribe, nowNanos);
        for (Cursor cursor : subscribe.cursors()) {
          if (cursor.missingTick() > 0 && cursor.shard() < receivers.size()) {
            receivers.get(cursor.shard()).updateBackfillTick();
          }
        }
      }
      default -> {}
    }
  }

  private void acceptPush(Peer sender, BroadcastMessage.Push push, Lane lane, long nowNanos) {
    Upstream upstream = upstreams.find(sender.address());
    if (upstream == null) {
      return;
    }
    upstream.isLocal = relay.isLocal(sender);
    long transferNanos = upstream.recordPush(sender, push, context.settings(), nowNanos);
    if (!push.frames().isEmpty()) {
      getStripe(push.frames().getFirst().getShard(0))
          .selector
          .recordTransfer(transferNanos, nowNanos);
    }
    for (BroadcastMessage.ShardChain entry : push.chains()) {
      if (entry.shard() < receivers.size()) {
        receivers.get(entry.shard()).acceptChain(entry.chain(), upstream, nowNanos);
      }
    }
    // A gateway bundles rows, and tracks the direct path of each shard.
    boolean takesWholeFrames = sender.role() == Role.EDGE && !isGateway();
    for (DeltaFrame remote : push.frames()) {
      DeltaFrame frame = Upstream.translateFrame(remote, sender, context.clocks(), nowNanos);
      if (takesWholeFrames && receivers.tryAcceptFrame(frame, upstream, nowNanos)) {
        recordLargeRows(frame, nowNanos);
        continue;
      }
      int rowCount = frame.findEndRow(receivers.size() - 1);
      for (int index = 0; index < rowCount; index++) {
        if (sender.role() == Role.ORIGIN || !receivers.trySkipRow(frame, index, upstream)) {
          acceptRow(frame.getRow(index), sender, upstream, lane, nowNanos);
        }
      }
    }
    finishPush(nowNanos);
  }

  /** Takes each row and chain as if its leader had sent it, so the leader is asked for any gap. */
  private void acceptAggregatedPush(
      Peer sender, BroadcastMessage.Push push, Lane lane, long nowNanos) {
    AggregatorLink link = upstreams.aggregators.findLink(sender.address());
    if (link == null) {
      return;
    }
    link.upstream.recordPush(sender, push, context.settings(), nowNanos);
    for (BroadcastMessage.ShardChain entry : push.chains()) {
      Upstream leader = findLeader(entry.shard(), entry.chain().getCurrentEpoch());
      if (leader != null) {
        receivers.get(entry.shard()).acceptChain(entry.chain(), leader, nowNanos);
      }
    }
    for (DeltaFrame remote : push.frames()) {
      for (DeltaRow row :
          Upstream.translateFrame(remote, sender, context.clocks(), nowNanos).listRows()) {
        Upstream leader = findLeader(row.shard(), row.epoch());
        if (leader != null) {
          link.recordRow(row);
          acceptRow(row, sender, leader, lane, nowNanos);
        }
      }
    }
    link.finishPush();
    finishPush(nowNanos);
  }

  private @Nullable Upstream findLeader(int shard, long epoch) {
    return shard < receivers.size() ? upstreams.find(context.getLeader(shard, epoch)) : null;
  }

  private void acceptRow(DeltaRow row, Peer sender, Upstream upstream, Lane lane, long nowNanos) {
    Stripe stripe = getStripe(row.shard());
    unsupportedCount += row.isSupported() ? 0 : 1;
    upstream.recordRow(row.shard(), row.toTick(), row.stampNanos());
    if (row.isLarge()) {
      stripe.selector.recordLargeRow(row, nowNanos);
    }
    if (sender.role() == Role.ORIGIN) {
      stripe.getDetour(row.shard()).recordDirectDelta(lane != Lane.DATAGRAM, nowNanos);
    }
    receivers.get(row.shard()).acceptRow(row, upstream, stripe, nowNanos);
  }

  private void recordLargeRows(DeltaFrame frame, long nowNanos) {
    int rowCount = frame.getLargeIdCount() == 0 ? 0 : frame.getRowCount();
    for (int index = 0; index < rowCount; index++) {
      if (frame.isLarge(index)) {
        getStripe(frame.getShard(index)).selector.recordLargeRow(frame.getRow(index), nowNanos);
      }
    }
  }

  private boolean isGateway() {
    for (Stripe stripe : stripes) {
      if (stripe.isGateway()) {
        return true;
      }
    }
    return false;
  }

  private void finishPush(long nowNanos) {
    hasReceivedPush = true;
    context.sink().finishRows(nowNanos);
    relay.finishRows(nowNanos);
  }

  private void sendDigest(Peer prober, RepairMessage.Probe probe, long nowNanos) {
    DeltaSink sink = context.sink();
    boolean acceptsFollower =
        relay.getSubscribers().size() < context.settings().fanout() + MAX_FOLLOWER_COUNT
            && !filtering.isFilteringStorm(nowNanos);
    List<Integer> shards = context.listShards(probe.stripe(), probe.stripeCount());
    List<Long> ticks =
        shards.stream()
            .map(
                shard ->
                    acceptsFollower && Stamps.isFresh(sink.getStampNanos(shard), nowNanos)
                        ? sink.getReceivedTick(shard)
                        : 0)
            .toList();
    Stripe stripe = getStripe(probe.stripe());
    List<Address> referrals = stripe.getGateways();
    if (relay.isLocal(prober)) {
      referrals =
          relay.hasSubscriber(prober) ? stripe.listDetours(probe.stripe(), nowNanos) : List.of();
    }
    context
        .network()
        .send(
            prober.address(),
            new RepairMessage.Digest(
                probe.lane(),
                probe.stripe(),
                ticks,
                shards.stream()
                    .map(
                        shard ->
                            RepairMessage.Digest.computeAgeMillis(
                                sink.getStampNanos(shard), nowNanos))
                    .toList(),
                probe.sentMillis(),
                stripe.selector.getSourceRank(),
                referrals,
                stripe.listImpairedShards(nowNanos)));
  }

  @Override
  public long poll(long nowNanos) {
    lastPollNanos = nowNanos;
    for (Stripe stripe : stripes) {
      if (hasBacklog(stripe, nowNanos)) {
        stripe.selector.discardLeads();
      }
    }
    if (nowNanos >= nextMaintenanceNanos) {
      long roundNanos =
          members.isJoined() ? context.getRoundNanos() : context.settings().renewNanos();
      if (slackNanos == 0) {
        context.pushInterval().recordTimer(nowNanos - nextMaintenanceNanos);
      }
      boolean isOnTime = nowNanos - nextMaintenanceNanos < slackNanos;
      nextMaintenanceNanos = (isOnTime ? nextMaintenanceNanos : nowNanos) + roundNanos;
      // While pushes arrive, a round waits for the wake-up of one, unless it samples the lateness.
      boolean sharesWakeUp = hasReceivedPush && !context.pushInterval().checkSampleDue();
      slackNanos = sharesWakeUp ? roundNanos / 2 : 0;
      hasReceivedPush = false;
      runMaintenance(nowNanos);
    }
    long deadlineNanos = nextMaintenanceNanos + slackNanos;
    boolean areRanksCurrent = relay.sourceRanks.size() == stripes.size();
    for (int index = 0; index < stripes.size(); index++) {
      Stripe stripe = stripes.get(index);
      deadlineNanos = Math.min(deadlineNanos, stripe.poll(nowNanos));
      areRanksCurrent =
          areRanksCurrent && relay.sourceRanks.get(index) == stripe.selector.getSourceRank();
    }
    if (!areRanksCurrent) {
      relay.sourceRanks = stripes.stream().map(stripe -> stripe.selector.getSourceRank()).toList();
    }
    filtering.sendUpdates(nowNanos);
    upstreams.sendDueAcknowledgements(stripes, nowNanos);
    upstreams.updateSubscriptions(stripes, nowNanos);
    return Math.min(deadlineNanos, relay.poll(nowNanos));
  }

  /**
   * Returns whether this edge has just stalled while the sources of {@code stripe} deliver. A
   * second stream would then only slow it.
   */
  private boolean hasBacklog(Stripe stripe, long nowNanos) {
    detectStall(nowNanos);
    // A silent source leaves no backlog, and an edge that keeps stalling must still leave it.
    boolean isSilent = nowNanos > stallEndNanos && stripe.hasLostSources(nowNanos);
    return nowNanos - stallEndNanos < context.settings().renewNanos() && !isSilent;
  }

  private void detectStall(long nowNanos) {
    if (nowNanos - nextMaintenanceNanos > context.getSilenceNanos()) {
      long durationNanos = nowNanos - Math.max(nextMaintenanceNanos, stallEndNanos);
      receivers.recordStall(durationNanos);
      if (durationNanos > EdgeContext.LONG_GAP_NANOS / 4) {
        relay.recordLongStall();
      }
      stallEndNanos = nowNanos;
    }
  }

  private void runMaintenance(long nowNanos) {
    long changeCount = context.topology().replicas().getChangeCount();
    if (changeCount != replicaChangeCount) {
      replicaChangeCount = changeCount;
      upstreams.requestUpdate();
    }
    if (members.getRevision() != treeRevision && members.isJoined()) {
      followMembers(nowNanos);
    }
    boolean renews = nowNanos + context.getRoundNanos() / 2 >= nextRenewalNanos;
    stripes.forEach(stripe -> stripe.maintain(renews, nowNanos));
    // After a stall, the aggregators' pushes may be in this edge's own backlog.
    if (nowNanos - stallEndNanos >= context.settings().silenceNanos()) {
      upstreams.aggregators.checkShards(stripes, nowNanos);
    }
    relay.isRelay = stripes.stream().anyMatch(Stripe::isRelay);
    if (renews) {
      // The origins' window allows a gateway no longer interval.
      nextRenewalNanos =
          nowNanos + (isGateway() ? context.settings().renewNanos() : context.getRenewNanos());
      upstreams.renewSubscriptions(stripes, nowNanos);
      receivers.reportShardsBelowFloor(nowNanos);
      stripes.getFirst().reportRenewal(renewalListener, nowNanos);
      reassembler.expireTransfers(nowNanos);
      aggregatedReassembler.expireTransfers(nowNanos);
    }
  }

  /**
   * Each new view moves some edges to parents that they must dial, so a view that keeps changing is
   * followed at growing intervals. Only the departure of a parent or a gateway cannot wait.
   */
  private void followMembers(long nowNanos) {
    long revision = members.getRevision();
    List<Peer> peers = members.getMembers();
    boolean isNew = revision != memberRevision;
    memberRevision = revision;
    if (treeBackoff.tryRun(MemberView.getUpdateIntervalNanos(peers.size()), nowNanos)
        || (isNew && stripes.stream().anyMatch(stripe -> stripe.hasLostUpstream(peers)))) {
      treeRevision = revision;
      stripes.forEach(stripe -> stripe.setMembers(self.address(), peers, nowNanos));
    } else if (!isNew) {
      return;
    }
    stripes.forEach(stripe -> stripe.setNeighbors(members.getNeighbors()));
    String host = self.address().host();
    long edgeCount =
        peers.stream()
            .map(Peer::address)
            .filter(address -> address.host().equals(host) && !address.equals(self.address()))
            .count();
    context.pushInterval().setHostEdgeCount(edgeCount);
    boolean isInsideHost =
        edgeCount >= MemberView.PACKED_HOST_EDGE_COUNT
            && stripes.stream().noneMatch(Stripe::isHostRoot);
    relay.feed.log.setMaxBytes(isInsideHost ? Feed.PACKED_LOG_BYTES : Feed.LOG_BYTES);
  }

  /** Lists edges of other regions through which {@code shard} can be reached, best first. */
  public List<Address> getDetours(int shard) {
    return getStripe(shard).listDetours(shard, lastPollNanos);
  }

  /** Lists for each shard the upstream that yields its lease, and then the detours. */
  public List<List<Address>> listNextHops() {
    List<List<Address>> hopsByShard = new ArrayList<>(receivers.size());
    Address lastFreshest = null;
    List<Address> lastDetours = List.of();
    List<Address> hops = List.of();
    for (int shard = 0; shard < receivers.size(); shard++) {
      Address freshest = upstreams.findFreshest(shard, lastPollNanos);
      List<Address> detours = getDetours(shard);
      if (!Objects.equals(freshest, lastFreshest) || !detours.equals(lastDetours)) {
        lastFreshest = freshest;
        lastDetours = detours;
        hops = Stream.concat(Stream.ofNullable(freshest), detours.stream()).distinct().toList();
      }
      hopsByShard.add(hops);
    }
    return hopsByShard;
  }

  /** Returns the edges that must forward this edge's messages, by their destination. */
  public Map<Address, Address> getForwardersByOrigin() {
    Map<Address, Address> forwarders = new HashMap<>();
    for (int shard = 0; shard < receivers.size(); shard++) {
      Address forwarder = getStripe(shard).findForwarder(shard);
      if (forwarder != null) {
        context
            .topology()
            .origins()
            .get(shard)
            .forEach(origin -> forwarders.put(origin, forwarder));
      }
    }
    return forwarders;
  }

  public BroadcastStatus getStatus() {
    return new BroadcastStatus(
        stripes.stream().map(Stripe::getStatus).toList(),
        relay.getSubscribers().size(),
        stripes.stream().mapToInt(Stripe::countDetours).sum(),
        upstreams.aggregators.countAggregatedShards(),
        stripes.stream().mapToLong(stripe -> stripe.selector.getFailoverCount()).sum(),
        receivers.requestCount,
        receivers.duplicateCount,
        unsupportedCount,
        receivers.getRetainedBytes()
            + relay.feed.log.getRetainedBytes()
            + reassembler.getRetainedBytes()
            + aggregatedReassembler.getRetainedBytes(),
        TimeUnit.NANOSECONDS.toMillis(context.pushInterval().getNanos()));
  }

  private Stripe getStripe(int shard) {
    return stripes.get(shard % stripes.size());
  }
}
