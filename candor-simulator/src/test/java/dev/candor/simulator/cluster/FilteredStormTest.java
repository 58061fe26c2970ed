package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.Entry;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A storm at 40 edges, of which the leaves get only the changes of their own keys. */
class FilteredStormTest {
  private static final int BATCH_KEY_COUNT = 1_100;
  private static final int BATCH_COUNT = 60;

  private final PackedRegion region = new PackedRegion(40, 1, 1, /* tickMillis= */ 10, 1);
  private final List<SimulatedEdge> edges = new ArrayList<>(region.cluster.getEdges());

  @BeforeEach
  void cacheTwoKeysAtEachEdge() {
    region.cluster.startEdges();
    region.scheduler.runFor(3 * SECOND);
    writeStorm(1, _ -> {});
    for (SimulatedEdge edge : edges) {
      startRead(edge, getChangedKey(edge));
      startRead(edge, "/unchanged");
    }
    region.scheduler.runFor(SECOND);
    assertThat(edges).allSatisfy(edge -> assertThat(findHit(edge, getChangedKey(edge))).isOne());
  }

  @Test
  void leavesReceiveAThirdOfTheBytesAndLoseOnlyTheirChangedKeys() {
    List<Long> startBytes = edges.stream().map(FilteredStormTest::getStreamBytes).toList();
    writeStorm(2, _ -> {});

    List<Long> addedBytes =
        IntStream.range(0, edges.size())
            .mapToObj(index -> getStreamBytes(edges.get(index)) - startBytes.get(index))
            .sorted()
            .toList();
    assertThat(addedBytes.get(20)).isLessThan(addedBytes.get(35) / 3);
    assertOnlyChangedKeysAreLost();
  }

  @Test
  void keyThatIsFirstReadDuringTheStormIsCachedUntilItChanges() {
    writeStorm(
        2,
        batch -> {
          if (batch == 20) {
            edges.forEach(edge -> startRead(edge, formatKey(BATCH_COUNT - 1, 500)));
          } else if (batch == BATCH_COUNT - 2) {
            assertThat(edges)
                .allSatisfy(
                    edge -> assertThat(findHit(edge, formatKey(BATCH_COUNT - 1, 500))).isOne());
          }
        });

    assertThat(edges)
        .allSatisfy(edge -> assertThat(findHit(edge, formatKey(BATCH_COUNT - 1, 500))).isZero());
    assertOnlyChangedKeysAreLost();
  }

  /** The paused edges need ticks that their new parents got only with other edges' IDs. */
  @Test
  void leavesThatReplaceTheRelaysRepairOthersWithWholeRows() {
    List<SimulatedEdge> relays =
        edges.stream()
            .filter(edge -> edge.getNode().getDisseminator().getStatus().subscriberCount() > 0)
            .toList();
    edges.removeAll(relays);
    writeStorm(
        2,
        batch -> {
          if (batch == 10) {
            edges.subList(0, 10).forEach(edge -> edge.getHost().pauseFor(2 * SECOND));
          }
        });
    relays.forEach(SimulatedEdge::leaveCluster);
    relays.forEach(SimulatedEdge::killNode);
    region.scheduler.runFor(8 * SECOND);

    assertOnlyChangedKeysAreLost();
  }

  private void assertOnlyChangedKeysAreLost() {
    assertThat(edges)
        .allSatisfy(
            edge -> {
              assertThat(findHit(edge, getChangedKey(edge))).isZero();
              assertThat(findHit(edge, "/unchanged")).isEqualTo(-1);
            });
  }

  /** Writes one batch every 20 ms. The IDs of a batch are scattered, as its keys are not new. */
  private void writeStorm(int value, IntConsumer beforeBatch) {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      beforeBatch.accept(batch);
      List<Change> changes = new ArrayList<>();
      for (int index = 0; index < BATCH_KEY_COUNT; index++) {
        String key =
            value == 1 ? "/storm/" + (batch * BATCH_KEY_COUNT + index) : formatKey(batch, index);
        changes.add(new Change(key, "", new byte[] {(byte) value}));
      }
      region
          .cluster
          .getShards()
          .getFirst()
          .writeKeys(new WriteRequest(changes, List.of()), _ -> {});
      region.scheduler.runFor(20 * MILLISECOND);
    }
    region.scheduler.runFor(300 * MILLISECOND);
  }

  private String getChangedKey(SimulatedEdge edge) {
    int index = Math.floorMod(edge.getHost().getName().hashCode(), 40);
    return formatKey(15 + index, index);
  }

  private static String formatKey(int batch, int index) {
    return "/storm/" + (index * BATCH_COUNT + batch);
  }

  /** The holder of a slot gives a key an entry only at its second read. */
  private void startRead(SimulatedEdge edge, String key) {
    ReadRequest request = new ReadRequest(List.of(key), List.of());
    edge.readKeys(request, _ -> {});
    for (int count = 1; count <= 2; count++) {
      region.scheduler.scheduleAfter(
          count * 200L * MILLISECOND,
          () -> {
            if (edge.getNode().getSlotLogs().findLog(0) != null) {
              edge.readKeys(request, _ -> {});
            }
          });
    }
  }

  /** Returns the value of a hit, -1 for a hit of an absent key, or 0. */
  private static int findHit(SimulatedEdge edge, String key) {
    Entry hit =
        edge.getNode()
            .getHitPath()
            .findHit(key, List.of(), edge.getHost().getLeaseClock().readNanos());
    return hit == null ? 0 : Objects.requireNonNullElse(hit.getValue().body(), new byte[] {-1})[0];
  }

  private static long getStreamBytes(SimulatedEdge edge) {
    return edge.getHost().getReceivedBytes(TrafficKind.DELTA)
        + edge.getHost().getReceivedBytes(TrafficKind.REPAIR);
  }
}
