package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.LARGE_KEY;
import static dev.candor.core.region.RegionFixture.ORIGIN;
import static dev.candor.core.region.RegionFixture.OTHER_KEY;
import static dev.candor.core.region.RegionFixture.matchLink;
import static dev.candor.core.region.RegionFixture.matchType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.HeldVersion;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The log's rules under one owner. A name in brackets is the rule whose removal from the model gave
 * the case.
 */
class ValueLogTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final RegionFixture.Edge reader = region.getCandidate(2);

  /** [SingleFlight] */
  @Test
  void regionRequestsEachVersionOnce() {
    region.pushPolicy = PushPolicy.NEVER;
    assertEveryEdgeReads();
    region.writeKeys(KEY);
    assertEveryEdgeReads();

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE INVALIDATED");
    assertThat(listRequests()).flatMap(LogMessage.Request::queries).hasSize(2);
  }

  @Test
  void pausedLeaderLeavesNoValueForItsSuccessorToRepeat() {
    region.isDelayed = RegionFixture.matchLink(RegionFixture.ORIGIN, owner.peer());
    List<Object> earlyRead = region.startRead(reader, KEY);
    region.runMillis(10);
    region.service.setPaused(true);
    List<Object> lateRead = region.startRead(reader, OTHER_KEY);
    assertThat(region.service.isDelivered()).isFalse();

    region.isDelayed = _ -> false;
    region.runMillis(100);
    assertThat(region.service.isDelivered()).isTrue();
    assertThat(lateRead).isEmpty();
    region.changeLeader();
    region.service.setPaused(false);
    region.runMillis(500);

    assertThat(earlyRead).containsExactly(region.getVersion(KEY));
    assertThat(lateRead).containsExactly(region.getVersion(OTHER_KEY));
    assertThat(region.fillLog).hasSize(2);
  }

  /** [PushOnlyAtSeal, KeyInEntry] */
  @ParameterizedTest
  @CsvSource({"NEVER, 0", "RECENT, 1", "ALWAYS, 2"})
  void policySelectsThePushedKeys(PushPolicy policy, int expectedCount) {
    region.pushPolicy = policy;
    region.assertReads(reader, KEY, 10);
    region.writeKeys(KEY, OTHER_KEY, KEY);
    region.assertReads(reader, OTHER_KEY, 1_000);

    assertThat(region.fillLog).filteredOn("PUSHED INVALIDATED"::equals).hasSize(expectedCount);
  }

  @Test
  void ownerAwaitsNoPushOfAKeyThatItHadToRequest() {
    region.unpushedKeys.add(OTHER_KEY);
    region.assertReads(owner, KEY, 20);
    region.assertReads(owner, OTHER_KEY, 20);
    region.writeKeys(KEY, OTHER_KEY);

    region.assertReads(owner, OTHER_KEY, 10);
    assertThat(region.fillLog).contains("PUSHED INVALIDATED");
  }

  @Test
  void lateAnswersCauseNoFurtherQueries() {
    region.assertReads(owner, KEY, 10);
    region.isDelayed = matchLink(owner.peer(), reader.peer());
    region.deliveredMessages.clear();
    List<List<Object>> reads = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      region.writeKeys(KEY);
      reads.add(region.startExactRead(reader, KEY, region.getVersion(KEY).tick()));
    }
    region.runMillis(10);
    region.isDelayed = _ -> false;
    region.runMillis(10);

    assertThat(reads).allSatisfy(read -> assertThat(read).hasSize(1));
    assertThat(region.deliveredMessages)
        .filteredOn(RegionMessage.Query.class::isInstance)
        .hasSize(4);
  }

  @Test
  void regionalMissIsOneQueryAndOneAnswer() {
    region.assertReads(owner, KEY, 10);
    region.writeKeys(KEY);
    region.runMillis(100);
    region.deliveredMessages.clear();
    region.laggingEdges.add(owner);
    region.runMillis(20);

    region.assertReads(reader, KEY, 10);

    assertThat(region.deliveredMessages)
        .map(message -> ((FillMessage) message).type())
        .filteredOn(
            Set.of(
                    FillMessage.Type.QUERY,
                    FillMessage.Type.ANSWER,
                    FillMessage.Type.REQUEST,
                    FillMessage.Type.NOTICE)
                ::contains)
        .containsExactly(FillMessage.Type.QUERY, FillMessage.Type.ANSWER);
  }

  /** [CurrentThrough] */
  @Test
  void laggingOwnersVersionDoesNotAnswerALaterRead() {
    region.pushPolicy = PushPolicy.NEVER;
    region.assertReads(owner, KEY, 10);
    region.laggingEdges.add(owner);
    region.writeKeys(KEY);
    List<Object> read = region.startRead(reader, KEY);
    region.runMillis(20);
    assertThat(read).isEmpty();

    region.laggingEdges.clear();
    region.runMillis(10);

    assertThat(read).containsExactly(region.getVersion(KEY));
  }

  /** [CurrentThrough] */
  @Test
  void lateEntryDoesNotAnswerALaterRead() {
    region.pushPolicy = PushPolicy.NEVER;
    region.isDelayed = matchLink(ORIGIN, owner.peer());
    region.startRead(reader, KEY);
    region.runMillis(10);
    region.writeKeys(KEY);
    region.isDelayed = _ -> false;

    region.assertReads(reader, KEY, 100);
  }

  /** [HeldVersions] */
  @Test
  void mergedDeltaCostsNoBody() {
    assertEveryEdgeReads();
    region.invalidateKey(KEY);
    assertEveryEdgeReads();

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "NOT_MODIFIED INVALIDATED");
  }

  /** [LogLookup, RepeatWithNewCursor] */
  @Test
  void requestThatCrossesAPushIsRepeatedWithoutASecondBody() {
    region.pushPolicy = PushPolicy.ALWAYS;
    region.isDelayed = matchType(LogMessage.Segment.class);
    region.writeKeys(KEY);
    region.invalidateKey(KEY);
    List<Object> read = region.startRead(owner, KEY);
    region.runMillis(100);
    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog).containsExactly("PUSHED INVALIDATED", "NOT_MODIFIED INVALIDATED");
  }

  /** [RequestCursorBound] */
  @Test
  void requestWithACursorBelowTheLogIsDiscarded() {
    region.pushPolicy = PushPolicy.ALWAYS;
    region.isDelayed = matchType(LogMessage.Request.class);
    region.startRead(owner, KEY);
    region.writeKeys(KEY);
    region.runMillis(5_000);
    region.isDelayed = _ -> false;
    region.runMillis(10);

    assertThat(region.fillLog).containsExactly("PUSHED INVALIDATED");
    assertThat(region.logEvents).containsExactly(FillObserver.LogEvent.DISCARDED_REQUEST);
  }

  /** [ContiguousCursor] */
  @Test
  void versionInAGapIsNotSentAgain() {
    region.pushPolicy = PushPolicy.ALWAYS;
    region.isDelayed =
        envelope ->
            envelope.message() instanceof LogMessage.Segment segment && segment.index() == 0;
    region.writeKeys(KEY);
    Version first = region.getVersion(KEY);
    region.writeKeys(KEY);
    List<Object> read = region.startExactRead(reader, KEY, first.tick());
    region.runMillis(200);
    region.isDelayed = _ -> false;
    region.runMillis(10);

    assertThat(read).containsExactly(first);
    assertThat(region.fillLog).containsExactly("PUSHED INVALIDATED", "PUSHED INVALIDATED");
  }

  @Test
  void snapshotNeedsNoRequestWhenAPushOvertakesTheStream() {
    region.assertReads(owner, KEY, 10);
    Version replaced = region.getVersion(KEY);
    region.laggingEdges.add(owner);
    region.runMillis(30);
    long snapshotTick = region.getSeal().tick();
    region.writeKeys(KEY);
    List<Object> read = region.startExactRead(reader, KEY, snapshotTick);
    region.runMillis(10);
    region.laggingEdges.clear();
    region.runMillis(10);

    assertThat(read).containsExactly(replaced);
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED");
  }

  @Test
  void outdatedSnapshotFetchesNoUnpinnedVersion() {
    region.assertReads(owner, KEY, 10);
    long oldTick = region.getSeal().tick();
    region.writeKeys(KEY);
    region.runMillis(2_500);
    region.startExactRead(owner, KEY, oldTick);
    region.runMillis(100);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED");
  }

  @Test
  void pausedLeaderRepeatsLostSegmentsWithoutAReport() {
    region.isLost = matchType(Report.class).or(matchType(LogMessage.Segment.class));
    List<Object> read = region.startRead(owner, KEY);
    region.runMillis(100);
    assertThat(read).isEmpty();
    assertThat(region.service.isDelivered()).isFalse();

    region.isLost = matchType(Report.class);
    region.service.setPaused(true);
    region.runMillis(10);

    assertThat(region.service.isDelivered()).isTrue();
    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  @Test
  void outdatedSnapshotGetsTheLatestVersion() {
    long oldTick = region.getSeal().tick();
    region.runMillis(2_500);
    List<Object> read = region.startExactRead(owner, KEY, oldTick);
    region.runMillis(20);

    assertThat(read).containsExactly(region.getVersion(KEY));
  }

  @Test
  void revalidationKeepsItsReasonAcrossLeaders() {
    region.assertReads(owner, KEY, 10);
    region.invalidateKey(KEY);
    region.service.setPaused(true);
    List<Object> read = region.startRead(owner, KEY);
    region.runMillis(50);
    region.changeLeader();
    region.runMillis(10);
    region.service.setPaused(false);
    region.runMillis(100);

    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "NOT_MODIFIED INVALIDATED");
  }

  @Test
  void largestValueArrivesDespiteLoss() {
    SplittableRandom random = new SplittableRandom(1);
    region.isLost = matchType(LogMessage.Segment.class).and(_ -> random.nextInt(20) == 0);

    region.assertReads(reader, LARGE_KEY, 800);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  @Test
  void evictionCostsAFill() {
    var small = new RegionFixture(1, 1 << 20);
    RegionFixture.Edge edge = small.getOwner();
    small.assertReads(edge, KEY, 10);
    edge.cache().evictKey(KEY);
    small.assertReads(edge, LARGE_KEY, 500);
    small.assertReads(edge, KEY, 20);

    assertThat(small.fillLog)
        .containsExactly("VALUE FIRST_READ", "VALUE FIRST_READ", "VALUE EVICTED");
  }

  @Test
  void evictionFromTheCacheCostsAnOwnerNoFill() {
    region.assertReads(owner, KEY, 3_000);
    owner.cache().evictKey(KEY);
    region.assertReads(owner, KEY, 0);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  @Test
  void interestExpiresUnlessReadsRenewIt() {
    region.assertReads(reader, OTHER_KEY, 10);
    for (int minute = 0; minute < 12; minute++) {
      region.writeKeys(KEY);
      region.assertReads(reader, KEY, 60_000);
    }
    region.fillLog.clear();
    region.writeKeys(KEY, OTHER_KEY);
    region.assertReads(reader, KEY, 10);

    assertThat(region.fillLog).containsExactly("PUSHED INVALIDATED");
  }

  /** [PushBeforeAnswer] */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushToALateOwnerWaitsForItsReportOrRequest(boolean isRequested) {
    region.assertReads(reader, KEY, 100);
    region.isLost = matchType(Report.class);
    region.runMillis(70);
    region.writeKeys(KEY);
    assertThat(region.fillLog).hasSize(1);
    region.isLost = matchType(isRequested ? Report.class : LogMessage.Request.class);
    region.assertReads(reader, KEY, 50);
    region.isLost = _ -> false;
    region.runMillis(100);
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED");
  }

  @Test
  void stormStaysWithinThePushBudget() {
    region.pushPolicy = PushPolicy.ALWAYS;
    for (int batch = 0; batch < 100; batch++) {
      region.writeKeys(
          IntStream.range(500 * batch, 500 * (batch + 1))
              .mapToObj(index -> "/" + index)
              .toArray(String[]::new));
    }

    // An unread slot may be pushed 256 KiB in a second, and a quarter of that from before.
    assertThat(150 * region.fillLog.size()).isBetween(128 << 10, 320 << 10);
    assertThat(region.logEvents).hasSize(50_000 - region.fillLog.size());
    region.assertReads(reader, "/49500", 100);
  }

  @Test
  void largeValueIsPushedWhileItIsRead() {
    String key = RegionFixture.ORDER_BOOK_KEY;
    for (int count = 0; count < 20; count++) {
      region.writeKeys(key);
      region.assertReads(reader, key, 200);
    }
    assertThat(region.fillLog.subList(5, 20)).containsOnly("PUSHED INVALIDATED");

    region.runMillis(10_000);
    region.fillLog.clear();
    region.writeKeys(key);
    assertThat(region.fillLog).isEmpty();
  }

  @Test
  void stormDoesNotSpendTheBudgetOfAHotKey() {
    region.pushPolicy = PushPolicy.ALWAYS;
    region.isLost = matchType(LogMessage.Request.class);
    region.writeKeys(KEY);
    for (int batch = 0; batch < 100; batch++) {
      region.writeKeys(
          IntStream.range(500 * batch, 500 * (batch + 1))
              .mapToObj(index -> index % 500 == 0 ? KEY : "/" + index)
              .toArray(String[]::new));
      region.assertReads(owner, KEY, 0);
    }
  }

  @Test
  void onlyTheStartOfAWriteBurstIsPushedWithoutInterest() {
    region.writeKeys(OTHER_KEY);
    for (int tick = 0; tick < 500; tick++) {
      region.writeKeys(KEY);
    }
    assertThat(region.fillLog).containsOnly("PUSHED INVALIDATED").hasSizeBetween(99, 200);
  }

  @Test
  void readAtTheStartOfAWriteBurstNeedsNoRequest() {
    region.isLost = matchType(LogMessage.Request.class);
    for (int tick = 0; tick < 500; tick++) {
      region.writeKeys(KEY);
      if (tick >= 2) {
        region.assertReads(reader, KEY, 10);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readOfABurstAtItsOwnerOrStandbyKeepsItPushed(int rank) {
    EntryStore store = region.getCandidate(rank).fills().getStore();
    region.writeKeys(KEY);
    region.writeKeys(KEY);
    region.runMillis(100);
    assertThat(store.getNewest(KEY)).isNull();
    region.assertReads(region.getCandidate(rank), KEY, 5_000);
    region.writeKeys(KEY);
    region.runMillis(100);

    assertThat(region.fillLog).containsExactly("PUSHED INVALIDATED", "PUSHED INVALIDATED");
  }

  @Test
  void snapshotDuringAFirstReadNeedsNoSecondRequest() {
    region.pushPolicy = PushPolicy.NEVER;
    region.isDelayed = matchType(LogMessage.Request.class);
    region.writeKeys(KEY);
    region.startRead(reader, KEY);
    region.writeKeys(KEY);
    Version replaced = region.getVersion(KEY);
    List<Object> snapshot = region.startExactRead(reader, KEY, replaced.tick());
    region.writeKeys(KEY);
    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(snapshot).containsExactly(replaced);
    assertThat(listRequests()).hasSize(1);
  }

  @Test
  void readGetsTheVersionAtItsTickWhenAPushOvertakesTheStream() {
    region.assertReads(owner, KEY, 10);
    Version replaced = region.getVersion(KEY);
    long readTick = region.getSeal().tick();
    region.laggingEdges.add(owner);
    region.writeKeys(KEY);

    assertThat(owner.fills().getStore().find(0, KEY, readTick, false))
        .extracting(Entry::getVersion)
        .isEqualTo(replaced);
    assertThat(owner.fills().getStore().findNewest(0, KEY))
        .extracting(HeldVersion::version)
        .isEqualTo(region.getVersion(KEY));
  }

  @Test
  void requestsOfOneTickShareAPacket() {
    long nowNanos = region.getSeal().stampNanos();
    for (int index = 0; index < 10; index++) {
      region.startRead(owner, "/" + index);
      owner.fills().poll(nowNanos + index * 500_000L);
    }
    region.runMillis(10);

    assertThat(listRequests()).map(request -> request.queries().size()).containsExactly(1, 9);
  }

  @Test
  void smallAnswerPrecedesALargeOneOfItsBatch() {
    List<Object> largeRead = region.startRead(owner, LARGE_KEY);
    region.assertReads(owner, KEY, 10);
    assertThat(largeRead).isEmpty();
  }

  @Test
  void delayedAnswerIsNotSentAgain() {
    region.isDelayed = matchType(LogMessage.Segment.class);
    List<Object> read = region.startRead(reader, KEY);
    region.runMillis(3_000);
    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
  }

  private List<LogMessage.Request> listRequests() {
    return region.deliveredMessages.stream()
        .filter(LogMessage.Request.class::isInstance)
        .distinct()
        .map(LogMessage.Request.class::cast)
        .toList();
  }

  @Test
  void overloadIsRefusedAtOnceAndRecovers() {
    for (int index = 0; index < Flights.MAX_FLIGHT_COUNT; index++) {
      region.startRead(owner, "/key/" + index);
    }

    assertThat(region.startRead(owner, KEY)).containsExactly(FillStatus.OVERLOADED);
    region.runMillis(1_000);
    assertEveryEdgeReads();
  }

  private void assertEveryEdgeReads() {
    List<List<Object>> reads =
        region.edges.stream().map(edge -> region.startRead(edge, KEY)).toList();
    region.runMillis(100);
    assertThat(reads).containsOnly(List.of(region.getVersion(KEY)));
  }
}
