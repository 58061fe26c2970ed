package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.lease.Stamps;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.LinkFault;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gateways and relays that are too slow for the stream, but never silent for good. */
class SlowRelayTest {
  private static final int EDGE_COUNT = 40;
  private static final long LEASE_MILLIS = Stamps.LEASE_NANOS / MILLISECOND;

  /** The gateways and the admitted reserves. */
  private static final int MAX_ORIGIN_SUBSCRIBERS = 6;

  private final OverlayFleet fleet = startFleet();

  private static OverlayFleet startFleet() {
    BroadcastSettings settings = BroadcastSettings.DEFAULT.with("stripes", "1");
    Geography geography = new Geography(1, 250_000_000, 0);
    OverlayFleet fleet =
        new OverlayFleet(
            new OverlaySpec(1, EDGE_COUNT, 2, 200_000, 2_000, 20, geography, settings, 10), 1);

    return fleet;
  }

  @Test
  void regionServesWhileAllTopRelaysPauseRepeatedly() {
    List<OverlayEdge> slowEdges = fleet.listTopEdges(0, 1);
    slowEdges.forEach(edge -> fleet.pauseRepeatedly(edge, 1_500 * MILLISECOND, 15 * SECOND));

    assertHealthyEdgesServeAfter(6 * SECOND);

    // They catch up, and take their duties back without a lapse anywhere.
    fleet.scheduler.runFor(5 * SECOND);
    assertThat(OverlayReport.measure(fleet, 60 * SECOND).recoveryMillis()).isZero();
    assertThat(fleet.listTopEdges(0, 1)).isEqualTo(slowEdges);
  }

  @Test
  void noOtherLeaseLapsesWhileTheTopTwoLevelsAreSlow() {
    fleet.listTopEdges(0, 1).forEach(edge -> fleet.slowDown(edge, 2_000, 10 * SECOND));
    OverlayReport report = OverlayReport.measure(fleet, 10 * SECOND);
    assertThat(report.failoverCount()).isPositive();
    assertThat(report.maxLeaseAgeMillis()).isLessThan(LEASE_MILLIS);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noOtherLeaseLapsesWhenTheRelaysAndThenTheirSuccessorsPause(long seed) {
    OverlayFleet fleet = new OverlayFleet(this.fleet.spec, seed);
    for (OverlayEdge edge : fleet.listTopEdges(0, 1)) {
      fleet.pauseRepeatedly(edge, 20 * SECOND, 20 * SECOND);
    }
    assertThat(OverlayReport.measure(fleet, SECOND).maxLeaseAgeMillis()).isLessThan(LEASE_MILLIS);
    List<OverlayEdge> successors =
        fleet.edges.stream()
            .filter(
                edge ->
                    fleet.isMeasured(edge.host)
                        && edge.disseminator.getStatus().subscriberCount() > 0)
            .toList();
    assertThat(successors).isNotEmpty();
    successors.forEach(edge -> fleet.pauseRepeatedly(edge, 20 * SECOND, 20 * SECOND));
    assertThat(OverlayReport.measure(fleet, 12 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
  }

  @Test
  void noLeaseLapsesWhenAnyFourOfSevenEdgesAreKilled() {
    for (int mask = 0; mask < 1 << 7; mask++) {
      if (Integer.bitCount(mask) == 4) {
        OverlayFleet region =
            new OverlayFleet(
                new OverlaySpec(
                    1, 7, 2, 1_000, 200, 20, fleet.spec.geography(), BroadcastSettings.DEFAULT, 10),
                mask);
        BitSet.valueOf(new long[] {mask}).stream()
            .mapToObj(region.edges::get)
            .toList()
            .forEach(region::killEdge);
        assertThat(OverlayReport.measure(region, 10 * SECOND).maxLeaseAgeMillis())
            .as("mask %d", mask)
            .isLessThan(LEASE_MILLIS);
      }
    }
  }

  @Test
  void edgeThatKeepsStallingStillLeavesItsPausedParent() {
    List<OverlayEdge> parents = fleet.listTopEdges(0, 1);
    OverlayEdge leaf = fleet.listLevel(0, 2).getLast();
    parents.forEach(edge -> fleet.pauseRepeatedly(edge, 10 * SECOND, 10 * SECOND));
    for (int round = 0; round < 25; round++) {
      leaf.host.pauseFor(110 * MILLISECOND);
      fleet.scheduler.runFor(190 * MILLISECOND);
      assertThat(leaf.holdsEveryLease()).as("round %d", round).isTrue();
    }
  }

  @Test
  void regionServesWhileBothGatewaysHaveABacklog() {
    for (OverlayEdge gateway : fleet.listTopEdges(0, 0)) {
      fleet.exclude(gateway);
      fleet.network.injectFault(
          new LinkFault(
              (_, to) -> to.equals(gateway.host), new LinkFault.Delay(1_200 * MILLISECOND, 0)),
          15 * SECOND);
    }

    assertHealthyEdgesServeAfter(6 * SECOND);
  }

  @Test
  void starvedGatewaysKeepBoundedStateAndCatchUp() {
    fleet.listTopEdges(0, 0).forEach(gateway -> fleet.slowDown(gateway, 500, 20 * SECOND));

    // Each measurement runs for one more second.
    for (int round = 0; round < 10; round++) {
      assertThat(OverlayReport.measure(fleet, SECOND).maxRetainedBytes()).isLessThan(1 << 20);
    }
    assertThat(OverlayReport.measure(fleet, 12 * SECOND).recoveryMillis()).isLessThan(10_000);
  }

  @Test
  void overloadedRegionKeepsHalfOfItsEdgesEligible() {
    fleet.edges.forEach(edge -> fleet.pauseRepeatedly(edge, 800 * MILLISECOND, 15 * SECOND));

    OverlayReport report = OverlayReport.measure(fleet, 18 * SECOND);

    assertThat(report.maxOriginSubscribers()).isLessThanOrEqualTo(MAX_ORIGIN_SUBSCRIBERS);
    assertThat(report.recoveryMillis()).isLessThan(17_000);
    assertThat(fleet.edges)
        .filteredOn(edge -> edge.membership.isEligible())
        .hasSizeGreaterThanOrEqualTo(EDGE_COUNT / 2);
  }

  static LongStream listSeeds() {
    // In the last three, an edge's only live peers are as late as itself.
    return LongStream.concat(
        LongStream.rangeClosed(1, Long.getLong("overlay.seeds", 10)), LongStream.of(188, 214, 413));
  }

  private void assertHealthyEdgesServeAfter(long timeoutNanos) {
    assertThat(OverlayReport.measure(fleet, timeoutNanos - SECOND).maxOriginSubscribers())
        .isLessThanOrEqualTo(MAX_ORIGIN_SUBSCRIBERS);
    OverlayReport report = OverlayReport.measure(fleet, 6 * SECOND);
    assertThat(report.lapsedPercent()).isZero();
    assertThat(report.excessMaxMillis()).isLessThan(100);
  }
}
