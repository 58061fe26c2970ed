package dev.candor.core.page;

import static dev.candor.core.page.PageRegion.OWNER;
import static dev.candor.core.page.PageRegion.createResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.page.PageRegion.Read;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  private void renderAll(long lifetimeMillis) {
    for (PageRequest request : REQUESTS) {
      region
          .startRead(OWNER, request)
          .completeRender(createResponse(request, 200, lifetimeMillis, "a", "absent"));
    }
  }
}
