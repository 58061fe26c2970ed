package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Role;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three sites of 8 shards feed six regions of two gateways, which are up to 259 ms away. Every run
 * also checks each stamp, and each delta's keys: see {@link OverlayEdge}.
 */
class AggregatorTest {
  private static final int SHARD_COUNT = 24;
  private static final int GATEWAY_COUNT = 12;
  private static final long LEASE_MILLIS = Stamps.LEASE_NANOS / MILLISECOND;

  private final OverlayFleet fleet = startFleet(SHARD_COUNT);
  private final Set<Host> aggregators = new HashSet<>();
  private long directCount;
  private long aggregatedCount;

  private static OverlayFleet startFleet(int shardCount) {
    Geography geography = new Geography(1, 1_000_000_000, 0);
    return new OverlayFleet(
        new OverlaySpec(
            6,
            2,
            shardCount,
            100_000,
            3_900 * shardCount,
            10,
            geography,
            BroadcastSettings.DEFAULT,
            10),
        1);
  }

  /** Counts the origins' datagrams of the stream for one second, and finds the aggregators. */
  private void countDatagrams() {
    directCount = 0;
    aggregatedCount = 0;
    for (SyntheticShard shard : fleet.shards) {
      shard.host.setSendListener(
          (message, _) -> {
            if (message instanceof BroadcastMessage.AggregatedPush) {
              aggregatedCount++;
              aggregators.add(shard.host);
            } else if (message instanceof BroadcastMessage.Push
                || message instanceof BroadcastMessage.Fragment) {
              directCount++;
            }
          });
    }
    fleet.scheduler.runFor(SECOND);
    fleet.shards.forEach(shard -> shard.host.setSendListener((_, _) -> {}));
  }

  private void injectFault(BiPredicate<Host, Host> selector, LinkFault.Effect effect, int seconds) {
    fleet.network.injectFault(new LinkFault(selector, effect), seconds * SECOND);
  }

  /** Returns the greatest lease age of the shards on hosts that {@code filter} accepts. */
  private long measureLeaseAgeMillis(Predicate<Host> filter, int seconds) {
    List<SyntheticShard> shards =
        fleet.shards.stream().filter(shard -> filter.test(shard.host)).toList();
    long maxNanos = 0;
    for (int step = 0; step < 100 * seconds; step++) {
      fleet.scheduler.runFor(10 * MILLISECOND);
      for (OverlayEdge edge : fleet.edges) {
        for (SyntheticShard shard : shards) {
          maxNanos = Math.max(maxNanos, edge.getLeaseAgeNanos(shard.shard));
        }
      }
    }
    return maxNanos / MILLISECOND;
  }

  private Host findLeaderWithoutAggregator() {
    countDatagrams();
    return fleet.shards.stream()
        .map(shard -> shard.host)
        .filter(host -> !aggregators.contains(host))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isEdge(Host host) {
    return host.getPeer().role() == Role.EDGE;
  }

  private static void assertAggregatedShardCount(OverlayFleet fleet, int expectedCount) {
    assertThat(fleet.edges)
        .extracting(edge -> edge.disseminator.getStatus().aggregatedShardCount())
        .containsOnly(expectedCount);
  }

  @Test
  void leadersSendTwoCopiesAndGatewaysGetAboutOneDatagramATickForEachGroup() {
    countDatagrams();
    assertAggregatedShardCount(fleet, SHARD_COUNT);
    assertThat(aggregators).hasSize(3 * 2);
    assertThat(directCount).isLessThanOrEqualTo(SHARD_COUNT * 2 * 100);
    // These shards tick at unrelated phases, so a bundle often times out.
    assertThat(aggregatedCount / GATEWAY_COUNT).isBetween(3 * 100L, 3 * 145L);
    assertAggregatedShardCount(startFleet(3), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfEveryAggregatorLapsesNoOtherLease(boolean isPause) {
    countDatagrams();
    Set<Host> lost = Set.copyOf(aggregators);
    for (Host host : lost) {
      if (isPause) {
        host.pauseFor(10 * SECOND);
      } else {
        host.killNode();
      }
    }
    assertThat(measureLeaseAgeMillis(host -> !lost.contains(host), 4)).isLessThan(LEASE_MILLIS);
    assertAggregatedShardCount(fleet, SHARD_COUNT - lost.size());
  }

  @Test
  void aggregatorsThatAnswerButLackTheirLeadersAreBypassedAtAReducedRate() {
    countDatagrams();
    injectFault((from, to) -> !isEdge(from) && !isEdge(to), new LinkFault.Cut(), 3);
    assertThat(measureLeaseAgeMillis(_ -> true, 2)).isLessThan(LEASE_MILLIS);
    countDatagrams();
    // At most 25 pushes a second and their repeats, in place of 100.
    assertThat(directCount / GATEWAY_COUNT / SHARD_COUNT).isBetween(20L, 55L);
    assertThat(measureLeaseAgeMillis(_ -> true, 2)).isLessThan(LEASE_MILLIS);
    assertAggregatedShardCount(fleet, SHARD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 1_500})
  void lateAggregatorsAreBypassedAndRenewNoLease(int delayMillis) {
    injectFault(
        (from, to) -> !isEdge(from) && !isEdge(to),
        new LinkFault.Delay(delayMillis * MILLISECOND, 0),
        5);
    assertThat(measureLeaseAgeMillis(_ -> true, 2)).isLessThan(LEASE_MILLIS);
    assertThat(OverlayReport.measure(fleet, SECOND).excessP99Millis()).isLessThan(65);
  }

  @Test
  void aggregatorThatAnswersButStaysLateIsReplaced() {
    countDatagrams();
    Host slow =
        fleet.shards.stream()
            .map(shard -> shard.host)
            .filter(aggregators::contains)
            .findFirst()
            .orElseThrow();
    injectFault(
        (from, to) -> !isEdge(from) && to.equals(slow),
        new LinkFault.Delay(300 * MILLISECOND, 0),
        20);
    assertThat(measureLeaseAgeMillis(_ -> true, 8)).isLessThan(LEASE_MILLIS);
    // The delay also spoils the other aggregators' samples of its clock, so its own shard is
    // direct.
    assertAggregatedShardCount(fleet, SHARD_COUNT - 1);
  }

  @Test
  void aggregatorTranslatesTheStampsOfLateRows() {
    Host leader = findLeaderWithoutAggregator();
    injectFault((from, _) -> from.equals(leader), new LinkFault.Delay(1_200 * MILLISECOND, 0), 3);
    fleet.scheduler.runFor(1_300 * MILLISECOND);
    assertThat(fleet.edges).noneMatch(OverlayEdge::holdsEveryLease);
    assertThat(measureLeaseAgeMillis(host -> !host.equals(leader), 1)).isLessThan(LEASE_MILLIS / 2);
  }

  @Test
  void stormGoesDirectlyFromTheLeaders() {
    countDatagrams();
    long steadyCount = aggregatedCount;
    fleet.shards.forEach(shard -> shard.startStorm(47_000, 1));
    countDatagrams();
    assertThat(aggregatedCount).isLessThan(steadyCount / 4);
    assertThat(measureLeaseAgeMillis(_ -> true, 2)).isLessThan(LEASE_MILLIS);
    assertAggregatedShardCount(fleet, SHARD_COUNT);
  }

  @Test
  void lossBetweenSitesBringsRedundancy() {
    injectFault(
        (from, to) -> from.getRegionIndex() != to.getRegionIndex(), new LinkFault.Loss(0.05), 10);
    assertThat(measureLeaseAgeMillis(_ -> true, 3)).isLessThan(LEASE_MILLIS);
    assertThat(OverlayReport.measure(fleet, 2 * SECOND).excessP99Millis()).isLessThan(45);
  }

  @Test
  void leaderThatIsCutFromARegionIsReachedByADetour() {
    Host leader = findLeaderWithoutAggregator();
    fleet.cutLinks((from, to) -> from.equals(leader) && to.getRegionIndex() == 3, 5 * SECOND);
    assertThat(measureLeaseAgeMillis(_ -> true, 4)).isLessThan(LEASE_MILLIS);
    assertThat(fleet.listEdges(3))
        .anyMatch(edge -> edge.disseminator.getStatus().detourCount() == 1);
  }
}
