package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.delta.ClockOffset;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.page.SealedTicks;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedDatabase;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages of a price and a balance, whose edge learns of the price's commits 200 ms later. */
class PageInputsTest {
  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(1),
              new ClusterSpec.Origins(2, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          new SplittableRandom(1));
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<String> keys = List.of(findKey(0), findKey(1));
  private SimulatedEdge edge;
  private List<Value> renderedValues = List.of();

  @BeforeEach
  void startCluster() {
    cluster.getShards().get(0).createDatabase(200 * MILLISECOND);
    cluster.getShards().get(1).createDatabase(MILLISECOND);
    cluster.startOrigins();
    cluster.startEdges();
    edge = cluster.getEdges().getFirst();
    scheduler.runFor(10 * SECOND);
    commitPriceThenBalance(1);
    scheduler.runFor(2 * SECOND);
  }

  @Test
  void joinedSnapshotsFollowCommitOrder() {
    commitPriceThenBalance(2);
    assertThat(readPage(createJoiningRenderer(1), () -> {})).isInstanceOf(PageResult.Served.class);
    assertThat(renderedValues).extracting(value -> (int) value.body()[0]).containsExactly(2, 2);
  }

  @Test
  void slowRenderJoinsAnOldBalanceWithAPriceThatKeepsChanging() {
    scheduler.runFor(60 * SECOND);
    commitRow(1, 2);
    scheduler.runFor(10 * SECOND);
    assertThat(readPage(createJoiningRenderer(15 * SECOND), () -> commitRow(0, 3)))
        .isInstanceOf(PageResult.Served.class);
  }

  @Test
  void snapshotWithSkewedClocksIsServedOnceStampsProveItsOrder() {
    SimulatedDatabase prices = cluster.getShards().getFirst().getDatabase();
    prices.stepClock(150 * MILLISECOND);
    prices.setMeasuredOffset(new ClockOffset(149_000, 151_000));
    scheduler.runFor(SECOND);
    commitPriceThenBalance(2);
    readKeys(keys, SealedTicks.of(), values -> renderedValues = values);
    scheduler.runFor(SECOND);
    assertThat(renderedValues).extracting(value -> (int) value.body()[0]).containsExactly(2, 2);
  }

  @Test
  void inputWithAVersionThatItsKeyNeverHadIsNotServed() {
    Renderer renderer =
        (ticks, _, callback) -> {
          long afterTick = ticks.toVector().getVersion(1).tick();
          var input = new Dependency(keys.get(1), new Version(1, afterTick - 1, 7), afterTick);
          finishRender(List.of(input), callback, 1);
        };
    assertThat(readPage(renderer, () -> {})).isInstanceOf(PageResult.Failed.class);
  }

  private Renderer createJoiningRenderer(long delayNanos) {
    return (ticks, _, callback) ->
        readKeys(
            keys.subList(0, 1),
            ticks,
            prices ->
                readKeys(
                    keys.subList(1, 2),
                    ticks,
                    balances -> {
                      renderedValues = List.of(prices.getFirst(), balances.getFirst());
                      finishRender(
                          List.of(createJoinedInput(0, ticks), createJoinedInput(1, ticks)),
                          callback,
                          delayNanos);
                    }));
  }

  private Dependency createJoinedInput(int shard, SealedTicks ticks) {
    return new Dependency(
        keys.get(shard),
        renderedValues.get(shard).version(),
        ticks.toVector().getVersion(shard).tick(),
        renderedValues.get(1 - shard).version().tick());
  }

  private void finishRender(List<Dependency> inputs, Renderer.Callback callback, long delayNanos) {
    edge.getHost()
        .scheduleTask(
            delayNanos,
            nowNanos -> callback.onRendered(new RenderOutcome.Unshared(inputs), nowNanos));
  }

  private void readKeys(List<String> inputs, SealedTicks ticks, Consumer<List<Value>> callback) {
    var request = new ReadRequest(inputs, ticks.toVector().versions());
    scheduler.scheduleAfter(
        1,
        () ->
            edge.readKeys(
                request, result -> callback.accept(((ReadResult.Served) result).values())));
  }

  /** Runs {@code periodicTask} every 10 ms until the read ends. */
  private PageResult readPage(Renderer renderer, Runnable periodicTask) {
    List<PageResult> results = new ArrayList<>();
    edge.getHost()
        .executeTask(
            nowNanos -> edge.getPages().read(null, List.of(), renderer, results::add, nowNanos));
    for (int step = 0; step < 20_000 && results.isEmpty(); step++) {
      periodicTask.run();
      scheduler.runFor(10 * MILLISECOND);
    }
    return results.getFirst();
  }

  private void commitPriceThenBalance(int number) {
    commitRow(0, number);
    scheduler.runFor(20 * MILLISECOND);
    commitRow(1, number);
    scheduler.runFor(40 * MILLISECOND);
  }

  private void commitRow(int shard, int number) {
    var change = new Change(keys.get(shard), "", new byte[] {(byte) number});
    cluster.getShards().get(shard).getDatabase().commitChanges(List.of(change), List.of(), _ -> {});
  }

  private String findKey(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "/rows/" + index)
        .filter(key -> cluster.getTopology().getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }
}
