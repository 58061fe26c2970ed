package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a child gets from a gateway or relay of many shards. */
class FrameRelayTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int SHARD_COUNT = 12;
  private static final Peer PARENT = createEdge("parent");
  private static final Peer CHILD = createEdge("child");

  private final QueuedNetwork network = new QueuedNetwork();
  private final Relay relay =
      new Relay(PARENT, network.connect(PARENT), BroadcastSettings.DEFAULT, 0, SHARD_COUNT);
  private long nowMillis = 1_000;

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "0, 3, 7", "1, 2, 9", "4, 8, 9", "2, 5, 8"})
  void gatewayOfThreeSitesSettlesOnOneFrameATick(int first, int second, int third) {
    int[] phases = {first, second, third};
    runGateway(100, phases, _ -> true);

    assertThat(runGateway(200, phases, _ -> true))
        .hasSize(20)
        .allSatisfy(
            push ->
                assertThat(push.frames())
                    .map(DeltaFrame::getRowCount)
                    .containsExactly(SHARD_COUNT));
  }

  @Test
  void gatewayWaitsForASilentShardOnlyWhileItCountsAsLive() {
    int[] phases = {0, 0, 0};
    runGateway(100, phases, _ -> true);

    assertThat(runGateway(7, phases, shard -> shard > 0)).isEmpty();
    assertThat(runGateway(1, phases, shard -> shard > 0)).hasSize(1);
    runGateway(92, phases, shard -> shard > 0);
    assertThat(runGateway(1, phases, shard -> shard > 0)).hasSize(1);
  }

  @Test
  void relayForwardsAFrameUnchangedAndResendsItForAShortGap() {
    subscribeChild(0);
    List<DeltaFrame> frames = new ArrayList<>();
    for (int count = 0; count < 12; count++) {
      nowMillis += 10;
      frames.addAll(
          FrameBuilder.packRows(
              IntStream.range(0, SHARD_COUNT).mapToObj(this::createRow).toList()));
      frames.getLast().listRows().forEach(row -> relay.appendRow(row, false, getNowNanos()));
      relay.poll(getNowNanos());
      assertThat(takePushes()).flatMap(Push::frames).containsExactly(frames.getLast());
    }

    subscribeChild(nowMillis - 100);

    assertThat(takePushes())
        .singleElement()
        .satisfies(push -> assertThat(push.trafficKind()).isEqualTo(TrafficKind.REPAIR))
        .extracting(Push::frames)
        .isEqualTo(frames.subList(2, 12));
  }

  /** Shard {@code s} delivers a row every 10 ms, at the phase {@code phaseMillis[s % 3]}. */
  private List<Push> runGateway(int durationMillis, int[] phaseMillis, IntPredicate isRunning) {
    subscribeChild(0);
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        if (nowMillis % 10 == phaseMillis[shard % 3] && isRunning.test(shard)) {
          relay.appendRow(createRow(shard), true, getNowNanos());
        }
      }
      relay.poll(getNowNanos());
    }
    return takePushes();
  }

  private DeltaRow createRow(int shard) {
    Lineage lineage = new Lineage(1, 1, 0);
    return DeltaRow.of(
        new Delta(shard, lineage, nowMillis - 10, nowMillis, KeySet.of(1), Dependencies.NONE, 0));
  }

  private void subscribeChild(long missingTick) {
    List<Cursor> cursors =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new Cursor(shard, 0, 0, missingTick))
            .toList();
    relay.onMessage(
        CHILD,
        new BroadcastMessage.Subscribe(nowMillis, Long.MAX_VALUE, false, cursors),
        getNowNanos());
    if (missingTick > 0) {
      relay.poll(getNowNanos());
    }
  }

  private List<Push> takePushes() {
    return network.takeMessages(_ -> true).stream()
        .map(envelope -> (Push) envelope.message())
        .filter(push -> !push.frames().isEmpty())
        .toList();
  }

  private long getNowNanos() {
    return nowMillis * MILLISECOND;
  }

  private static Peer createEdge(String name) {
    return new Peer(name, Role.EDGE, "west", new Address(name, 1), 1);
  }
}
