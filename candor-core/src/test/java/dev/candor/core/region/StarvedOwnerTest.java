package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.FillObserver;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Edges that run for 30 ms of every 100 ms, and so still report within the election's margins. */
class StarvedOwnerTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final RegionFixture.Edge standby = region.getCandidate(1);

  @BeforeEach
  void fillRegion() {
    region.assertReads(standby, KEY, 1_000);
  }

  @Test
  void starvedOwnerYieldsOnceAndRepeatsNoBody() {
    throttleEdges(List.of(owner), 2_500);
    assertThat(region.getOwner()).isEqualTo(standby);

    throttleEdges(List.of(owner), 30_000);
    region.runMillis(30_000);

    assertThat(region.logEvents).containsExactly(FillObserver.LogEvent.GRANT);
    region.assertReads(standby, KEY, 10);
    assertThat(region.fillLog).hasSize(1);
  }

  @Test
  void recoveredEdgeRelievesAStarvedSuccessor() {
    throttleEdges(List.of(owner), 2_500);
    assertThat(region.getOwner()).isEqualTo(standby);
    region.runMillis(12_000);

    throttleEdges(List.of(standby), 2_500);

    assertThat(region.getOwner()).isEqualTo(owner);
  }

  @Test
  void ownerWithAStandingBacklogYields() {
    owner.fills().setOverloaded(true);

    region.runMillis(1_500);

    assertThat(region.getOwner()).isEqualTo(standby);
  }

  @Test
  void ownerOfAStarvedRegionKeepsItsSlot() {
    throttleEdges(region.edges, 20_000);

    assertThat(region.logEvents).isEmpty();
  }

  @Test
  void shortPauseMovesNoSlot() {
    region.pauseEdge(owner);
    region.runMillis(200);
    region.resumeEdge(owner);
    region.runMillis(2_000);

    assertThat(region.logEvents).isEmpty();
  }

  private void throttleEdges(List<RegionFixture.Edge> edges, int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 100) {
      edges.forEach(region::pauseEdge);
      region.runMillis(70);
      edges.forEach(region::resumeEdge);
      region.runMillis(30);
    }
  }
}
