package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.postgres.MarketDatabases;
import dev.candor.client.Entry;
import dev.candor.client.Snapshot;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Changes collections of rows and of stored keys, and records GETs, snapshots and watches of them.
 */
final class CollectionWorkload implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(Integer.getInteger("audit.pause-ms", 25));
  private static final Duration SWEEP_TIMEOUT = Duration.ofSeconds(60);

  private final FaultContext context;
  private final MarketDatabases databases;
  private final List<String> keys;
  private final WatchClient watches;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> loops = new ArrayList<>();

  /** The versions of the last served read at any edge. */
  private volatile VersionVector lastVersions = VersionVector.parse("");

  private volatile boolean isRunning = true;

  CollectionWorkload(FaultContext context, MarketDatabases databases) throws IOException {
    this.context = context;
    this.databases = databases;
    watches = new WatchClient(context);
    keys =
        Stream.of(databases.getKeys(), ListWriter.KEYS, List.of("/lists/0/0", "/lists/1/0"))
            .flatMap(List::stream)
            .toList();
  }

  void startLoops(SplittableRandom seeds) {
    RandomGenerator sqlRandom = seeds.split();
    startLoop(
        () -> {
          synchronized (databases) {
            databases.commitRandomChange(sqlRandom);
          }
        });
    for (int index = 0; index < 2; index++) {
      startLoop(new ListWriter(context, index, seeds.split())::writeBatch);
    }
    for (ClusterManifest.Node edge : context.cluster().getEdges()) {
      for (int maxKeyCount : List.of(1, 8)) {
        RandomGenerator random = seeds.split();
        startLoop(
            () ->
                readKeys(
                    edge,
                    drawKeys(random, random.nextInt(maxKeyCount) + 1),
                    random.nextInt(4) == 0 ? lastVersions : VersionVector.parse("")));
      }
      RandomGenerator random = seeds.split();
      startLoop(() -> watches.watchKeys(drawKeys(random, 6), "changes&"));
    }
  }

  /** Commits {@code disruption}, after which the liveness promises do not apply to its shard. */
  void commitDisruption(int shard, MarketDatabases.Disruption disruption) throws Exception {
    context.recordDegradation(
        context.listReplicas(shard).getFirst().name(),
        () -> {
          synchronized (databases) {
            databases.commitDisruption(shard, disruption);
          }
        });
  }

  /** Waits until every edge serves a snapshot of all keys. */
  void awaitAllKeys() {
    for (ClusterManifest.Node edge : context.cluster().getEdges()) {
      await("a snapshot of all keys at " + edge.name())
          .atMost(SWEEP_TIMEOUT)
          .until(() -> readKeys(edge, keys, VersionVector.parse("")));
    }
  }

  /** Ends the load, and reads the final state of every key, which exposes any lost change. */
  void sweepKeys() throws Exception {
    await("a watch event with splices")
        .atMost(SWEEP_TIMEOUT)
        .until(() -> watches.getSpliceCount() > 0);
    isRunning = false;
    watches.close();
    for (Future<?> loop : loops) {
      loop.get();
    }
    Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
    awaitAllKeys();
    System.out.println(watches.getSpliceCount() + " splices were applied");
  }

  @Override
  public void close() {
    isRunning = false;
    watches.close();
    threads.close();
  }

  private void startLoop(FaultContext.Step step) {
    loops.add(
        threads.submit(
            () -> {
              while (isRunning) {
                step.run();
                Thread.sleep(PAUSE);
              }
              return null;
            }));
  }

  private List<String> drawKeys(RandomGenerator random, int keyCount) {
    return random.ints(0, keys.size()).distinct().limit(keyCount).mapToObj(keys::get).toList();
  }

  /** Returns whether the read was served. */
  private boolean readKeys(ClusterManifest.Node edge, List<String> readKeys, VersionVector after) {
    String target =
        readKeys.size() == 1
            ? readKeys.getFirst()
            : "/_candor/snapshot?key=" + String.join("&key=", readKeys);
    String[] headers =
        after.isEmpty() ? new String[0] : new String[] {"Candor-After", after.toString()};
    List<Item> items = readKeys.stream().map(key -> Item.of(key, null, null)).toList();
    Read.Outcome outcome = Read.Outcome.FAILED;
    long invokedNanos = context.clock().getNanos();
    try {
      HttpResponse<String> response = context.cluster().get(edge, target, headers);
      assertThat(response.statusCode()).as(response::body).isIn(200, 404, 503);
      outcome = response.statusCode() == 503 ? Read.Outcome.REFUSED : Read.Outcome.SERVED;
      if (outcome == Read.Outcome.SERVED) {
        items = parseEntries(readKeys, response).stream().map(ListWriter::createItem).toList();
        assertThat(items).map(Item::key).isEqualTo(readKeys);
        lastVersions = new VersionVector(items.stream().map(Item::version).toList());
      }
    } catch (UncheckedIOException _) {
      // The edge is killed or paused.
    }
    context
        .schedule()
        .accept(
            new Read(
                edge.name(),
                invokedNanos,
                context.clock().getNanos(),
                outcome,
                items,
                after.versions()));
    return outcome == Read.Outcome.SERVED;
  }

  private static List<Entry> parseEntries(List<String> readKeys, HttpResponse<String> response) {
    byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
    if (readKeys.size() > 1) {
      return Snapshot.parse(body, "").entries();
    }
    Version version = BlockingClient.parseVersion(response);
    return List.of(
        new Entry(readKeys.getFirst(), version, response.statusCode() == 404 ? null : body, ""));
  }
}
