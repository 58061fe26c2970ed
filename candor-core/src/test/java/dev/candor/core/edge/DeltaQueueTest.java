package dev.candor.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.read.HitPath;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeltaQueueTest {

  private static final EpochChain.Link EPOCH = new EpochChain.Link(8, 0, 0);
  private static final EpochChain ROLLED_BACK_CHAIN =
      new EpochChain(1, List.of(EPOCH, new EpochChain.Link(16, 1, 1)));
  private static final int KEY_ID = 7;
  private static final int LAST_TICK = 50_000;

  private final CausalState state = new CausalState(1, 0);
  private final MapEntryCache cache = new MapEntryCache();
  private final EntryStore store = new EntryStore(state, cache);
  private final DeltaQueue queue = new DeltaQueue();
  private final DeltaReceiver receiver =
      new DeltaReceiver(state, store, queue, DeltaReceiver.DEFAULT_MAX_GAP_MILLIS, 0);

  @BeforeEach
  void joinStream() {
    receiver.acceptChain(0, new EpochChain(1, List.of(EPOCH)), 0);
    offerDelta(8, 1);
    queue.applyUpdates(0);
  }

  @Test
  void streamAdvancesWhileTheCacheThreadIsBlockedUntilTheQueueIsFull() {
    LongStream.rangeClosed(2, 100_000).forEach(tick -> offerDelta(8, tick));
    assertThat(receiver.getReceivedTick(0)).isEqualTo(65_537);
    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(1);
    queue.applyUpdates(0);
    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(65_537);
  }

  @Test
  void lateCacheThreadJoinsAtTheSameTickAsTheStream() {
    long lateNanos = 2 * Stamps.LEASE_NANOS;
    receiver.acceptChain(0, new EpochChain(2, List.of(EPOCH)), 0);
    LongStream.rangeClosed(1, 5).forEach(tick -> offerDelta(new Lineage(2, 8, tick), tick, 0));
    queue.applyUpdates(lateNanos);
    assertThat(state.getStream(0).isLeaseLive(lateNanos)).isFalse();

    offerDelta(new Lineage(2, 8, 3), 3, lateNanos);
    offerDelta(new Lineage(2, 8, 6), 6, lateNanos);
    queue.applyUpdates(lateNanos);
    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(6);
    assertThat(state.getStream(0).isLeaseLive(lateNanos)).isTrue();
  }

  @Test
  void cacheThatIsDroppingTheShardJoinsAtNoEarlierTickThanTheStream() {
    for (int keyId = 0; keyId < 20_000; keyId++) {
      var value = new Value(new Version(0, 1, 0), "text/plain", new byte[0]);
      store.install("/" + keyId, new ShardReader.StoredVersion(keyId, value, 1));
    }
    receiver.acceptChain(0, new EpochChain(2, List.of(EPOCH)), 0);
    LongStream.rangeClosed(1, 5).forEach(tick -> offerDelta(new Lineage(2, 8, tick), tick, 0));
    queue.applyUpdates(0);
    assertThat(store.isDropping(0)).isTrue();
    while (store.isDropping(0)) {
      store.runDropStep();
    }

    offerDelta(new Lineage(2, 8, 3), 3, 1);
    queue.applyUpdates(1);
    assertThat(state.getStream(0).getReceivedTick()).isZero();
    offerDelta(new Lineage(2, 8, 6), 6, 1);
    queue.applyUpdates(1);
    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(6);
  }

  @Test
  void fillThatRacesWithTheStreamNeverOutlivesItsInvalidation() {
    HitPath hitPath = new HitPath(state, cache);
    CompletableFuture<Void> stream =
        CompletableFuture.runAsync(
            () -> {
              for (long tick = 2; tick <= LAST_TICK; tick++) {
                offerDelta(8, tick);
                long receivedTick = state.getStream(0).getReceivedTick();
                Entry hit = hitPath.findHit("/key", List.of(), 0);
                assertThat(hit == null ? receivedTick : hit.getVersion().tick())
                    .isGreaterThanOrEqualTo(receivedTick);
              }
            },
            task -> Thread.ofPlatform().start(task));
    SplittableRandom random = new SplittableRandom(1);
    while (!stream.isDone()) {
      installFill(Math.max(1, receiver.getReceivedTick(0) - random.nextInt(3)));
      queue.applyUpdates(0);
    }
    stream.join();
    queue.applyUpdates(0);
    installFill(LAST_TICK);
    assertThat(state.getAppliedTick(0)).isEqualTo(LAST_TICK);
    assertThat(hitPath.findHit("/key", List.of(), 0)).isNotNull();
  }

  @Test
  void rollbackThatOnlyAFillProvesRenewsNoLeaseAndIsReported() {
    Position filled = new Position(new Lineage(1, 8, 5), 5);
    assertThat(state.getStream(0).acceptPosition(filled)).isTrue();

    assertThat(receiver.acceptChain(0, ROLLED_BACK_CHAIN, 0)).isFalse();
    offerDelta(16, 2);
    queue.applyUpdates(Stamps.LEASE_NANOS / 2);

    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(1);
    assertThat(receiver.getSeenPosition(0)).isEqualTo(filled);
  }

  @Test
  void fillThatAQueuedChainLacksIsRefused() {
    assertThat(receiver.acceptChain(0, ROLLED_BACK_CHAIN, 0)).isTrue();

    assertThat(state.getStream(0).acceptPosition(new Position(new Lineage(1, 8, 5), 5))).isFalse();
    assertThat(state.getStream(0).acceptPosition(new Position(new Lineage(1, 8, 1), 1))).isTrue();
  }

  @Test
  void cacheJoinsAgainWithTheStreamIfOnlyAFillLinksItToTheChain() {
    List<EpochChain.Link> links =
        LongStream.range(0, EpochChain.MAX_LINK_COUNT)
            .mapToObj(
                index -> new EpochChain.Link(16 + 8 * index, 10 + 10 * index, 10 + 10 * index))
            .toList();
    receiver.acceptChain(0, new EpochChain(1, List.of(EPOCH, links.getFirst())), 0);
    queue.applyUpdates(0);
    assertThat(state.getStream(0).acceptPosition(new Position(new Lineage(1, 16, 15), 15)))
        .isTrue();

    receiver.acceptChain(0, new EpochChain(1, links), 0);
    offerDelta(links.getLast().epoch(), 1_000);
    queue.applyUpdates(0);
    assertThat(state.getStream(0).getReceivedTick())
        .isEqualTo(receiver.getReceivedTick(0))
        .isEqualTo(1_000);
  }

  /** Every tick writes the key. */
  private void offerDelta(long epoch, long tick) {
    offerDelta(new Lineage(1, epoch, tick), tick, 0);
  }

  private void offerDelta(Lineage lineage, long tick, long nowNanos) {
    receiver.acceptDelta(
        new Delta(0, lineage, tick - 1, tick, KeySet.of(KEY_ID), Dependencies.NONE, nowNanos),
        nowNanos);
  }

  private void installFill(long tick) {
    store.install(
        "/key",
        new ShardReader.StoredVersion(
            KEY_ID, new Value(new Version(0, tick, 0), "text/plain", new byte[0]), tick));
    state.raiseFloor(state.getStream(0).getReceivedTick());
  }
}
