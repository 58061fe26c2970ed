package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.FIRST_LINK;
import static dev.candor.core.edge.EdgeFixture.PRICE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.HeldVersion;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.causal.DeltaSink.Outcome;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.MissedTicks;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 stops at tick 100 with two cached keys, and is rejoined 20 s later at tick 20,000. */
class RejoinTest {
  private static final String RATE = "/0/rate";
  private static final String LOGGED = "/0/logged";
  private static final int PRICE_ID = 7;
  private static final int RATE_ID = 8;
  private static final int LOGGED_ID = 9;
  private static final long[] NO_DEPENDENCIES = {};

  private final EdgeFixture edge = new EdgeFixture(2);

  @BeforeEach
  void cacheKeysAndLoseTheStream() {
    edge.receiveFill(PRICE, PRICE_ID, 50, 100);
    edge.receiveFill(RATE, RATE_ID, 60, 100);
    appendToLog(100);
    edge.advanceMillis(20_000);
  }

  @Test
  void unconfirmedEntryServesOnlyAfterARevalidation() {
    rejoinStream();
    assertThat(edge.findHitTick(PRICE)).isZero();
    assertThat(edge.hitPath.isValid(getEntry(PRICE), 0)).isFalse();
    assertThat(edge.store.findNewest(0, PRICE))
        .isEqualTo(new HeldVersion(new Version(0, 50, 0), 100, false));
    List<Object> read = edge.startRead(PRICE);
    assertThat(read).isEmpty();

    edge.receiveFill(PRICE, PRICE_ID, 50, 20_010);
    assertThat(read).containsExactly(50L);
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    assertThat(edge.findHitTick(RATE)).isZero();
  }

  @Test
  void missedTicksRestoreOnlyTheUnchangedEntries() {
    rejoinStream();
    receiveMissedRow(100, 20_500, PRICE_ID);

    assertThat(edge.findHitTick(RATE)).isEqualTo(60);
    assertThat(edge.findHitTick(PRICE)).isZero();
    assertThat(edge.store.getCurrentThrough(getEntry(PRICE))).isEqualTo(100);
    assertThat(edge.receiver.getMissedTick(0)).isZero();
    assertThat(edge.state.getStream(0).getReceivedTick()).isEqualTo(20_010);
  }

  @Test
  void liveDeltaInvalidatesAnUnconfirmedEntryAtItsLastConfirmedTick() {
    rejoinStream(RATE_ID);
    edge.receiveDelta(0, 20_010, 20_020, PRICE_ID);
    receiveMissedRow(100, 20_000);

    for (String key : List.of(PRICE, RATE)) {
      assertThat(edge.findHitTick(key)).isZero();
      assertThat(edge.store.getCurrentThrough(getEntry(key))).isEqualTo(100);
    }
  }

  @Test
  void missedTicksKeepAVersionThatWasFetchedAfterThem() {
    rejoinStream();
    edge.receiveFill(PRICE, PRICE_ID, 9_000, 20_010);
    receiveMissedRow(100, 20_500, PRICE_ID);

    assertThat(edge.findHitTick(PRICE)).isEqualTo(9_000);
  }

  @Test
  void fillFromBeforeTheMissedTicksIsNotCachedAfterThem() {
    rejoinStream();
    receiveMissedRow(100, 20_000, 11);
    edge.receiveFill("/0/late", 11, 70, 100);

    assertThat(edge.findHitTick("/0/late")).isZero();
  }

  @Test
  void entryIsRestoredOnlyByRowsThatLeaveNoMissedTick() {
    rejoinStream();
    receiveMissedRow(5_000, 20_000);
    assertThat(edge.receiver.getMissedTick(0)).isEqualTo(100);
    receiveMissedRow(100, 5_000);
    assertThat(edge.findHitTick(RATE)).isZero();
    assertThat(edge.store.getCurrentThrough(getEntry(RATE))).isEqualTo(5_000);

    receiveMissedRow(5_000, 20_000);
    assertThat(edge.findHitTick(RATE)).isEqualTo(60);
  }

  @Test
  void entryIsRestoredOnlyByBothOfTwoGaps() {
    rejoinStream();
    edge.receiveFill(RATE, RATE_ID, 60, 20_010);
    edge.advanceMillis(20_000);
    edge.receiveDelta(0, 40_000, 40_010);

    receiveMissedRow(20_010, 40_000);
    assertThat(edge.findHitTick(PRICE)).isZero();
    receiveMissedRow(100, 20_000);
    assertThat(edge.findHitTick(PRICE)).isZero();
    assertThat(edge.findHitTick(RATE)).isZero();
    receiveMissedRow(20_000, 40_000, RATE_ID);
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    assertThat(edge.findHitTick(RATE)).isZero();
  }

  @Test
  void rowOfAnotherHistoryRestoresNothing() {
    rejoinStream();
    for (Lineage lineage : List.of(new Lineage(1, 8, 5), new Lineage(0, 16, 5))) {
      edge.receiver.acceptMissedRow(DeltaRow.of(createDelta(lineage, 100, 20_000)), edge.nowNanos);
    }

    assertThat(edge.findHitTick(RATE)).isZero();
  }

  @Test
  void rolledBackOriginIsNotRejoined() {
    EpochChain rolledBack = new EpochChain(0, List.of(FIRST_LINK, new EpochChain.Link(16, 90, 2)));

    assertThat(edge.receiver.acceptChain(0, rolledBack, edge.nowNanos)).isFalse();
    assertThat(edge.receiveDelta(createDelta(new Lineage(0, 16, 9), 20_000, 20_010)))
        .isEqualTo(Outcome.UNKNOWN_EPOCH);
    rejoinStream();
    assertThat(edge.receiver.acceptChain(0, rolledBack, edge.nowNanos)).isFalse();
  }

  @Test
  void acceptedLossCancelsTheMissedTicks() {
    rejoinStream();
    EpochChain chain = new EpochChain(1, List.of(new EpochChain.Link(16, 0, 0)));
    edge.receiver.acceptChain(0, chain, edge.nowNanos);
    edge.receiveDelta(createDelta(new Lineage(1, 16, 0), 500, 510));

    assertThat(edge.receiver.getMissedTick(0)).isZero();
    assertThat(edge.state.getStream(0).getMissedTicks()).isEqualTo(MissedTicks.NONE);
    assertThat(edge.store.findNewest(0, RATE)).isNull();
  }

  @Test
  void rejoiningFencesTheShardsOnWhichTheMissedTicksMayDepend() {
    edge.receiveFill(BALANCE, 1, 40, 100);
    edge.receiveDelta(1, 100, 19_000);
    assertThat(edge.findHitTick(BALANCE)).isEqualTo(40);

    rejoinStream();
    assertThat(edge.findHitTick(BALANCE)).isZero();
    assertThat(edge.state.getDependencies().findDependencyTick(2, 100)).isEqualTo(100);
    edge.receiveDelta(1, 19_000, 20_010);
    assertThat(edge.findHitTick(BALANCE)).isEqualTo(40);
  }

  @Test
  void missedTicksCountAsATableCopyAndAsCommitsOfAnyInstant() {
    edge.receiveDelta(createDatabaseDelta(100, 110, 5));
    edge.advanceMillis(20_000);
    long healNanos = edge.nowNanos;
    edge.receiveDelta(createDatabaseDelta(40_000, 40_010, 1_605));

    assertThat(edge.state.getStream(0).mayHaveCopiedRows(healNanos)).isTrue();
    assertThat(edge.state.getDependencies().hasNewDependency(1, healNanos)).isTrue();
  }

  @Test
  void loggedVersionIsUnconfirmedUntilTheMissedTicksArrive() {
    rejoinStream();
    assertThat(findLoggedThroughTick()).isEqualTo(100);
    assertThat(requireNonNull(edge.store.findNewest(0, LOGGED)).isOpen()).isFalse();
    assertThat(edge.store.findCovering(0, LOGGED, 20_010, false)).isNull();

    receiveMissedRow(100, 20_000, PRICE_ID);
    assertThat(findLoggedThroughTick()).isEqualTo(20_010);
  }

  @Test
  void loggedVersionThatTheMissedTicksNameIsClosedBeforeThem() {
    rejoinStream();
    receiveMissedRow(100, 20_000, LOGGED_ID);

    assertThat(findLoggedThroughTick()).isEqualTo(100);
  }

  @Test
  void revalidatedLoggedVersionFollowsTheStream() {
    rejoinStream();

    assertThat(appendToLog(20_005)).isEqualTo(20_010);
    edge.receiveDelta(0, 20_010, 20_020);
    assertThat(findLoggedThroughTick()).isEqualTo(20_020);
  }

  @Test
  void lateEdgeWaitsForItsGap() {
    // Too few ticks; then a stamp that renews no lease; then a jump of the ticks alone.
    assertThat(edge.receiveDelta(edge.createDelta(0, 9_000, 9_010, NO_DEPENDENCIES)))
        .isEqualTo(Outcome.GAP);
    Delta late = edge.createDelta(0, 20_000, 20_010, NO_DEPENDENCIES);
    assertThat(edge.receiveDelta(late.withStamp(edge.nowNanos - 2 * Stamps.LEASE_NANOS)))
        .isEqualTo(Outcome.GAP);
    edge.receiveDelta(0, 100, 20_010);
    assertThat(edge.receiveDelta(edge.createDelta(0, 90_000, 90_010, NO_DEPENDENCIES)))
        .isEqualTo(Outcome.GAP);

    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
  }

  private void rejoinStream(int... keyIds) {
    assertThat(edge.receiveDelta(edge.createDelta(0, 20_000, 20_010, NO_DEPENDENCIES, keyIds)))
        .isEqualTo(Outcome.JOINED);
  }

  private void receiveMissedRow(long fromTick, long toTick, int... keyIds) {
    edge.receiver.acceptMissedRow(
        DeltaRow.of(edge.createDelta(0, fromTick, toTick, NO_DEPENDENCIES, keyIds)), edge.nowNanos);
  }

  private Delta createDelta(Lineage lineage, long fromTick, long toTick) {
    return new Delta(0, lineage, fromTick, toTick, KeySet.EMPTY, Dependencies.NONE, edge.nowNanos);
  }

  private Delta createDatabaseDelta(long fromTick, long toTick, long openInstant) {
    return createDelta(EdgeFixture.LINEAGE, fromTick, toTick)
        .withCommitTimes(new CommitTimes(openInstant, ClockOffset.ZERO, List.of()));
  }

  private Entry getEntry(String key) {
    return requireNonNull(edge.store.getNewest(key));
  }

  private long appendToLog(long currentThrough) {
    Value value = new Value(new Version(0, 70, 0), "", new byte[1]);
    StoredVersion stored = new StoredVersion(LOGGED_ID, value, currentThrough);
    return edge.store
        .getLogs()
        .appendVersion(LOGGED, stored, SlotLogs.LEADER_SOURCE, false, edge.nowNanos);
  }

  private long findLoggedThroughTick() {
    return requireNonNull(edge.store.findVersion(0, LOGGED, Long.MAX_VALUE)).currentThrough();
  }
}
