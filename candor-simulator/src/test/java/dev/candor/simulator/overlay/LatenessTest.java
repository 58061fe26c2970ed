package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.node.Role;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lateness must not create work, and the edges that are left must still reach the origins. */
class LatenessTest {
  private static final int EDGE_COUNT = 120;

  /** What a fault has added: handshakes at either end, and messages per edge and second. */
  private record Work(int edgeHandshakes, int originHandshakes, long messageRate) {}

  private static OverlayFleet startFleet(long seed) {
    return new OverlayFleet(
        new OverlaySpec(
            1,
            EDGE_COUNT,
            2,
            1_000,
            200,
            30,
            new Geography(1, 250_000_000, 0),
            BroadcastSettings.DEFAULT,
            10),
        seed);
  }

  private static int countHandshakes(OverlayFleet fleet, Role role) {
    return fleet.network.listHosts().stream()
        .filter(host -> host.getPeer().role() == role)
        .mapToInt(Host::getConnectionCount)
        .sum();
  }

  /** Runs for {@code durationNanos} after {@code fault}, and requires every lease 5 s later. */
  private static Work measureWork(long durationNanos, Consumer<OverlayFleet> fault) {
    OverlayFleet fleet = startFleet(1);
    fleet.scheduler.runFor(2 * SECOND);
    int edgeHandshakes = countHandshakes(fleet, Role.EDGE);
    int originHandshakes = countHandshakes(fleet, Role.ORIGIN);
    fault.accept(fleet);
    long messageRate = OverlayReport.measure(fleet, durationNanos).messagesPerEdgeSecond();
    assertThat(fleet.scheduler.runUntil(fleet::holdsEveryLease, 4 * SECOND)).isTrue();
    return new Work(
        countHandshakes(fleet, Role.EDGE) - edgeHandshakes,
        countHandshakes(fleet, Role.ORIGIN) - originHandshakes,
        messageRate);
  }

  private static Work measureDelay(long delayNanos) {
    return measureWork(
        6 * SECOND,
        fleet ->
            fleet.network.injectFault(
                new LinkFault((_, _) -> true, new LinkFault.Delay(delayNanos, 0)), 6 * SECOND));
  }

  private static Work measurePause(long pauseNanos) {
    return measureWork(
        pauseNanos, fleet -> fleet.edges.forEach(edge -> edge.host.pauseFor(pauseNanos)));
  }

  @Test
  void twiceTheDelayCausesNoMoreMessagesAndBoundedHandshakes() {
    Work late = measureDelay(300 * MILLISECOND);
    Work later = measureDelay(600 * MILLISECOND);

    assertThat(later.messageRate).isLessThanOrEqualTo(late.messageRate);
    assertThat(List.of(late, later))
        .allSatisfy(
            work -> {
              assertThat(work.edgeHandshakes).isLessThan(15 * EDGE_COUNT);
              // An edge cannot tell the start of a delay from the loss of its peers, and probes
              // each shard.
              assertThat(work.originHandshakes).isLessThanOrEqualTo(2 * EDGE_COUNT);
            });
  }

  @Test
  void twiceThePauseCausesNoMoreHandshakes() {
    Work late = measurePause(10 * SECOND);
    Work later = measurePause(20 * SECOND);

    assertThat(later.originHandshakes).isLessThanOrEqualTo(late.originHandshakes);
    assertThat(later.edgeHandshakes).isLessThanOrEqualTo(late.edgeHandshakes);
    assertThat(later.originHandshakes + later.edgeHandshakes).isLessThan(EDGE_COUNT / 10);
  }

  @Test
  void deadShardReleasesNoCrowd() {
    Work work =
        measureWork(10 * SECOND, fleet -> fleet.shards.getFirst().host.pauseFor(10 * SECOND));

    assertThat(work.originHandshakes).isLessThan(EDGE_COUNT / 4);
    assertThat(work.edgeHandshakes).isLessThan(EDGE_COUNT);
  }

  @Test
  void edgesThatHearNobodyDoNotAllSubscribeToTheOrigins() {
    OverlayFleet fleet = startFleet(1);
    fleet.cutLinks((_, _) -> true, 2 * SECOND);
    fleet.scheduler.runFor(1_900 * MILLISECOND);

    // There are two gateways and four first reserves.
    assertThat(fleet.edges)
        .filteredOn(
            edge ->
                edge.disseminator.getStatus().stripes().stream()
                    .anyMatch(stripe -> stripe.isGateway()))
        .hasSizeLessThanOrEqualTo(6);
    assertThat(fleet.scheduler.runUntil(fleet::holdsEveryLease, 5 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void lastSurvivorsReachTheOriginsInTenSeconds(int survivorCount) {
    OverlayFleet fleet = startFleet(survivorCount);
    List.copyOf(fleet.edges.subList(0, EDGE_COUNT - survivorCount)).forEach(fleet::killEdge);

    assertThat(OverlayReport.measure(fleet, 12 * SECOND).recoveryMillis()).isLessThan(10_000);
  }
}
