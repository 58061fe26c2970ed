package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An origin replica's side of dissemination. Gateways subscribe to every replica, so a new leader
 * already knows them and their cursors when it publishes its first delta.
 */
public final class Publisher implements StateMachine {
  private static final long REFERRAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int REFERRAL_COUNT = 3;
  private static final int QUERIED_GATEWAY_COUNT = 3;

  private final int shard;
  private final Network network;
  private final DeltaSource source;
  private final Relay relay;
  private final Feed feed;
  private final Aggregator aggregator;

  private final PublishedDependencies publishedDependencies;

  private boolean isLoading;
  private long stampNanos = Stamps.NONE;
  private long stormEndNanos = Stamps.NONE;
  private long nextLoadNanos = Stamps.NONE;
  private long nextReferralNanos = Stamps.NONE;

  public Publisher(
      Peer self,
      int shard,
      Topology topology,
      Network network,
      PeerClocks clocks,
      DeltaSource source,
      BroadcastSettings settings) {
    this.shard = shard;
    this.network = network;
    this.source = source;
    this.publishedDependencies = new PublishedDependencies(source::getSeenTick);
    this.relay = new Relay(self, network, settings, shard, shard + 1);
    this.feed = relay.feed;
    this.aggregator = new Aggregator(self, topology, network, clocks, settings);
  }

  /** Sends a sealed delta of the source's current epoch to every subscriber. */
  public void publish(Delta delta, long nowNanos) {
    refreshChain(nowNanos);
    Dependencies increases = publishedDependencies.extractNew(delta.dependencies());
    DeltaRow row = DeltaRow.of(delta.withDependencies(increases));
    // Rows that fill datagrams gain nothing from an aggregator, and would delay its other shards.
    if (row.estimateWireBytes() > Lane.MAX_DATAGRAM_BYTES && SourceSelector.isStormRow(row)) {
      stormEndNanos = nowNanos + Stamps.LEASE_NANOS;
    }
    relay.setBypassesAggregators(nowNanos < stormEndNanos);
    relay.appendRow(row, /* isBundled= */ false, nowNanos);
    stampNanos = delta.stampNanos();
    relay.poll(nowNanos);
    if (!relay.bypassesAggregators) {
      aggregator.acceptOwnRow(row, feed.getChain(shard), nowNanos);
    }
  }

  /** Returns the number of edges that subscribe to this shard. */
  public int getSubscriberCount() {
    return listGateways().size();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof BroadcastMessage.SeenPosition seenPosition
        && seenPosition.shard() == shard) {
      source.onSeenPosition(sender, seenPosition.position(), seenPosition.highestTick(), nowNanos);
    } else if (message instanceof BroadcastMessage.PositionAnswer answer) {
      publishedDependencies.recordSealedTick(answer.shard(), answer.position().tick());
    } else if (message instanceof RepairMessage.Probe probe) {
      if (feed.getChain(shard) != null && Stamps.isFresh(stampNanos, nowNanos)) {
        network.send(
            sender.address(),
            new RepairMessage.Digest(
                probe.lane(),
                shard,
                List.of(feed.log.getHeadTick(shard)),
                List.of(RepairMessage.Digest.computeAgeMillis(stampNanos, nowNanos)),
                probe.sentMillis(),
                0,
                List.of(),
                List.of()));
      }
    } else if (message instanceof BroadcastMessage.AggregatedSubscribe subscribe) {
      aggregator.onSubscribe(sender, subscribe, nowNanos);
    } else if (message instanceof BroadcastMessage.Push push) {
      aggregator.onPush(sender, push, nowNanos);
    } else if (message instanceof BroadcastMessage.Fragment fragment) {
      aggregator.onFragment(sender, fragment, nowNanos);
    } else if (message instanceof BroadcastMessage.Subscribe) {
      relay.onMessage(sender, message, nowNanos);
      Subscriber subscriber = relay.findSubscriber(sender.address());
      if (subscriber != null && subscriber.isStandbyRequested() && feed.getChain(shard) != null) {
        // It shares the packet of the answers to the renewal.
        sendReferral(sender, listGateways(), nowNanos);
      }
    }
  }

  @Override
  public long poll(long nowNanos) {
    refreshChain(nowNanos);
    if (feed.getChain(shard) != null && nowNanos >= nextReferralNanos) {
      nextReferralNanos = nowNanos + REFERRAL_INTERVAL_NANOS;
      sendReferrals(nowNanos);
      queryUnconfirmedShards(nowNanos);
    }
    // The previous backfill is sent before the next load can replace it.
    relay.poll(nowNanos);
    if (!isLoading && nowNanos >= nextLoadNanos) {
      long missingTick = relay.findMissingTick(shard, 0);
      if (missingTick > 0) {
        isLoading = true;
        nextLoadNanos = nowNanos + LOAD_INTERVAL_NANOS;
        source.loadChangesSince(missingTick, this::onLoaded);
      }
    }
    return Math.min(relay.poll(nowNanos), aggregator.poll(nowNanos));
  }

  private void onLoaded(@Nullable Delta delta) {
    isLoading = false;
    EpochChain chain = feed.getChain(shard);
    if (delta != null && chain != null && chain.isCurrent(delta.lineage())) {
      relay.addBackfill(DeltaRow.of(delta));
    }
  }

  private void refreshChain(long nowNanos) {
    EpochChain chain = source.getChain();
    if (!Objects.equals(chain, feed.getChain(shard))) {
      relay.restartStream(shard, nowNanos);
      feed.setChain(shard, chain);
      publishedDependencies.clear();
    }
  }

  private List<Peer> listGateways() {
    return relay.getSubscribers().stream()
        .map(subscriber -> subscriber.peer)
        .filter(peer -> peer.role() == Role.EDGE)
        .toList();
  }

  /**
   * A session repeats its last version of a dead shard, whose last ticks only edges have seen.
   * Unconfirmed, each repeat would be published, and an edge that starts later would take it for a
   * new write.
   */
  private void queryUnconfirmedShards(long nowNanos) {
    for (int otherShard :
        publishedDependencies.listUnconfirmedShards(feed.log.getHeadTick(shard))) {
      for (Peer gateway : Rendezvous.selectTop(listGateways(), nowNanos, QUERIED_GATEWAY_COUNT)) {
        network.send(gateway.address(), new BroadcastMessage.PositionQuery(otherShard, 0));
      }
    }
  }

  private void sendReferrals(long nowNanos) {
    List<Peer> gateways = listGateways();
    for (Subscriber subscriber : relay.getSubscribers()) {
      if (subscriber.peer.role() == Role.EDGE && !subscriber.isStandbyRequested()) {
        sendReferral(subscriber.peer, gateways, nowNanos);
      }
    }
  }

  /** Gives {@code gateway} a changing sample of the {@code gateways} of other regions. */
  private void sendReferral(Peer gateway, List<Peer> gateways, long nowNanos) {
    List<Peer> others =
        gateways.stream().filter(other -> !other.region().equals(gateway.region())).toList();
    if (!others.isEmpty()) {
      List<Peer> sample = Rendezvous.selectTop(others, nowNanos ^ gateway.bootId(), REFERRAL_COUNT);
      network.send(
          gateway.address(),
          new BroadcastMessage.Referral(shard, sample.stream().map(Peer::address).toList()));
    }
  }
}
