package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.MILLISECOND;
import static dev.candor.core.edge.EdgeFixture.PRICE;
import static dev.candor.core.read.ReadResult.Source.HIT;
import static dev.candor.core.read.ReadResult.Source.MISS;
import static dev.candor.core.read.ReadResult.Source.REVALIDATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.candor.client.Version;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.node.Address;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FillStatus;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The read rule, the fetches and the answers of one loop. */
class ReadLoopTest {
  private static final long[] NO_DEPENDENCIES = {};

  private final EdgeFixture edge = new EdgeFixture(3);
  private final LoopFixture fixture = new LoopFixture(edge);

  @Test
  void readsOfWatchesLeaveTheBudgetToOtherMisses() {
    List<String> keys = IntStream.range(0, 4_096).mapToObj(index -> PRICE + index).toList();
    List<ReadResult> results = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      fixture.loop.readOnControl(new ReadRequest(keys, List.of()), results::add, edge.nowNanos);
    }

    List<Object> miss = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);

    assertThat(results).isEmpty();
    assertThat(miss).containsExactly(50L, MISS);
  }

  @Test
  void missNeedsOneQueryAndNoControlThread() {
    List<Object> first = fixture.startRead(PRICE);
    List<Object> second = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    assertThat(List.of(first, second)).containsOnly(List.of(50L, MISS));
    assertThat(fixture.listQueriedTicks()).containsExactly(100L);
    assertThat(fixture.loop.poll(edge.nowNanos)).isEqualTo(Long.MAX_VALUE);
    fixture.runMillis(100);
    assertThat(fixture.wakeUpCount).isZero();
    assertThat(fixture.controlReads).isEmpty();
    assertThat(fixture.controlFetches).isEmpty();
  }

  @Test
  void repeatedReadIsAHitBeforeTheVersionIsCached() {
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    assertThat(fixture.startRead(PRICE)).containsExactly(50L, HIT);
    edge.receiveDelta(0, 100, 110);
    List<Object> later = fixture.startRead(PRICE);
    fixture.runThreads();
    assertThat(later).containsExactly(50L, HIT);
    assertThat(fixture.sent).hasSize(1);
  }

  @Test
  void versionInASlotLogEntersTheCacheAtItsSecondRead() {
    appendToLog(PRICE, 7);
    for (int entryCount = 0; entryCount < 2; entryCount++) {
      assertThat(fixture.startRead(PRICE)).containsExactly(50L, HIT);
      fixture.runThreads();
      assertThat(edge.findHitTick(PRICE)).isEqualTo(50L * entryCount);
    }
  }

  @Test
  void largeVersionInASlotLogIsDelegatedWithoutACopy() {
    appendToLog("/0/small", 8);
    var value = new Value(new Version(0, 50, 0), "", new byte[Value.MAX_BODY_BYTES]);
    var _ =
        edge.store
            .getLogs()
            .appendVersion(
                PRICE,
                new StoredVersion(7, value, 100),
                SlotLogs.LEADER_SOURCE,
                true,
                edge.nowNanos);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int count = 0; count < 100; count++) {
      assertThat(fixture.startRead(PRICE)).isEmpty();
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(20L * Value.MAX_BODY_BYTES);
    assertThat(fixture.startRead("/0/small")).containsExactly(50L, HIT);
    fixture.runThreads();
    assertThat(fixture.controlReads).hasSize(100);
  }

  @Test
  void largeRepliesThatTheLoopHasNotTakenAreLimitedAndSharedBodiesCountOnce() {
    var shared = new Value(new Version(0, 50, 0), "", new byte[Value.MAX_BODY_BYTES]);
    long maxCount = HeapSize.DEFAULT.getShareBytes(HeapShare.LOOP_REPLIES) / Value.MAX_BODY_BYTES;
    for (int round = 0; round < 2; round++) {
      List<ReadResult> results = new ArrayList<>();
      for (int count = 0; count < 600; count++) {
        fixture.loop.readOnControl(
            new ReadRequest(List.of(PRICE), List.of()), results::add, edge.nowNanos);
      }
      fixture.runThreads();
      for (int index = 0; index < 600; index++) {
        Value value =
            index % 2 == 0
                ? shared
                : new Value(shared.version(), "", new byte[Value.MAX_BODY_BYTES]);
        fixture.readCallbacks.removeFirst().accept(new ReadResult.Served(List.of(value), HIT));
      }
      fixture.runThreads();

      assertThat(results)
          .hasSize(600)
          .filteredOn(ReadResult.Served.class::isInstance)
          .hasSize(300 + (int) maxCount - 1);
    }
  }

  @Test
  void followerKeepsAFirstAnswerInItsLogUntilADeltaClosesIt() {
    appendToLog("/0/other", 8);
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    fixture.runThreads();
    edge.receiveDelta(0, 100, 110);
    assertThat(edge.cache.peek(PRICE)).isNull();
    assertThat(fixture.startRead(PRICE)).containsExactly(50L, HIT);

    edge.receiveDelta(0, 110, 120, 7);
    fixture.runThreads();
    assertThat(fixture.startRead(PRICE)).isEmpty();
    assertThat(fixture.listQueriedTicks()).containsExactly(100L, 120L);
  }

  @Test
  void followerDoesNotOpenAnAnswerThatADeltaHasOvertaken() {
    appendToLog("/0/other", 8);
    fixture.startRead(PRICE);
    edge.receiveDelta(0, 100, 110, 7);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    fixture.runThreads();
    assertThat(fixture.startRead(PRICE)).isEmpty();
    assertThat(fixture.listQueriedTicks()).containsExactly(100L, 110L);
  }

  @Test
  void overtakenQueriesAreRepeatedWithinABudget() {
    IntStream.range(0, 500).forEach(index -> fixture.startRead(PRICE + index));
    fixture.runMillis(10);
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, edge.state.getStream(0).getReceivedTick());
    fixture.sent.clear();
    fixture.runMillis(300);
    assertThat(fixture.sent).hasSize(64);
  }

  @Test
  void supersededAnswerServesEarlierReadsOnly() {
    List<Object> earlier = fixture.startRead(PRICE);
    edge.receiveDelta(0, 100, 110, 7);
    List<Object> later = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    List<Object> latest = fixture.startRead(PRICE);
    fixture.runThreads();
    assertThat(earlier).containsExactly(50L, MISS);
    assertThat(List.of(later, latest)).containsOnly(List.of());
    assertThat(edge.findHitTick(PRICE)).isZero();
    fixture.receiveAnswer(PRICE, 7, 110, 110);
    assertThat(List.of(later, latest)).containsOnly(List.of(110L, MISS));
  }

  @Test
  void answerOfAnExpiredFetchServesTheNextAttempt() {
    List<Object> read = fixture.startRead(PRICE);
    fixture.runMillis(950);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    fixture.runThreads();
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    fixture.runMillis(100);
    assertThat(read).containsExactly(50L, MISS);
  }

  @Test
  void answerBeforeTheJoinIsNotCached() {
    EdgeFixture joiningEdge = new EdgeFixture(0);
    LoopFixture joiningFixture = new LoopFixture(joiningEdge);
    joiningFixture.receiveAnswer(PRICE, 7, 0, 80);
    joiningFixture.runThreads();
    joiningEdge.receiveDelta(0, 90, 100);
    assertThat(joiningFixture.startRead(PRICE)).isEmpty();
    assertThat(joiningFixture.listQueriedTicks()).containsExactly(100L);
  }

  @Test
  void confirmedVersionIsARevalidation() {
    edge.receiveFill(PRICE, 7, 50, 100);
    edge.receiveDelta(0, 100, 110, 7);
    List<Object> read = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 110);
    assertThat(read).containsExactly(50L, REVALIDATED);
  }

  @Test
  void effectWaitsForItsCause() {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    List<Object> read = fixture.startRead(BALANCE);
    fixture.receiveAnswer(BALANCE, 1, 110, 110);
    fixture.runThreads();
    assertThat(read).isEmpty();
    fixture.wakeUpCount = 0;
    edge.receiveDelta(0, 100, 110, 7);
    edge.state.publishApplied();
    assertThat(fixture.wakeUpCount).isEqualTo(1);
    fixture.runThreads();
    assertThat(read).containsExactly(110L, MISS);
  }

  @Test
  void missingCauseFencesItsShard() {
    edge.receiveFill(PRICE, 7, 50, 100);
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    List<Object> effect = fixture.startRead(BALANCE);
    fixture.receiveAnswer(BALANCE, 1, 110, 110);
    edge.nowNanos += 100 * MILLISECOND;
    fixture.runThreads();
    assertThat(effect).containsExactly(110L, MISS);
    assertDelegated(fixture.startRead(PRICE));
  }

  @Test
  void snapshotTakesEveryKeyAtOneAppliedVector() {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    List<Object> read = fixture.startRead(PRICE, BALANCE);
    fixture.runThreads();
    assertThat(fixture.sent).isEmpty();
    edge.receiveDelta(0, 100, 110, 7);
    fixture.runThreads();
    assertThat(fixture.listQueriedTicks()).containsExactly(110L, 110L);
    edge.receiveDelta(0, 110, 120, 7);
    fixture.receiveAnswer(BALANCE, 1, 110, 110);
    fixture.receiveAnswer(PRICE, 7, 120, 120);
    fixture.runThreads();
    assertThat(read).isEmpty();
    fixture.receiveAnswer(PRICE, 7, 105, 110);
    assertThat(read).containsExactly(105L, 110L, MISS);
  }

  @Test
  void renewedLeaseDoesNotVouchForASupersededAnswer() {
    edge.nowNanos += 850 * MILLISECOND;
    List<Object> read = fixture.startRead(PRICE);
    edge.receiveDelta(0, 100, 110, 7);
    edge.nowNanos += 60 * MILLISECOND;
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    fixture.runThreads();
    assertThat(read).isEmpty();
    assertThat(fixture.listQueriedTicks()).containsExactly(100L, 110L);
  }

  @Test
  void lateAnswerIsFreshByTheStampOfItsLastTick() {
    edge.nowNanos += 850 * MILLISECOND;
    List<Object> read = fixture.startRead(PRICE);
    edge.receiveDelta(0, 100, 110);
    edge.receiveDelta(0, 110, 120, 7);
    edge.nowNanos += 60 * MILLISECOND;
    fixture.receiveAnswer(PRICE, 7, 50, 110);
    fixture.runThreads();
    assertThat(read).containsExactly(50L, MISS);
  }

  @Test
  void lapsedLeaseGoesToTheControlThreadAtNoEarlierTime() {
    edge.receiveFill(PRICE, 7, 50, 100);
    edge.nowNanos += 900 * MILLISECOND;
    List<Object> read = fixture.startRead(PRICE);
    assertThat(fixture.loops.runTasks(edge.nowNanos - 1)).isTrue();
    assertThat(fixture.controlReads).isEmpty();
    assertDelegated(read);
  }

  @Test
  void uncoveredCandorAfterGoesToTheControlThread() {
    edge.receiveFill(PRICE, 7, 50, 100);
    assertDelegated(fixture.startRead(List.of(new Version(1, 110, 0)), PRICE));
  }

  @Test
  void versionThatIsFoundLostDuringTheFetchIsNotIgnored() {
    List<Object> read = fixture.startRead(List.of(new Version(1, 95, 0)), PRICE);
    edge.receiver.acceptChain(
        1,
        new EpochChain(0, List.of(EdgeFixture.FIRST_LINK, new EpochChain.Link(9, 200, 5, 90))),
        edge.nowNanos);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    assertDelegated(read);
  }

  @Test
  void deltaBeyondAGapStopsTheOldVersion() {
    edge.receiveFill(PRICE, 7, 50, 100);
    edge.receiveDelta(0, 110, 120, 7);
    assertDelegated(fixture.startRead(PRICE));
  }

  @Test
  void answerOfAnotherEpochIsNeitherServedNorCached() {
    List<Object> read = fixture.startRead(PRICE);
    fixture.receiveMessage(LoopFixture.createAnswer(PRICE, 9, 7, 50, 100));
    assertDelegated(read);
    assertThat(edge.findHitTick(PRICE)).isZero();
  }

  @Test
  void answerOfAReplacedHistoryIsNeitherServedNorCached() {
    List<Object> read = fixture.startRead(PRICE, BALANCE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    edge.receiver.acceptChain(
        0,
        new EpochChain(0, List.of(EdgeFixture.FIRST_LINK, new EpochChain.Link(9, 200, 5))),
        edge.nowNanos);
    fixture.receiveAnswer(BALANCE, 1, 50, 100);
    assertDelegated(read);
    assertThat(edge.findHitTick(PRICE)).isZero();
  }

  @Test
  void versionAboveTheStreamGoesToTheControlThread() {
    List<Object> read = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 110, 110);
    assertDelegated(read);
  }

  @Test
  void cachedAnswerIgnoresNoDeltaAboveTheStream() {
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 150);
    fixture.runThreads();
    edge.receiveDelta(0, 100, 110, 7);
    assertThat(edge.findHitTick(PRICE)).isZero();
  }

  @Test
  void stalledControlThreadDelaysNoRefusal() {
    List<Object> read = fixture.startRead(List.of(new Version(1, 110, 0)), PRICE);
    long deadlineNanos = fixture.loop.poll(edge.nowNanos);
    assertThat(deadlineNanos - edge.nowNanos).isLessThan(2_000 * MILLISECOND);
    var _ = fixture.loop.poll(deadlineNanos);
    assertThat(read).containsExactly(ReadResult.Cause.TIMEOUT);
  }

  @Test
  void silentHolderCausesBoundedWorkUntilTheRouteChanges() {
    for (int index = 0; index < 500; index++) {
      fixture.startRead("/0/" + index);
    }
    fixture.runMillis(600);
    assertThat(fixture.sent).hasSize(500);
    assertThat(fixture.controlFetches).hasSize(16);
    assertThat(fixture.probeCount).isPositive();
    fixture.routes = fixture.routes.withHolder(0, new Address("standby", 1), 2);
    fixture.runMillis(50);
    assertThat(fixture.sent).hasSize(2 * 500 - 16);
  }

  @Test
  void lostQueriesAreRepeatedOnceALaterOneIsAnswered() {
    for (int index = 0; index < 20; index++) {
      fixture.startRead("/0/" + index);
    }
    fixture.runMillis(10);
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 110);
    fixture.sent.clear();
    fixture.runMillis(700);
    assertThat(fixture.controlFetches).hasSize(16);
    assertThat(fixture.sent).hasSize(4);
  }

  @Test
  void answersAreEvidenceForTheFailureDetector() {
    fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 100);
    fixture.runThreads();
    fixture.startRead(BALANCE);
    fixture.runMillis(200);
    assertThat(fixture.answeringHolders).containsExactly(LoopFixture.HOLDER);
  }

  /** The control thread starts 256 fetches in each step, and three times as many arrive. */
  @Test
  void standingBacklogOfTheControlThreadIsRefusedAtOnce() {
    fixture.routes = fixture.routes.withHolder(0, null, 1);
    int refusedCount = 0;
    for (int step = 0; step < 30; step++) {
      refusedCount = 0;
      for (int index = 0; index < 768; index++) {
        refusedCount += fixture.startRead("/0/" + step + "/" + index).size();
      }
      edge.nowNanos += 50 * MILLISECOND;
      edge.receiveDelta(0, 100 + 10 * step, 110 + 10 * step);
      assertThat(fixture.loops.runTasks(edge.nowNanos)).isTrue();
    }
    assertThat(refusedCount).isGreaterThanOrEqualTo(512);
  }

  @Test
  void slowShardCausesNoRefusalForAnother() {
    int admittedCount = 0;
    while (fixture.startRead("/0/" + admittedCount, BALANCE).isEmpty()) {
      admittedCount++;
    }
    assertThat(admittedCount).isBetween(10_000, 40_000);
    List<Object> read = fixture.startRead("/1/other");
    fixture.receiveAnswer("/1/other", 2, 50, 100);
    assertThat(read).containsExactly(50L, MISS);
  }

  @Test
  void shardWithoutARouteIsFetchedByTheControlThread() {
    fixture.routes = fixture.routes.withHolder(0, null, 1);
    List<Object> read = fixture.startRead(PRICE);
    fixture.runThreads();
    completeControlFetch(50);
    assertThat(read).containsExactly(50L, MISS);
    assertThat(fixture.sent).isEmpty();
  }

  @Test
  void holderAnswersOnceItsStreamReachesTheTick() {
    edge.receiveFill(PRICE, 7, 50, 100);
    fixture.receiveMessage(createQuery(110, 1));
    fixture.runThreads();
    assertThat(fixture.sent).isEmpty();
    edge.receiveDelta(0, 100, 110);
    fixture.runThreads();
    assertThat(getAnsweredTicks()).containsExactly(50L, 110L);
  }

  @Test
  void holderFetchesAVersionThatItsStreamHasReplaced() {
    edge.receiveFill(PRICE, 7, 50, 100);
    fixture.receiveMessage(createQuery(110, 1));
    edge.receiveDelta(edge.createDelta(0, 100, 110, NO_DEPENDENCIES, 7));
    fixture.runThreads();
    assertThat(fixture.sent).isEmpty();
    completeControlFetch(110);
    assertThat(getAnsweredTicks()).containsExactly(110L, 110L);
  }

  @Test
  void holderLeavesLagsOutdatedRoutesAndLargeValuesToTheAsker() {
    edge.body = new byte[1_200];
    edge.receiveFill(PRICE, 7, 50, 100);
    fixture.receiveMessage(createQuery(100, 0));
    fixture.receiveMessage(createQuery(100, 1));
    fixture.receiveMessage(createQuery(200, 1));
    fixture.receiveMessage(createQuery(110, 1));
    edge.nowNanos += 30 * MILLISECOND;
    fixture.runThreads();
    assertThat(fixture.sent)
        .containsExactly(
            createRefusal(100), createRefusal(100), createRefusal(200), createRefusal(110));
  }

  @Test
  void laggingHolderSendsItsCurrentVersionWithTheRefusal() {
    edge.receiveFill(PRICE, 7, 50, 100);
    fixture.receiveMessage(createQuery(200, 1));

    assertThat(fixture.sent).hasSize(2).endsWith(createRefusal(200));
    assertThat(((LoopMessage.Answer) fixture.sent.getFirst()).fill().stored().currentThrough())
        .isEqualTo(100);
  }

  @Test
  void laggingHolderFetchesAVersionThatItLacksAtOnce() {
    fixture.receiveMessage(createQuery(200, 1));

    fixture.runThreads();
    assertThat(fixture.sent).isEmpty();
    assertThat(fixture.controlFetches).hasSize(1);
  }

  @Test
  void versionThatCameWithARefusalIsCachedBeforeTheReadAndIsNoHit() {
    List<Object> read = fixture.startRead(PRICE);
    fixture.receiveAnswer(PRICE, 7, 50, 90);
    fixture.receiveMessage(createRefusal(100));
    assertDelegated(read);

    var cached = Objects.requireNonNull(edge.cache.get(PRICE));
    fixture
        .readCallbacks
        .getFirst()
        .accept(new ReadResult.Served(List.of(cached.getValue()), ReadResult.Source.HIT));
    fixture.runThreads();
    assertThat(read).containsExactly(50L, ReadResult.Source.MISS);
  }

  @Test
  void refusedQueryGoesToTheControlThread() {
    List<Object> read = fixture.startRead(PRICE);
    fixture.receiveMessage(createRefusal(100));
    assertDelegated(read);
  }

  private static LoopMessage createQuery(long tick, long routeStamp) {
    return new LoopMessage.Query(0, 0, PRICE, tick, false, routeStamp);
  }

  private static LoopMessage createRefusal(long tick) {
    return new LoopMessage.Refusal(0, 0, PRICE, tick, false);
  }

  private List<Long> getAnsweredTicks() {
    assertThat(fixture.sent).hasSize(1);
    var stored = ((LoopMessage.Answer) fixture.sent.getFirst()).fill().stored();
    return List.of(stored.value().version().tick(), stored.currentThrough());
  }

  private void appendToLog(String key, int keyId) {
    var stored = LoopFixture.createAnswer(key, 0, keyId, 50, 100).fill().stored();
    var _ =
        edge.store
            .getLogs()
            .appendVersion(key, stored, SlotLogs.LEADER_SOURCE, true, edge.nowNanos);
  }

  private void completeControlFetch(long versionTick) {
    assertThat(fixture.controlFetches).hasSize(1);
    edge.receiveFill(PRICE, 7, versionTick, fixture.controlFetches.getFirst().tick());
    fixture
        .fetchCallbacks
        .getFirst()
        .onFetched(FillStatus.OK, edge.store.toStoredVersion(edge.cache.get(PRICE)), edge.nowNanos);
    fixture.runThreads();
  }

  private void assertDelegated(List<Object> read) {
    fixture.runThreads();
    assertThat(read).isEmpty();
    assertThat(fixture.controlReads).hasSize(1);
  }
}
