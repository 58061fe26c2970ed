package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.simulator.engine.Geography;
import org.junit.jupiter.api.Test;

/** A region that is cut off for 12 s, and so rejoins the live stream before it has its gap. */
class RejoinedRegionTest {
  /** Oregon: a region without origins, 64 to 143 ms from them. */
  private static final int REMOTE = 3;

  @Test
  void leasesReturnBeforeTheGapWhichArrivesOnce() {
    OverlayFleet fleet = healRegion(4, 200_000, 250_000_000);
    fleet.shards.forEach(shard -> shard.setLoadNanos(SECOND));

    OverlayReport report = OverlayReport.measure(fleet, 3 * SECOND);

    assertThat(report.recoveryMillis()).isLessThan(500);
    assertThat(report.catchUpMillis()).isBetween(1_000L, 2_000L);
    assertThat(fleet.listEdges(REMOTE)).map(OverlayEdge::getLongGapCount).containsOnly(4L);
    assertThat(fleet.shards).allMatch(shard -> shard.getLoadCount() == 1);
  }

  @Test
  void gapOnNarrowLinksYieldsToTheLiveStream() {
    // A relay needs 2.4 s to send the 2.5 MB to its six children.
    OverlayFleet fleet = healRegion(16, 1_250_000, 50_000_000);
    fleet.scheduler.runFor(300 * MILLISECOND);
    assertThat(fleet.listEdges(REMOTE)).allMatch(OverlayEdge::hasMissedTicks);

    for (int step = 0; step < 320; step++) {
      fleet.scheduler.runFor(10 * MILLISECOND);
      assertThat(fleet.listEdges(REMOTE))
          .allMatch(edge -> edge.getLeaseAgeNanos() < 600 * MILLISECOND);
    }

    assertThat(fleet.listEdges(REMOTE)).noneMatch(OverlayEdge::hasMissedTicks);
    // A gateway that turns from the other one to the origin may get one answer from each.
    assertThat(fleet.listEdges(REMOTE)).allMatch(edge -> edge.getLongGapCount() <= 17);
  }

  @Test
  void gapArrivesAlthoughBothGatewaysDieAfterTheRejoin() {
    OverlayFleet fleet = healRegion(4, 200_000, 250_000_000);
    fleet.shards.forEach(shard -> shard.setLoadNanos(SECOND));
    fleet.scheduler.runFor(600 * MILLISECOND);
    assertThat(fleet.listEdges(REMOTE)).allMatch(OverlayEdge::hasMissedTicks);
    fleet.listLevel(REMOTE, 0).forEach(fleet::killEdge);

    assertThat(OverlayReport.measure(fleet, 8 * SECOND).catchUpMillis()).isLessThan(7_000);
  }

  /** Returns at the heal. Half of the keys have changed. */
  private static OverlayFleet healRegion(int shardCount, int keysPerShard, long bitsPerSecond) {
    OverlayFleet fleet =
        new OverlayFleet(
            new OverlaySpec(
                4,
                12,
                shardCount,
                keysPerShard,
                4_000,
                10,
                new Geography(1, bitsPerSecond, 0),
                BroadcastSettings.DEFAULT,
                10),
            1);
    fleet.cutRegion(REMOTE, 12 * SECOND);
    fleet.scheduler.runFor(SECOND);
    fleet.shards.forEach(shard -> shard.addUnpublishedWrites(keysPerShard * 2 / 3));
    fleet.scheduler.runFor(11 * SECOND);
    return fleet;
  }
}
