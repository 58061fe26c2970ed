package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The packets between hosts that have many edges each. */
class PackedRegionTest {
  private static final int EDGES_PER_HOST = 16;

  private final PackedRegion region = new PackedRegion(3, EDGES_PER_HOST, 2, 1);

  private void startEdges() {
    region.cluster.startEdges();
    region.scheduler.runFor(5 * SECOND);
  }

  @Test
  void idleEdgeExchangesFewPacketsWithOtherHosts() {
    startEdges();
    PackedRegion.Period idle = region.runReads(4, 0);

    assertThat(idle.sumPacketRates("MEMBERSHIP")).isLessThan(6 * EDGES_PER_HOST);
    // Only the first few edges of a host have peers or upstreams on other hosts.
    assertThat(idle.sumPacketRates("REPAIR")).isLessThan(200);
    assertThat(idle.sumPacketRates("CLOCK")).isLessThan(100);
    assertThat(idle.sumPacketRates("BROADCAST")).isLessThan(500);
  }

  @Test
  void firstMissOfAShardTakesOneQueryAndOneAnswer() {
    startEdges();

    PackedRegion.Period period = region.runReads(1, 1);

    assertThat(period.servedCount()).isEqualTo(period.readCount());
    assertThat(period.sumPacketRates("LOOP Answer")).isPositive();
    assertThat(period.packetRates()).doesNotContainKeys("FILL Notice", "LOOP Refusal");
  }

  @Test
  void pausedOwnerIsDialedOnlyByThePool() {
    PackedRegion large = new PackedRegion(3, 40, 1, 1);
    large.cluster.startEdges();
    large.scheduler.runFor(6 * SECOND);
    Host owner =
        large.cluster.getEdges().stream()
            .filter(edge -> !edge.getNode().listOwnedShards().isEmpty())
            .findFirst()
            .orElseThrow()
            .getHost();

    owner.pauseFor(SECOND);
    PackedRegion.Period period = large.runReads(1, 4);

    assertThat(period.servedCount()).isEqualTo(period.readCount());
    // Two hosts have 16 edges of the pool. Each dial has 20 packets at both ends, on 3 hosts.
    assertThat(period.sumPacketRates("handshake for FILL Ping"))
        .isLessThanOrEqualTo(16 * 20 * 2 / 3);
  }

  @Test
  void twiceTheLatenessCausesNoMorePackets() {
    long lateRate = measureDelay(region, 400 * MILLISECOND);
    long laterRate = measureDelay(new PackedRegion(3, EDGES_PER_HOST, 2, 1), 800 * MILLISECOND);

    assertThat(laterRate).isLessThanOrEqualTo(lateRate);
    assertThat(lateRate).isLessThan(4_000);
  }

  @Test
  void edgesOfASaturatedHostDropTheirSecondStreamSoonAfterEachPauseOfTheirParent() {
    PackedRegion saturated = new PackedRegion(2, 66, 2, 1);
    saturated.cluster.startEdges();
    saturated.scheduler.runFor(5 * SECOND);
    SimulatedEdge parent =
        saturated.cluster.getEdges().stream()
            .filter(edge -> getStripe(edge).depth() == 1)
            .findFirst()
            .orElseThrow();
    List<SimulatedEdge> children =
        saturated.cluster.getEdges().stream()
            .filter(edge -> getStripe(edge).upstreams().contains(parent.getHost().getAddress()))
            .toList();

    SplittableRandom random = new SplittableRandom(1);
    for (SimulatedEdge child : children) {
      // It runs for 1 ms between pauses.
      long endNanos = 0;
      while (endNanos < 20 * SECOND) {
        long pauseNanos = random.nextLong(80 * MILLISECOND, 160 * MILLISECOND);
        saturated.scheduler.scheduleAfter(endNanos, () -> child.getHost().pauseFor(pauseNanos));
        endNanos += pauseNanos + MILLISECOND;
      }
    }
    saturated.scheduler.runFor(5 * SECOND);

    for (int round = 0; round < 4; round++) {
      parent.getHost().pauseFor(SECOND);
      saturated.scheduler.runFor(SECOND);
      assertThat(children).isNotEmpty().allMatch(child -> getStripe(child).upstreams().size() == 2);
      saturated.scheduler.runFor(1_500 * MILLISECOND);
      assertThat(children)
          .as("round %d", round)
          .allMatch(child -> getStripe(child).upstreams().size() == 1);
    }
  }

  /** With this many edges on a host, the gateways merge the rows of a storm. */
  @Test
  void fullHostKeepsItsLeasesAndDropsEveryOldValueInAStorm() {
    PackedRegion full = new PackedRegion(1, 150, 1, /* tickMillis= */ 10, 1);
    full.cluster.startEdges();
    full.scheduler.runFor(5 * SECOND);
    writeStorm(full, (byte) 1);
    assertThat(readStormValues(full)).hasSize(150).containsOnly((byte) 1);

    writeStorm(full, (byte) 2);

    assertThat(readStormValues(full)).hasSize(150).containsOnly((byte) 2);
  }

  /** Writes 9,000 keys in 30 ticks, and waits for three push intervals. */
  private static void writeStorm(PackedRegion region, byte value) {
    for (int start = 0; start < 9_000; start += 300) {
      List<Change> changes =
          IntStream.range(start, start + 300)
              .mapToObj(index -> new Change("/storm/" + index, "", new byte[] {value}))
              .toList();
      region
          .cluster
          .getShards()
          .getFirst()
          .writeKeys(new WriteRequest(changes, List.of()), _ -> {});
      region.scheduler.runFor(10 * MILLISECOND);
    }
    assertThat(
            region.scheduler.runUntil(
                () -> region.cluster.getEdges().stream().anyMatch(SimulatedEdge::hasLapsedLease),
                300 * MILLISECOND))
        .isFalse();
  }

  /** Reads one key of the storm at each edge. */
  private static List<Byte> readStormValues(PackedRegion region) {
    List<Byte> values = new ArrayList<>();
    List<SimulatedEdge> edges = region.cluster.getEdges();
    for (int index = 0; index < edges.size(); index++) {
      edges
          .get(index)
          .readKeys(
              new ReadRequest(List.of("/storm/" + 60 * index), List.of()),
              result -> {
                if (result instanceof ReadResult.Served served) {
                  values.add(Objects.requireNonNull(served.values().getFirst().body())[0]);
                }
              });
    }
    region.scheduler.runFor(500 * MILLISECOND);
    return values;
  }

  private static BroadcastStatus.Stripe getStripe(SimulatedEdge edge) {
    return edge.getNode().getDisseminator().getStatus().stripes().getFirst();
  }

  @Test
  void congestedRegionRecoversUnderItsUsualLoad() {
    startEdges();
    region.packets.setRateLimit(2_500);

    PackedRegion.Period overload = region.runReads(3, 50);
    region.runReads(6, 1);
    PackedRegion.Period recovered = region.runReads(2, 1);

    assertThat(overload.servedCount()).isLessThan(overload.readCount() / 2);
    assertThat(recovered.servedCount()).isEqualTo(recovered.readCount());
  }

  private static long measureDelay(PackedRegion region, long delayNanos) {
    region.cluster.startEdges();
    region.scheduler.runFor(3 * SECOND);
    region
        .cluster
        .getNetwork()
        .injectFault(
            new LinkFault(
                (from, to) -> !from.getAddress().host().equals(to.getAddress().host()),
                new LinkFault.Delay(delayNanos, 0)),
            6 * SECOND);
    return region.runReads(6, 1).sumPacketRates("");
  }

  /** The three edges that are nearest to the stream have a bad path to everything outside. */
  @ParameterizedTest
  @MethodSource("listPathFaults")
  void edgesBehindTheHeadsOfTheirHostFindAnotherPath(LinkFault.Effect effect, int seed) {
    assertOtherEdgesKeepTheirLeases(new PackedRegion(3, 10, 2, seed), seed % 3, 3, effect);
  }

  @Test
  @ExpectedToFail(
      value = "Only the root and the reserves of a packed host look for a path to other hosts",
      withExceptions = AssertionError.class)
  void edgesBehindTheRootAndAllReservesOfTheirHostFindAnotherPath() {
    assertOtherEdgesKeepTheirLeases(new PackedRegion(2, 48, 2, 1), 1, 40, new LinkFault.Cut());
  }

  private static void assertOtherEdgesKeepTheirLeases(
      PackedRegion small, int hostIndex, int headCount, LinkFault.Effect effect) {
    small.cluster.startEdges();
    small.scheduler.runFor(10 * SECOND);
    List<SimulatedEdge> edges = small.hosts.get(hostIndex);
    List<Host> heads =
        edges.stream()
            .sorted(
                Comparator.comparingInt(
                    edge ->
                        edge.getNode().getDisseminator().getStatus().stripes().getFirst().depth()))
            .limit(headCount)
            .map(SimulatedEdge::getHost)
            .toList();
    BiPredicate<Host, Host> isLeaving =
        (from, to) ->
            heads.contains(from) && !to.getAddress().host().equals(from.getAddress().host());
    small
        .cluster
        .getNetwork()
        .injectFault(
            new LinkFault(isLeaving.or((from, to) -> isLeaving.test(to, from)), effect),
            100 * SECOND);
    small.scheduler.runFor(8 * SECOND);

    assertThat(
            small.scheduler.runUntil(
                () ->
                    edges.stream()
                        .anyMatch(edge -> !heads.contains(edge.getHost()) && edge.hasLapsedLease()),
                5 * SECOND))
        .isFalse();
  }

  @Test
  void hostThatIsFarFromTheOthersServesAgain() {
    PackedRegion small = new PackedRegion(3, 10, 2, 2);
    small.cluster.startEdges();
    small.scheduler.runFor(10 * SECOND);
    String address = small.hosts.getLast().getFirst().getHost().getAddress().host();
    small
        .cluster
        .getNetwork()
        .injectFault(
            new LinkFault(
                (from, to) ->
                    from.getRegionIndex() == to.getRegionIndex()
                        && from.getAddress().host().equals(address)
                            != to.getAddress().host().equals(address),
                new LinkFault.Delay(1_200 * MILLISECOND, 0)),
            100 * SECOND);

    small.runReads(10, 4);
    PackedRegion.Period converged = small.runReads(4, 2);

    assertThat(converged.servedCount()).isEqualTo(converged.readCount());
  }

  static Stream<Arguments> listPathFaults() {
    return Stream.of(new LinkFault.Cut(), new LinkFault.Delay(1_200 * MILLISECOND, 0))
        .flatMap(
            effect ->
                IntStream.rangeClosed(1, Integer.getInteger("packed.seeds", 3))
                    .mapToObj(seed -> Arguments.of(effect, seed)));
  }

  @Test
  void joiningEdgeGetsItsStateOnItsHost() {
    PackedRegion region = new PackedRegion(3, 32, 2, 1);
    List<SimulatedEdge> joiners = region.hosts.getLast().subList(1, 9);
    region.cluster.getEdges().stream()
        .filter(edge -> !joiners.contains(edge))
        .forEach(SimulatedEdge::startNode);
    region.scheduler.runFor(5 * SECOND);
    region.packets.takePacketCounts();

    joiners.forEach(SimulatedEdge::startNode);

    assertThat(region.scheduler.runUntil(region.cluster::hasCompleteViews, SECOND)).isTrue();
    assertThat(region.packets.takePacketCounts()).doesNotContainKey("MEMBERSHIP State");
  }

  @Test
  void everyEdgeOfAFailedHostIsRemoved() {
    startEdges();
    for (SimulatedEdge edge : region.hosts.getLast()) {
      edge.killNode();
      edge.getHost().cutPower();
    }

    assertThat(region.scheduler.runUntil(region.cluster::hasCompleteViews, 10 * SECOND)).isTrue();
  }
}
