package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.PRICE;

import dev.candor.core.concurrency.Race;
import dev.candor.core.concurrency.SwitchPoints;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.KeySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Explores the interleavings of an HTTP thread's hits with the mesh thread. */
@ExtendWith(SwitchPoints.class)
class HitPathConcurrencyTest {

  private static final KeySet PRICE_IDS = KeySet.of(7);
  private static final KeySet BALANCE_IDS = KeySet.of(1);

  @Test
  void renewedLeaseNeverVouchesForTheEntryThatItsDeltaInvalidates() {
    checkRace(
        edge -> edge.advanceMillis(1_000),
        edge -> {
          decidePriceChange(edge);
          return () -> edge.receiver.finishRows(edge.nowNanos);
        },
        edge -> edge.findHitTick(PRICE) == 50);
  }

  @Test
  void evictedEntryIsNotServedAfterADeltaThatMissedIt() {
    checkRace(
        edge -> edge.advanceMillis(1_000),
        edge -> {
          decidePriceChange(edge);
          return () -> {
            edge.cache.evictKey(PRICE);
            edge.store.releaseEvicted();
            edge.receiver.finishRows(edge.nowNanos);
          };
        },
        edge -> edge.findHitTick(PRICE) == 50);
  }

  @Test
  void appliedEffectIsNeverFollowedByItsStaleCause() {
    checkRace(
        HitPathConcurrencyTest::cacheUnappliedBalance,
        edge -> {
          decidePriceChange(edge);
          return () -> {
            edge.receiver.finishRows(edge.nowNanos);
            edge.state.getAppliedTick(1);
          };
        },
        HitPathConcurrencyTest::isNewBalanceBesideOldPrice);
  }

  @Test
  void raisedFloorReleasesTheEffectAndFencesItsCauseTogether() {
    checkRace(
        HitPathConcurrencyTest::cacheUnappliedBalance,
        edge ->
            () -> {
              edge.state.raiseFloor(110);
              edge.state.getAppliedTick(1);
            },
        HitPathConcurrencyTest::isNewBalanceBesideOldPrice);
  }

  @Test
  void leaseOfARejoinedStreamNeverVouchesForAnUnconfirmedEntry() {
    checkRace(
        edge -> edge.advanceMillis(20_000),
        edge -> {
          edge.receiver.acceptRow(
              DeltaRow.of(edge.createDelta(0, 20_000, 20_010, new long[0])), edge.nowNanos);
          return () -> edge.receiver.finishRows(edge.nowNanos);
        },
        edge -> edge.findHitTick(PRICE) == 50);
  }

  @Test
  void missedTicksNeverConfirmTheEntryThatTheyInvalidate() {
    checkRace(
        edge -> {
          edge.advanceMillis(20_000);
          edge.receiveDelta(0, 20_000, 20_010);
        },
        edge -> {
          DeltaRow row = DeltaRow.of(edge.createDelta(0, 100, 20_010, new long[0], PRICE_IDS));
          return () -> edge.receiver.acceptMissedRow(row, edge.nowNanos);
        },
        edge -> edge.findHitTick(PRICE) == 50);
  }

  /** Takes the decision outside the race, since it touches nothing that a reader loads. */
  private static void decidePriceChange(EdgeFixture edge) {
    edge.receiver.acceptRow(
        DeltaRow.of(edge.createDelta(0, 100, 110, new long[0], PRICE_IDS)), edge.nowNanos);
  }

  private static void cacheUnappliedBalance(EdgeFixture edge) {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, BALANCE_IDS));
    edge.receiveFill(BALANCE, 1, 110, 110);
  }

  private static boolean isNewBalanceBesideOldPrice(EdgeFixture edge) {
    return edge.findHitTick(BALANCE) == 110 && edge.findHitTick(PRICE) == 50;
  }

  private static void checkRace(
      Consumer<EdgeFixture> setup,
      Function<EdgeFixture, Runnable> meshTask,
      Predicate<EdgeFixture> violation) {
    Race.checkInterleavings(
        () -> {
          EdgeFixture edge = new EdgeFixture(2);
          edge.receiveFill(PRICE, 7, 50, 100);
          setup.accept(edge);
          AtomicBoolean isViolated = new AtomicBoolean();
          return new Race(
              meshTask.apply(edge), () -> isViolated.set(violation.test(edge)), isViolated::get);
        });
  }
}
