package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.ORIGIN;
import static dev.candor.core.region.RegionFixture.OTHER_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.Copy;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who holds a slot's values, and who is asked for them. */
class FollowerTest {
  private final List<QueuedNetwork.Envelope> sent = new ArrayList<>();

  private final Set<QueuedNetwork.Envelope> recorded =
      Collections.newSetFromMap(new IdentityHashMap<>());

  @Test
  void missInALargeRegionTakesOneHopAndOnlyHoldersAllocatePages() {
    RegionFixture region = createRegion(128);
    assertEveryEdgeReads(region, 20);
    region.writeKeys(KEY);
    sent.clear();
    assertEveryEdgeReads(region, 20);

    assertThat(countQueries()).containsOnlyKeys(region.getOwner().peer().address());
    assertThat(region.fillLog).hasSize(2);
    region.runMillis(11_000);
    assertThat(region.edges).filteredOn(edge -> edge.cache().getPageBytes() > 0).hasSize(3);
  }

  @Test
  void hotKeyIsSharedByFollowersUntilItsReadsEnd() {
    RegionFixture region = createRegion(128);
    readHotKey(region, 4_000);
    sent.clear();
    readHotKey(region, 100);

    // 12,800 reads a second need one follower, and no query is passed on.
    assertThat(countQueries().values()).hasSize(2).allMatch(count -> count < 10 * 128 * 2 / 3);
    assertThat(countQueries().values().stream().mapToLong(count -> count).sum())
        .isLessThan(10 * 128);
    region.runMillis(18_000);
    sent.clear();
    readHotKey(region, 10);
    assertThat(countQueries()).containsOnlyKeys(region.getOwner().peer().address());
  }

  @Test
  void ownerKeepsTheFetchOfALoopOnlyInItsLog() {
    RegionFixture region = createRegion(3);
    region.assertReads(region.getOwner(), KEY, 1_000);
    RegionFixture.Edge owner = region.getOwner();
    long tick = region.getVersion(KEY).tick();
    List<Object> fetched = new ArrayList<>();
    owner
        .fills()
        .fetchVersion(
            new FetchRequest(OTHER_KEY, 0, tick, false, Long.MAX_VALUE),
            (_, stored, _) -> fetched.add(stored.value().version()),
            region.getNowNanos());
    region.runMillis(500);

    assertThat(fetched).containsExactly(region.getVersion(OTHER_KEY));
    assertThat(owner.cache().peek(OTHER_KEY)).isNull();
    assertThat(owner.fills().getStore().findVersion(0, OTHER_KEY, Long.MAX_VALUE)).isNotNull();
  }

  @Test
  void starvedFollowerGetsNoQueries() {
    RegionFixture region = createRegion(128);
    readHotKey(region, 4_000);
    Address owner = region.getOwner().peer().address();
    List<RegionFixture.Edge> followers =
        region.edges.stream()
            .filter(edge -> !edge.peer().address().equals(owner))
            .filter(edge -> countQueries().containsKey(edge.peer().address()))
            .toList();
    assertThat(followers).isNotEmpty();

    for (int period = 0; period < 30; period++) {
      sent.clear();
      followers.forEach(region::pauseEdge);
      readHotKey(region, 70);
      followers.forEach(region::resumeEdge);
      readHotKey(region, 30);
    }

    assertThat(countQueries()).containsOnlyKeys(owner);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash"})
  void readersOfAFaultyFollowerAskTheOwner(String fault) {
    RegionFixture region = createRegion(128);
    readHotKey(region, 4_000);
    Address owner = region.getOwner().peer().address();
    sent.clear();
    readHotKey(region, 10);
    RegionFixture.Edge follower =
        region.edges.stream()
            .filter(edge -> !edge.peer().address().equals(owner))
            .filter(edge -> countQueries().containsKey(edge.peer().address()))
            .findFirst()
            .orElseThrow();
    if (fault.equals("pause")) {
      region.pauseEdge(follower);
    } else {
      region.crashEdge(follower);
    }
    region.writeKeys(KEY);

    assertEveryEdgeReads(region, 500);
    assertThat(region.fillLog).noneMatch(line -> line.contains("OWNER_CHANGED"));
  }

  @Test
  void lateOwnerMakesNoEdgeOutsideThePoolContactTheLeader() {
    RegionFixture region = createRegion(128);
    assertEveryEdgeReads(region, 20);
    Address owner = region.getOwner().peer().address();
    region.isDelayed =
        envelope ->
            envelope.destination().equals(owner)
                && envelope.message() instanceof RegionMessage.Ping ping
                && ping.usesTcp();
    region.isLost =
        region.isLost.or(
            envelope ->
                envelope.destination().equals(owner)
                    && envelope.message() instanceof RegionMessage.Query);
    sent.clear();
    region.edges.forEach(edge -> region.startRead(edge, OTHER_KEY));
    region.runMillis(2_900);

    assertThat(
            sent.stream()
                .filter(envelope -> envelope.destination().equals(ORIGIN.address()))
                .map(QueuedNetwork.Envelope::sender)
                .distinct())
        .hasSizeBetween(1, Assignment.MAX_POOL_SIZE);
  }

  @Test
  void followerThatFallsBehindKeepsItsSession() {
    RegionFixture region = createRegion(2);
    RegionFixture.Edge owner = region.getOwner();
    RegionFixture.Edge standby = region.getCandidate(1);
    region.isDelayed = RegionFixture.matchType(Copy.class);
    for (int index = 0; index < 6_000; index++) {
      region.startRead(owner, "/" + index);
      region.runMillis(index % 200 == 199 ? 10 : 0);
    }
    region.runMillis(2_000);
    region.isDelayed = _ -> false;
    region.runMillis(500);

    assertThat(listSent(Copy.class).stream().map(Copy::session).distinct()).hasSize(1);
    assertThat(listSent(Copy.class)).flatMap(Copy::fills).hasSize(6_000);
    assertThat(standby.holdsKey("/5999")).isTrue();
  }

  @Test
  void followerLearnsOfAKeyThatWasEvictedBeforeItsCopy() {
    RegionFixture region = new RegionFixture(2, 500);
    RegionFixture.Edge owner = region.getOwner();
    RegionFixture.Edge standby = region.getCandidate(1);
    region.assertReads(owner, OTHER_KEY, 510);
    List.of(KEY, "/1", "/2", "/3").forEach(key -> region.startRead(owner, key));
    region.runMillis(300);
    region.pauseEdge(owner);
    region.fillLog.clear();

    region.assertReads(standby, KEY, 1_000);
    assertThat(region.fillLog).containsExactly("VALUE EVICTED");
  }

  @Test
  void edgeThatLosesItsDutyFreesItsPagesAndIsSentEverythingWhenItReturns() {
    RegionFixture region = createRegion(4);
    RegionFixture.Edge standby = region.getCandidate(1);
    Peer peer = standby.peer();
    region.assertReads(region.getOwner(), KEY, 200);
    assertThat(standby.cache().getPageBytes()).isPositive();
    region.members.remove(peer);
    region.runMillis(65_000);
    assertThat(standby.cache().getPageBytes()).isZero();

    region.members.add(peer);
    region.runMillis(2_000);
    assertThat(standby.holdsKey(KEY)).isTrue();
  }

  private RegionFixture createRegion(int edgeCount) {
    RegionFixture region = new RegionFixture(edgeCount);
    // The fixture offers a delayed message again in each step.
    region.isLost =
        envelope -> {
          if (recorded.add(envelope)) {
            sent.add(envelope);
          }
          return false;
        };
    return region;
  }

  private static void readHotKey(RegionFixture region, int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      region.edges.forEach(edge -> region.startRead(edge, KEY));
      region.writeKeys(KEY);
    }
  }

  private static void assertEveryEdgeReads(RegionFixture region, int millis) {
    List<List<Object>> reads =
        region.listRunningEdges().stream().map(edge -> region.startRead(edge, KEY)).toList();
    region.runMillis(millis);
    assertThat(reads).containsOnly(List.of(region.getVersion(KEY)));
  }

  private Map<Address, Long> countQueries() {
    return sent.stream()
        .filter(RegionFixture.matchType(RegionMessage.Query.class))
        .collect(Collectors.groupingBy(QueuedNetwork.Envelope::destination, Collectors.counting()));
  }

  private <T extends Message> List<T> listSent(Class<T> type) {
    return sent.stream()
        .map(QueuedNetwork.Envelope::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
