package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PurgeServiceTest {
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "a", new Address("host", 1), 1);
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "a", new Address("host", 2), 2);
  private static final Peer OTHER_ORIGIN =
      new Peer("other", Role.ORIGIN, "a", new Address("host", 3), 3);
  private static final String OTHER_TAG_KEY = PurgeKeys.forTag("other");
  private static final int TIMEOUT_MILLIS = 3_000;

  private MemoryStore store = new MemoryStore();
  private final QueuedNetwork network = new QueuedNetwork();
  private final SplittableRandom random = new SplittableRandom(1);
  private ManualStorage storage;
  private OriginNode node;
  private long nowNanos;

  @BeforeEach
  void restartOrigin() {
    startOrigin();
    advanceMillis(100);
  }

  private void startOrigin() {
    storage = new ManualStorage(store);
    node =
        new OriginNode(
            ORIGIN,
            new OriginSettings(0, 0, 10, 1_000_000, 0),
            new Topology(
                List.of(List.of(ORIGIN.address()), List.of(OTHER_ORIGIN.address())),
                List.of(),
                key -> key.contains("other") ? 1 : 0),
            network.connect(ORIGIN),
            (_, _, _, _, _) -> {},
            random);
    node.startLeading(storage, StampAuthority.SINGLE_COPY);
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

  /** An edge would translate such a stamp into an instant that follows the delta's creation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 200})
  void noStampLiesInTheTimeThatAJumpOfTheClockSkipped(int delayMillis) {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    storage.isFull = true;
    long lastNanosBeforeJump = nowNanos;
    nowNanos += LeaseClock.JUMP_NANOS;
    node.onMessage(EDGE, new PageMessage.Purge(1, OTHER_TAG_KEY, 0, null), nowNanos);
    advanceMillis(delayMillis);

    assertThat(node.getReader().getSeal().stampNanos()).isLessThanOrEqualTo(lastNanosBeforeJump);
    storage.isFull = false;
    advanceMillis(1_000);
    assertThat(getStampAgeMillis()).isZero();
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

  @Test
  void noStampPassesThePurgeOfASilentIntentOnAFullDisk() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    storage.isFull = true;
    advanceMillis(1_500);
    assertThat(getStampAgeMillis()).isGreaterThanOrEqualTo(900);
    storage.isFull = false;
    assertThat(countPurges(100)).isPositive();
    assertThat(getStampAgeMillis()).isZero();
  }

  /** After a delay, the purge waits behind a commit of ticks, which is never rejected. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void noStampPassesARequestedPurgeOnAFullDisk(int delayMillis) {
    storage.isFull = true;
    advanceMillis(delayMillis);
    node.onMessage(EDGE, new PageMessage.Purge(1, PurgeKeys.forTag("a"), 0, null), nowNanos);
    advanceMillis(3_000);
    assertThat(getStampAgeMillis()).isZero();
    for (int count = 0; count < 20; count++) {
      advanceMillis(100);
      assertThat(getStampAgeMillis()).isGreaterThanOrEqualTo(100L * (count - 9));
    }
    storage.isFull = false;
    assertThat(countPurges(1_000)).isEqualTo(1);
    assertThat(getStampAgeMillis()).isZero();
  }

  @Test
  void firstStampAfterARestartFollowsThePurgesOfStoredIntents() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    long startCount = getWriteCount();
    startOrigin();
    while (node.getReader().getSeal() == null || getStampAgeMillis() > 0) {
      advanceMillis(1);
    }
    assertThat(getWriteCount()).isGreaterThan(startCount);
  }

  @Test
  void renewedIntentKeepsTheStampsCurrentOnAFullDisk() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    storage.isFull = true;
    for (int count = 0; count < 10; count++) {
      advanceMillis(200);
      assertThat(getStampAgeMillis()).isZero();
      sendIntent("/a", 7, Intent.Phase.RENEW);
    }
    sendIntent("/a", 7, Intent.Phase.END);
    advanceMillis(2_000);
    assertThat(getStampAgeMillis()).isZero();
  }

  @Test
  void repeatedPurgesOfManyIntentsKeepTheStampsCurrentDuringAStormOfBatches() {
    for (int requestId = 1; requestId <= 20_000; requestId++) {
      node.onMessage(EDGE, createMessage("/" + requestId, requestId, Intent.Phase.RENEW), nowNanos);
    }
    byte[] body = new byte[200_000];
    var batch =
        new WriteRequest(
            List.of(new Change("/a", "", body), new Change("/b", "", body)), List.of());
    for (int count = 0; count < 120; count++) {
      node.write(batch, _ -> {}, nowNanos);
    }
    for (int count = 0; count < 120; count++) {
      advanceMillis(10);
      assertThat(getStampAgeMillis()).isZero();
    }
  }

  /** The 64 values fill the queue to its last byte, and each takes a commit of its own. */
  @Test
  void repeatedPurgeKeepsTheStampsCurrentBehindAFullQueueOfSingleWrites() {
    sendIntent("/a", 7, Intent.Phase.BEGIN);
    int bodyBytes = (1 << 20) - new Change("/b", "", new byte[0]).estimateBytes();
    var write = new WriteRequest(List.of(new Change("/b", "", new byte[bodyBytes])), List.of());
    for (int count = 0; count < 150; count++) {
      while (node.getStatus().queuedBytes() <= WriteQueue.MAX_QUEUED_BYTES - (1 << 20)) {
        node.write(write, _ -> {}, nowNanos);
      }
      advanceMillis(10);
      assertThat(getStampAgeMillis()).isZero();
    }
  }

  @Test
  void keysOfAResponseOutlastRestartsUntilTheirShardConfirmsThem() {
    sendAnswer(7, PurgeKeys.forTag("own"), OTHER_TAG_KEY);
    long startCount = getWriteCount();
    restartOrigin();
    advanceMillis(2_000);
    assertThat(getWriteCount() - startCount).as("the path's two keys and the own tag").isEqualTo(3);
    List<PageMessage.Purge> formerPurges = takeSentPurges();

    restartOrigin();
    confirmPurges(formerPurges);
    advanceMillis(1_000);
    List<PageMessage.Purge> purges = takeSentPurges();
    assertThat(purges).map(PageMessage.Purge::key).containsExactly(OTHER_TAG_KEY, OTHER_TAG_KEY);
    confirmPurges(purges);
    restartOrigin();
    assertThat(countPurges(1_000)).isZero();
    assertThat(takeSentPurges()).isEmpty();
  }

  @Test
  void confirmationOfAnEarlierPurgeDoesNotCoverALaterResponse() {
    sendAnswer(7, OTHER_TAG_KEY);
    advanceMillis(600);
    List<PageMessage.Purge> earlierPurges = takeSentPurges();
    assertThat(earlierPurges).hasSize(1);
    sendAnswer(8, OTHER_TAG_KEY);
    advanceMillis(600);
    confirmPurges(earlierPurges);
    takeSentPurges();
    restartOrigin();
    assertThat(takeSentPurges()).hasSize(1);
  }

  @Test
  void keysOfAResponseAreNotPurgedAgainAfterItsEnd() {
    sendAnswer(7, OTHER_TAG_KEY);
    sendIntent("/a", 7, Intent.Phase.END);
    assertThat(countPurges(1_000)).isZero();
    assertThat(takeSentPurges()).isEmpty();
  }

  @Test
  void fullDiskSendsTheKeysOfAResponseOnce() {
    storage.isFull = true;
    sendAnswer(7, OTHER_TAG_KEY);
    advanceMillis(600);
    List<PageMessage.Purge> purges = takeSentPurges();
    assertThat(purges).hasSize(1);
    confirmPurges(purges);
    sendAnswer(7, OTHER_TAG_KEY);
    advanceMillis(1_000);
    assertThat(takeSentPurges()).isEmpty();
  }

  @Test
  void tagOfAStoppedShardTakesOneRecordForAllResponses() {
    for (int requestId = 1; requestId <= 50_000; requestId++) {
      node.onMessage(EDGE, createAnswer(requestId, OTHER_TAG_KEY), nowNanos);
      advanceMillis(requestId % 10_000 == 0 ? 700 : 0);
    }
    network.takeMessages(_ -> true);
    sendIntent("/a", 50_001, Intent.Phase.BEGIN);
    assertThat(network.takeMessages(sent -> sent.message() instanceof PageMessage.Purged))
        .hasSize(1);
  }

  private void sendAnswer(long requestId, String... responseKeys) {
    node.onMessage(EDGE, createAnswer(requestId, responseKeys), nowNanos);
    advanceMillis(30);
  }

  private static PageMessage createAnswer(long requestId, String... responseKeys) {
    return new PageMessage.Purge(
        1,
        PurgeKeys.forPath("/a"),
        0,
        new Intent(
            EDGE.address(), requestId, Intent.Phase.ANSWER, TIMEOUT_MILLIS, List.of(responseKeys)));
  }

  private List<PageMessage.Purge> takeSentPurges() {
    return network
        .takeMessages(
            sent ->
                sent.destination().equals(OTHER_ORIGIN.address())
                    && sent.message() instanceof PageMessage.Purge)
        .stream()
        .map(sent -> (PageMessage.Purge) sent.message())
        .toList();
  }

  private void confirmPurges(List<PageMessage.Purge> purges) {
    for (PageMessage.Purge purge : purges) {
      node.onMessage(
          OTHER_ORIGIN, new PageMessage.Purged(purge.id(), new Version(1, 1, 0)), nowNanos);
    }
    advanceMillis(30);
  }

  private long getStampAgeMillis() {
    return (nowNanos - node.getReader().getSeal().stampNanos()) / 1_000_000;
  }

  private long getWriteCount() {
    return node.getStatus().position().lineage().writeCount();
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
    long startCount = getWriteCount();
    advanceMillis(millis);
    return getWriteCount() - startCount;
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
