package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.page.SealedTicks;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedDatabase;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Renders that span a copy of the database of shard 0. A copy stores one transaction's rows in
 * several ticks, and without their dependencies.
 */
class PageAcrossCopyTest {
  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(1),
              new ClusterSpec.Origins(3, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          new SplittableRandom(1));
  private final Scheduler scheduler = cluster.getScheduler();
  private final String price = findKey("/prices/", 0);
  private final String balance = findKey("/balances/", 0);
  private final String total = findKey("/totals/", 1);
  private final String path = findKey(PurgeKeys.forPath("/pages/"), 2);
  private final Map<String, Version> versions = new HashMap<>();
  private final List<PageResult> results = new ArrayList<>();
  private SimulatedDatabase database;
  private SimulatedEdge edge;
  private SealedTicks renderTicks;
  private Renderer.Callback renderCallback;
  private int renderCount;

  @BeforeEach
  void startCluster() {
    cluster.getShards().getFirst().createDatabase(MILLISECOND);
    database = cluster.getShards().getFirst().getDatabase();
    cluster.startOrigins();
    cluster.startEdges();
    edge = cluster.getEdges().getFirst();
    scheduler.runFor(10 * SECOND);
    commitRow(price);
    commitRow(balance);
    scheduler.runFor(2 * SECOND);
  }

  @Test
  void joinedSnapshotsShowNoHalfOfATransaction() {
    startRead();
    Version oldPrice = readVersion(price);
    copyRows(balance, price);
    finishRender(joinWithBalance(oldPrice));
    assertRenderIsRepeated();

    // Later writes do not reject the next render.
    List<Dependency> inputs = joinWithBalance(readVersion(price));
    commitRow(price);
    commitRow(balance);
    finishRender(inputs);
    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  @Test
  void rowIsNotShownWithoutAnEarlierPurge() {
    startRead();
    purgePath();
    copyRows(balance);
    finishRender(listWithPath(balance));
    assertRenderIsRepeated();
  }

  @Test
  void writeThatDependsOnARowIsNotShownWithoutAnEarlierPurge() {
    startRead();
    purgePath();
    copyRows(balance);
    deleteKeys(List.of(total), List.of(versions.get(balance)));
    finishRender(listWithPath(total));
    assertRenderIsRepeated();
  }

  @Test
  void renderIsRepeatedIfTheShardOfItsPathIsUnreachable() {
    SimulatedShard pathShard = cluster.getShards().get(2);
    pathShard.killReplica(pathShard.getHosts().getFirst());
    scheduler.runFor(3 * SECOND);
    startRead();
    copyRows(balance);
    finishRender(listWithPath(balance));
    assertRenderIsRepeated();
    commitRow(balance);
    finishRender(listWithPath(balance));
    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  @Test
  void copyDoesNotRejectAnIndependentPage() {
    startRead();
    purgePath();
    copyRows(balance);
    deleteKeys(List.of(total), List.of());
    finishRender(listWithPath(total));
    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  @Test
  void copyDoesNotRejectOneSnapshotWhoseInputHasChangedAgain() {
    startRead();
    copyRows(balance);
    List<Dependency> dependencies = listWithPath(balance);
    commitRow(balance);
    finishRender(dependencies);
    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  @Test
  @ExpectedToFail(
      value = "Each change of a shard without a lease may be a copy's rows, and renews the ticks",
      withExceptions = AssertionError.class)
  void shardWithoutALeaseDoesNotRejectABusyJoinedPageOfAnother() {
    String rate = findKey("/rates/", 1);
    deleteKeys(List.of(rate), List.of());
    deleteKeys(List.of(total), List.of());
    database.setStamping(false);
    scheduler.runFor(2 * SECOND);
    startRead();
    Version rateVersion = readVersion(rate);
    Version totalVersion = readVersion(total);
    deleteKeys(List.of(price), List.of());
    deleteKeys(List.of(rate), List.of(versions.get(price)));
    finishRender(
        List.of(
            new Dependency(rate, rateVersion, 0, totalVersion.tick()),
            new Dependency(total, totalVersion, 0, rateVersion.tick())));
    assertThat(results).singleElement().isInstanceOf(PageResult.Served.class);
  }

  @Test
  void writeThatDependsOnARowIsNotShownWithoutAnEarlierPurgeBeforeTheLeaseReturns() {
    startRead();
    purgePath();
    database.setStamping(false);
    scheduler.runFor(1_100 * MILLISECOND);
    commitRow(balance);
    deleteKeys(List.of(total), List.of(versions.get(balance)));
    finishRender(listWithPath(total));
    assertRenderIsRepeated();
  }

  private void assertRenderIsRepeated() {
    assertThat(results).isEmpty();
    assertThat(renderCount).isEqualTo(2);
  }

  private void startRead() {
    Renderer renderer =
        (ticks, _, callback) -> {
          renderTicks = ticks;
          renderCallback = callback;
          renderCount++;
        };
    edge.getHost()
        .executeTask(
            nowNanos -> edge.getPages().read(null, List.of(), renderer, results::add, nowNanos));
    scheduler.runFor(100 * MILLISECOND);
  }

  private void finishRender(List<Dependency> dependencies) {
    edge.getHost()
        .executeTask(
            nowNanos ->
                renderCallback.onRendered(new RenderOutcome.Unshared(dependencies), nowNanos));
    scheduler.runFor(SECOND);
  }

  private List<Dependency> joinWithBalance(Version priceVersion) {
    Version balanceVersion = readVersion(balance);
    return List.of(
        new Dependency(price, priceVersion, 0, balanceVersion.tick()),
        new Dependency(balance, balanceVersion, 0, priceVersion.tick()));
  }

  private List<Dependency> listWithPath(String key) {
    List<Dependency> inputs = List.of(new Dependency(key, readVersion(key), 0));
    List<Dependency> dependencies = new ArrayList<>(inputs);
    dependencies.addAll(renderTicks.createDependencies(path, inputs, cluster.getTopology()));
    return dependencies;
  }

  private Version readVersion(String key) {
    List<ReadResult> answers = new ArrayList<>();
    edge.readKeys(new ReadRequest(List.of(key), List.of()), answers::add);
    scheduler.runFor(100 * MILLISECOND);
    return ((ReadResult.Served) answers.getFirst()).values().getFirst().version();
  }

  private void copyRows(String... keys) {
    database.setStamping(false);
    scheduler.runFor(1_100 * MILLISECOND);
    List.of(keys).forEach(this::commitRow);
    database.setStamping(true);
    scheduler.runFor(200 * MILLISECOND);
  }

  private void commitRow(String key) {
    database.commitChanges(
        List.of(new Change(key, "", new byte[1])),
        List.of(),
        version -> versions.put(key, version));
    scheduler.runFor(100 * MILLISECOND);
  }

  private void purgePath() {
    deleteKeys(PurgeKeys.listDeletedKeys(path), List.of());
  }

  private void deleteKeys(List<String> keys, List<Version> after) {
    cluster
        .getShards()
        .get(cluster.getTopology().getShard(keys.getFirst()))
        .writeKeys(
            new WriteRequest(keys.stream().map(Change::createDelete).toList(), after),
            result -> versions.put(keys.getFirst(), ((WriteResult.Written) result).version()));
    scheduler.runFor(100 * MILLISECOND);
  }

  private String findKey(String prefix, int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(key -> cluster.getTopology().getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }
}
