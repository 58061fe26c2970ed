package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An edge's side of dissemination: it obtains the stream of every shard for a {@link DeltaSink},
 * and relays it. The overlay affects only latency. The one step here that safety depends on is that
 * each stamp is translated into this node's clock before anything else sees it.
 */
public final class Disseminator implements StateMachine {
  private static final long MAINTENANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A deadline missed by more than this means that this node was not running. */
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Peer self;
  private final MemberView members;
  private final List<Address> seeds;
  private final EdgeContext context;
  private final Relay relay;
  private final SilenceTimeout silenceTimeout;
  private final OverloadDetector overloadDetector;
  private final Reassembler reassembler = new Reassembler();
  private final List<Stripe> stripes = new ArrayList<>();
  private final List<ShardReceiver> receivers = new ArrayList<>();
  private long memberRevision = Long.MIN_VALUE;
  private long nextRenewalNanos = Stamps.NONE;
  private long nextMaintenanceNanos = Stamps.NONE;
  private long nextRequestNanos = Long.MAX_VALUE;
  private long deadlineNanos = Long.MAX_VALUE;
  private long lastPollNanos;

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
    seeds = topology.seeds();
    List<Address> otherSeeds = seeds.stream().filter(seed -> !seed.equals(self.address())).toList();
    context =
        new EdgeContext(
            new Topology(topology.origins(), otherSeeds, topology.placement()),
            network,
            clocks,
            sink,
            settings);
    relay = new Relay(self, network, settings, 0, topology.shardCount());
    overloadDetector = new OverloadDetector(topology.shardCount());
    silenceTimeout = new SilenceTimeout(settings.silenceNanos());
    for (int stripe = 0; stripe < context.getStripeCount(); stripe++) {
      stripes.add(new Stripe(stripe, context, silenceTimeout));
    }
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      receivers.add(new ShardReceiver(shard, context, relay));
    }
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    switch (message) {
      case BroadcastMessage.Push push -> acceptPush(sender, push, nowNanos);
      case BroadcastMessage.Fragment fragment -> {
        BroadcastMessage.Push push = reassembler.add(sender, fragment, nowNanos);
        if (push != null) {
          acceptPush(sender, push, nowNanos);
        }
      }
      case BroadcastMessage.Referral referral ->
          getStripe(referral.shard()).addContacts(referral.gateways(), nowNanos);
      case RepairMessage.Probe probe -> sendDigest(sender, probe, nowNanos);
      case RepairMessage.Digest digest ->
          getStripe(digest.stripe()).onDigest(sender, relay.isTreeLink(sender), digest, nowNanos);
      case RepairMessage.Request request when request.cursor().shard() < receivers.size() -> {
        relay.onMessage(sender, request, nowNanos);
        receivers.get(request.cursor().shard()).requestBackfill(nowNanos);
      }
      default -> relay.onMessage(sender, message, nowNanos);
    }
  }

  private void acceptPush(Peer sender, BroadcastMessage.Push push, long nowNanos) {
    int keySetBytes = 0;
    for (Delta delta : push.deltas()) {
      keySetBytes += delta.keyIds().getEncodedBytes();
    }
    for (Stripe stripe : stripes) {
      stripe.tree.onPush(sender.address(), keySetBytes, nowNanos);
    }
    for (BroadcastMessage.ShardChain entry : push.chains()) {
      if (entry.shard() < receivers.size()) {
        receivers.get(entry.shard()).acceptChain(entry.chain(), nowNanos);
      }
    }
    for (Delta remote : push.deltas()) {
      if (Math.max(remote.shard(), remote.dependencies().getHighestShard()) >= receivers.size()) {
        continue;
      }
      Delta delta = remote.withStamp(context.clocks().translate(sender, remote.stampNanos()));
      overloadDetector.recordDelta(delta, sender.role() == Role.ORIGIN, nowNanos);
      Stripe stripe = getStripe(delta.shard());
      stripe.onDelta(sender, delta, nowNanos);
      ShardReceiver receiver = receivers.get(delta.shard());
      receiver.acceptDelta(sender, delta, stripe, nowNanos);
      nextRequestNanos = Math.min(nextRequestNanos, receiver.getNextRequestNanos());
    }
  }

  private void sendDigest(Peer prober, RepairMessage.Probe probe, long nowNanos) {
    DeltaSink sink = context.sink();
    List<Long> ticks =
        context.listShards(probe.stripe(), probe.stripeCount()).stream()
            .map(
                shard ->
                    Stamps.isFresh(sink.getStampNanos(shard), nowNanos)
                        ? sink.getReceivedTick(shard)
                        : 0)
            .toList();
    Stripe stripe = getStripe(probe.stripe());
    List<Address> referrals =
        relay.isTreeLink(prober)
            ? stripe.listDetours(probe.stripe(), nowNanos)
            : stripe.getGateways();
    context
        .network()
        .send(
            prober.address(),
            new RepairMessage.Digest(
                probe.lane(),
                probe.stripe(),
                ticks,
                referrals,
                stripe.listImpairedShards(nowNanos)));
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos - PAUSE_NANOS > deadlineNanos) {
      stripes.forEach(
          stripe ->
              stripe.onLocalPause(nowNanos - lastPollNanos, nowNanos - deadlineNanos, nowNanos));
    }
    lastPollNanos = nowNanos;
    if (nowNanos >= nextMaintenanceNanos) {
      nextMaintenanceNanos = nowNanos + MAINTENANCE_NANOS;
      runMaintenance(nowNanos);
    }
    if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = Long.MAX_VALUE;
      for (Stripe stripe : stripes) {
        nextRequestNanos =
            Math.min(nextRequestNanos, stripe.requestGaps(receivers, reassembler, nowNanos));
      }
    }
    deadlineNanos =
        Math.min(relay.poll(nowNanos), Math.min(nextMaintenanceNanos, nextRequestNanos));
    for (Stripe stripe : stripes) {
      deadlineNanos = Math.min(deadlineNanos, stripe.tree.checkSilence(nowNanos));
    }
    return deadlineNanos;
  }

  private void updatePositions(long nowNanos) {
    if (members.getRevision() != memberRevision && members.isJoined()) {
      memberRevision = members.getRevision();
      stripes.forEach(stripe -> stripe.setMembers(self.address(), members, seeds, nowNanos));
    }
  }

  private void runMaintenance(long nowNanos) {
    // A duty that this edge gained during a stall must not last through the next one.
    updatePositions(nowNanos);
    if (overloadDetector.checkOverload(nowNanos)
        && stripes.stream().anyMatch(Stripe::isRelayOrPreferred)) {
      members.setOverloaded(true);
      updatePositions(nowNanos);
    } else if (overloadDetector.hasRecovered(nowNanos)) {
      members.setOverloaded(false);
    }
    boolean renews = nowNanos >= nextRenewalNanos;
    if (renews) {
      nextRenewalNanos = nowNanos + context.settings().renewNanos();
    }
    stripes.forEach(stripe -> stripe.maintain(renews, nowNanos));
    receivers.forEach(receiver -> receiver.requestBackfill(nowNanos));
    reassembler.expireTransfers(nowNanos);
    silenceTimeout.decay();
  }

  /** Lists edges of other regions through which {@code shard} can be reached, best first. */
  public List<Address> getDetours(int shard) {
    return getStripe(shard).listDetours(shard, lastPollNanos);
  }

  public BroadcastStatus getStatus() {
    return new BroadcastStatus(
        stripes.stream().map(Stripe::getStatus).toList(),
        relay.getSubscribers().size(),
        stripes.stream().mapToInt(stripe -> stripe.countDetours(lastPollNanos)).sum(),
        stripes.stream().mapToLong(stripe -> stripe.tree.getFailoverCount()).sum(),
        receivers.stream().mapToLong(ShardReceiver::getRequestCount).sum(),
        receivers.stream().mapToLong(ShardReceiver::getDuplicateCount).sum(),
        receivers.stream().mapToLong(ShardReceiver::getRetainedBytes).sum()
            + reassembler.getRetainedBytes());
  }

  private Stripe getStripe(int shard) {
    return stripes.get(shard % stripes.size());
  }
}
