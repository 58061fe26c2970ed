package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Writes of shard 0 that depend on shard 1, which no node reaches. An edge repeats the render of a
 * path of shard 1 only if a delta names that shard during the render.
 */
class SilentShardDependencyTest {
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "a", new Address("origin", 0), 1);
  private static final Peer GATEWAY = new Peer("edge", Role.EDGE, "a", new Address("edge", 2), 2);
  private static final long NAMED_TICK = 999_000;

  private final QueuedNetwork network = new QueuedNetwork();
  private final ManualStorage storage = new ManualStorage(new MemoryStore());
  private final OriginNode node =
      new OriginNode(
          ORIGIN,
          new OriginSettings(0, 0, 10, 1_000_000, 0),
          OriginNodeTest.TOPOLOGY,
          network.connect(ORIGIN),
          (_, _, _, _, _) -> {},
          new SplittableRandom(1));
  private final List<Delta> deltas = new ArrayList<>();
  private long gatewaySeenTick;
  private long pushSequence;
  private long nowNanos;

  @BeforeEach
  void startOrigin() {
    node.startLeading(storage, StampAuthority.SINGLE_COPY);
    advanceMillis(3_000);
  }

  @Test
  void everyDependencyOnAnUnreachedTickIsPublished() {
    gatewaySeenTick = NAMED_TICK - 1;
    assertThat(publishWrite()).isTrue();
    advanceMillis(1_000);
    // Shard 1 may have purged a path in that tick by now.
    assertThat(publishWrite()).isTrue();
    assertThat(publishWrite()).isTrue();
  }

  @Test
  void repeatOfATickThatAGatewayHasSeenIsOmitted() {
    gatewaySeenTick = NAMED_TICK;
    assertThat(publishWrite()).isTrue();
    advanceMillis(1_000);
    // Shard 1 may have sealed that tick after the first write.
    assertThat(publishWrite()).isTrue();
    assertThat(publishWrite()).isFalse();
  }

  /** Writes after {@link #NAMED_TICK} of shard 1, and returns whether the delta names it. */
  private boolean publishWrite() {
    List<WriteResult> results = new ArrayList<>();
    deltas.clear();
    node.write(
        new WriteRequest(
            List.of(Change.createDelete("/input")), List.of(new Version(1, NAMED_TICK, 0))),
        results::add,
        nowNanos);
    advanceMillis(50);
    assertThat(results).singleElement().isInstanceOf(WriteResult.Written.class);
    assertThat(deltas).anyMatch(delta -> delta.keyIds().size() > 0);
    return deltas.stream().anyMatch(delta -> delta.dependencies().getHighestShard() == 1);
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowNanos += 1_000_000;
      storage.completeCommits();
      storage.completeReads();
      node.poll(nowNanos);
      answerAsGateway();
    }
  }

  private void answerAsGateway() {
    for (var sent : network.takeMessages(sent -> sent.destination().equals(GATEWAY.address()))) {
      if (sent.message() instanceof BroadcastMessage.Push push) {
        deltas.addAll(push.listRows().stream().map(DeltaRow::toDelta).toList());
        pushSequence = push.sequence();
      } else if (sent.message() instanceof BroadcastMessage.PositionQuery(int shard, int id)) {
        Position position = new Position(new Lineage(1, 1, 0), gatewaySeenTick);
        node.onMessage(GATEWAY, new BroadcastMessage.PositionAnswer(shard, id, position), nowNanos);
      }
    }
    Position position = node.getStatus().position();
    Cursor cursor = new Cursor(0, position.lineage().epoch(), position.tick(), 0);
    node.onMessage(
        GATEWAY,
        new BroadcastMessage.Subscribe(nowNanos, pushSequence, false, List.of(cursor)),
        nowNanos);
  }
}
