package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An origin whose gateways report the ages of their leases. */
class BatchThrottleTest {
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "r", new Address("origin", 0), 1);
  private static final int REQUEST_COUNT = 30;

  private final ManualStorage storage = new ManualStorage(new MemoryStore());
  private final OriginNode node =
      new OriginNode(
          ORIGIN,
          new OriginSettings(0, 0, 10, 1_000_000, 0),
          OriginNodeTest.TOPOLOGY,
          new QueuedNetwork().connect(ORIGIN),
          (_, _, _, _, _) -> {},
          new SplittableRandom(1));
  private long nowNanos;

  @BeforeEach
  void startOrigin() {
    node.startLeading(storage, StampAuthority.SINGLE_COPY);
    runFor(200, 100, 100, 400, 400);
  }

  @Test
  void laggingMajoritySlowsBatchesUntilItRecovers() {
    List<WriteResult> results = submitRequests(500, null);

    runFor(1_000, 400, 400, 700, 400);
    assertThat(results).hasSizeBetween(8, 13);

    runFor(2_000, 100, 100, 400, 400);
    assertAllWritten(results);
  }

  @Test
  void lastingLagLowersTheLimitToItsMinimum() {
    runFor(2_000, 900, 900, 900, 900);
    List<WriteResult> results = submitRequests(500, null);
    runFor(3_000, 900, 900, 900, 900);
    assertThat(results).hasSizeBetween(3, 6).hasOnlyElementsOfType(WriteResult.Written.class);
  }

  @Test
  void lagAtTheTargetStartsNoLimitButKeepsOne() {
    assertUnlimited(() -> runFor(200, 220, 220, 520, 520));

    runFor(2_000, 900, 900, 900, 900);
    runFor(4_000, 220, 220, 520, 520);
    List<WriteResult> results = submitRequests(500, null);
    runFor(1_000, 220, 220, 520, 520);
    assertThat(results).hasSizeBetween(1, 3);
  }

  @Test
  void slowHealOfOneRegionDefersBatchesWhichThenResumeGradually() {
    runSlowHealFor(200);
    List<WriteResult> results = submitRequests(500, null);
    runSlowHealFor(200);
    runFor(4_000, 100, 100, 400, 400);
    assertThat(results).hasSizeBetween(5, 9).hasOnlyElementsOfType(WriteResult.Written.class);

    runFor(1_000, 100, 100, 400, 400);
    assertThat(results)
        .hasSize(REQUEST_COUNT)
        .endsWith(new WriteResult.Refused(WriteResult.Cause.OVERLOADED));

    runFor(18_000, 100, 100, 400, 400);
    assertUnlimited(() -> runFor(200, 100, 100, 400, 400));
  }

  @Test
  void secondHealInAMinuteDefersBatchesToo() {
    runSlowHealFor(5_000);
    runFor(30_000, 100, 100, 400, 400);
    runSlowHealFor(200);
    List<WriteResult> results = submitRequests(500, null);
    runSlowHealFor(1_000);
    assertThat(results).hasSizeBetween(1, 3);
  }

  @Test
  void endlessHealDefersBatchesOnlyForAPartOfEachMinute() {
    runSlowHealFor(44_000);
    assertUnlimited(() -> runSlowHealFor(200));

    runSlowHealFor(17_000);
    List<WriteResult> results = submitRequests(500, null);
    runSlowHealFor(1_000);
    assertThat(results).hasSizeBetween(1, 3);
  }

  @Test
  void laggingHalfAndDistantGatewaysSlowNothing() {
    List<WriteResult> results = submitRequests(500, null);
    runFor(150, 4_000, 4_000, 400, 400);
    assertAllWritten(results);
  }

  @Test
  void singleWritesOvertakeThrottledBatches() {
    List<WriteResult> batchResults = submitRequests(500, null);
    runFor(200, 900, 900, 900, 900);
    List<WriteResult> singleResults = submitRequests(1, null);
    runFor(20, 900, 900, 900, 900);

    assertAllWritten(singleResults);
    assertThat(batchResults).hasSizeLessThan(10);
  }

  @Test
  void batchesBelowTheRateAndSourcedWritesAreNotDelayed() {
    List<WriteResult> smallResults = submitRequests(2, null);
    runFor(20, 900, 900, 900, 900);
    assertAllWritten(smallResults);

    List<WriteResult> sourcedResults = submitRequests(500, new byte[] {1});
    runFor(150, 900, 900, 900, 900);
    assertAllWritten(sourcedResults);
  }

  @Test
  void silentGatewaysAreForgotten() {
    runFor(200, 900, 900, 900, 900);
    runFor(2_100);
    List<WriteResult> results = submitRequests(500, null);
    runFor(150);
    assertAllWritten(results);
  }

  @Test
  void permanentlyLongerPathsBecomeTheNorm() {
    runFor(600_000, 800, 800, 800, 800);
    List<WriteResult> results = submitRequests(500, null);
    runFor(150, 800, 800, 800, 800);
    assertAllWritten(results);
  }

  private void assertUnlimited(Runnable run) {
    List<WriteResult> results = submitRequests(500, null);
    run.run();
    assertAllWritten(results);
  }

  private void runSlowHealFor(int durationMillis) {
    Peer gateway = new Peer("edge", Role.EDGE, "healing", new Address("edge", 9), 1);
    for (int millis = 0; millis < durationMillis; millis += 200) {
      node.onMessage(gateway, new BroadcastMessage.SlowHeal(), nowNanos);
      runFor(200, 100, 100, 400, 400);
    }
  }

  private static void assertAllWritten(List<WriteResult> results) {
    assertThat(results).hasSize(REQUEST_COUNT).hasOnlyElementsOfType(WriteResult.Written.class);
  }

  private List<WriteResult> submitRequests(int keyCount, byte[] sourcePosition) {
    List<Change> changes =
        IntStream.range(0, keyCount)
            .mapToObj(index -> new Change("/" + index, "", new byte[150]))
            .toList();
    List<WriteResult> results = new ArrayList<>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      node.write(
          new WriteRequest(changes, List.of(), Precondition.NONE, sourcePosition),
          results::add,
          nowNanos);
    }
    return results;
  }

  /** Runs the origin while one gateway reports each of {@code agesMillis}. */
  private void runFor(int durationMillis, int... agesMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      for (int index = 0; millis % 200 == 0 && index < agesMillis.length; index++) {
        Peer gateway = new Peer("edge", Role.EDGE, "r", new Address("edge", index), 1);
        node.onMessage(gateway, new BroadcastMessage.LeaseAge(agesMillis[index]), nowNanos);
      }
      nowNanos += 1_000_000;
      storage.completeCommits();
      node.poll(nowNanos);
    }
  }
}
