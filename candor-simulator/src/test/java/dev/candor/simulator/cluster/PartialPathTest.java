package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lasting faults of some links, which leave each reading edge a good path to the one origin. */
class PartialPathTest {
  private static final LinkFault.Effect CUT = new LinkFault.Cut();

  private Cluster cluster;
  private Host origin;
  private int keyCount;

  @Test
  void candidatesWithoutAnUplinkFetchAndPurgeThroughTheirRegion() {
    startCluster(0.5, 1, 8);
    for (int count = 0; count < 3; count++) {
      Host owner = findOwner();
      injectBothWays(CUT, (from, to) -> from.equals(owner) && to.getRegionIndex() == 0);
      readNewKeys(_ -> true, 7);
    }
    assertServed(_ -> true);
    assertPurged();
  }

  @Test
  void lastRegionOfAChainFetchesAndPurges() {
    startCluster(0.2, 2, 2, 2, 2);
    injectBothWays(CUT, (from, to) -> from.getRegionIndex() > to.getRegionIndex() + 1);
    assertServed(_ -> true);
    assertPurged();
  }

  @Test
  void regionsWithOppositeOneWayCutsServeEachOther() {
    startCluster(0.2, 1, 3, 3);
    cutOppositeDirections();
    assertServed(_ -> true);
  }

  @Test
  void logLeavesADeadRelayWhileDirectReportsOvertakeTheDetour() {
    startCluster(0.7, 1, 1, 1);
    injectFault(CUT, (from, to) -> from.equals(origin) && to.getRegionIndex() == 1);
    assertServed(_ -> true);
    cluster.getEdges().getFirst().killNode();
    assertServed(host -> host.getRegionIndex() != 0);
  }

  @Test
  void largeValuesCrossOppositeOneWayCutsWithoutTcp() {
    startCluster(0.2, 1, 3, 3);
    cutOppositeDirectionsAndTcp();
    assertServed(_ -> true);
  }

  @Test
  void fullRequestsCrossOppositeOneWayCutsWithoutTcp() {
    startCluster(0.2, 1, 3, 3);
    cutOppositeDirectionsAndTcp();
    readNewKeys(_ -> true, 8);
    List<String> keys = IntStream.range(0, 60).mapToObj("/absent/%040d"::formatted).toList();
    List<ReadResult> results = new ArrayList<>();
    cluster
        .getEdges()
        .forEach(edge -> edge.readKeys(new ReadRequest(keys, List.of()), results::add));
    cluster.getScheduler().runFor(2 * SECOND);
    assertThat(results).hasSize(7).hasOnlyElementsOfType(ReadResult.Served.class);
  }

  @Test
  void purgesCrossOppositeOneWayCutsWithoutTcp() {
    startCluster(0.2, 1, 3, 3);
    cutOppositeDirectionsAndTcp();
    readNewKeys(_ -> true, 8);
    assertPurged();
  }

  @Test
  void edgeWithASlowPathToTheOwnerFetchesForItself() {
    startCluster(0.5, 1, 2);
    injectFault(
        new LinkFault.Delay(1_200 * MILLISECOND, 0),
        (from, to) -> from.getRegionIndex() == 1 && to.getRegionIndex() == 1);
    assertServed(_ -> true);
  }

  /** The two round trips to the leader add up to over half a lease, but to less than the path's. */
  @Test
  void distantEdgeWithASlowPathToTheOwnerFetchesForItself() {
    startCluster(3, 1, 2);
    injectFault(
        new LinkFault.Delay(1_200 * MILLISECOND, 0),
        (from, to) -> from.getRegionIndex() == 1 && to.getRegionIndex() == 1);
    assertServed(_ -> true);
  }

  @Test
  void edgeWithOneSlowLinkAsksThroughACandidate() {
    startCluster(0.5, 1, 6);
    Host owner = findOwner();
    Host reader = listRemoteHosts(edge -> !edge.getHost().equals(owner)).getLast();
    injectBothWays(
        new LinkFault.Delay(1_200 * MILLISECOND, 0),
        (from, to) -> from.equals(owner) && to.equals(reader));
    assertServed(_ -> true);
  }

  /** The path's round trip is below the lease, but exceeds it together with the owner's fetch. */
  @ParameterizedTest
  @ValueSource(longs = {200, 250, 300, 350, 410, 445})
  void edgeWithARoundTripJustBelowTheLeaseReadsHotKeys(long delayMillis) {
    startCluster(2, 1, 4);
    Host owner = findOwner();
    Host reader = listRemoteHosts(edge -> !edge.getHost().equals(owner)).getLast();
    injectBothWays(
        new LinkFault.Delay(delayMillis * MILLISECOND, 0),
        (from, to) -> from.equals(owner) && to.equals(reader));
    readHotKeys(reader::equals, 8);
    assertThat(readHotKeys(reader::equals, 40)).isEmpty();
  }

  /** The link drains while the edge avoids it, and fills again whenever the edge returns. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 50_000})
  void edgeWithANarrowPathFromTheOwnerFetchesForItself(long bitsPerSecond) {
    startCluster(0.5, 1, 6);
    Host owner = findOwner();
    Host reader = listRemoteHosts(edge -> !edge.getHost().equals(owner)).getLast();
    injectFault(
        new LinkFault.Bandwidth(bitsPerSecond),
        (from, to) -> from.equals(owner) && to.equals(reader));
    readNewKeys(reader::equals, 8);
    assertThat(readNewKeys(reader::equals, 90)).isEmpty();
  }

  @Test
  void ownerThatIsAlsoLateTowardTheLeaderIsNotBypassed() {
    startCluster(0.5, 1, 4);
    List<Host> silentHosts = new ArrayList<>(listRemoteHosts(_ -> true));
    for (Host host : List.copyOf(silentHosts)) {
      host.setSendListener(
          (message, _) -> {
            if (message instanceof Report) {
              silentHosts.remove(host);
            }
          });
    }
    cluster.getScheduler().runFor(2 * SECOND);
    // Only candidates report, so this edge cannot take the slot.
    Host reader = silentHosts.getFirst();
    List<Message> requests = new ArrayList<>();
    reader.setSendListener(
        (message, _) -> {
          if (message instanceof LogMessage.Request) {
            requests.add(message);
          }
        });
    injectFault(
        new LinkFault.Delay(500 * MILLISECOND, 0),
        (from, _) -> from.getRegionIndex() == 1 && !from.equals(reader));
    injectFault(
        new LinkFault.Queueing(Set.of(Lane.FILL), SECOND),
        (from, to) -> from.equals(reader) || to.equals(reader));

    readNewKeys(reader::equals, 20);
    assertThat(requests).isEmpty();
  }

  @Test
  void firstLargeReadLongAfterTcpToTheOwnerFailedIsServed() {
    startCluster(0.5, 1, 6);
    Host owner = findOwner();
    injectBothWays(
        new LinkFault.TcpBlackHole(), (from, to) -> from.equals(owner) && !to.equals(origin));
    cluster.getScheduler().runFor(20 * SECOND);
    assertThat(readNewKeys(_ -> true, 1)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listOwnerPathFaults")
  void firstReadsLongAfterOnePathToTheOwnerFailedAreServed(LinkFault.Effect effect, int edgeCount) {
    startCluster(2, 1, edgeCount);
    Host owner = findOwner();
    Host reader = listRemoteHosts(edge -> !edge.getHost().equals(owner)).getLast();
    injectBothWays(effect, (from, to) -> from.equals(owner) && to.equals(reader));
    cluster.getScheduler().runFor(20 * SECOND);
    assertThat(readNewKeys(reader::equals, 12)).isEmpty();
  }

  static Stream<Arguments> listOwnerPathFaults() {
    return Stream.of(
            new LinkFault.TcpBlackHole(),
            new LinkFault.Delay(445 * MILLISECOND, 0),
            new LinkFault.Delay(1_200 * MILLISECOND, 0))
        .flatMap(
            effect -> Stream.of(2, 3, 8, 66).map(edgeCount -> Arguments.of(effect, edgeCount)));
  }

  @ParameterizedTest
  @MethodSource("listFollowerFaults")
  void firstReadsLongAfterAFollowerFailedAreServed(LinkFault.Effect effect, boolean isTowardOwner) {
    Host follower = startClusterWithFaultyFollower(effect, isTowardOwner);
    cluster.getScheduler().runFor(20 * SECOND);
    assertThat(readNewKeys(host -> isTowardOwner || !host.equals(follower), 10)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listFollowerFaults")
  void faultyFollowerIsBypassed(LinkFault.Effect effect, boolean isTowardOwner) {
    Host follower = startClusterWithFaultyFollower(effect, isTowardOwner);
    assertServed(host -> isTowardOwner || !host.equals(follower));
  }

  /** Returns a follower that shares the queries of the owner, after a period of many reads. */
  private Host startClusterWithFaultyFollower(LinkFault.Effect effect, boolean isTowardOwner) {
    startCluster(0.5, 1, 66);
    Host owner = findOwner();
    readHotKeys();
    Host follower = findFollower(owner);
    injectBothWays(
        effect,
        (from, to) ->
            from.equals(follower) && to.getRegionIndex() == 1 && to.equals(owner) == isTowardOwner);
    return follower;
  }

  static Stream<Arguments> listFollowerFaults() {
    return Stream.of(CUT, new LinkFault.TcpBlackHole(), new LinkFault.Delay(1_200 * MILLISECOND, 0))
        .flatMap(effect -> Stream.of(Arguments.of(effect, true), Arguments.of(effect, false)));
  }

  @Test
  void ownerThatOnlyDatagramsReachIsBypassed() {
    startCluster(0.5, 1, 6);
    Host owner = findOwner();
    injectBothWays(
        new LinkFault.TcpBlackHole(), (from, to) -> from.equals(owner) && !to.equals(origin));
    assertServed(_ -> true);
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 1_000, 1_200, 2_500})
  void parentWithStaleStampsIsBypassed(long delayMillis) {
    startCluster(0.5, 1, 12);
    Host gateway = listGateways().getFirst();
    injectFault(
        new LinkFault.Delay(delayMillis * MILLISECOND, 0),
        (from, to) -> to.equals(gateway) && !from.equals(origin));
    assertServed(host -> !host.equals(gateway));
  }

  @Test
  void reserveReplacesGatewaysWithSlowUplinks() {
    startCluster(0.5, 1, 12);
    List<Host> gateways = listGateways();
    injectFault(
        new LinkFault.Delay(SECOND, 0),
        (from, to) -> gateways.contains(from) && to.getRegionIndex() == 0);
    assertServed(_ -> true);
  }

  @Test
  void regionWithASlowUplinkTakesADetour() {
    startCluster(0.5, 1, 3);
    injectFault(
        new LinkFault.Delay(SECOND, 0),
        (from, to) -> from.getRegionIndex() == 1 && to.equals(origin));
    assertServed(_ -> true);
  }

  @ParameterizedTest
  @ValueSource(doubles = {3.3, 5})
  void distantReserveWaitsForItsGap(double distanceScale) {
    startCluster(distanceScale, 1, 8);
    List<Host> gateways = listGateways();
    injectBothWays(CUT, (from, to) -> gateways.contains(from) && to.getRegionIndex() == 0);
    cluster
        .getNetwork()
        .injectFault(
            new LinkFault((from, to) -> from.getRegionIndex() != to.getRegionIndex(), CUT),
            5 * SECOND);
    cluster.getScheduler().runFor(5 * SECOND);
    assertServed(_ -> true);
  }

  @Test
  void originAdmitsMoreIsolatedEdgesThanItsLimitOfReserves() {
    startCluster(0.5, 1, 48);
    List<Host> isolated =
        cluster.getEdges().subList(10, 22).stream().map(SimulatedEdge::getHost).toList();
    injectBothWays(CUT, (from, to) -> isolated.contains(from) && !to.equals(origin));
    assertServed(isolated::contains);
  }

  /** Of 12 edges in a region of this size, some are outside the pool of candidates. */
  @Test
  void edgesThatAreSlowTowardTheirWholeRegionFetchForThemselves() {
    startCluster(0.5, 1, 48);
    Host owner = findOwner();
    List<Host> isolated = listRemoteHosts(edge -> !edge.getHost().equals(owner)).subList(10, 22);
    injectBothWays(
        new LinkFault.Delay(1_200 * MILLISECOND, 0),
        (from, to) -> isolated.contains(from) && !to.equals(origin));
    assertServed(isolated::contains);
  }

  @Test
  void ownerThatIsSlowTowardItsRegionIsReplaced() {
    startCluster(0.5, 1, 3);
    Host owner = findOwner();
    injectFault(
        new LinkFault.Delay(600 * MILLISECOND, 0),
        (from, to) -> to.equals(owner) && !from.equals(origin));
    readNewKeys(_ -> true, 4);
    for (int round = 0; round < 10; round++) {
      assertThat(findOwner()).isNotEqualTo(owner);
      assertThat(readNewKeys(host -> !host.equals(owner), 1)).isEmpty();
    }
  }

  private void startCluster(double distanceScale, Integer... edgeCounts) {
    cluster =
        new Cluster(
            new ClusterSpec(
                List.of(edgeCounts),
                new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
                new Geography(distanceScale, 1_000_000_000, 0),
                EdgeSettings.DEFAULT,
                1_000,
                CpuCosts.NONE),
            new SplittableRandom(1));
    cluster.startOrigins();
    cluster.startEdges();
    origin = cluster.getShards().getFirst().getHosts().getFirst();
    cluster.getScheduler().runFor(10 * SECOND);
    assertThat(readNewKeys(_ -> true, 1)).isEmpty();
  }

  private Host findOwner() {
    return listRemoteHosts(edge -> !edge.getNode().listOwnedShards().isEmpty()).getLast();
  }

  /** Causes 26,000 queries a second, which need a follower for a minute afterwards. */
  private void readHotKeys() {
    List<String> keys = List.of("/hot/1", "/hot/2", "/hot/3", "/hot/4");
    var write =
        new WriteRequest(
            keys.stream().map(key -> new Change(key, "", new byte[1])).toList(), List.of());
    for (int tick = 0; tick < 300; tick++) {
      cluster.getShards().getFirst().writeKeys(write, _ -> {});
      cluster.getEdges().forEach(edge -> edge.readKeys(new ReadRequest(keys, List.of()), _ -> {}));
      cluster.getScheduler().runFor(10 * MILLISECOND);
    }
    cluster.getScheduler().runFor(SECOND);
  }

  /** Returns an edge that answers the queries of others. */
  private Host findFollower(Host owner) {
    List<Host> followers = new ArrayList<>();
    for (Host host : listRemoteHosts(edge -> !edge.getHost().equals(owner))) {
      host.setSendListener(
          (message, _) -> {
            if (message instanceof RegionMessage.Answer) {
              followers.add(host);
            }
          });
    }
    assertThat(readNewKeys(_ -> true, 1)).isEmpty();
    return followers.getLast();
  }

  private List<Host> listGateways() {
    return listRemoteHosts(
        edge -> edge.getNode().getDisseminator().getStatus().stripes().getFirst().depth() == 0);
  }

  private List<Host> listRemoteHosts(Predicate<SimulatedEdge> condition) {
    return cluster.getEdges().stream()
        .filter(condition)
        .map(SimulatedEdge::getHost)
        .filter(host -> host.getRegionIndex() == 1)
        .toList();
  }

  private void cutOppositeDirections() {
    injectFault(CUT, (from, to) -> from.getRegionIndex() == 2 && to.getRegionIndex() == 0);
    injectFault(CUT, (from, to) -> from.getRegionIndex() == 0 && to.getRegionIndex() == 1);
  }

  private void cutOppositeDirectionsAndTcp() {
    cutOppositeDirections();
    injectBothWays(
        new LinkFault.TcpBlackHole(),
        (from, to) -> from.getRegionIndex() == 0 && to.getRegionIndex() != 0);
  }

  private void injectBothWays(LinkFault.Effect effect, BiPredicate<Host, Host> selector) {
    injectFault(effect, selector.or((from, to) -> selector.test(to, from)));
  }

  private void injectFault(LinkFault.Effect effect, BiPredicate<Host, Host> selector) {
    cluster.getNetwork().injectFault(new LinkFault(selector, effect), 1_000 * SECOND);
  }

  /** Allows refusals for the first 10 s of the fault. */
  private void assertServed(Predicate<Host> isReader) {
    readNewKeys(isReader, 8);
    assertThat(readNewKeys(isReader, 12)).isEmpty();
  }

  /** Only the first purge waits for a failed direct attempt. */
  private void assertPurged() {
    for (long timeoutMillis : List.of(1_500L, 500L)) {
      List<Version> versions = new ArrayList<>();
      for (SimulatedEdge edge : cluster.getEdges()) {
        edge.getHost()
            .executeTask(
                nowNanos ->
                    edge.getPages().purge(PurgeKeys.forPath("/page"), versions::add, nowNanos));
      }
      cluster.getScheduler().runFor(timeoutMillis * MILLISECOND);
      assertThat(versions).hasSameSizeAs(cluster.getEdges()).doesNotContainNull();
    }
  }

  /** Reads new values of several datagrams, waits 2 s, and returns the distinct refusals. */
  private List<String> readNewKeys(Predicate<Host> isReader, int seconds) {
    List<String> refusals = new ArrayList<>();
    for (int round = 0; round < 5 * seconds; round++) {
      String key = "/keys/" + keyCount++;
      writeKey(key, 2_048);
      cluster.getScheduler().runFor(200 * MILLISECOND);
      readKey(key, isReader, refusals);
    }
    cluster.getScheduler().runFor(2 * SECOND);
    return refusals.stream().distinct().toList();
  }

  /** Like {@link #readNewKeys}, for five keys that are each rewritten every 150 ms. */
  private List<String> readHotKeys(Predicate<Host> isReader, int seconds) {
    List<String> refusals = new ArrayList<>();
    int readRoundCount = seconds * 1_000 / 30;
    for (int round = 0; round < readRoundCount + 70; round++) {
      writeKey("/hot/" + round % 5, 8);
      cluster.getScheduler().runFor(30 * MILLISECOND);
      if (round % 7 == 0 && round < readRoundCount) {
        readKey("/hot/" + round / 7 % 5, isReader, refusals);
      }
    }
    return refusals.stream().distinct().toList();
  }

  private void writeKey(String key, int byteCount) {
    var write = new WriteRequest(List.of(new Change(key, "", new byte[byteCount])), List.of());
    cluster.getShards().getFirst().writeKeys(write, _ -> {});
  }

  private void readKey(String key, Predicate<Host> isReader, List<String> refusals) {
    for (SimulatedEdge edge : cluster.getEdges()) {
      if (isReader.test(edge.getHost())) {
        edge.readKeys(
            new ReadRequest(List.of(key), List.of()),
            result -> {
              if (result instanceof ReadResult.Refused refused) {
                refusals.add(edge.getHost().getName() + ": " + refused.cause());
              }
            });
      }
    }
  }
}
