package dev.candor.core.page;

import static dev.candor.core.page.PageRegion.OWNER;
import static dev.candor.core.page.PageRegion.createResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.delta.KeySet;
import dev.candor.core.page.PageRegion.Read;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pages that outlive their owner. */
class PageTransfersTest {
  private static final List<PageRequest> REQUESTS =
      IntStream.range(0, 20)
          .mapToObj(
              index -> new PageRequest("/page/" + index, List.of(new Field("a", "b:" + index))))
          .toList();

  private final PageRegion region = new PageRegion();

  @Test
  void rollingRestartKeepsPagesThatOnlyOneEdgeHas() {
    renderAll(600_000);
    region.members = region.peers;

    for (int edgeIndex = 0; edgeIndex < region.edges.size(); edgeIndex++) {
      region.edges.get(edgeIndex).leave();
      region.advanceMillis(500);
      assertThat(region.edges.get(edgeIndex).isIdle()).isTrue();
      region.restartEdge(edgeIndex);
    }
    List<Read> reads = REQUESTS.stream().map(request -> region.startRead(2, request)).toList();
    region.advanceMillis(200);

    assertThat(reads).allMatch(read -> read.result instanceof PageResult.Served);
    assertThat(region.renders).hasSameSizeAs(REQUESTS);
  }

  @Test
  void transferredPageKeepsItsAge() {
    renderAll(10_000);
    region.members = region.peers;
    region.advanceMillis(5_000);
    region.edges.get(OWNER).leave();
    region.advanceMillis(500);
    region.restartEdge(OWNER);
    region.advanceMillis(5_000);

    Read read = region.startRead(OWNER, REQUESTS.getLast());
    region.advanceMillis(200);

    assertThat(region.renders).endsWith(read);
  }

  @Test
  void silentStandbyDelaysARenderBriefly() {
    region.members = region.peers.subList(0, 2);
    region.pausedIndex = 1;

    List<Read> reads = REQUESTS.stream().map(request -> region.startRead(OWNER, request)).toList();
    region.advanceMillis(1_000);

    assertThat(region.renders).containsExactlyInAnyOrderElementsOf(reads);
  }

  @Test
  @ExpectedToFail(
      value = "Any invalidation of a dependency's entry counts as a purge",
      withExceptions = AssertionError.class)
  void pageIsHandedOverAfterAPurgeOfAnotherPathWithItsKeyId() {
    PageRequest request = PageRegion.createRequest();
    var path = new Dependency(PurgeKeys.forPath(request.key()), new Version(0, 100, 0), 100);
    var page =
        new Page(
            request.key(), List.of(), List.of(path), 600_000, 200, List.of(), new byte[0], true);
    List.of(OWNER, 1).forEach(edgeIndex -> region.receiveDelta(edgeIndex, 100, KeySet.EMPTY));
    region.startRead(OWNER, request).completeRender(new RenderOutcome.Storable(page, 0));
    Objects.requireNonNull(region.findHit(OWNER, request));
    List.of(OWNER, 1).forEach(edgeIndex -> region.receiveDelta(edgeIndex, 101, KeySet.of(0)));

    region.members = region.peers.subList(0, 2);
    region.edges.get(OWNER).leave();
    region.advanceMillis(200);
    region.members = List.of(region.peers.get(1));
    // With a copy, this read asks the origin whether the path was purged.
    region.startRead(1, request);

    assertThat(region.renders).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "A page has no copy on a standby", withExceptions = AssertionError.class)
  void pagesThatOnlyTheirOwnerHasReadOutliveItsCrash() {
    region.members = region.peers;
    for (PageRequest request : REQUESTS) {
      Read read = region.startRead(OWNER, request);
      region.advanceMillis(200);
      read.completeRender(createResponse(request, 200, 600_000));
    }
    region.advanceMillis(10_000);
    region.restartEdge(OWNER);

    REQUESTS.forEach(request -> region.startRead(2, request));
    region.advanceMillis(1_000);

    assertThat(region.renders.size()).as("renders").isEqualTo(REQUESTS.size());
  }

  @Test
  @ExpectedToFail(
      value = "A stopping edge offers pages to the other edges of its process, which stop too",
      withExceptions = AssertionError.class)
  void edgesThatStopTogetherHandTheirPagesToARunningOne() {
    renderAll(600_000);
    region.members = region.peers;
    region.edges.subList(0, 2).forEach(EdgePages::leave);
    region.advanceMillis(500);
    region.members = List.of(region.peers.get(2));

    REQUESTS.forEach(request -> region.startRead(2, request));

    assertThat(region.renders.size()).as("renders").isEqualTo(REQUESTS.size());
  }

  private void renderAll(long lifetimeMillis) {
    for (PageRequest request : REQUESTS) {
      region
          .startRead(OWNER, request)
          .completeRender(createResponse(request, 200, lifetimeMillis, "a", "absent"));
    }
  }
}
