package dev.candor.cli.audit;

import dev.candor.checker.Exclusion;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Keys;
import dev.candor.client.VersionVector;
import dev.candor.core.origin.StoreKeys;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Operations chosen to expose violations, not to resemble traffic: dependency chains over few keys,
 * many deletes, and reads that request an effect and then its causes. Confined to one event loop.
 */
final class AuditWorkload {
  static final int KEY_COUNT = Integer.getInteger("audit.keys", 500);
  static final boolean HAS_DISTINCT_IDS = Boolean.getBoolean("audit.distinct-ids");
  private static final int MAX_CHAIN_LENGTH = 4;
  private static final int PAGE_COUNT = 20;

  /** Keys with one absent-key ID, and on one shard if the shard count divides 12. */
  private static final List<String> SHARED_ID_KEYS =
      HAS_DISTINCT_IDS
          ? List.of()
          : List.of(
              "/shared/0",
              "/shared/4710805",
              "/shared/5659655",
              "/shared/9056717",
              "/shared/9816275",
              "/shared/12311850");

  private static final int FIRST_SHARED_ID_INDEX = 10;

  /** Keys, newest first, whose latest writes each depend on the next one's. */
  private record Chain(List<String> keys, VersionVector versions) {}

  private final RecordingClient client;
  private final ClusterManifest manifest;
  private final RandomGenerator random;
  private final boolean hasPages;
  private final AtomicLong servedPageCount = new AtomicLong();
  private final Chain[] recentChains = new Chain[16];

  AuditWorkload(
      RecordingClient client, ClusterManifest manifest, RandomGenerator random, boolean hasPages) {
    if (SHARED_ID_KEYS.stream().map(StoreKeys::computeAbsentId).distinct().count() > 1) {
      throw new IllegalStateException("SHARED_ID_KEYS no longer share one absent-key ID");
    }
    this.hasPages = hasPages;
    this.client = client;
    this.manifest = manifest;
    this.random = random;
    Arrays.setAll(recentChains, _ -> new Chain(List.of(drawKey()), VersionVector.EMPTY));
  }

  /** Returns the causes of repeated fills that this workload rules out. */
  static List<Exclusion> listExclusions() {
    long absentIdCount =
        IntStream.range(0, KEY_COUNT)
            .map(index -> StoreKeys.computeAbsentId(formatKey(index)))
            .distinct()
            .count();
    return Stream.of(Exclusion.Cause.values())
        .filter(
            cause ->
                switch (cause) {
                  case EVICTION -> !System.getProperty("audit.cluster", "").contains("cache_size");
                  case SHARED_ABSENT_ID -> absentIdCount == KEY_COUNT;
                  case LAPSED_LEASE, SHORT_PAUSE -> true;
                })
        .map(Exclusion::new)
        .toList();
  }

  /** Starts one random operation, which may start a second one when it completes. */
  void startOperation() {
    Chain chain = drawElement(List.of(recentChains));
    String edge = drawEdge();
    String key = drawKey();
    if (hasPages && random.nextInt(25) == 0) {
      readPage(drawElement(manifest.edges()), random.nextInt(PAGE_COUNT));
    }
    switch (random.nextInt(20)) {
      case 0, 1 -> extendChain(List.of(key), chain);
      case 2 ->
          extendChain(
              random.nextInt(5) == 0 ? drawKeys(List.of(key)) : List.of(key),
              new Chain(List.of(), VersionVector.EMPTY));
      case 3, 4, 5, 6 -> readEffectThenCause(edge, chain, VersionVector.EMPTY);
      case 7 -> readKeys(edge, drawKeys(chain.keys), VersionVector.EMPTY);
      case 8 ->
          client.readKeys(
              edge,
              List.of(key),
              VersionVector.EMPTY,
              seen -> readKeys(drawEdge(), List.of(key), seen));
      case 9 -> readAtOrigins(key);
      default -> readKeys(edge, List.of(key), VersionVector.EMPTY);
    }
  }

  long getServedPageCount() {
    return servedPageCount.get();
  }

  /** Reads one key at every node that can serve it. */
  void readEverywhere(String key) {
    readAtOrigins(key);
    manifest.edges().forEach(edge -> readKeys(edge.name(), List.of(key), VersionVector.EMPTY));
  }

  private void extendChain(List<String> keys, Chain parent) {
    String padding = ".".repeat(random.nextInt(200) == 0 ? 20_000 : 100);
    // Keys share their ID only while they are absent.
    boolean isDelete = random.nextInt(8) < (SHARED_ID_KEYS.contains(keys.getFirst()) ? 6 : 1);
    client.writeKeys(
        keys,
        isDelete ? null : Long.toHexString(random.nextLong()) + padding,
        parent.versions,
        versions -> {
          List<String> chainKeys =
              Stream.concat(Stream.of(keys.getFirst()), parent.keys.stream())
                  .limit(MAX_CHAIN_LENGTH)
                  .toList();
          Chain chain = new Chain(chainKeys, versions);
          recentChains[random.nextInt(recentChains.length)] = chain;
          if (random.nextInt(4) == 0) {
            readEffectThenCause(drawEdge(), chain, versions);
          }
        });
  }

  private void readEffectThenCause(String edge, Chain chain, VersionVector after) {
    client.readKeys(
        edge,
        chain.keys.subList(0, 1),
        after,
        _ -> readKeys(edge, List.of(drawElement(chain.keys)), VersionVector.EMPTY));
  }

  /** Each page has fixed inputs; the higher its index, the less often they change. */
  private void readPage(ClusterManifest.Node edge, int pageIndex) {
    int firstKey = pageIndex * pageIndex % KEY_COUNT;
    List<String> keys =
        IntStream.range(firstKey, firstKey + 3)
            .mapToObj(index -> formatKey(index % KEY_COUNT))
            .toList();
    client.readTarget(
        edge.name(),
        SnapshotApplication.PATH_PREFIX + edge.region() + "?key=" + String.join("&key=", keys),
        keys,
        VersionVector.EMPTY,
        _ -> {
          servedPageCount.incrementAndGet();
          readKeys(edge.name(), List.of(drawElement(keys)), VersionVector.EMPTY);
        });
  }

  private void readAtOrigins(String key) {
    int shard = Keys.getShard(key, manifest.origins().getLast().shard() + 1);
    manifest.origins().stream()
        .filter(origin -> origin.shard() == shard)
        .forEach(origin -> readKeys(origin.name(), List.of(key), VersionVector.EMPTY));
  }

  private void readKeys(String node, List<String> keys, VersionVector after) {
    client.readKeys(node, keys, after, _ -> {});
  }

  private List<String> drawKeys(List<String> included) {
    return Stream.concat(
            included.stream(), Stream.generate(this::drawKey).limit(random.nextInt(1, 8)))
        .distinct()
        .toList();
  }

  /** Draws log-uniformly, which approximates Zipf with exponent 1. */
  private String drawKey() {
    return formatKey((int) Math.pow(KEY_COUNT + 1, random.nextDouble()) - 1);
  }

  private String drawEdge() {
    return drawElement(manifest.edges()).name();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static String formatKey(int index) {
    int sharedIndex = index - FIRST_SHARED_ID_INDEX;
    return sharedIndex >= 0 && sharedIndex < SHARED_ID_KEYS.size()
        ? SHARED_ID_KEYS.get(sharedIndex)
        : "/audit/" + index;
  }
}
