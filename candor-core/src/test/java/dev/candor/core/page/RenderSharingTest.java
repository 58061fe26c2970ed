package dev.candor.core.page;

import static dev.candor.core.page.PageRegion.OWNER;
import static dev.candor.core.page.PageRegion.createRequest;
import static dev.candor.core.page.PageRegion.createResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.page.PageRegion.Read;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reads of a region share a render, and for how long they wait for it. */
class RenderSharingTest {
  private static final PageRequest REQUEST = createRequest();
  private static final RenderOutcome PAGE = createResponse(REQUEST, 200, 2_000);
  private static final RenderOutcome TIMEOUT =
      new RenderOutcome.Failed(PageFailure.UPSTREAM_TIMEOUT);

  private final PageRegion region = new PageRegion();

  @ParameterizedTest
  @ValueSource(ints = {OWNER, 1})
  void slowRenderAnswersTheReadsThatTimedOutOnIt(int edgeIndex) {
    List<Read> followers = startOverdueReads(edgeIndex);
    region.renders.getFirst().completeRender(PAGE);

    assertThat(followers).allMatch(read -> read.result instanceof PageResult.Served);
    assertThat(region.renders).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {OWNER, 1})
  void slowPersonalResponseStartsTheRenderOfEveryWaitingRead(int edgeIndex) {
    List<Read> followers = startOverdueReads(edgeIndex);
    region.renders.getFirst().completeRender(RenderOutcome.Unshared.WITHOUT_INPUTS);

    assertThat(region.renders).containsAll(followers);
  }

  @Test
  void missCountsAsOneReadSoThatAScanEvictsNoPopularPage() {
    region.startRead(OWNER, REQUEST).completeRender(PAGE);
    assertThat(region.accessCount).isEqualTo(1);

    assertThat(region.findHit(OWNER, REQUEST)).isNotNull();
    assertThat(region.accessCount).isEqualTo(2);
  }

  @Test
  void waitingReadsFailWithTheSecondRenderThatTimesOut() {
    List<Read> followers = startOverdueReads(OWNER);
    region.advanceMillis(1_000);
    region.renders.get(0).completeRender(TIMEOUT);
    region.renders.get(1).completeRender(TIMEOUT);

    assertThat(followers)
        .filteredOn(read -> !region.renders.contains(read))
        .isNotEmpty()
        .allMatch(read -> read.result instanceof PageResult.Failed);
  }

  @ParameterizedTest
  @ValueSource(ints = {OWNER, 1})
  void followerEndsWhenItsClientHasGone(int edgeIndex) {
    Read leader = region.startRead(edgeIndex, REQUEST);
    Read abandoned = region.startRead(edgeIndex, REQUEST);
    Read remaining = region.startRead(edgeIndex, REQUEST);
    leader.isClientGone = true;
    abandoned.isClientGone = true;
    region.advanceMillis(100);
    assertThat(abandoned.result).isNotNull();

    leader.completeRender(PAGE);
    assertThat(remaining.result).isInstanceOf(PageResult.Served.class);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "0, 1", "1, 0", "1, 2"})
  void leaderKnowsWhetherAnyClientOfTheRegionFollows(int leaderIndex, int followerIndex) {
    Read leader = region.startRead(leaderIndex, REQUEST);
    assertThat(leader.hasFollowers).isFalse();

    Read follower = region.startRead(followerIndex, REQUEST);
    region.advanceMillis(300);
    assertThat(leader.hasFollowers).isTrue();

    follower.isClientGone = true;
    region.advanceMillis(1_300);
    assertThat(leader.hasFollowers).isFalse();
    assertThat(follower.result).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "0, 1", "1, 0", "1, 2"})
  void followerRendersAfterItsLeadersRenderIsCancelled(int leaderIndex, int followerIndex) {
    Read leader = region.startRead(leaderIndex, REQUEST);
    Read follower = region.startRead(followerIndex, REQUEST);
    leader.isClientGone = true;
    leader.completeRender(new RenderOutcome.Abandoned());

    assertThat(leader.result).isInstanceOf(PageResult.Failed.class);
    assertThat(region.renders).containsExactly(leader, follower);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 2"})
  void anotherEdgeRendersWhileTheLeadersApplicationStalls(int stalledIndex, int healthyIndex) {
    region.startRead(stalledIndex, REQUEST).completeRender(PAGE);
    region.advanceMillis(3_000);
    region.startRead(stalledIndex, REQUEST);
    region.startRead(stalledIndex, REQUEST);
    Read healthy = region.startRead(healthyIndex, REQUEST);
    region.advanceMillis(4_000);
    assertThat(region.renders).hasSize(2);

    region.advanceMillis(1_500);
    assertThat(region.renders).hasSize(3).endsWith(healthy);
  }

  @Test
  void refusedConnectionFailsOnlyTheReadsOfItsEdge() {
    Read leader = region.startRead(1, REQUEST);
    Read local = region.startRead(1, REQUEST);
    Read remote = region.startRead(2, REQUEST);
    leader.completeRender(new RenderOutcome.Failed(PageFailure.UPSTREAM_UNREACHABLE));

    assertThat(local.result).isInstanceOf(PageResult.Failed.class);
    assertThat(region.renders).containsExactly(leader, remote);
  }

  @Test
  void readsShareARenderAfterAnErrorResponse() {
    region.startRead(1, REQUEST).completeRender(createResponse(REQUEST, 503, 0));
    region.startRead(1, REQUEST);
    region.startRead(1, REQUEST);
    region.startRead(OWNER, REQUEST);

    assertThat(region.renders).hasSize(2);
  }

  @Test
  void pageAgesWhileItsOwnerIsPaused() {
    Read first = region.startRead(1, REQUEST);
    region.pausedIndex = OWNER;
    region.advanceMillis(400);
    first.completeRender(PAGE);
    region.advanceMillis(2_500);
    region.pausedIndex = -1;

    Read second = region.startRead(OWNER, REQUEST);
    assertThat(region.renders).containsExactly(first, second);
  }

  @Test
  void pageThatMayHaveWaitedThroughASuspendIsNotUsed() {
    Read first = region.startRead(1, REQUEST);
    region.pausedIndex = OWNER;
    first.completeRender(createResponse(REQUEST, 200, 15_000));
    region.nowNanos += LeaseClock.JUMP_NANOS;
    region.pausedIndex = -1;

    Read second = region.startRead(OWNER, REQUEST);
    assertThat(region.renders).containsExactly(first, second);
  }

  @Test
  void ageAtOtherEdgesDoesNotCountTheRenderTwice() {
    Read leader = region.startRead(1, REQUEST);
    region.startRead(2, REQUEST);
    region.advanceMillis(1_500);
    leader.completeRender(PAGE);

    assertThat(region.findHit(2, REQUEST).getAgeMillis(region.nowNanos)).isBetween(100L, 200L);
  }

  @Test
  void pagesWithDifferentVaryListsStayHits() {
    PageRequest anonymous = createRequest("accept", "a");
    PageRequest member = createRequest("accept", "b", "cookie", "c");
    region
        .startRead(OWNER, anonymous)
        .completeRender(createResponse(anonymous, 200, 2_000, "accept"));
    region
        .startRead(OWNER, member)
        .completeRender(createResponse(member, 200, 2_000, "accept", "cookie"));

    assertThat(List.of(anonymous, member))
        .map(request -> region.findHit(OWNER, request))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
    assertThat(region.findHit(OWNER, createRequest("accept", "b", "cookie", "d"))).isNull();
  }

  @Test
  void pageWithoutVaryStaysAHitBesideVariedOnes() {
    PageRequest member = createRequest("cookie", "c");
    var anonymousPage =
        new Page(REQUEST.key(), List.of(), List.of(), 2_000, 200, List.of(), new byte[0], false);
    region.startRead(OWNER, REQUEST).completeRender(new RenderOutcome.Storable(anonymousPage, 0));
    region.startRead(OWNER, member).completeRender(createResponse(member, 200, 2_000, "cookie"));

    assertThat(List.of(REQUEST, member))
        .map(request -> region.findHit(OWNER, request))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  /** Starts the reads of 8 users, waits for a second render, and returns the reads without one. */
  private List<Read> startOverdueReads(int edgeIndex) {
    List<Read> reads =
        IntStream.range(0, 8)
            .mapToObj(user -> region.startRead(edgeIndex, createRequest("cookie", "user=" + user)))
            .toList();
    region.advanceMillis(900);
    assertThat(region.renders).isEqualTo(reads.subList(0, 2));
    return reads.subList(2, reads.size());
  }
}
