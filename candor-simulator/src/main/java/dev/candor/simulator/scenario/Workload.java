package dev.candor.simulator.scenario;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open-loop clients that look for broken promises.
 *
 * <p>Writers build chains over several shards, and declare only each write's direct predecessor. A
 * reader that is served a link of a chain at once reads earlier links on the same edge, which is
 * where a missing invalidation would show. Keys come in groups that share an absent-key ID, and
 * deletes free IDs for reuse.
 */
final class Workload {
  private static final int MAX_CHAIN_LENGTH = 5;
  private static final int SESSION_VERSION_COUNT = 8;
  private static final int STORM_BATCH_KEY_COUNT = 1_100;

  /** During storms an edge gets reads in one such period of three, and filters in the others. */
  private static final long READ_PERIOD_NANOS = 500 * Scheduler.MILLISECOND;

  private static final List<List<String>> KEY_SETS =
      List.of(
          findCollidingKeys(8, 2),
          findCollidingKeys(24, 2),
          findCollidingKeys(24, 4),
          findCollidingKeys(64, 4),
          findCollidingKeys(256, 2));

  private final Cluster cluster;
  private final RecordingClient client;
  private final Choices choices;
  private final List<String> keys;
  private final double deleteProbability;
  private final double snapshotProbability;

  /** For each body's number, the keys that were written before it in its chain. */
  private final List<List<String>> predecessorKeys = new ArrayList<>();

  /** Versions that clients saw lately, on any edge. They carry them to other edges. */
  private final List<Version> sessionVersions = new ArrayList<>();

  private List<String> latestChain = List.of();
  private double intensity = 1;
  private boolean hasStorms;

  Workload(Cluster cluster, RecordingClient client, Choices choices) {
    this.cluster = cluster;
    this.client = client;
    this.choices = choices;
    keys = choices.drawElement(KEY_SETS);
    deleteProbability = choices.drawElement(List.of(0.01, 0.2, 0.5));
    snapshotProbability = choices.drawElement(List.of(0.05, 0.3));
  }

  void startClients() {
    startArrivals(
        choices.drawElement(List.of(3, 10, 40)), () -> extendChain(List.of(), drawSession(0.3)));
    startArrivals(choices.drawElement(List.of(150, 400)), this::readRandomKeys);
  }

  /** Adds writers that declare nothing, and so need not wait for a version. */
  void startPlainWriters() {
    startArrivals(
        choices.drawElement(List.of(20, 200)),
        () -> client.writeKeys(List.of(createChange(drawKey(), List.of())), List.of(), _ -> {}));
  }

  /** Adds large batches of keys that nobody reads, each beside a write of a key that is read. */
  void startStorms() {
    hasStorms = true;
    Map<SimulatedShard, List<Change>> batches = new HashMap<>();
    startArrivals(
        20,
        () -> {
          String key = drawKey();
          SimulatedShard shard = cluster.getShardOf(key);
          List<Change> batch = batches.computeIfAbsent(shard, this::createStormBatch);
          if (shard.getDatabase() == null) {
            shard.writeKeys(new WriteRequest(batch, List.of()), _ -> {});
          } else {
            shard.getDatabase().commitChanges(batch, List.of(), _ -> {});
          }
          client.writeKeys(List.of(createChange(key, List.of())), List.of(), _ -> {});
        });
  }

  /** Adds readers and purgers of pages that are rendered from the same keys. */
  void startPageClients(boolean isFaultFree) {
    PageWorkload pages = new PageWorkload(cluster, choices, this::drawKey, isFaultFree);
    startArrivals(5, pages::purgeRandomPage);
    startArrivals(150, () -> readRandomPage(pages));
  }

  /** Sets the share of arrivals that start an operation. */
  void setIntensity(double share) {
    intensity = share;
  }

  /** Reads every key at its origin and on one edge. */
  void readAllKeys() {
    for (String key : keys) {
      client.readAtOrigin(key);
      readOnce(choices.drawElement(cluster.getEdges()), key);
    }
  }

  private void startArrivals(int ratePerSecond, Runnable operation) {
    cluster
        .getScheduler()
        .scheduleRepeatedly(
            () -> choices.drawIntervalNanos(ratePerSecond),
            () -> {
              if (choices.drawChance(intensity)) {
                operation.run();
              }
            });
  }

  private void extendChain(List<String> chain, List<Version> after) {
    String key = drawKey();
    Set<String> batch = new LinkedHashSet<>(List.of(key));
    if (choices.drawChance(0.05)) {
      Stream.generate(this::drawKey)
          .limit(12)
          .filter(other -> cluster.getShardOf(other).equals(cluster.getShardOf(key)))
          .forEach(batch::add);
    }
    client.writeKeys(
        batch.stream().map(member -> createChange(member, chain)).toList(),
        after,
        version -> {
          rememberVersion(version);
          latestChain = Stream.concat(chain.stream(), Stream.of(key)).toList();
          if (intensity > 0 && latestChain.size() < MAX_CHAIN_LENGTH && choices.drawChance(0.7)) {
            extendChain(latestChain, List.of(version));
          }
        });
  }

  private Change createChange(String key, List<String> chain) {
    if (choices.drawChance(deleteProbability)) {
      return Change.createDelete(key);
    }
    int length = choices.drawChance(0.005) ? 50_000 : choices.drawInt(Integer.BYTES, 200);
    byte[] body = ByteBuffer.allocate(length).putInt(predecessorKeys.size()).array();
    predecessorKeys.add(chain);
    return new Change(key, "", body);
  }

  private List<Change> createStormBatch(SimulatedShard shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "/storm/" + number)
        .filter(key -> cluster.getShardOf(key).equals(shard))
        .limit(STORM_BATCH_KEY_COUNT)
        .map(key -> new Change(key, "", new byte[0]))
        .toList();
  }

  private SimulatedEdge drawReadingEdge() {
    List<SimulatedEdge> edges = cluster.getEdges();
    if (!hasStorms || edges.size() < 3) {
      return choices.drawElement(edges);
    }
    int group = (int) (cluster.getScheduler().getNowNanos() / READ_PERIOD_NANOS % 3);
    return choices.drawElement(
        edges.subList(edges.size() * group / 3, edges.size() * (group + 1) / 3));
  }

  private void readRandomKeys() {
    SimulatedEdge edge = drawReadingEdge();
    List<String> requested = List.of(drawKey());
    boolean followsChain = !latestChain.isEmpty() && choices.drawChance(0.3);
    if (choices.drawChance(snapshotProbability)) {
      Stream<String> candidates =
          followsChain
              ? latestChain.stream()
              : Stream.generate(this::drawKey).limit(choices.drawInt(2, 6));
      requested = candidates.distinct().toList();
    } else if (followsChain) {
      requested = List.of(latestChain.getLast());
    }
    client.readKeys(
        edge,
        new ReadRequest(requested, drawSession(0.15)),
        values -> readPredecessors(edge, choices.drawElement(values)));
  }

  private void readRandomPage(PageWorkload pages) {
    SimulatedEdge edge = drawReadingEdge();
    SimulatedPage page = pages.drawPage();
    client.readThrough(
        (request, callback) -> pages.readPage(edge, page, request.after(), callback),
        edge,
        new ReadRequest(page.keys, drawSession(0.15)),
        values -> readPredecessors(edge, choices.drawElement(values)));
  }

  private void readPredecessors(SimulatedEdge edge, Value value) {
    rememberVersion(value.version());
    if (cluster.getEdges().contains(edge) && choices.drawChance(0.5)) {
      List<String> earlierKeys =
          value.body() == null
              ? latestChain
              : predecessorKeys.get(ByteBuffer.wrap(value.body()).getInt());
      earlierKeys.forEach(key -> readOnce(edge, key));
    }
  }

  private void readOnce(SimulatedEdge edge, String key) {
    client.readKeys(edge, new ReadRequest(List.of(key), List.of()), _ -> {});
  }

  String drawKey() {
    return choices.drawChance(0.5) ? choices.drawSkewedElement(keys) : choices.drawElement(keys);
  }

  private List<Version> drawSession(double probability) {
    return !sessionVersions.isEmpty() && choices.drawChance(probability)
        ? List.of(choices.drawElement(sessionVersions), sessionVersions.getLast())
        : List.of();
  }

  private void rememberVersion(Version version) {
    sessionVersions.add(version);
    if (sessionVersions.size() > SESSION_VERSION_COUNT) {
      sessionVersions.removeFirst();
    }
  }

  private static List<String> findCollidingKeys(int keyCount, int groupSize) {
    Map<Integer, List<String>> groupsByAbsentId = new HashMap<>();
    List<String> collidingKeys = new ArrayList<>();
    for (int number = 0; collidingKeys.size() < keyCount; number++) {
      String key = "/k" + number;
      List<String> group =
          groupsByAbsentId.computeIfAbsent(StoreKeys.computeAbsentId(key), _ -> new ArrayList<>());
      group.add(key);
      if (group.size() == groupSize) {
        collidingKeys.addAll(group);
      }
    }
    return List.copyOf(collidingKeys);
  }
}
