package dev.candor.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.WireCopies;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only edge of a region, whose stream the test drives as the stream's thread would. */
class EdgeStreamTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "east", new Address("edge", 1), 1);
  private static final Peer CHILD =
      new Peer("child", Role.EDGE, "east", new Address("child", 1), 3);
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "west", new Address("origin", 1), 2);

  private final QueuedNetwork network = new QueuedNetwork();
  private final EdgeNode node =
      new EdgeNode(
          EDGE,
          new Topology(
              List.of(List.of(ORIGIN.address()), List.of(ORIGIN.address())), List.of(), _ -> 0),
          network.connect(EDGE),
          new MapEntryCache(),
          new SplittableRandom(1),
          EdgeSettings.DEFAULT,
          0);
  private final EdgeStream stream = node.detachStream();
  private long nowNanos;
  private long tick = 1_000;
  private long incarnation = 1;
  private long streamDeadlineNanos;

  @BeforeEach
  void joinStreams() {
    for (int count = 0; count < 300; count++) {
      receiveTick();
      node.poll(nowNanos);
    }
    assertThat(node.isReady(nowNanos)).isTrue();
  }

  @Test
  void idleEdgeAppliesAFrameWithoutAPoll() {
    receiveTick();

    assertThat(stream.tryApplyDeltas(nowNanos)).isTrue();
    assertThat(node.getCausalState().getPublishedAppliedTicks()).containsOnly(tick);
  }

  @Test
  void waitingReadNeedsAPollAfterTheFrameIsApplied() {
    node.read(
        new ReadRequest(List.of("/key"), List.of(new Version(1, tick + 10, 0))), _ -> {}, nowNanos);
    receiveTick();

    assertThat(stream.tryApplyDeltas(nowNanos)).isFalse();
    assertThat(getReceivedTick(0)).isEqualTo(tick);
  }

  @Test
  void hugeRowIsLeftToTheControlThread() {
    receiveTick(KeySet.of(IntStream.range(0, 100_000).toArray()), List.of());

    assertThat(stream.tryApplyDeltas(nowNanos)).isFalse();
    assertThat(getReceivedTick(0)).isLessThan(tick);
    node.poll(nowNanos);
    assertThat(getReceivedTick(0)).isEqualTo(tick);
  }

  @Test
  void dropOfAShardIsLeftToTheControlThread() {
    incarnation++;
    receiveTick();

    assertThat(stream.tryApplyDeltas(nowNanos)).isFalse();
    assertThat(stream.hasQueuedDeltas()).isTrue();
  }

  @Test
  void noTimerIsDueBetweenTheFramesOfASteadyStream() {
    for (int count = 0; count < 100; count++) {
      receiveTick();
      assertThat(streamDeadlineNanos).isGreaterThan(nowNanos + 11 * MILLISECOND);
    }
  }

  @Test
  void ignorableFieldOfARowIsAppliedAndRelayedUnchanged() {
    TaggedField field =
        new TaggedField(41, ByteBuffer.wrap(new byte[] {(byte) 0xCA, (byte) 0xFE, 7}));
    subscribeChild();

    receiveTick(KeySet.of(5), List.of(field));
    node.poll(nowNanos);

    assertThat(getReceivedTick(0)).isEqualTo(tick);
    WireWriter writer = new WireWriter();
    takeRelayedPushes().forEach(push -> WireCopies.copyMessage(push).encode(writer));
    assertThat(writer.toByteArray()).containsSequence(41, 3, 0xCA, 0xFE, 7);
  }

  @Test
  void otherUnknownFieldStopsTheCursorLeaseAndRelayingOfItsShardOnly() {
    long stoppedTick = tick;
    subscribeChild();

    receiveTick(KeySet.of(5), List.of(new TaggedField(40, ByteBuffer.allocate(0))));
    for (int count = 0; count < 100; count++) {
      receiveTick();
    }
    node.poll(nowNanos);

    assertThat(List.of(getReceivedTick(0), getReceivedTick(1))).containsExactly(stoppedTick, tick);
    assertThat(node.getCausalState().getStream(0).isLeaseLive(nowNanos)).isFalse();
    assertThat(node.getCausalState().getStream(1).isLeaseLive(nowNanos)).isTrue();
    assertThat(takeRelayedPushes())
        .flatMap(BroadcastMessage.Push::listRows)
        .map(DeltaRow::shard)
        .containsOnly(1);
    assertThat(stream.getStatus().unsupportedCount()).isOne();
  }

  private void subscribeChild() {
    List<Cursor> cursors = List.of(new Cursor(0, 8, tick, 0), new Cursor(1, 8, tick, 0));
    stream.onMessage(CHILD, new BroadcastMessage.Subscribe(0, 0, false, cursors), nowNanos);
  }

  private List<BroadcastMessage.Push> takeRelayedPushes() {
    return network.takeMessages(sent -> sent.destination().equals(CHILD.address())).stream()
        .map(sent -> (BroadcastMessage.Push) sent.message())
        .toList();
  }

  private long getReceivedTick(int shard) {
    return node.getCausalState().getStream(shard).getReceivedTick();
  }

  private void receiveTick() {
    receiveTick(KeySet.EMPTY, List.of());
  }

  /** Delivers the next tick of both shards 11 ms later. The arguments are those of shard 0. */
  private void receiveTick(KeySet keyIds, List<TaggedField> fields) {
    nowNanos += 11 * MILLISECOND;
    tick += 11;
    for (var sent : network.takeMessages(sent -> sent.destination().equals(ORIGIN.address()))) {
      if (sent.message() instanceof ClockMessage.Ping ping) {
        stream.onMessage(
            ORIGIN, new ClockMessage.Pong(EDGE.bootId(), ping.pingNanos(), nowNanos), nowNanos);
      }
    }
    EpochChain chain = new EpochChain(incarnation, List.of(new EpochChain.Link(8, 0, 0)));
    stream.onMessage(
        ORIGIN,
        new BroadcastMessage.Push(
            Lane.DATAGRAM,
            TrafficKind.DELTA,
            tick,
            List.of(),
            List.of(new ShardChain(0, chain), new ShardChain(1, chain)),
            List.of(
                FrameBuilder.createFrame(createDelta(0, keyIds), fields),
                FrameBuilder.createFrame(createDelta(1, KeySet.EMPTY)))),
        nowNanos);
    streamDeadlineNanos = stream.poll(nowNanos);
  }

  private Delta createDelta(int shard, KeySet keyIds) {
    return new Delta(
        shard,
        new Lineage(incarnation, 8, 0),
        tick - 11,
        tick,
        keyIds,
        Dependencies.NONE,
        nowNanos);
  }
}
