package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.TickRange;
import dev.candor.client.Version;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.causal.Position;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.ShardReader.Lookup;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.origin.WriteResult.Cause;
import dev.candor.core.origin.WriteResult.Refused;
import dev.candor.core.origin.WriteResult.Written;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SequencerTest {
  private final List<Delta> deltas = new ArrayList<>();
  private ManualStorage storage = new ManualStorage(new MemoryStore());
  private Leadership leadership;
  private List<CollectionDefinition> routeCollections = List.of();
  private boolean isDiskStalled;
  private long nowNanos;
  private int tickMillis = 10;

  /** Starts on the current store with the initial wall-clock time, as after a step backwards. */
  @BeforeEach
  void restart() {
    nowNanos = 0;
    storage = new ManualStorage(storage.store);
    var clock = new TickClock(new OriginSettings(0, 0, tickMillis, 1_000_003, 0));
    var context =
        new ShardContext(
            0,
            OriginNodeTest.TOPOLOGY,
            new DependencyCheckerTest.RecordingNetwork(),
            null,
            clock,
            () -> new WriteIndexes(0, 1, new HeapSize(1 << 20)),
            () -> routeCollections,
            (delta, _) -> deltas.add(delta));
    long epoch = deltas.size() + 1L;
    leadership =
        new Leadership(
            context,
            storage,
            StampAuthority.SINGLE_COPY,
            new PeerPositions(),
            new SplittableRandom(epoch),
            0,
            () -> true);
    advanceMillis(1);
    // The first stamp waits for the load of the stored purges.
    storage.completeReads();
  }

  @Test
  void publishesContiguousDeltasAtMultiplesOfTheInterval() {
    put("/a", "1");
    advanceMillis(2_000);

    assertThat(deltas).hasSizeGreaterThan(200).allMatch(delta -> delta.toTick() % 10 == 0);
    for (int index = 1; index < deltas.size(); index++) {
      assertThat(deltas.get(index).fromTick()).isEqualTo(deltas.get(index - 1).toTick());
    }
  }

  @Test
  void publishesTheDeltaBeforeTheAcknowledgement() {
    List<Long> lags = new ArrayList<>();
    leadership
        .getSequencer()
        .write(
            new WriteRequest(List.of(createPut("/a", "1")), List.of(new Version(1, 500, 0))),
            result -> lags.add(((Written) result).version().tick() - deltas.getLast().toTick()),
            nowNanos);
    advanceMillis(10);

    assertThat(lags).containsExactly(0L);
    assertThat(deltas.getLast().dependencies().getTick(0)).isEqualTo(500);
  }

  @Test
  void stalledCommitKeepsLeasesAliveAndIsUndoneAfterItsTimeout() {
    Version first = put("/a", "1");
    isDiskStalled = true;
    List<WriteResult> running =
        submit(Precondition.NONE, Change.createDelete("/a"), createPut("/b", "2"));
    advanceMillis(50);
    List<WriteResult> queued = submit(Precondition.NONE, createPut("/a", "3"));
    advanceMillis(7_900);
    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(10_000_000);
    advanceMillis(3_100);

    assertThat(running).containsExactly(new WriteResult.Indeterminate());
    assertThat(queued).containsExactly(new Refused(Cause.OVERLOADED));
    assertThat(read("/a").value().version()).isEqualTo(first);
    assertThat(deltas.getLast().toTick()).isEqualTo(first.tick());

    isDiskStalled = false;
    advanceMillis(10);
    int keyId = read("/a").keyId();
    advanceMillis(10);
    put("/c", "1");
    assertThat(read("/a").value().version()).isEqualTo(first);
    assertThat(read("/b").value().body()).isNull();
    put("/a", "4");
    assertThat(deltas.getLast().keyIds()).isEqualTo(KeySet.of(keyId));
    assertThat(running).hasSize(1);
  }

  @Test
  void lateCommitThatASuccessorKeepsWasNotDeniedAfterItsTimeout() {
    put("/a", "1");
    isDiskStalled = true;
    long arrivalNanos = nowNanos;
    submit(Precondition.NONE, createPut("/a", "2"));
    advanceMillis(20_000);
    long lastStampNanos = deltas.stream().mapToLong(Delta::stampNanos).max().orElseThrow();
    long sealStampNanos = leadership.getSequencer().getSeal(nowNanos).stampNanos();
    storage.completeCommits();
    isDiskStalled = false;
    restart();

    assertThat(read("/a").value().body()).asString().isEqualTo("2");
    assertThat(List.of(lastStampNanos, sealStampNanos))
        .allMatch(stampNanos -> stampNanos - arrivalNanos <= 8_010_000_000L);
  }

  @Test
  void commitThatAFullDiskRejectsIsRefusedWhileLeasesStayAlive() {
    Version first = put("/a", "1");
    storage.isFull = true;
    List<WriteResult> results =
        submit(Precondition.NONE, Change.createDelete("/a"), createPut("/b", "2"));
    advanceMillis(20_000);

    assertThat(results).containsExactly(new Refused(Cause.STORE_FAILED));
    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(10_000_000);

    storage.isFull = false;
    advanceMillis(20);
    assertThat(read("/a").value().version()).isEqualTo(first);
    assertThat(read("/b").value().body()).isNull();
    int keyId = read("/a").keyId();
    put("/a", "3");
    assertThat(deltas.getLast().keyIds()).isEqualTo(KeySet.of(keyId));
  }

  @ParameterizedTest
  @CsvSource({"true, 19900", "false, 0"})
  void fullDiskSealsOnlyReservedTicks(boolean canReserveTicks, long minTickCount) {
    Version first = put("/a", "1");
    storage.isFull = true;
    storage.canReserveTicks = canReserveTicks;
    advanceMillis(20_000);
    long publishedTick = deltas.getLast().toTick();

    restart();

    assertThat(publishedTick - first.tick()).isGreaterThan(minTickCount);
    assertThat(deltas.getLast().toTick()).isGreaterThan(publishedTick);
  }

  @Test
  void newRegionGetsItsGrantWhileTheDiskIsFull() {
    put("/a", "1");
    storage.isFull = true;
    List<String> grantedRegions = new ArrayList<>();

    leadership.getSequencer().storeGrant("eu", new byte[1], () -> grantedRegions.add("eu"));
    advanceMillis(10_000);

    assertThat(grantedRegions).containsExactly("eu");
    storage.isFull = false;
    advanceMillis(10);
    assertThat(grantedRegions).containsExactly("eu");
    assertThat(storage.store.openSnapshot().get(StoreKeys.forGrant("eu"))).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Only the disk can prove to a restart which ticks were sealed",
      withExceptions = AssertionError.class)
  void ticksAdvanceOnAReadOnlyFileSystem() {
    Version first = put("/a", "1");
    storage.isFull = true;
    storage.canReserveTicks = false;

    advanceMillis(20_000);

    assertThat(deltas.getLast().toTick() - first.tick()).isGreaterThan(19_900);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void leasesStayAliveWhileAFailedSyncIsRetried(boolean isRestarted, String expectedValue) {
    Version first = put("/a", "1");
    put("/b", "1");
    KeySet changedIds = KeySet.of(read("/b").keyId());
    long sealedTick = deltas.getLast().toTick();
    storage.isSyncFailing = true;
    storage.canReserveTicks = true;

    submit(Precondition.NONE, createPut("/b", "2"));
    long timeoutNanos = nowNanos + Sequencer.COMMIT_TIMEOUT_NANOS + 10_000_000;
    for (int count = 0; count < 200; count++) {
      advanceMillis(100);
      storage.completeReads();
    }

    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(10_000_000);
    assertThat(deltas.getLast().toTick() - sealedTick).isGreaterThan(19_900);
    assertThat(deltas)
        .filteredOn(delta -> delta.stampNanos() > timeoutNanos)
        .first()
        .returns(changedIds, Delta::keyIds);
    List<Delta> loaded = new ArrayList<>();
    leadership.getSequencer().loadChangesSince(sealedTick, loaded::add, nowNanos);
    List<ShardReader.Result> results = new ArrayList<>();
    leadership
        .getSequencer()
        .read(List.of(new Lookup("/b", Lookup.LATEST)), results::add, nowNanos);
    assertThat(read("/a").value().version()).isEqualTo(first);
    assertThat(loaded).map(Delta::keyIds).containsExactly(changedIds);
    assertThat(results).singleElement().isNull();

    storage.isSyncFailing = false;
    if (isRestarted) {
      storage.completeCommits();
      restart();
    }
    advanceMillis(10);

    assertThat(read("/b").value().body()).asString().isEqualTo(expectedValue);
    assertThat(put("/b", "3")).isEqualTo(read("/b").value().version());
  }

  @ParameterizedTest
  @CsvSource({"/carts/alice/pears, /carts/alice", "/carts/bob/pears, /carts/bob"})
  void collectionOfAnUndecidedMemberIsRefused(String memberKey, String collectionKey) {
    routeCollections = List.of(CollectionDefinition.forStoredKeys("/carts/*"));
    write(createPut("/carts/alice/apples", "1"), createPut("/carts/carol/apples", "1"));
    advanceMillis(20);

    sealUndecidedCommit(createPut(memberKey, "2"));

    assertThat(tryRead(collectionKey)).isNull();
    assertThat(read("/carts/carol").value().body()).asString().contains("apples");
  }

  @Test
  void pathBelowAnUndecidedPrefixPurgeIsRefused() {
    Version version = put("/a", "1");

    sealUndecidedCommit(Change.createDelete(PurgeKeys.forSubtree(0, "/news/")));

    assertThat(tryRead(PurgeKeys.forPath("/news/today"))).isNull();
    assertThat(read("/a").value().version()).isEqualTo(version);
  }

  @Test
  void conditionsCompareTheVersionThatARemovedCollectionHasRaised() {
    Version written = put("/carts/alice", "1");
    routeCollections = List.of(CollectionDefinition.forStoredKeys("/carts/*"));
    advanceMillis(1_000);
    routeCollections = List.of();
    advanceMillis(1_000);
    Version served = read("/carts/alice").value().version();
    assertThat(served).isGreaterThan(written);

    List<WriteResult> superseded =
        submit(createIfMatch("/carts/alice", written), Change.createDelete("/carts/alice"));
    List<WriteResult> current =
        submit(createIfMatch("/carts/alice", served), createPut("/carts/alice", "2"));
    advanceMillis(10);

    assertThat(superseded).containsExactly(new Refused(Cause.PRECONDITION_FAILED));
    assertThat(current).singleElement().isInstanceOf(Written.class);
  }

  @Test
  void slowCommitWithTooLargeAnInverseStaysAndWasNotDeniedAfterItsTimeout() {
    put("/a", "x".repeat(20_000));
    int keyId = read("/a").keyId();
    long arrivalNanos = nowNanos;
    List<WriteResult> results = storeSlowDelete("/a");
    assertThat(deltas.getLast().stampNanos() - arrivalNanos).isLessThanOrEqualTo(8_010_000_000L);
    int deltaCount = deltas.size();

    storage.completeReads();
    advanceMillis(10);

    assertThat(results).containsExactly(new WriteResult.Indeterminate());
    assertThat(read("/a").value().body()).isNull();
    assertThat(deltas.get(deltaCount).keyIds().contains(keyId)).isTrue();
  }

  @Test
  void laterStoreTellsTheOutcomeOfACopiedCommit() {
    put("/a", "1");
    StoreView sealedCopy = storage.store.openSnapshot();
    storeSlowDelete("/a");
    StoreView slowCopy = storage.store.openSnapshot();
    assertThat(CommitOutcome.findOutcome(sealedCopy, slowCopy)).isEqualTo(CommitOutcome.SEALED);
    assertThat(CommitOutcome.findOutcome(slowCopy, slowCopy)).isEqualTo(CommitOutcome.PENDING);

    storage.completeReads();
    advanceMillis(10);
    put("/b", "1");
    put("/b", "2");

    assertThat(CommitOutcome.findOutcome(slowCopy, storage.store.openSnapshot()))
        .isEqualTo(CommitOutcome.UNDONE);
  }

  @Test
  void sendsARenewalOnlyIfTheCommitIsSlow() {
    tickMillis = 50;
    restart();
    submit(Precondition.NONE, createPut("/a", "1"));
    int firstIndex = deltas.size();
    advanceMillis(tickMillis + 20);
    assertThat(deltas).hasSize(firstIndex + 1);
    Delta committed = deltas.getLast();

    isDiskStalled = true;
    submit(Precondition.NONE, createPut("/a", "2"));
    advanceMillis(2 * tickMillis);

    long tickNanos = tickMillis * 1_000_000L;
    assertThat(deltas.subList(firstIndex + 1, deltas.size()))
        .allMatch(delta -> delta.toTick() == committed.toTick())
        .extracting(delta -> delta.stampNanos() - committed.stampNanos())
        .containsExactly(tickNanos + Sequencer.RENEWAL_DELAY_NANOS, 2 * tickNanos);
  }

  @Test
  void restartBeginsAboveEveryEmptyTickSealedOnAStalledDisk() {
    isDiskStalled = true;
    advanceMillis(5_000);
    Delta last = deltas.getLast();
    isDiskStalled = false;
    restart();

    assertThat(put("/a", "1").tick()).isGreaterThan(last.toTick());
    assertThat(
            leadership
                .getSequencer()
                .getChain()
                .covers(new Position(last.lineage(), last.toTick())))
        .isTrue();
  }

  @Test
  void firstDeltaAnnouncesACommitThatTheCrashLeftUnpublished() {
    put("/a", "1");
    put("/b", "1");
    isDiskStalled = true;
    submit(Precondition.NONE, createPut("/a", "2"));
    advanceMillis(10);
    long sealedTick = deltas.getLast().toTick();
    storage.completeCommits();
    isDiskStalled = false;
    int firstIndex = deltas.size();
    restart();

    assertThat(deltas.get(firstIndex).fromTick()).isEqualTo(sealedTick);
    assertThat(deltas.get(firstIndex).keyIds()).isEqualTo(KeySet.of(read("/a").keyId()));
  }

  @Test
  void createAndDeleteAnnounceTheAbsentIdAndFreedIdsAreReused() {
    int absentId = read("/a").keyId();
    put("/a", "1");
    assertThat(deltas.getLast().keyIds().contains(absentId)).isTrue();
    int keyId = read("/a").keyId();

    Version deleted = write(Change.createDelete("/a"));
    assertThat(deltas.getLast().keyIds()).isEqualTo(KeySet.of(absentId, keyId));
    assertThat(read("/a").value()).isEqualTo(new Value(deleted, "", null));

    restart();
    put("/b", "1");
    assertThat(read("/b").keyId()).isEqualTo(keyId).isEqualTo(StoreKeys.FIRST_KEY_ID);
    assertThat(leadership.getStatus().keyCount()).isEqualTo(1);
  }

  @Test
  void preconditionSeesEarlierWritesOfItsTick() {
    Version first = put("/a", "1");
    List<WriteResult> earlier = submit(createIfMatch("/a", first), createPut("/a", "2"));
    List<WriteResult> later = submit(createIfMatch("/a", first), createPut("/a", "3"));
    advanceMillis(10);

    assertThat(earlier).containsExactly(new Written(read("/a").value().version()));
    assertThat(later).containsExactly(new Refused(Cause.PRECONDITION_FAILED));
  }

  @Test
  void retainsOldVersionsForSecondsAndForRunningReads() {
    Version first = put("/a", "1");
    advanceMillis(50);
    Version deleted = write(Change.createDelete("/a"));
    Version last = put("/a", "2");
    List<ShardReader.Result> results = new ArrayList<>();
    leadership.getSequencer().read(List.of(new Lookup("/a", first.tick())), results::add, nowNanos);
    advanceMillis(4_000);
    leadership.getSequencer().read(List.of(new Lookup("/a", first.tick())), results::add, nowNanos);
    storage.completeReads();

    List<StoredVersion> versions = results.getFirst().versions().getFirst();
    assertThat(versions)
        .map(stored -> stored.value().version())
        .containsExactly(first, deleted, last);
    assertThat(versions)
        .map(StoredVersion::currentThrough)
        .containsExactly(deleted.tick() - 1, last.tick() - 1, last.tick());
    assertThat(results.getLast().versions().getFirst()).hasSize(1);
  }

  @Test
  void dependencyOnTheNextTickKeepsTheOrderOfWrites() {
    isDiskStalled = true;
    submit(Precondition.NONE, createPut("/late", "1"));
    advanceMillis(22);
    long nextTick = 1_000_030;
    List<WriteResult> dependent = new ArrayList<>();
    var request =
        new WriteRequest(List.of(createPut("/a", "1")), List.of(new Version(1, nextTick, 0)));
    leadership.getSequencer().write(request, dependent::add, nowNanos);
    isDiskStalled = false;

    long firstIndex = leadership.getSequencer().getChain().getFirstWriteIndex();
    assertThat(put("/a", "2")).isEqualTo(new Version(0, nextTick, firstIndex + 1));
    assertThat(dependent).containsExactly(new Written(new Version(0, nextTick, firstIndex)));
  }

  @Test
  void singleWriteOvertakesABacklogOfBatches() {
    List<WriteResult> lastBatch = List.of();
    for (int count = 0; count < 10; count++) {
      Change large = new Change("/large", "", new byte[Value.MAX_BODY_BYTES]);
      lastBatch = submit(Precondition.NONE, large, large);
    }
    List<WriteResult> single = submit(Precondition.NONE, createPut("/a", "1"));
    advanceMillis(10);

    assertThat(single).singleElement().isInstanceOf(Written.class);
    assertThat(lastBatch).isEmpty();
    leadership.close();
    assertThat(lastBatch).containsExactly(new Refused(Cause.NOT_SERVING));
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "90, 12"})
  void commitTakesMoreBatchesAfterSlowCommits(int commitMillis, int expectedBatchCount) {
    for (int count = 0; count < 30; count++) {
      isDiskStalled = true;
      submit(Precondition.NONE, createPut("/a", "1"));
      advanceMillis(commitMillis);
      isDiskStalled = false;
      advanceMillis(100 - commitMillis);
    }
    Change change = new Change("/a", "", new byte[64 << 10]);
    List<List<WriteResult>> results =
        Stream.generate(() -> submit(Precondition.NONE, change, change)).limit(30).toList();

    advanceMillis(10);

    assertThat(results).filteredOn(result -> !result.isEmpty()).hasSize(expectedBatchCount);
  }

  @Test
  void loadedChangesEqualThePublishedOnesAcrossCheckpointsAndRestarts() {
    SplittableRandom random = new SplittableRandom(7);
    for (int commitIndex = 1; commitIndex <= 700; commitIndex++) {
      write(
          random
              .ints(30, 0, 10_000)
              .mapToObj(
                  number ->
                      new Change("/" + number, "", random.nextInt(10) == 0 ? null : new byte[1]))
              .toArray(Change[]::new));
      if (commitIndex % 35 == 0) {
        // A crash keeps any prefix of a fold's writes.
        List<Mutations> steps = new ArrayList<>();
        ChangeFolder.foldLog(storage.store.openSnapshot(), 1, steps::add);
        int keptCount = commitIndex % 105 == 0 ? steps.size() : random.nextInt(steps.size());
        steps.subList(0, keptCount).forEach(storage.store::apply);
      }
      if (commitIndex == 70 || commitIndex == 400) {
        restart();
      }
      if (commitIndex % 10 == 0) {
        long fromTick = deltas.get(random.nextInt(deltas.size())).toTick();
        List<KeySet> published =
            deltas.stream()
                .filter(delta -> delta.fromTick() >= fromTick)
                .map(Delta::keyIds)
                .toList();
        List<Delta> loaded = new ArrayList<>();
        leadership.getSequencer().loadChangesSince(fromTick, loaded::add, nowNanos);
        storage.completeReads();
        assertThat(loaded).map(Delta::keyIds).containsExactly(KeySet.union(published));
        assertThat(KeySet.of(ChangeIndex.loadChangedIds(storage.store.openSnapshot(), fromTick)))
            .isEqualTo(KeySet.union(published));
      }
    }
    assertThat(storage.store.openSnapshot().get(StoreKeys.forCheckpointTick())).isNotNull();
  }

  @Test
  void repeatGetsTheFirstAnswerAcrossARestartUntilItsKeyExpires() {
    var key = new IdempotencyKey(1, 2, 3);
    List<WriteResult> first = submitKeyed(key, Precondition.NONE);
    List<WriteResult> sameTick = submitKeyed(key, Precondition.NONE);
    Version newer = put("/a", "newer");
    restart();
    advanceMillis(119_000);
    List<WriteResult> repeat = submitKeyed(key, Precondition.NONE);
    List<WriteResult> reuse = submitKeyed(new IdempotencyKey(1, 2, 4), Precondition.NONE);
    advanceMillis(12_000);

    assertThat(first)
        .containsExactly(new Written(new Version(0, newer.tick(), newer.index() - 2)))
        .isEqualTo(sameTick)
        .isEqualTo(repeat);
    assertThat(reuse).containsExactly(new Refused(Cause.IDEMPOTENCY_KEY_REUSED));
    assertThat(read("/a").value().version()).isEqualTo(newer);
    assertThat(storage.store.openSnapshot().get(StoreKeys.forIdempotencyLog(newer.tick())))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"20, 119000", "0, 129900"})
  void idempotencyKeyOutlastsClockJumpsAndAFastClock(int jumpCount, int elapsedMillis) {
    var key = new IdempotencyKey(1, 2, 3);
    List<WriteResult> first = submitKeyed(key, Precondition.NONE);
    Version newer = put("/a", "newer");
    nowNanos += jumpCount * LeaseClock.JUMP_NANOS;
    advanceMillis(elapsedMillis);
    List<WriteResult> repeat = submitKeyed(key, Precondition.NONE);
    advanceMillis(10);

    assertThat(repeat).isEqualTo(first);
    assertThat(read("/a").value().version()).isEqualTo(newer);
  }

  @Test
  void noLeaseDeniesAStalledWriteAfter15SecondsOfASlowClock() {
    advanceMillis((int) (Delivery.TIMEOUT_NANOS / 1_000_000) - 10);
    submitDelivery(new Delivery(0, TickRange.ALL, null), Precondition.NONE);
    isDiskStalled = true;
    advanceMillis(12_000);

    double lastDenialNanos = deltas.getLast().stampNanos() + Stamps.LEASE_NANOS;
    assertThat(lastDenialNanos / 0.917).isLessThan(15e9);
  }

  @Test
  void noLeaseDeniesACommitThatSpansASuspend() {
    isDiskStalled = true;
    List<WriteResult> results = submit(Precondition.NONE, createPut("/a", "1"));
    advanceMillis(20);
    long suspendNanos = nowNanos;

    nowNanos += LeaseClock.JUMP_NANOS;
    assertThat(leadership.getSequencer().getSeal(nowNanos).stampNanos())
        .isLessThanOrEqualTo(suspendNanos);
    advanceMillis(100);
    assertThat(deltas.getLast().stampNanos()).isLessThanOrEqualTo(suspendNanos);

    isDiskStalled = false;
    advanceMillis(20);
    assertThat(results).singleElement().isInstanceOf(Written.class);
    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(20_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "A source's acknowledged rows have no inverse, so their tick stays open",
      withExceptions = AssertionError.class)
  void leasesStayAliveWhileTheSyncOfASourcesRowsFails() {
    put("/a", "1");
    storage.isSyncFailing = true;
    storage.canReserveTicks = true;
    var request =
        WriteRequest.createSourced(List.of(createPut("/b", "1")), List.of(), new byte[1], 0);

    leadership.getSequencer().write(request, _ -> {}, nowNanos);
    for (int count = 0; count < 200; count++) {
      advanceMillis(100);
      storage.completeReads();
    }

    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(Stamps.LEASE_NANOS);
  }

  /** The stall stands for a batch's commit on a slow host. A fence waits for the source's rows. */
  @Test
  @ExpectedToFail(
      value = "One commit runs at a time, and a batch is one commit",
      withExceptions = AssertionError.class)
  void sourcesRowsAreStoredWithinALeaseBesideALongCommitOfABatch() {
    isDiskStalled = true;
    submit(Precondition.NONE, createPut("/a", "1"), createPut("/b", "1"));
    advanceMillis(20);
    List<WriteResult> results = new ArrayList<>();
    var request =
        WriteRequest.createSourced(List.of(createPut("/row", "1")), List.of(), new byte[1], 0);

    leadership.getSequencer().write(request, results::add, nowNanos);
    advanceMillis((int) (Stamps.LEASE_NANOS / 1_000_000));

    assertThat(results).singleElement().isInstanceOf(Written.class);
  }

  @Test
  void repeatOfAFailedConditionFailsAlthoughTheConditionNowHolds() {
    var key = new IdempotencyKey(1, 2, 3);
    var ifAbsent = new Precondition(Map.of("/a", Objects::isNull));
    put("/a", "1");
    submitKeyed(key, ifAbsent);
    write(Change.createDelete("/a"));
    List<WriteResult> repeat = submitKeyed(key, ifAbsent);
    advanceMillis(10);

    assertThat(repeat).containsExactly(new Refused(Cause.PRECONDITION_FAILED));
  }

  @Test
  void refusesNewIdempotencyKeysAtTheMemoryLimit() {
    List<WriteResult> last = List.of();
    for (int index = 0; index <= (1 << 17) / IdempotencyLog.BYTES_PER_KEY; index++) {
      last = submitKeyed(new IdempotencyKey(index, index, 0), Precondition.NONE);
    }
    List<WriteResult> repeat = submitKeyed(new IdempotencyKey(0, 0, 0), Precondition.NONE);
    advanceMillis(10);

    assertThat(last).containsExactly(new Refused(Cause.TOO_MANY_IDEMPOTENCY_KEYS));
    assertThat(repeat).singleElement().isInstanceOf(Written.class);
  }

  @Test
  void refusesAWriteThatArrivedLongAgoOrIsOutsideItsTickRange() {
    advanceMillis(6_000);
    long tick = deltas.getLast().toTick();
    for (Delivery delivery :
        List.of(
            new Delivery(0, TickRange.ALL, null),
            new Delivery(nowNanos, new TickRange(0, tick), null),
            new Delivery(nowNanos, new TickRange(tick + 1_000, tick + 2_000), null))) {
      List<WriteResult> results = submitDelivery(delivery, Precondition.NONE);
      advanceMillis(10);
      assertThat(results).containsExactly(new Refused(Cause.WRITE_EXPIRED));
    }
    assertThat(read("/a").value().body()).isNull();
  }

  @Test
  void purgedTagsTakeBoundedSpaceAndKeepTheirOrder() {
    int absentId = StoreKeys.computeAbsentId(PurgeKeys.forTag("0"));
    List<String> tags =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> PurgeKeys.forTag(Integer.toString(number)))
            .filter(key -> StoreKeys.computeAbsentId(key) == absentId)
            .limit(PurgeBucket.MAX_PURGE_COUNT + 3)
            .toList();
    List<Version> versions = new ArrayList<>();
    for (String tag : tags.subList(0, tags.size() - 1)) {
      versions.add(write(Change.createDelete(tag)));
      if (versions.size() <= PurgeBucket.MAX_PURGE_COUNT) {
        assertThat(read(tags.getLast()).value().version().tick()).isZero();
      }
    }

    assertThat(deltas.getLast().keyIds()).isEqualTo(KeySet.of(absentId));
    assertThat(read(tags.getFirst()).value().version()).isEqualTo(versions.get(1));
    assertThat(read(tags.get(2)).value().version()).isEqualTo(versions.get(2));
    assertThat(leadership.getStatus().keyCount()).isZero();
  }

  @Test
  void deletesOfKeysNeitherAnnounceNorChangeATag() {
    List<String> tags =
        IntStream.range(0, 200).mapToObj(number -> PurgeKeys.forTag("t" + number)).toList();
    for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
      String prefix = "/orders/" + batchIndex + "/";
      write(
          IntStream.range(0, 2_000)
              .mapToObj(number -> Change.createDelete(prefix + number))
              .toArray(Change[]::new));
      assertThat(tags).noneMatch(tag -> deltas.getLast().keyIds().contains(read(tag).keyId()));
    }
    assertThat(tags).allMatch(tag -> read(tag).value().version().tick() == 0);
  }

  @Test
  void reusesTheIdOfAFormat2TagAndRefusesACreateWithoutAFreeId() {
    Mutations mutations = new Mutations();
    WireWriter tagRecord = new WireWriter();
    new KeyRecord(StoreKeys.FIRST_KEY_ID, 1, 0).encode(tagRecord);
    mutations.put(StoreKeys.forRecord(PurgeKeys.forTag("old")), tagRecord);
    ShardMetadata metadata = ShardMetadata.load(storage.store.openSnapshot());
    metadata.nextKeyId = Integer.MAX_VALUE;
    metadata.save(mutations);
    storage.store.apply(mutations);
    Mutations migration = new Mutations();
    RecordMigration.addStep(storage.store.openSnapshot(), migration);
    storage.store.apply(migration);
    restart();

    put("/a", "1");
    List<WriteResult> create = submit(Precondition.NONE, createPut("/b", "1"));
    put("/a", "2");

    assertThat(read("/a").keyId()).isEqualTo(StoreKeys.FIRST_KEY_ID);
    assertThat(create).containsExactly(new Refused(Cause.SHARD_FULL));
  }

  @Test
  void batchLargerThanTheQueueSharesItWithSingleWrites() {
    Change[] changes = new Change[70];
    Arrays.fill(changes, new Change("/large", "", new byte[Value.MAX_BODY_BYTES]));

    submit(Precondition.NONE, createPut("/a", "1"));

    assertThat(submit(Precondition.NONE, changes)).isEmpty();
    assertThat(submit(Precondition.NONE, createPut("/a", "2"))).isEmpty();
    assertThat(submit(Precondition.NONE, changes)).containsExactly(new Refused(Cause.OVERLOADED));
  }

  @Test
  void backloggedStoreDelaysBatchesButNoSingleOrSourcedWrite() {
    storage.isBacklogged = true;
    List<WriteResult> batch = submit(Precondition.NONE, createPut("/a", "1"), createPut("/b", "1"));
    put("/c", "1");
    advanceMillis(1_000);
    assertThat(batch).isEmpty();
    storage.isBacklogged = false;
    advanceMillis(10);
    assertThat(batch).singleElement().isInstanceOf(Written.class);

    storage.isBacklogged = true;
    submit(Precondition.NONE, createPut("/a", "2"), createPut("/b", "2"));
    List<WriteResult> sourced = new ArrayList<>();
    var request =
        new WriteRequest(List.of(createPut("/d", "1")), List.of(), Precondition.NONE, new byte[1]);
    leadership.getSequencer().write(request, sourced::add, nowNanos);
    advanceMillis(10);
    assertThat(sourced).singleElement().isInstanceOf(Written.class);
  }

  @Test
  void fullQueueOfBatchesRefusesNoSingleWrite() {
    Change small = new Change("/storm", "", new byte[1_000]);
    List<WriteResult> lastBatch = List.of();
    while (lastBatch.isEmpty()) {
      lastBatch = submit(Precondition.NONE, small, small);
    }

    List<WriteResult> single = submit(Precondition.NONE, new Change("/a", "", new byte[4_000]));
    advanceMillis(10);

    assertThat(lastBatch).containsExactly(new Refused(Cause.OVERLOADED));
    assertThat(single).singleElement().isInstanceOf(Written.class);
  }

  /** The source's fences, and thus the shard's leases, wait for its writes. */
  @Test
  void sourcedWriteOvertakesQueuedBatches() {
    Change large = new Change("/storm", "", new byte[Value.MAX_BODY_BYTES]);
    List<WriteResult> lastBatch = List.of();
    for (int count = 0; count < 10; count++) {
      lastBatch = submit(Precondition.NONE, large, large);
    }

    List<WriteResult> sourced = new ArrayList<>();
    var request =
        new WriteRequest(List.of(createPut("/a", "1")), List.of(), Precondition.NONE, new byte[1]);
    leadership.getSequencer().write(request, sourced::add, nowNanos);
    advanceMillis(10);

    assertThat(sourced).singleElement().isInstanceOf(Written.class);
    assertThat(lastBatch).isEmpty();
  }

  @Test
  void idleShardReadsFromARecentSnapshot() {
    Version version = put("/a", "1");
    Mutations marker = new Mutations();
    marker.put(StoreKeys.forCompactionTime(), new byte[1]);
    storage.store.apply(marker);
    advanceMillis(1_000);

    List<Boolean> results = new ArrayList<>();
    leadership
        .getSequencer()
        .readStore(view -> view.get(StoreKeys.forCompactionTime()) != null, results::add, nowNanos);
    assertThat(read("/a").value().version()).isEqualTo(version);
    assertThat(results).containsExactly(true);
  }

  /** Returns once the tick of {@code change} is sealed, while its sync is still failing. */
  private void sealUndecidedCommit(Change change) {
    storage.isSyncFailing = true;
    storage.canReserveTicks = true;
    submit(Precondition.NONE, change);
    for (int count = 0; count < 100; count++) {
      advanceMillis(100);
      storage.completeReads();
    }
    assertThat(nowNanos - deltas.getLast().stampNanos()).isLessThan(10_000_000);
  }

  /** Returns once the delete is durable, and before its inverse has been built. */
  private List<WriteResult> storeSlowDelete(String key) {
    isDiskStalled = true;
    List<WriteResult> results = submit(Precondition.NONE, Change.createDelete(key));
    advanceMillis(20_000);
    isDiskStalled = false;
    advanceMillis(10);
    return results;
  }

  private List<WriteResult> submitKeyed(IdempotencyKey key, Precondition precondition) {
    return submitDelivery(new Delivery(nowNanos, TickRange.ALL, key), precondition);
  }

  private List<WriteResult> submitDelivery(Delivery delivery, Precondition precondition) {
    List<WriteResult> results = new ArrayList<>();
    var request =
        new WriteRequest(List.of(createPut("/a", "1")), List.of(), precondition, null, delivery);
    leadership.getSequencer().write(request, results::add, nowNanos);
    return results;
  }

  private static Precondition createIfMatch(String key, Version expected) {
    return new Precondition(Map.of(key, expected::equals));
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowNanos += 1_000_000;
      leadership.poll(nowNanos);
      if (!isDiskStalled) {
        storage.completeCommits();
        leadership.poll(nowNanos);
      }
    }
  }

  private static Change createPut(String key, String body) {
    return new Change(key, "text/plain", body.getBytes(StandardCharsets.UTF_8));
  }

  private List<WriteResult> submit(Precondition precondition, Change... changes) {
    List<WriteResult> results = new ArrayList<>();
    var request = new WriteRequest(List.of(changes), List.of(), precondition, null);
    leadership.getSequencer().write(request, results::add, nowNanos);
    return results;
  }

  private Version write(Change... changes) {
    List<WriteResult> results = submit(Precondition.NONE, changes);
    advanceMillis(10);
    return ((Written) results.getFirst()).version();
  }

  private Version put(String key, String body) {
    return write(createPut(key, body));
  }

  private StoredVersion read(String key) {
    return tryRead(key).versions().getFirst().getLast();
  }

  /** Returns null if the read is refused. */
  private ShardReader.Result tryRead(String key) {
    List<ShardReader.Result> results = new ArrayList<>();
    leadership.getSequencer().read(List.of(new Lookup(key, Lookup.LATEST)), results::add, nowNanos);
    storage.completeReads();
    return results.getFirst();
  }
}
