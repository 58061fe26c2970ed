package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The steady stream of a host with so many edges that its leaves get filtered pushes. */
class FilteredStreamTest {
  private final PackedRegion region = new PackedRegion(1, 160, 16, /* tickMillis= */ 10, 1);
  private final List<SimulatedEdge> edges = new ArrayList<>(region.cluster.getEdges());

  @Test
  void leavesKeepTheirLeasesAndMissNoWriteWhileTheirRelayIsKilled() {
    region.cluster.startEdges();
    region.scheduler.runFor(5 * SECOND);
    writeValue("/changed", 1);
    writeValue("/unchanged", 1);
    region.scheduler.runFor(300 * MILLISECOND);
    readAtEachEdge("/changed");
    readAtEachEdge("/unchanged");
    region.scheduler.runFor(SECOND);
    SimulatedEdge relay = findFilteringRelay();

    edges.remove(relay);
    relay.killNode();
    writeValue("/changed", 2);

    assertThat(
            region.scheduler.runUntil(
                () -> edges.stream().anyMatch(SimulatedEdge::hasLapsedLease), 1_500 * MILLISECOND))
        .isFalse();
    assertThat(readAtEachEdge("/changed"))
        .map(served -> Objects.requireNonNull(served.values().getFirst().body())[0])
        .hasSameSizeAs(edges)
        .containsOnly((byte) 2);
    assertThat(readAtEachEdge("/unchanged"))
        .map(ReadResult.Served::source)
        .containsOnly(ReadResult.Source.HIT);
  }

  private SimulatedEdge findFilteringRelay() {
    List<SimulatedEdge> senders = new ArrayList<>();
    for (SimulatedEdge edge : edges) {
      edge.getHost()
          .setSendListener(
              (message, _) -> {
                if (message instanceof BroadcastMessage.FilteredPush) {
                  senders.add(edge);
                }
              });
    }
    region.scheduler.runFor(100 * MILLISECOND);
    assertThat(senders).hasSizeGreaterThan(edges.size());
    return senders.getFirst();
  }

  private void writeValue(String key, int value) {
    Change change = new Change(key, "", new byte[] {(byte) value});
    region.cluster.getShardOf(key).writeKeys(new WriteRequest(List.of(change), List.of()), _ -> {});
  }

  private List<ReadResult.Served> readAtEachEdge(String key) {
    List<ReadResult.Served> answers = new ArrayList<>();
    for (SimulatedEdge edge : edges) {
      edge.readKeys(
          new ReadRequest(List.of(key), List.of()),
          result -> answers.add((ReadResult.Served) result));
    }
    region.scheduler.runFor(500 * MILLISECOND);
    return answers;
  }
}
