package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.MILLISECOND;
import static dev.candor.core.edge.EdgeFixture.PRICE;

import dev.candor.client.Version;
import dev.candor.core.concurrency.Race;
import dev.candor.core.concurrency.SwitchPoints;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.KeySet;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.read.ReadResult;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Explores the interleavings of a loop with the control thread. */
@ExtendWith(SwitchPoints.class)
class ReadLoopConcurrencyTest {
  private static final long[] NO_DEPENDENCIES = {};

  private static final KeySet PRICE_IDS = KeySet.of(7);
  private static final KeySet BALANCE_IDS = KeySet.of(1);

  @Test
  void renewedLeaseNeverVouchesForAnEarlierTick() {
    checkRace(
        fixture -> {
          fixture.edge.nowNanos += 1_000 * MILLISECOND;
          return new Race(
              createPriceChange(fixture),
              () -> fixture.startRead("/0/other"),
              () -> fixture.listQueriedTicks().contains(100L));
        });
  }

  @Test
  void holderNeverExtendsAVersionOverTheDeltaThatReplacesIt() {
    checkRace(
        fixture ->
            new Race(
                createPriceChange(fixture),
                () -> fixture.receiveMessage(new LoopMessage.Query(0, 0, PRICE, 110, false, 1)),
                () -> !fixture.sent.isEmpty()));
  }

  @Test
  void appliedCandorAfterIsNeverAnsweredAtATickBeforeItsCause() {
    checkRace(
        fixture -> {
          fixture.edge.receiveDelta(
              fixture.edge.createDelta(1, 100, 110, new long[] {110}, BALANCE_IDS));
          return new Race(
              createPriceChange(fixture),
              () -> fixture.startRead(List.of(new Version(1, 110, 0)), "/0/other"),
              () -> fixture.listQueriedTicks().contains(100L));
        });
  }

  @Test
  void snapshotOfHitsNeverHasAnEffectBesideItsStaleCause() {
    checkRace(
        fixture -> {
          EdgeFixture edge = fixture.edge;
          edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, BALANCE_IDS));
          edge.receiveFill(BALANCE, 1, 110, 110);
          Object[] outcome = new Object[1];
          return new Race(
              createPriceChange(fixture),
              () -> outcome[0] = fixture.startRead(PRICE, BALANCE),
              () -> outcome[0].equals(List.of(50L, 110L, ReadResult.Source.HIT)));
        });
  }

  @Test
  void snapshotNeverMixesTwoAppliedVectors() {
    checkRace(
        fixture -> {
          EdgeFixture edge = fixture.edge;
          edge.receiver.acceptRow(
              DeltaRow.of(edge.createDelta(1, 100, 110, new long[] {110}, BALANCE_IDS)),
              edge.nowNanos);
          return new Race(
              createPriceChange(fixture),
              () -> fixture.startRead("/0/other", BALANCE),
              () -> fixture.listQueriedTicks().equals(List.of(100L, 110L)));
        });
  }

  @Test
  void blockedReadNeverMissesItsPublication() {
    checkRace(
        fixture -> {
          EdgeFixture edge = fixture.edge;
          edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, BALANCE_IDS));
          List<Object> read = fixture.startRead(BALANCE);
          fixture.receiveAnswer(BALANCE, 1, 110, 110);
          edge.receiver.acceptDelta(
              edge.createDelta(0, 100, 110, NO_DEPENDENCIES, PRICE_IDS), edge.nowNanos);
          long[] deadlineNanos = new long[1];
          return new Race(
              edge.state::publishApplied,
              () -> deadlineNanos[0] = fixture.loop.poll(edge.nowNanos),
              () -> read.isEmpty() && fixture.wakeUpCount == 0 && deadlineNanos[0] > edge.nowNanos);
        });
  }

  private static Runnable createPriceChange(LoopFixture fixture) {
    EdgeFixture edge = fixture.edge;
    // The decision touches nothing that a loop loads, so it is taken outside the race.
    edge.receiver.acceptRow(
        DeltaRow.of(edge.createDelta(0, 100, 110, NO_DEPENDENCIES, PRICE_IDS)), edge.nowNanos);
    return () -> {
      edge.receiver.finishRows(edge.nowNanos);
      edge.state.publishApplied();
    };
  }

  private static void checkRace(Function<LoopFixture, Race> setup) {
    Race.checkInterleavings(
        () -> {
          EdgeFixture edge = new EdgeFixture(2);
          edge.receiveFill(PRICE, 7, 50, 100);
          return setup.apply(new LoopFixture(edge));
        });
  }
}
