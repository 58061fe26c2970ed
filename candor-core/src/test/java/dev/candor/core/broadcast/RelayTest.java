package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.Lineage;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "east", new Address("origin", 1), 1);
  private static final Peer GATEWAY =
      new Peer("gateway", Role.EDGE, "west", new Address("gateway", 1), 2);

  private final QueuedNetwork network = new QueuedNetwork();
  private final Relay relay =
      new Relay(ORIGIN, network.connect(ORIGIN), BroadcastSettings.DEFAULT, 0, 1);
  private long lastTick = 100;

  @Test
  void gatewayThatLosesEveryRepairIsServedOverTcpForAWhile() {
    assertThat(publishFor(600, true)).containsOnly(Lane.DATAGRAM);
    assertThat(publishFor(1_000, true)).endsWith(Lane.LIVE);
    assertThat(publishFor(10_000, false)).containsOnly(Lane.LIVE);
    assertThat(publishFor(30_000, false)).endsWith(Lane.DATAGRAM);
  }

  @Test
  void bulkDeltaInTransitBlocksNeitherLiveDeltasNorRecentRepairs() {
    publishFor(5_000, false);
    KeySet keyIds = KeySet.of(new SplittableRandom(1).ints(20_000, 0, 1_000_000).toArray());
    relay.addBackfill(
        new Delta(0, new Lineage(1, 1, 0), 1, lastTick + 100, keyIds, Dependencies.NONE, 0));
    relay.onMessage(
        GATEWAY, new RepairMessage.Request(new Cursor(0, 1, 1)), lastTick * MILLISECOND);
    Delta live =
        new Delta(
            0, new Lineage(1, 1, 0), lastTick, lastTick + 100, KeySet.of(2), Dependencies.NONE, 0);
    relay.forward(live, null, false, lastTick * MILLISECOND);
    relay.poll(lastTick * MILLISECOND);
    relay.onMessage(
        GATEWAY, new RepairMessage.Request(new Cursor(0, 1, 4_000)), lastTick * MILLISECOND);
    relay.poll(lastTick * MILLISECOND);

    assertThat(
            network.takeMessages(envelope -> envelope.message() instanceof BroadcastMessage.Push))
        .flatMap(envelope -> ((BroadcastMessage.Push) envelope.message()).deltas())
        .map(Delta::fromTick)
        .contains(lastTick, 4_000L);
  }

  @ParameterizedTest
  @CsvSource({"3000, 20000, 2", "60000, 20000, 1", "3000, 900000, 1"})
  void onlyAShortAndSmallBulkDeltaIsResentAfterTwoSeconds(
      long spanTicks, int keyCount, int expectedCount) {
    Peer parent = new Peer("parent", Role.EDGE, "west", new Address("parent", 1), 3);
    Relay treeRelay = new Relay(parent, network.connect(parent), BroadcastSettings.DEFAULT, 0, 1);
    KeySet keyIds = KeySet.of(new SplittableRandom(1).ints(keyCount, 0, 1_250_000).toArray());
    Delta gap = new Delta(0, new Lineage(1, 1, 0), 1, spanTicks, keyIds, Dependencies.NONE, 0);
    treeRelay.getFeed(0).history.append(gap, false);
    for (long nowNanos : new long[] {0, 2_000 * MILLISECOND}) {
      treeRelay.onMessage(
          GATEWAY, new BroadcastMessage.Graft(List.of(new Cursor(0, 1, 0))), nowNanos);
      treeRelay.onMessage(GATEWAY, new RepairMessage.Request(new Cursor(0, 1, 1)), nowNanos);
      treeRelay.poll(nowNanos);
    }

    assertThat(network.takeMessages(envelope -> envelope.message().lane() == Lane.BULK))
        .hasSize(expectedCount);
  }

  /** Returns the lanes of the pushes that the gateway is sent. */
  private List<Lane> publishFor(int durationMillis, boolean requestsRepair) {
    for (long endTick = lastTick + durationMillis; lastTick < endTick; lastTick += 100) {
      long nowNanos = lastTick * MILLISECOND;
      relay.onMessage(GATEWAY, new BroadcastMessage.Graft(List.of(new Cursor(0, 1, 0))), nowNanos);
      Delta delta =
          new Delta(
              0,
              new Lineage(1, 1, 0),
              lastTick,
              lastTick + 100,
              KeySet.of(1),
              Dependencies.NONE,
              nowNanos);
      relay.getFeed(0).history.append(delta, false);
      relay.forward(delta, null, false, nowNanos);
      if (requestsRepair) {
        relay.onMessage(GATEWAY, new RepairMessage.Request(new Cursor(0, 1, 100)), nowNanos);
      }
      relay.poll(nowNanos);
    }
    return network.takeMessages(_ -> true).stream()
        .map(envelope -> envelope.message().lane())
        .toList();
  }
}
