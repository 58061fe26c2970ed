package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.repair.DeltaHistory;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Everything through which an edge receives one stripe: its tree, and on a gateway the WAN. */
final class Stripe {
  private static final int MAX_DETOURS = 4;

  /** One probe in this many goes to two fallbacks on both lanes. */
  private static final int KEEP_ALIVE_PERIOD = 32;

  /** A demoted gateway keeps its subscriptions until its successor's must have started. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** The long gaps that a gateway fetches at a time. They fit its socket's buffer together. */
  private static final int LONG_GAP_WINDOW = 12;

  /** Without progress for this long, a long gap is requested from any upstream that delivers. */
  private static final long LONG_GAP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** With spare CPU time, a gateway fills its long gaps sooner. */
  private static final long SLOW_HEAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

  /** The tree is assumed to need as long as the gateway did, up to this. */
  private static final long MAX_TREE_HEAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After missing a deadline by this much, an edge attributes lag to itself for a while. */
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long OVERLOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * An orphan that is not next in rank waits this long to act as a gateway. Usually it is the one
   * that stalled, and a subscription to every origin would keep it overloaded.
   */
  private static final long PROMOTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** In a mass start, an edge's first views may lack the preferred hosts (journal/fleet.md). */
  private static final long UNPREFERRED_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  final TreeUpstream tree;
  private final int index;
  private final EdgeContext context;
  private final List<Integer> shards;
  private final RemoteContacts contacts = new RemoteContacts();
  private TreePosition position = new TreePosition(0, 1, false, List.of(), List.of());

  /** One per shard while this edge acts as a gateway, and otherwise empty. */
  private List<OriginUpstream> origins = List.of();

  private List<Address> inheritedDetours = List.of();
  private List<Integer> inheritedImpairedShards = List.of();
  private List<Address> connectedFallbacks = List.of();
  private long gatewayNanos = Stamps.NONE;
  private long overloadEndNanos = Stamps.NONE;
  private long attachedNanos;
  private long earliestGatewayNanos = Stamps.NONE;
  private long bulkNanos = Stamps.NONE;
  private long slowHealEndNanos = Stamps.NONE;
  private int probeCount;

  Stripe(int index, EdgeContext context, SilenceTimeout timeout) {
    this.index = index;
    this.context = context;
    this.shards = context.listShards(index, context.getStripeCount());
    this.tree = new TreeUpstream(context, shards, timeout);
  }

  void setMembers(Address self, MemberView members, List<Address> seeds, long nowNanos) {
    position =
        TreePosition.compute(
            self,
            members.getMembers(),
            members.getDemoted(),
            index,
            context.getStripeCount(),
            context.settings(),
            seeds);
    tree.setPosition(position, nowNanos);
    if (earliestGatewayNanos == Stamps.NONE
        && context.settings().prefersSeeds()
        && !seeds.isEmpty()
        && seeds.stream().noneMatch(seed -> seed.host().equals(self.host()))) {
      earliestGatewayNanos = nowNanos + UNPREFERRED_DELAY_NANOS;
    }
  }

  /** Returns whether this edge relays, or is the first choice when a relay resigns. */
  boolean isRelayOrPreferred() {
    return isRelay() || (context.settings().prefersSeeds() && earliestGatewayNanos == Stamps.NONE);
  }

  boolean isRelay() {
    return position.isRelay() || isGateway();
  }

  boolean isGateway() {
    return !origins.isEmpty();
  }

  /**
   * Sends the repair requests that are due, and returns the next deadline. A long gap takes one
   * path: from the origin to the first gateway, and from there to the other gateways and down the
   * tree.
   */
  long requestGaps(List<ShardReceiver> receivers, Reassembler reassembler, long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    // A standby gives up first, so that its subtree can still get the gap from it.
    long timeoutNanos = (isGateway() && !fetchesLongGaps() ? 1 : 2) * LONG_GAP_TIMEOUT_NANOS;
    int longGapCount = 0;
    for (int shard : shards) {
      ShardReceiver receiver = receivers.get(shard);
      long gapAgeNanos = nowNanos - receiver.getGapNanos();
      if (receiver.hasLongGap() && gapAgeNanos > SLOW_HEAL_NANOS) {
        slowHealEndNanos =
            Math.max(slowHealEndNanos, nowNanos + Math.min(gapAgeNanos, MAX_TREE_HEAL_NANOS));
      }
      if (!receiver.hasLongGap()
          || nowNanos - Math.max(receiver.getGapNanos(), bulkNanos) > timeoutNanos) {
        receiver.requestGap(List.of(), reassembler, nowNanos);
      } else if (!fetchesLongGaps()) {
        tree.postponeFailover(nowNanos);
        receiver.requestGap(tree.listRepairUpstreams(), reassembler, nowNanos);
      } else if (++longGapCount <= LONG_GAP_WINDOW && !receiver.awaitsOrigin(nowNanos)) {
        receiver.requestGap(receiver.listLiveOrigins(nowNanos), reassembler, nowNanos);
      } else {
        receiver.postponeRequest(nowNanos);
      }
      deadlineNanos = Math.min(deadlineNanos, receiver.getNextRequestNanos());
    }
    return deadlineNanos;
  }

  /** An orphan waits for the timeout: during a heal, silent gateways are usually only busy. */
  private boolean fetchesLongGaps() {
    return position.rank() == 0;
  }

  /** Takes a delta whose stamp is on this node's clock. */
  void onDelta(Peer sender, Delta delta, long nowNanos) {
    int shardIndex = delta.shard() / context.getStripeCount();
    if (DeltaHistory.isBulk(delta)) {
      bulkNanos = nowNanos;
    }
    tree.onProgress(sender.address(), shardIndex, delta.toTick(), /* isDelivered= */ true);
    if (isGateway()) {
      origins
          .get(shardIndex)
          .onDelta(sender, delta.stampNanos(), nowNanos < overloadEndNanos, nowNanos);
    }
  }

  void onDigest(Peer sender, boolean isLocal, RepairMessage.Digest digest, long nowNanos) {
    if (digest.ticks().size() != shards.size()) {
      return;
    }
    if (!isLocal) {
      contacts.recordAnswer(sender, digest.impairedShards(), nowNanos);
    } else if (!digest.referrals().isEmpty()) {
      inheritedDetours = digest.referrals();
      inheritedImpairedShards = digest.impairedShards();
    }
    addContacts(digest.referrals(), nowNanos);
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      long tick = digest.ticks().get(shardIndex);
      if (isLocal) {
        tree.onProgress(sender.address(), shardIndex, tick, /* isDelivered= */ false);
      } else if (isGateway()) {
        origins.get(shardIndex).onDigest(sender.address(), tick, nowNanos);
      }
    }
  }

  /** Records that this node last ran {@code pauseNanos} ago, and is {@code delayNanos} late. */
  void onLocalPause(long pauseNanos, long delayNanos, long nowNanos) {
    tree.onLocalPause(pauseNanos, nowNanos);
    origins.forEach(origin -> origin.onLocalPause(pauseNanos, nowNanos));
    if (delayNanos >= OVERLOAD_DELAY_NANOS) {
      overloadEndNanos = nowNanos + OVERLOAD_NANOS;
    }
  }

  void addContacts(List<Address> addresses, long nowNanos) {
    addresses.forEach(address -> contacts.add(address, nowNanos));
  }

  /** Runs every maintenance interval; {@code renews} is true once per renewal interval. */
  void maintain(boolean renews, long nowNanos) {
    tree.maintain(nowNanos < overloadEndNanos, nowNanos);
    boolean wasGateway = isGateway();
    if ((position.depth() == 0 || shouldPromote(nowNanos)) && nowNanos >= earliestGatewayNanos) {
      gatewayNanos = nowNanos;
      if (!wasGateway) {
        origins =
            shards.stream().map(shard -> new OriginUpstream(shard, context, nowNanos)).toList();
      }
    } else if (nowNanos - gatewayNanos > HANDOVER_NANOS) {
      origins.forEach(OriginUpstream::close);
      origins = List.of();
    }
    origins.forEach(origin -> origin.maintain(contacts, nowNanos));
    if (isGateway() && (renews || !wasGateway)) {
      long highestTick = context.findHighestTick();
      for (int origin = 0; origin < origins.size(); origin++) {
        origins
            .get(origin)
            .renew(fetchesLongGaps() && origin < LONG_GAP_WINDOW, highestTick, nowNanos);
      }
      if (nowNanos < slowHealEndNanos) {
        shards.forEach(shard -> context.sendToOrigins(shard, new BroadcastMessage.SlowHeal()));
      }
    }
    if (renews) {
      tree.renewGrafts(nowNanos);
      sendProbes(nowNanos);
    }
  }

  private boolean shouldPromote(long nowNanos) {
    if (!tree.isOrphaned() || (nowNanos < overloadEndNanos && !isGateway())) {
      attachedNanos = nowNanos;
    }
    boolean isSuccessor =
        position.rank() < context.settings().gatewayCount() + TreePosition.SUCCESSOR_COUNT;
    // A new parent that is unreachable too must not restart the delay of a promoted orphan.
    return tree.isOrphaned()
        && (isSuccessor || isGateway() || nowNanos - attachedNanos >= PROMOTION_DELAY_NANOS);
  }

  private void sendProbes(long nowNanos) {
    probeCount++;
    List<Address> fallbacks = tree.listDigestPeers();
    if (probeCount % KEEP_ALIVE_PERIOD == 0 || !fallbacks.equals(connectedFallbacks)) {
      // A failover needs a connection and a datagram session, and must not wait for handshakes.
      connectedFallbacks = fallbacks;
      for (Address fallback : fallbacks) {
        sendProbe(fallback, Lane.LIVE);
        sendProbe(fallback, Lane.DATAGRAM);
      }
    } else if (!fallbacks.isEmpty()) {
      sendProbe(fallbacks.getFirst(), Lane.DATAGRAM);
    }
    if (tree.isPartitioned()) {
      // Otherwise the gap would wait for a handshake at each level of the tree.
      tree.getUpstreams().forEach(upstream -> sendProbe(upstream, Lane.BULK));
    }
    if (isGateway() && !listImpairedShards(nowNanos).isEmpty()) {
      contacts.listAll().forEach(contact -> sendProbe(contact, Lane.DATAGRAM));
      probeNext(context.topology().seeds());
    } else if (isGateway()) {
      probeNext(contacts.listAll());
    }
  }

  private void probeNext(List<Address> addresses) {
    if (!addresses.isEmpty()) {
      sendProbe(addresses.get(Math.floorMod(probeCount, addresses.size())), Lane.DATAGRAM);
    }
  }

  private void sendProbe(Address destination, Lane lane) {
    context
        .network()
        .send(destination, new RepairMessage.Probe(lane, index, context.getStripeCount()));
  }

  List<Integer> listImpairedShards(long nowNanos) {
    if (!isGateway()) {
      return inheritedImpairedShards;
    }
    return IntStream.range(0, origins.size())
        .filter(origin -> origins.get(origin).isImpaired(nowNanos))
        .mapToObj(shards::get)
        .toList();
  }

  /** Returns edges of other regions that may relay fills of {@code shard}, best first. */
  List<Address> listDetours(int shard, long nowNanos) {
    if (!isGateway()) {
      return inheritedDetours;
    }
    Set<Address> detours = new LinkedHashSet<>();
    for (int offset = 0; offset < origins.size(); offset++) {
      Address detour =
          origins
              .get((shard / context.getStripeCount() + offset) % origins.size())
              .getDetour(nowNanos);
      if (detour != null) {
        detours.add(detour);
      }
    }
    detours.addAll(contacts.listResponsive(nowNanos));
    return Stream.concat(
            detours.stream().sorted(contacts.compareByImpairment(shard)),
            contacts.listAll().stream())
        .distinct()
        .limit(MAX_DETOURS)
        .toList();
  }

  List<Address> getGateways() {
    return position.gateways();
  }

  int countDetours(long nowNanos) {
    return (int) origins.stream().filter(origin -> origin.getDetour(nowNanos) != null).count();
  }

  BroadcastStatus.Stripe getStatus() {
    return new BroadcastStatus.Stripe(index, isGateway(), position.depth(), tree.getUpstreams());
  }
}
