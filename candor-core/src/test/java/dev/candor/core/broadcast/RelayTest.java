package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Peer PARENT = createEdge("parent", "west");
  private static final Peer CHILD = createEdge("child", "west");
  private static final Peer REMOTE = createEdge("remote", "east");

  private final QueuedNetwork network = new QueuedNetwork();
  private final Relay relay =
      new Relay(PARENT, network.connect(PARENT), BroadcastSettings.DEFAULT, 0, 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private long lastTick = 100;
  private long messageCount;

  @Test
  void childThatStopsAcknowledgingGetsOneWindowAndThenAMerge() {
    sendSubscribe(CHILD, 0, 0);
    while (!relay.getSubscribers().iterator().next().isWindowFull(0)) {
      publishDelta(47_000);
    }
    for (int count = 0; count < 20; count++) {
      publishDelta(1_500);
    }
    List<Push> pushes = takePushes();
    int byteCount = pushes.stream().mapToInt(Push::estimateBytes).sum();
    assertThat(byteCount).isBetween(Subscriber.WINDOW_BYTES, Subscriber.WINDOW_BYTES + 40_000);
    assertThat(byteCount - pushes.getLast().estimateBytes()).isLessThan(Subscriber.WINDOW_BYTES);

    sendSubscribe(CHILD, pushes.getLast().sequence(), 0);
    assertThat(takePushes())
        .flatMap(Push::listRows)
        .map(delta -> List.of(delta.fromTick(), delta.toTick()))
        .containsExactly(List.of(pushes.getLast().listRows().getLast().toTick(), lastTick));
  }

  @Test
  void childOfAPackedHostGetsEachRowOfALongGapOnceAndUnmerged() {
    relay.isRelay = true;
    for (int count = 0; count < 300; count++) {
      publishDelta(1_500);
    }
    List<Cursor> request = List.of(new Cursor(0, 0, 100, 100));

    // The second request has crossed the answer.
    for (int number = 0; number < 2; number++) {
      relay.onMessage(
          CHILD,
          new BroadcastMessage.Subscribe(number, 0, false, false, 40, request),
          lastTick * MILLISECOND);
      relay.poll(lastTick * MILLISECOND);
    }

    List<Push> pushes = takePushes();
    assertThat(pushes).hasSizeGreaterThan(1);
    assertThat(pushes.stream().flatMap(push -> push.listRows().stream()).map(DeltaRow::toTick))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(11, 310).mapToObj(tick -> 10 * tick).toList());
  }

  @Test
  void gatewayMergesTheStormRowsOfAPushForPackedHosts() {
    List<DeltaRow> published = publishAsGateway(40, 500);

    List<DeltaRow> rows = takeRows();
    assertThat(rows).hasSizeBetween(25, 27);
    long tick = published.getFirst().fromTick();
    for (DeltaRow row : rows) {
      assertThat(row.fromTick()).isEqualTo(tick);
      tick = row.toTick();
      List<Delta> parts =
          published.stream()
              .filter(part -> part.toTick() > row.fromTick() && part.toTick() <= row.toTick())
              .map(DeltaRow::toDelta)
              .toList();
      assertThat(row.toDelta()).isEqualTo(Delta.merge(parts));
    }
    assertThat(tick).isEqualTo(lastTick);
  }

  @ParameterizedTest
  @CsvSource({"20, 500", "40, 100"})
  void gatewayKeepsEachTickAtAShortIntervalOrWithoutAStorm(int intervalMillis, int keyCount) {
    List<Delta> published =
        publishAsGateway(intervalMillis, keyCount).stream().map(DeltaRow::toDelta).toList();

    assertThat(takeRows())
        .map(row -> row.toDelta().keyIds())
        .containsExactlyElementsOf(published.stream().map(Delta::keyIds).toList());
  }

  /** Bundles one second of rows for a child that requests {@code intervalMillis}. */
  private List<DeltaRow> publishAsGateway(int intervalMillis, int keyCount) {
    relay.onMessage(
        CHILD,
        new BroadcastMessage.Subscribe(
            0, 0, false, false, intervalMillis, List.of(new Cursor(0, 1, 0, 0))),
        lastTick * MILLISECOND);
    List<DeltaRow> rows = new ArrayList<>();
    while (rows.size() < 100) {
      rows.add(createNextRow(keyCount));
      relay.appendRow(rows.getLast(), /* isBundled= */ true, lastTick * MILLISECOND);
      relay.finishRows(lastTick * MILLISECOND);
      relay.poll(lastTick * MILLISECOND);
    }
    relay.poll((lastTick + intervalMillis) * MILLISECOND);
    return rows;
  }

  private List<DeltaRow> takeRows() {
    return takePushes().stream().flatMap(push -> push.listRows().stream()).toList();
  }

  @Test
  void repairIsRepeatedOnlyIfALaterPushHasArrived() {
    publishDelta(1);
    sendSubscribe(CHILD, 0, 100);
    assertThat(takePushes()).map(Push::trafficKind).containsExactly(TrafficKind.REPAIR);
    sendSubscribe(CHILD, 0, 100);
    assertThat(takePushes()).isEmpty();

    publishDelta(1);
    sendSubscribe(CHILD, takePushes().getLast().sequence(), 100);
    assertThat(takePushes()).map(Push::trafficKind).containsExactly(TrafficKind.REPAIR);
  }

  @Test
  void requestFromBeforeTheLogIsReportedAndBlocksNoLiveDelta() {
    publishDelta(1);
    sendSubscribe(CHILD, 0, 50);
    publishDelta(1);
    assertThat(relay.findMissingTick(0, 0)).isEqualTo(50);
    assertThat(takePushes()).map(Push::trafficKind).containsExactly(TrafficKind.DELTA);
  }

  @Test
  void replayedMessageEndsNoSubscription() {
    sendSubscribe(CHILD, 0, 0);
    relay.onMessage(CHILD, new BroadcastMessage.Subscribe(0, 0, false, List.of()), 0);
    assertThat(relay.getSubscribers()).hasSize(1);
  }

  @Test
  void gatewayThatLosesEveryRepairIsServedOverTcpForAWhile() {
    assertThat(publishFor(30, 100)).containsOnly(Lane.DATAGRAM);
    assertThat(publishFor(50, 100)).endsWith(Lane.LIVE);
    assertThat(publishFor(10_000, 0)).containsOnly(Lane.LIVE);
    assertThat(publishFor(30_000, 0)).endsWith(Lane.DATAGRAM);
  }

  @Test
  void reservesOfARegionAreLimitedButItsGatewaysAreNot() {
    var subscribe = new BroadcastMessage.Subscribe(0, 0, true, List.of(new Cursor(0, 1, 0, 0)));
    for (int index = 0; index < 100; index++) {
      relay.onMessage(createEdge("reserve-" + index, "east"), subscribe, 0);
    }
    sendSubscribe(REMOTE, 0, 0);
    assertThat(relay.getSubscribers()).hasSize(Relay.MAX_RESERVES + 1);

    Peer successor = createEdge("successor", "east");
    relay.onMessage(successor, subscribe, 500 * MILLISECOND);
    assertThat(relay.getSubscribers())
        .map(subscriber -> subscriber.peer)
        .containsExactly(REMOTE, successor);
  }

  @Test
  void standbyGetsOnlyWhatItRequests() {
    publishDelta(1);
    relay.onMessage(CHILD, createStandbySubscribe(0), 0);
    publishDelta(1);
    assertThat(takePushes()).isEmpty();

    relay.onMessage(CHILD, createStandbySubscribe(100), lastTick * MILLISECOND);
    publishDelta(1);
    assertThat(takePushes()).map(Push::trafficKind).containsExactly(TrafficKind.REPAIR);
  }

  @Test
  void gatewayThatStopsAcknowledgingGetsLessThanALeaseOfStream() {
    sendSubscribe(REMOTE, 0, 0);
    publishFor(100, 0);
    long stopTick = lastTick;
    while (lastTick < stopTick + 1_500) {
      publishDelta(1);
    }
    assertThat(takePushes().getLast().listRows().getLast().toTick() - stopTick)
        .isBetween(600L, 800L);
  }

  @Test
  void pushesFollowTheShortestRequestedInterval() {
    Peer sibling = createEdge("sibling", "west");

    assertThat(countPushesInOneSecond(Map.of(CHILD, 40))).isBetween(25, 34);
    assertThat(countPushesInOneSecond(Map.of(CHILD, 80))).isBetween(12, 17);
    assertThat(countPushesInOneSecond(Map.of(CHILD, 60_000))).isBetween(10, 13);
    assertThat(countPushesInOneSecond(Map.of(CHILD, 80, sibling, 0))).isEqualTo(2 * 100);
  }

  private int countPushesInOneSecond(Map<Peer, Integer> intervalMillisByChild) {
    intervalMillisByChild.forEach(
        (child, intervalMillis) ->
            relay.onMessage(
                child,
                new BroadcastMessage.Subscribe(
                    ++messageCount,
                    Long.MAX_VALUE,
                    false,
                    false,
                    intervalMillis,
                    List.of(new Cursor(0, 1, 0, 0))),
                lastTick * MILLISECOND));
    for (int count = 0; count < 100; count++) {
      publishDelta(1);
    }
    return takePushes().size();
  }

  private BroadcastMessage.Subscribe createStandbySubscribe(long missingTick) {
    return new BroadcastMessage.Subscribe(
        ++messageCount, 0, false, List.of(new Cursor(0, 1, 0, missingTick, true)));
  }

  private static Peer createEdge(String name, String region) {
    return new Peer(name, Role.EDGE, region, new Address(name, 1), 1);
  }

  private void sendSubscribe(Peer peer, long sequence, long missingTick) {
    relay.onMessage(
        peer,
        new BroadcastMessage.Subscribe(
            ++messageCount, sequence, false, List.of(new Cursor(0, 1, 0, missingTick))),
        lastTick * MILLISECOND);
    relay.poll(lastTick * MILLISECOND);
  }

  private void publishDelta(int keyCount) {
    relay.appendRow(createNextRow(keyCount), false, lastTick * MILLISECOND);
    relay.poll(lastTick * MILLISECOND);
  }

  private DeltaRow createNextRow(int keyCount) {
    KeySet keyIds = KeySet.of(random.ints(keyCount, 0, 1_250_000).toArray());
    lastTick += 10;
    return DeltaRow.of(
        new Delta(0, new Lineage(1, 1, 0), lastTick - 10, lastTick, keyIds, Dependencies.NONE, 0));
  }

  /** Returns the lanes of the pushes that the remote edge is sent. */
  private List<Lane> publishFor(int durationMillis, long missingTick) {
    for (long endTick = lastTick + durationMillis; lastTick < endTick; ) {
      publishDelta(1);
      sendSubscribe(REMOTE, Long.MAX_VALUE, missingTick);
    }
    return takePushes().stream().map(Push::lane).toList();
  }

  private List<Push> takePushes() {
    return network.takeMessages(_ -> true).stream()
        .map(envelope -> (Push) envelope.message())
        .filter(push -> !push.listRows().isEmpty())
        .toList();
  }
}
