package dev.candor.checker;

import static dev.candor.checker.Fault.Kind.CUT;
import static dev.candor.checker.Fault.Kind.DEGRADE;
import static dev.candor.checker.Fault.Kind.KILL;
import static dev.candor.checker.Fault.Kind.PARTITION;
import static dev.candor.checker.Promise.CONVERGENCE;
import static dev.candor.checker.Promise.NO_BLIND_SERVING;
import static dev.candor.checker.Promise.NO_COORDINATOR;
import static dev.candor.checker.Promise.ONE_REFETCH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the checks that use the fault schedule. */
class FaultChecksTest {
  private static final String A = "/a 0:1:0 a";
  private static final String B = "/b 1:1:0 b";

  private final HistoryBuilder history =
      new HistoryBuilder()
          .add(Node.createOrigin("origin-0", "east", 0))
          .add(Node.createOrigin("origin-1", "west", 1))
          .add(Node.createEdge("west-0", "west"))
          .add(Node.createEdge("west-1", "west"))
          .add(Node.createEdge("north-0", "north"))
          .addWrite(1, A)
          .addWrite(1, B);

  @Test
  void rejectsAnswerOneSecondIntoPartition() {
    history
        .addFault(1_000, 5_000, PARTITION, "west")
        .addRead(1_999, "west-0", A)
        .addRead(3_000, "west-0", B)
        .addRefusal(3_000, "west-0", "/a")
        .addRead(5_000, "west-0", A)
        .assertValid()
        .addRead(2_001, "west-1", A)
        .assertViolates(NO_BLIND_SERVING);
  }

  @Test
  void allowsDetourUntilItsRelayDies() {
    history
        .addFault(1_000, 9_000, CUT, "origin-0", "west")
        .addFault(5_000, 9_000, KILL, "north-0")
        .addRead(4_000, "west-0", A)
        .assertValid()
        .addRead(7_000, "west-0", A)
        .assertViolates(NO_BLIND_SERVING);
  }

  @Test
  void allowsPathThroughAggregatorUntilItDies() {
    history
        .add(Node.createOrigin("aggregator", "east", 2, /* aggregates= */ true))
        .addFault(1_000, 9_000, CUT, "origin-0", "west")
        .addFault(1_000, 9_000, KILL, "north-0")
        .addFault(5_000, 9_000, KILL, "aggregator")
        .addRead(4_000, "west-0", A)
        .assertValid()
        .addRead(7_000, "west-0", A)
        .assertViolates(NO_BLIND_SERVING);
  }

  @Test
  void rejectsRefusalTenSecondsAfterHeal() {
    history
        .addFault(1_000, 5_000, PARTITION, "west")
        .addRefusal(14_999, "west-0", "/a")
        .assertValid()
        .addRefusal(15_001, "west-0", "/a")
        .assertViolates(CONVERGENCE);
  }

  @Test
  void rejectsRefusalWithoutAFaultTenSecondsAfterTheFirstRead() {
    history
        .addRead(2_000, "north-0", A)
        .addRefusal(11_999, "west-0", "/a")
        .assertValid()
        .addRefusal(12_001, "west-0", "/a")
        .assertViolates(CONVERGENCE)
        .addFault(20_000, 25_000, PARTITION, "west")
        .assertViolates(CONVERGENCE);
  }

  @Test
  void overloadPermitsRefusalsButNoRepeatedFill() {
    history
        .addFault(1_000, 60_000, Fault.Kind.OVERLOAD, "west")
        .addRead(2_000, "west-0", A)
        .addRefusal(30_000, "west-0", "/a")
        .addRead(30_000, "west-1", A)
        .addFill(20_000, "west", "value", "first")
        .assertValid()
        .addFill(30_000, "west", "value", "first")
        .assertViolates(Promise.ONE_REFETCH);
  }

  @Test
  void rejectsRefusalOfLiveShardWhileAnotherIsDead() {
    history
        .addFault(1_000, 60_000, KILL, "origin-0")
        .addRefusal(20_000, "north-0", "/a")
        .assertValid()
        .addRefusal(20_000, "north-0", "/b")
        .assertViolates(NO_COORDINATOR);
  }

  @Test
  void requiresServiceOnlyFromMajorityOfReplicas() {
    history
        .add(Node.createOrigin("replica-1", "east", 0))
        .add(Node.createOrigin("replica-2", "east", 0))
        .addFault(1_000, 60_000, PARTITION, "origin-0")
        .addRefusal(20_000, "west-0", "/a")
        .assertViolates(NO_COORDINATOR)
        .addFault(1_000, 60_000, KILL, "replica-1")
        .assertValid();
  }

  @Test
  void allowsAnswersAndRefusalsFromDegradedShard() {
    history
        .addFault(1_000, 60_000, DEGRADE, "origin-0")
        .addRefusal(20_000, "west-0", "/a")
        .addRead(20_000, "west-0", A)
        .assertValid();
  }

  @Test
  void countsConnectedReadsFromScheduleAlone() {
    CheckReport report =
        history
            .addFault(1_000, 5_000, PARTITION, "west")
            .addRefusal(2_000, "west-0", "/a")
            .addRefusal(2_000, "north-0", "/a")
            .addRead(2_000, "west-0", B)
            .check();
    assertThat(report.connectedReadCount()).isEqualTo(2);
    assertThat(report.connectedServedCount()).isEqualTo(1);
  }

  @Test
  void rejectsSecondBodyInOneRegion() {
    history
        .addFill(10, "west", "pushed", "")
        .addFill(20, "north", "value", "first_read")
        .assertValid()
        .addFill(30, "west", "value", "invalidated")
        .assertViolates(ONE_REFETCH);
  }

  @Test
  void rejectsRepeatedRequestWithoutCause() {
    history
        .addFill(10, "west", "absent", "first_read")
        .addFill(20, "west", "absent", "first_read")
        .assertViolates(ONE_REFETCH);
  }

  @Test
  void countsEvictionsAndRevalidations() {
    history
        .addFill(10, "west", "value", "first_read")
        .addFill(20, "west", "not_modified", "revalidation")
        .addFill(30, "west", "value", "evicted")
        .addFill(40, "west", "not_modified", "invalidated")
        .assertValid();
    assertThat(history.check().excusedRefetchCounts())
        .isEqualTo(Map.of("stated eviction", 1L, "merged delta", 1L, "stated lapsed lease", 1L));
  }

  @Test
  void acceptsOwnerChangeOnlyWithFaultInThatRegion() {
    history
        .addFill(10, "west", "value", "first_read")
        .addFill(3_000, "west", "value", "owner_changed")
        .addFault(1_000, 2_000, KILL, "north-0")
        .assertViolates(ONE_REFETCH)
        .addFault(1_000, 2_000, KILL, "west-0")
        .assertValid();
  }

  @ParameterizedTest
  @CsvSource({
    "EVICTION, value, value, evicted",
    "LAPSED_LEASE, value, not_modified, invalidated",
    "SHARED_ABSENT_ID, absent, absent, invalidated"
  })
  void rejectsStatedCauseThatSetupRulesOut(
      Exclusion.Cause cause, String firstResult, String secondResult, String reason) {
    history
        .addFill(2_000, "west", firstResult, "first_read")
        .addFill(3_000, "west", secondResult, reason)
        .assertValid()
        .add(new Exclusion(cause))
        .assertViolates(ONE_REFETCH);
  }

  @Test
  void allowsOneRevalidationForEachRecentWrite() {
    history
        .add(new Exclusion(Exclusion.Cause.LAPSED_LEASE))
        .addFill(10, "west", "value", "first_read")
        .addFill(20, "west", "not_modified", "invalidated")
        .assertValid()
        .addFill(30, "west", "not_modified", "invalidated")
        .assertViolates(ONE_REFETCH);
  }

  @ParameterizedTest
  @CsvSource({"KILL, origin-0", "PARTITION, west"})
  void rejectsSecondBodyAfterFaultThatLeftRegionIntact(Fault.Kind kind, String target) {
    history
        .addFault(5_000, 6_000, kind, target)
        .addFill(10, "west", "value", "first_read")
        .addFill(7_000, "west", "not_modified", "retry")
        .assertValid()
        .addFill(8_000, "west", "value", "retry")
        .assertViolates(ONE_REFETCH);
  }

  @Test
  void allowsSecondBodyIfFaultCanHaveLostTheFirst() {
    history
        .addFault(5_000, 6_000, KILL, "origin-0")
        .addFill(4_900, "west", "value", "first_read")
        .addFill(7_000, "west", "value", "retry")
        .assertValid();
  }

  @Test
  void rejectsSecondBodyAfterPauseUnderEightSeconds() {
    history
        .add(new Exclusion(Exclusion.Cause.SHORT_PAUSE))
        .addFill(10, "west", "value", "first_read")
        .addFill(20_000, "west", "value", "owner_changed")
        .addFault(1_000, 8_900, Fault.Kind.PAUSE, "west-0")
        .assertViolates(ONE_REFETCH)
        .addFault(10_000, 18_000, Fault.Kind.PAUSE, "west-0")
        .assertValid();
  }
}
