package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.FillObserver;
import dev.candor.core.node.QueuedNetwork;
import java.util.IdentityHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner keeps its slot while it is only as late as the other edges of its region. */
class LateRegionTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final IdentityHashMap<QueuedNetwork.Envelope, Long> dueMillisByMessage =
      new IdentityHashMap<>();

  /** Each edge runs for 150 ms of each period, in a phase of its own. */
  @ParameterizedTest
  @ValueSource(ints = {550, 700, 850})
  void edgesThatStallInTurnsCauseNoTakeover(int periodMillis) {
    delayLeaderMessages(200);
    writeForMillis(1_000);
    // The overload builds up over 3 s.
    for (int millis = 0; millis < 10_000; millis += 10) {
      int stallMillis = Math.min(millis, 3_000) * (periodMillis - 150) / 3_000;
      for (RegionFixture.Edge edge : region.edges) {
        region.resumeEdge(edge);
        if ((millis + edge.peer().address().port() * periodMillis / 4) % periodMillis
            < stallMillis) {
          region.pauseEdge(edge);
        }
      }
      region.writeKeys(KEY);
    }

    assertThat(region.logEvents).doesNotContain(FillObserver.LogEvent.GRANT);
  }

  @Test
  void ownerThatIsLastToRegainItsLeaseKeepsItsSlot() {
    region.laggingEdges.addAll(region.edges);
    writeForMillis(1_500);
    region.laggingEdges.retainAll(List.of(owner));
    writeForMillis(600);
    region.laggingEdges.clear();
    writeForMillis(500);

    assertThat(region.logEvents).doesNotContain(FillObserver.LogEvent.GRANT);
  }

  @Test
  void pausedOwnerOfALateRegionIsReplaced() {
    delayLeaderMessages(200);
    writeForMillis(1_000);
    region.pauseEdge(owner);
    writeForMillis(1_500);

    assertThat(region.getOwner()).isEqualTo(region.getCandidate(1));
  }

  private void delayLeaderMessages(long delayMillis) {
    region.isDelayed =
        envelope ->
            envelope.sender().equals(ORIGIN)
                && getNowMillis()
                    < dueMillisByMessage.computeIfAbsent(
                        envelope, _ -> getNowMillis() + delayMillis);
  }

  private void writeForMillis(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      region.writeKeys(KEY);
    }
  }

  private long getNowMillis() {
    return region.getSeal().tick();
  }
}
