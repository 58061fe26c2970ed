package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage.AggregatedPush;
import dev.candor.core.broadcast.BroadcastMessage.AggregatedSubscribe;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.Subscribe;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AggregatorTest implements Network {
  private static final Peer SELF = createPeer("self", Role.ORIGIN);
  private static final Peer LEADER = createPeer("leader", Role.ORIGIN);
  private static final Peer STALLED_LEADER = createPeer("stalled", Role.ORIGIN);
  private static final Peer GATEWAY = createPeer("gateway", Role.EDGE);

  private final List<DeltaRow> relayedRows = new ArrayList<>();
  private final Aggregator aggregator =
      new Aggregator(
          SELF,
          new Topology(
              List.of(List.of(LEADER.address(), SELF.address()), List.of(STALLED_LEADER.address())),
              List.of(),
              _ -> 0),
          this,
          new PeerClocks(SELF, this),
          BroadcastSettings.DEFAULT);
  private long nowNanos;

  private static Peer createPeer(String name, Role role) {
    return new Peer(name, role, "site", new Address(name, 1), 1);
  }

  @Override
  public void send(Address destination, Message message) {
    if (message instanceof AggregatedPush(Push push)) {
      relayedRows.addAll(push.listRows());
    }
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return true;
  }

  @BeforeEach
  void subscribeToBothShards() {
    subscribe(0);
  }

  private void subscribe(long missingTick) {
    List<Cursor> cursors =
        List.of(new Cursor(0, 0, missingTick, missingTick), new Cursor(1, 0, 0, 0));
    aggregator.onSubscribe(
        GATEWAY,
        new AggregatedSubscribe(new Subscribe(nowNanos, Long.MAX_VALUE, false, cursors), false),
        nowNanos);
    aggregator.poll(nowNanos);
  }

  private void pushRow(Peer sender, int shard, long epoch, long toTick) {
    Delta delta =
        new Delta(
            shard,
            new Lineage(1, epoch, toTick),
            toTick - 10,
            toTick,
            KeySet.of(1),
            Dependencies.NONE,
            0);
    aggregator.onPush(
        sender,
        new Push(
            Lane.DATAGRAM,
            TrafficKind.DELTA,
            toTick,
            List.of(),
            List.of(),
            List.of(FrameBuilder.createFrame(delta))),
        nowNanos);
    aggregator.poll(nowNanos);
  }

  private void advanceMillis(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    aggregator.poll(nowNanos);
  }

  @Test
  void mergeNeverSpansTwoEpochs() {
    for (long tick = 110; tick <= 300; tick += 10) {
      pushRow(LEADER, 0, tick <= 200 ? 8 : 16, tick);
      advanceMillis(10);
    }
    relayedRows.clear();
    subscribe(100);
    assertThat(relayedRows).isEmpty();
    advanceMillis(1);
    subscribe(200);
    assertThat(relayedRows).extracting(DeltaRow::fromTick).containsExactly(200L);
  }

  @Test
  void repeatedRowAndRowOfAnotherShardsOriginAreDropped() {
    pushRow(LEADER, 0, 8, 110);
    pushRow(LEADER, 0, 8, 110);
    pushRow(STALLED_LEADER, 0, 8, 120);
    advanceMillis(10);
    assertThat(relayedRows).extracting(DeltaRow::toTick).containsExactly(110L);
  }

  @Test
  void stalledShardDelaysOthersByTheBundleTimeUntilItIsSilent() {
    pushRow(STALLED_LEADER, 1, 8, 100);
    for (long tick = 110; tick <= 200; tick += 10) {
      pushRow(LEADER, 0, 8, tick);
      advanceMillis(tick <= 170 ? 7 : 0);
      assertThat(relayedRows.getLast().toTick()).isEqualTo(tick);
      advanceMillis(3);
    }
  }
}
