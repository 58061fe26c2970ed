package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every run also checks each stamp, and each delta's keys: see {@link OverlayEdge}. */
class DisseminationTest {
  /** Oregon: a region without origins, 64 to 143 ms from them. */
  private static final int REMOTE = 3;

  private static final long LEASE_MILLIS = Stamps.LEASE_NANOS / MILLISECOND;

  private static OverlayFleet startFleet(
      int regionCount, int edgesPerRegion, double lossRate, BroadcastSettings settings) {
    Geography geography = new Geography(1, 250_000_000, lossRate);
    OverlayFleet fleet =
        new OverlayFleet(
            new OverlaySpec(
                regionCount, edgesPerRegion, 4, 200_000, 16_000, 10, geography, settings, 10),
            1);
    assertThat(fleet.holdsEveryLease()).isTrue();
    return fleet;
  }

  private static OverlayFleet startFleet(int regionCount, int edgesPerRegion) {
    return startFleet(regionCount, edgesPerRegion, 0, BroadcastSettings.DEFAULT);
  }

  /** Cuts the remote region off for 4 s, and returns at the heal. */
  private static void runPartition(OverlayFleet fleet, int missedWritesPerShard) {
    fleet.cutRegion(REMOTE, 4 * SECOND);
    fleet.scheduler.runFor(SECOND);
    fleet.shards.forEach(shard -> shard.addUnpublishedWrites(missedWritesPerShard));
    fleet.scheduler.runFor(3 * SECOND);
  }

  private static boolean isOrigin(Host host) {
    return host.getPeer().role() == Role.ORIGIN;
  }

  @Test
  void steadyTreeDeliversEachDeltaOnceBelowTheGateways() {
    OverlayFleet fleet = startFleet(1, 40);
    List<OverlayEdge> others =
        fleet.edges.stream()
            .filter(
                edge ->
                    edge.disseminator.getStatus().stripes().stream()
                        .noneMatch(BroadcastStatus.Stripe::isGateway))
            .toList();
    LongSupplier duplicateCount =
        () ->
            others.stream().mapToLong(edge -> edge.disseminator.getStatus().duplicateCount()).sum();
    long initialCount = duplicateCount.getAsLong();
    OverlayReport report = OverlayReport.measure(fleet, SECOND);
    assertThat(others).hasSize(40 - BroadcastSettings.DEFAULT.stripeCount() * 2);
    assertThat(duplicateCount.getAsLong()).isEqualTo(initialCount);
    assertThat(report.excessMaxMillis()).isLessThan(15);
    assertThat(report.failoverCount() + report.repairRequestCount()).isZero();
  }

  @Test
  void lossCostsARoundTripOnTcpButNotOnDatagrams() {
    // A second gateway hides a varying share of the stalls.
    BroadcastSettings tcp = BroadcastSettings.DEFAULT.with("wan-path", "tcp").with("gateways", "1");
    assertThat(OverlayReport.measure(startFleet(4, 3, 0.03, tcp), 2 * SECOND).excessP99Millis())
        .isGreaterThan(100);
    assertThat(
            OverlayReport.measure(startFleet(4, 3, 0.03, BroadcastSettings.DEFAULT), 2 * SECOND)
                .excessP99Millis())
        .isLessThan(25);
  }

  @Test
  void onlyTheChildrenOfAKilledGatewayGraft() {
    OverlayFleet fleet = startFleet(1, 60);
    OverlayEdge gateway = fleet.listLevel(0, 0).getFirst();
    int childCount = gateway.disseminator.getStatus().subscriberCount() - 1;
    fleet.scheduler.scheduleAfter(200 * MILLISECOND, () -> fleet.killEdge(gateway));
    OverlayReport report = OverlayReport.measure(fleet, SECOND);
    assertThat(report.excessMaxMillis()).isLessThan(100);
    assertThat(report.failoverCount()).isEqualTo(childCount);
  }

  @Test
  void pausedRelayIsBypassedAndThenRestored() {
    OverlayFleet fleet = startFleet(1, 40);
    Supplier<List<List<BroadcastStatus.Stripe>>> trees =
        () -> fleet.edges.stream().map(edge -> edge.disseminator.getStatus().stripes()).toList();
    List<List<BroadcastStatus.Stripe>> initialTrees = trees.get();
    Address parent =
        fleet
            .listLevel(0, 2)
            .getFirst()
            .disseminator
            .getStatus()
            .stripes()
            .getFirst()
            .upstreams()
            .getFirst();
    OverlayEdge relay =
        fleet.edges.stream()
            .filter(edge -> edge.host.getAddress().equals(parent))
            .findFirst()
            .orElseThrow();
    fleet.exclude(relay);
    relay.host.pauseFor(3 * SECOND);
    OverlayReport report = OverlayReport.measure(fleet, 5 * SECOND);
    assertThat(report.excessMaxMillis()).isBetween(30.0, 100.0);
    assertThat(report.recoveryMillis()).isLessThan(3_600);
    assertThat(trees.get()).isEqualTo(initialTrees);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void failoverDoesNotWaitForIdleRoutes(int depth) {
    OverlayFleet fleet = startFleet(1, 24);
    fleet.network.setMaxRouteSetupNanos(3 * SECOND);
    fleet.scheduler.runFor(45 * SECOND);
    fleet.killEdge(
        fleet.listLevel(0, depth).stream()
            .max(Comparator.comparingInt(edge -> edge.disseminator.getStatus().subscriberCount()))
            .orElseThrow());

    // This includes the new trees, once the membership has dropped the edge.
    OverlayReport report = OverlayReport.measure(fleet, 15 * SECOND);

    assertThat(fleet.edges).allMatch(edge -> edge.membership.getMembers().size() == 23);
    assertThat(report.excessMaxMillis()).isLessThan(100);
    assertThat(report.maxLeaseAgeMillis()).isLessThan(LEASE_MILLIS);
  }

  @Test
  void originsForgetARegionThatIsCutOff() {
    OverlayFleet fleet = startFleet(4, 2);
    fleet.cutRegion(REMOTE, 5 * SECOND);
    fleet.scheduler.runFor(3 * SECOND);

    assertThat(fleet.shards).allMatch(shard -> shard.getSubscriberCount() == 3 * 2);
  }

  @Test
  void losingBothGatewaysLapsesNoLease() {
    OverlayFleet fleet = startFleet(1, 20);
    fleet.listLevel(0, 0).forEach(fleet::killEdge);
    assertThat(OverlayReport.measure(fleet, 8 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
  }

  @Test
  void slowParentIsExposedByDigests() {
    OverlayFleet fleet = startFleet(1, 12);
    Host gateway = fleet.listLevel(0, 0).getFirst().host;
    // The delay rises in steps below the silence timeout.
    for (long step = 0; step < 50; step++) {
      LinkFault fault =
          new LinkFault(
              (from, _) -> from.equals(gateway), new LinkFault.Delay(25 * MILLISECOND, 0));
      fleet.scheduler.scheduleAfter(
          step * 50 * MILLISECOND, () -> fleet.network.injectFault(fault, 10 * SECOND));
    }
    fleet.exclude(fleet.listLevel(0, 0).getFirst());
    assertThat(OverlayReport.measure(fleet, 4 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
    assertThat(OverlayReport.measure(fleet, SECOND).excessMaxMillis()).isLessThan(15);
  }

  @Test
  void regionWithoutOriginLinksDetoursAndReturns() {
    OverlayFleet fleet = startFleet(4, 5);
    fleet.cutLinks((from, to) -> isOrigin(from) && to.getRegionIndex() == REMOTE, 4 * SECOND);
    assertThat(OverlayReport.measure(fleet, 2 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
    List<Address> localAddresses =
        fleet.listEdges(REMOTE).stream().map(edge -> edge.host.getAddress()).toList();
    for (OverlayEdge edge : fleet.listEdges(REMOTE)) {
      assertThat(edge.disseminator.getDetours(0))
          .isNotEmpty()
          .doesNotContainAnyElementsOf(localAddresses);
    }
    assertThat(fleet.listLevel(REMOTE, 0))
        .allMatch(edge -> edge.disseminator.getStatus().detourCount() > 0);
    assertThat(OverlayReport.measure(fleet, 3 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
    assertThat(fleet.edges).allMatch(edge -> edge.disseminator.getStatus().detourCount() == 0);
  }

  @Test
  void fillsPreferADetourThatReachesTheOriginItself() {
    OverlayFleet fleet = startFleet(5, 5);
    Host origin = fleet.shards.get(1).host;
    fleet.cutLinks((from, to) -> from.equals(origin) && to.getRegionIndex() != 1, 4 * SECOND);
    fleet.scheduler.runFor(2 * SECOND);

    List<Address> connected =
        fleet.listEdges(1).stream().map(edge -> edge.host.getAddress()).toList();
    assertThat(fleet.edges)
        .filteredOn(edge -> edge.host.getRegionIndex() != 1)
        .map(edge -> edge.disseminator.getDetours(1).getFirst())
        .isSubsetOf(connected);
  }

  @Test
  void regionThatNeverReachedAnOriginFindsADetourThroughSeeds() {
    OverlayFleet fleet = startFleet(3, 3);
    fleet.cutLinks((from, to) -> isOrigin(from) && to.getRegionIndex() == REMOTE, 20 * SECOND);
    fleet.startEdge(fleet.addEdgeHost(REMOTE));
    assertThat(fleet.scheduler.runUntil(fleet::holdsEveryLease, 4 * SECOND)).isTrue();
  }

  @Test
  void healedRegionFetchesItsGapOnce() {
    // Half of the keys changed: one bit per key, and the parity of one shard at each gateway.
    assertThat(measureHealBytes(BroadcastSettings.DEFAULT.with("stripes", "4")))
        .isBetween(100_000L, 125_000L);
  }

  @Test
  void eachFurtherShardOfAGatewayAddsOnlyItsParityToAHeal() {
    int furtherShardCount = 4 / BroadcastSettings.DEFAULT.stripeCount() - 1;
    // A gap of 21 fragments has 8 parity datagrams.
    assertThat(measureHealBytes(BroadcastSettings.DEFAULT))
        .isBetween(100_000L, 125_000L + furtherShardCount * 8L * 1_400);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 4", "2, 7"})
  void slowEdgesReceiveALongGapOnce(int stripeCount, long seed) {
    // An edge needs 3 s of CPU for the gap of 4 shards, each a bitmap of 156 KB.
    OverlayFleet fleet =
        new OverlayFleet(
            new OverlaySpec(
                4,
                8,
                4,
                1_250_000,
                8_000,
                10,
                new Geography(1, 250_000_000, 0),
                BroadcastSettings.DEFAULT.with("fanout", "2").with("stripes", "" + stripeCount),
                4_000),
            seed);
    runPartition(fleet, 860_000);

    OverlayReport report = OverlayReport.measure(fleet, 11 * SECOND);

    assertThat(report.recoveryMillis()).isLessThan(10_000);
    assertThat(fleet.listEdges(REMOTE)).map(OverlayEdge::getLongGapCount).containsOnly(4L);
  }

  @Test
  void edgesBelowTheGatewaysRequestALongGapOnlyWhenTheirParentsHaveIt() {
    OverlayFleet fleet = startFleet(4, 30);
    runPartition(fleet, 130_000);
    fleet.shards.forEach(shard -> shard.setLoadNanos(SECOND));

    assertThat(OverlayReport.measure(fleet, 3 * SECOND).recoveryMillis()).isBetween(1_000L, 2_000L);
    assertThat(fleet.listEdges(REMOTE))
        .map(edge -> edge.disseminator.getStatus())
        .filteredOn(
            status -> status.stripes().stream().noneMatch(BroadcastStatus.Stripe::isGateway))
        .map(BroadcastStatus::repairRequestCount)
        .allMatch(requestCount -> requestCount <= 3L * fleet.shards.size());
  }

  @Test
  void gapThatOutlastsTheReorderBufferNeedsOneFurtherRepair() {
    OverlayFleet fleet = startFleet(4, 7);
    runPartition(fleet, 130_000);
    fleet.shards.forEach(shard -> shard.setLoadNanos(18 * SECOND));
    // The second load covers only the duration of the first.
    fleet.scheduler.scheduleAfter(
        10 * SECOND, () -> fleet.shards.forEach(shard -> shard.setLoadNanos(100 * MILLISECOND)));

    OverlayReport report = OverlayReport.measure(fleet, 21 * SECOND);

    // The region rejoins once its gap exceeds 10 s.
    assertThat(report.recoveryMillis()).isBetween(6_000L, 6_500L);
    assertThat(report.catchUpMillis()).isBetween(18_000L, 19_500L);
    assertThat(report.maxRetainedBytes()).isLessThan(4 << 20);
    // Two gaps of at most 140 KB. After its timeout, a gateway also asks the other for the first.
    assertThat(report.maxRepairBytes()).isLessThan(3 * 140_000);
  }

  @Test
  void longGapOfOneShardOnNarrowLinksLapsesNoOtherLease() {
    OverlayFleet fleet = startFleet(4, 12);
    SyntheticShard shard = fleet.shards.getFirst();
    fleet.network.injectFault(
        new LinkFault((_, to) -> to.getRegionIndex() == REMOTE, new LinkFault.Bandwidth(2_000_000)),
        20 * SECOND);
    fleet.cutLinks((from, to) -> from.equals(shard.host) || to.equals(shard.host), 4 * SECOND);
    fleet.scheduler.runFor(SECOND);
    shard.addUnpublishedWrites(130_000);

    for (int step = 0; step < 600; step++) {
      fleet.scheduler.runFor(10 * MILLISECOND);
      assertThat(fleet.edges).allMatch(edge -> IntStream.range(1, 4).allMatch(edge::holdsLease));
    }
    assertThat(fleet.holdsEveryLease()).isTrue();
  }

  @Test
  void regionHealsAlthoughBothGatewaysDieAtTheHeal() {
    OverlayFleet fleet = startFleet(4, 30);
    runPartition(fleet, 130_000);
    fleet.listLevel(REMOTE, 0).forEach(fleet::killEdge);

    assertThat(OverlayReport.measure(fleet, 11 * SECOND).recoveryMillis()).isLessThan(10_000);
  }

  @Test
  void gatewayThatPausesJustAfterAHealIsBypassed() {
    OverlayFleet fleet = startFleet(4, 12);
    runPartition(fleet, 1_000);
    fleet.scheduler.runFor(700 * MILLISECOND);
    OverlayEdge gateway = fleet.listLevel(REMOTE, 0).getFirst();
    gateway.host.pauseFor(3 * SECOND);

    for (int step = 0; step < 250; step++) {
      fleet.scheduler.runFor(10 * MILLISECOND);
      assertThat(fleet.listEdges(REMOTE))
          .allMatch(edge -> edge.equals(gateway) || edge.getLeaseAgeNanos() < 350 * MILLISECOND);
    }
  }

  @Test
  void starvedGatewaysDoNotLoadOtherRegions() {
    OverlayFleet fleet = startFleet(4, 2);
    List<OverlayEdge> gateways = fleet.listEdges(REMOTE);
    for (int round = 0; round < 10; round++) {
      gateways.forEach(gateway -> gateway.host.pauseFor(700 * MILLISECOND));
      // A backlog delays what a starved node reads, and it polls before it has read everything.
      fleet.network.injectFault(
          new LinkFault(
              (_, to) -> to.getRegionIndex() == REMOTE, new LinkFault.Delay(650 * MILLISECOND, 0)),
          900 * MILLISECOND);
      fleet.scheduler.runFor(900 * MILLISECOND);

      assertThat(fleet.edges)
          .allMatch(edge -> edge.disseminator.getStatus().subscriberCount() <= 1);
    }
  }

  private static long measureHealBytes(BroadcastSettings settings) {
    OverlayFleet fleet = startFleet(4, 12, 0.01, settings);
    runPartition(fleet, 130_000);
    OverlayReport report = OverlayReport.measure(fleet, 2 * SECOND);
    assertThat(report.recoveryMillis()).isLessThan(1_000);
    assertThat(fleet.listEdges(REMOTE)).map(OverlayEdge::getLongGapCount).containsOnly(4L);
    assertThat(fleet.shards).allMatch(shard -> shard.getLoadCount() == 1);
    assertThat(report.excessMaxMillis()).isLessThan(25);
    return fleet.listEdges(REMOTE).stream()
        .mapToLong(OverlayEdge::getRepairPushBytes)
        .max()
        .orElseThrow();
  }

  @Test
  void gatewaysWithoutHistoryFetchTheGapForTheirChildren() {
    OverlayFleet fleet = startFleet(4, 10);
    fleet.cutRegion(REMOTE, 4 * SECOND);
    fleet.scheduler.runFor(SECOND);
    for (OverlayEdge gateway : fleet.listLevel(REMOTE, 0)) {
      fleet.killEdge(gateway);
      fleet.startEdge(gateway.host);
    }
    fleet.scheduler.runFor(3 * SECOND);
    assertThat(OverlayReport.measure(fleet, 3 * SECOND).recoveryMillis()).isLessThan(1_500);
    assertThat(fleet.shards.getFirst().getLoadCount()).isEqualTo(1);
  }

  @Test
  void slowEdgeGetsAStormAsMergedDeltas() {
    OverlayFleet fleet = startFleet(1, 20);
    OverlayEdge slowEdge =
        fleet.edges.stream()
            .filter(edge -> edge.disseminator.getStatus().subscriberCount() == 0)
            .findFirst()
            .orElseThrow();
    fleet.exclude(slowEdge);
    fleet.network.injectFault(
        new LinkFault((_, to) -> to.equals(slowEdge.host), new LinkFault.Bandwidth(2_000_000)),
        20 * SECOND);
    // Unmerged, these 2 s would occupy the slow link for 7 s.
    fleet.shards.getFirst().startStorm(3_000_000, 200);
    OverlayReport report = OverlayReport.measure(fleet, 5 * SECOND);
    assertThat(report.recoveryMillis()).isLessThan(4_000);
    assertThat(report.excessMaxMillis()).isLessThan(100);
  }

  @Test
  void restartedOriginStreamsItsNewEpoch() {
    OverlayFleet fleet = startFleet(2, 5);
    SyntheticShard shard = fleet.shards.getFirst();
    shard.host.killNode();
    fleet.scheduler.runFor(3 * SECOND);
    assertThat(fleet.edges).noneMatch(OverlayEdge::holdsEveryLease);
    shard.start(fleet.network, fleet.topology);
    assertThat(fleet.scheduler.runUntil(fleet::holdsEveryLease, 700 * MILLISECOND)).isTrue();
    assertThat(shard.peerPositions).isEmpty();
  }

  @Test
  void rolledBackOriginRenewsNoLeaseAndIsToldWhatItLacks() {
    OverlayFleet fleet = startFleet(2, 5);
    SyntheticShard shard = fleet.shards.getFirst();
    shard.eraseChain();
    shard.start(fleet.network, fleet.topology);
    fleet.scheduler.runFor(250 * MILLISECOND);
    assertThat(shard.peerPositions).isNotEmpty();
    fleet.scheduler.runFor(2 * SECOND);
    assertThat(fleet.edges).noneMatch(OverlayEdge::holdsEveryLease);
  }

  @Test
  void churnDuplicationAndReorderingLapseNoLease() {
    OverlayFleet fleet = startFleet(1, 30);
    fleet.network.injectFault(
        new LinkFault((_, _) -> true, new LinkFault.Duplication(0.05, 3 * SECOND)), 8 * SECOND);
    fleet.network.injectFault(
        new LinkFault((_, _) -> true, new LinkFault.Delay(0, 20 * MILLISECOND)), 8 * SECOND);
    fleet.scheduler.scheduleRepeatedly(() -> SECOND, () -> fleet.replaceRandomEdge(0));
    assertThat(OverlayReport.measure(fleet, 8 * SECOND).maxLeaseAgeMillis())
        .isLessThan(LEASE_MILLIS);
  }
}
