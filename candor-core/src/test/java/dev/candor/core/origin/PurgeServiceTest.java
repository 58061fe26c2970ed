package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.causal.Position;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PageMessage.Intent;
import dev.candor.core.page.PurgeKeys;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PurgeServiceTest {
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "a", new Address("host", 1), 1);
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "a", new Address("host", 2), 2);
  private static final int TIMEOUT_MILLIS = 3_000;

  private MemoryStore store = new MemoryStore();
  private final QueuedNetwork network = new QueuedNetwork();
  private final SplittableRandom random = new SplittableRandom(1);
  private ManualStorage storage;
  private OriginNode node;
  private long nowNanos;

  @BeforeEach
  void restartOrigin() {
    storage = new ManualStorage(store);
    node =
        new OriginNode(
            ORIGIN,
            new OriginSettings(0, 0, 10, 1_000_000, 0),
            new Topology(List.of(List.of(ORIGIN.address())), List.of(), _ -> 0),
            network.connect(ORIGIN),
            (_, _, _, _, _) -> {},
            random);
    node.startLeading(storage, StampAuthority.SINGLE_COPY);
    advanceMillis(100);
  }

  @ParameterizedTest
  @CsvSource({"7, BEGIN", "0, RENEW"})
  void intentOutlastsARestartAndEndsAtItsTimeout(long requestId, Intent.Phase phase) {
    sendIntent("/a", requestId, phase);
    restartOrigin();
    assertThat(countPurges(1_000)).isPositive();
    assertThat(countPurges(1_000)).isPositive();
    advanceMillis(TIMEOUT_MILLIS);
    assertThat(countPurges(1_000)).isZero();
    restartOrigin();
    assertThat(countPurges(1_000)).isZero();
  }

  @Test
  void jumpOfTheClockDoesNotEndAnIntent() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    nowNanos += LeaseClock.JUMP_NANOS;
    advanceMillis(1_000);
    assertThat(countPurges(1_000)).isPositive();
    advanceMillis(TIMEOUT_MILLIS);
    assertThat(countPurges(1_000)).isZero();
  }

  @Test
  void endedIntentCausesNoPurgeAfterARestart() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    sendIntent("/a", 7, Intent.Phase.END);
    assertThat(network.takeMessages(sent -> sent.message() instanceof PageMessage.Purged))
        .hasSize(2);
    restartOrigin();
    assertThat(countPurges(1_000)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "An old disk cannot know that its intent has ended, and its purges are writes",
      withExceptions = AssertionError.class)
  void currentDiskServesAfterAnOldOneWithAnIntent() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    MemoryStore oldDisk = store.createCopy();
    sendIntent("/a", 7, Intent.Phase.END);
    MemoryStore currentDisk = store;
    store = oldDisk;
    restartOrigin();
    advanceMillis(1_000);
    Position seenPosition = node.getStatus().position();

    store = currentDisk;
    restartOrigin();
    node.onMessage(
        EDGE, new BroadcastMessage.SeenPosition(0, seenPosition, seenPosition.tick()), nowNanos);
    advanceMillis(100);
    assertThat(node.getStatus().state()).isEqualTo(OriginStatus.State.SERVING);
  }

  @Test
  void intentThatCannotBeStoredIsNotConfirmed() {
    storage.isFull = true;
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    assertThat(network.takeMessages(sent -> sent.message() instanceof PageMessage.Purged))
        .isEmpty();
  }

  @Test
  void lostResponseWithoutRoomForItsIntentIsPurgedAtEachRenewal() {
    for (int requestId = 1; requestId <= 6_500; requestId++) {
      node.onMessage(
          EDGE, createMessage("/" + "x".repeat(1_000), requestId, Intent.Phase.RENEW), nowNanos);
    }
    advanceMillis(100);
    node.onMessage(
        EDGE, createMessage("/a", Intent.LOST_RESPONSES_ID, Intent.Phase.RENEW), nowNanos);
    assertThat(countPurges(100)).isEqualTo(1);
  }

  private void sendIntent(String path, long requestId, Intent.Phase phase) {
    node.onMessage(EDGE, createMessage(path, requestId, phase), nowNanos);
    advanceMillis(30);
  }

  private static PageMessage createMessage(String path, long requestId, Intent.Phase phase) {
    return new PageMessage.Purge(
        1,
        PurgeKeys.forPath(path),
        0,
        new Intent(EDGE.address(), requestId, phase, TIMEOUT_MILLIS));
  }

  /** Returns the number of keys that the origin changes in the next {@code millis}. */
  private long countPurges(int millis) {
    long startCount = node.getStatus().position().lineage().writeCount();
    advanceMillis(millis);
    return node.getStatus().position().lineage().writeCount() - startCount;
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowNanos += 1_000_000;
      storage.completeCommits();
      storage.completeReads();
      node.poll(nowNanos);
    }
  }
}
