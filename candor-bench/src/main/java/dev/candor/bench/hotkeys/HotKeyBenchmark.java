package dev.candor.bench.hotkeys;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import dev.candor.bench.report.Distribution;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.workload.ArrivalProcess;
import dev.candor.bench.workload.Batch;
import dev.candor.client.Keys;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Writes a few keys in every tick, and times open-loop reads of them on the edges of one region.
 * Each value is its key and its write time, so every answer is checked for both.
 */
public final class HotKeyBenchmark {
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The freshness promise, and as much again for the next write to be acknowledged. */
  private static final long MAX_VALUE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final double SNAPSHOT_SHARE = 0.05;
  private static final int MAX_CONNECTION_COUNT = 512;

  /**
   * The load.
   *
   * @param keyLifetime the time after which a new key replaces each hot key; zero for never
   */
  public record Load(
      int keyCount, int readsPerSecond, Duration keyLifetime, Duration warmUp, Duration duration) {}

  /**
   * The figures of one run.
   *
   * @param failedCount reads that were refused, or answered with a wrong or stale value
   * @param fillBytesPerSecond sent by all origins
   */
  public record Result(
      Map<String, Distribution> latencies,
      long failedCount,
      long bodiesPerSecond,
      long fillBytesPerSecond) {
    public String formatText() {
      return Distribution.formatTable(latencies)
          + String.format(
              Locale.ROOT,
              "failed reads: %d%nfills from origins: %,d bodies/s, %,d bytes/s",
              failedCount,
              bodiesPerSecond,
              fillBytesPerSecond);
    }
  }

  private final ClientLoop loop;
  private final Cluster cluster;
  private final Load load;
  private final List<Endpoint> edges;
  private final List<Endpoint> shards;
  private final SplittableRandom random = new SplittableRandom();
  private final String keyPrefix = "/bench/hot/" + Integer.toHexString(random.nextInt()) + "/";
  private final Histogram readMicros = new Histogram(3);
  private final Histogram snapshotMicros = new Histogram(3);
  private final long startNanos;
  private final long endNanos;
  private @Nullable String latestVersion;
  private long failedCount;

  public HotKeyBenchmark(ClientLoop loop, Cluster cluster, List<Node> edges, Load load) {
    this.loop = loop;
    this.cluster = cluster;
    this.load = load;
    this.edges =
        edges.stream()
            .<Endpoint>map(edge -> loop.createEndpoint(edge.url(), MAX_CONNECTION_COUNT))
            .toList();
    shards = loop.createShardEndpoints(cluster, 16);
    startNanos = loop.getNanos() + load.warmUp.toNanos();
    endNanos = startNanos + load.duration.toNanos();
  }

  public Result measureReads() throws InterruptedException {
    loop.execute(this::writeKeys);
    new ArrivalProcess(
            loop,
            load.readsPerSecond,
            new Interval(loop.getNanos(), endNanos),
            random.split(),
            this::readKeys)
        .start();
    TimeUnit.NANOSECONDS.sleep(startNanos - loop.getNanos());
    Map<Node, Metrics> initial = Metrics.scrapeNodes(loop, cluster.origins());
    TimeUnit.NANOSECONDS.sleep(endNanos - loop.getNanos());
    List<Metrics> increases = new ArrayList<>();
    Metrics.scrapeNodes(loop, cluster.origins())
        .forEach(
            (node, metrics) ->
                increases.add(metrics.subtract(initial.getOrDefault(node, metrics))));
    loop.awaitResponses();
    return new Result(
        new TreeMap<>(
            Map.of(
                "read",
                Distribution.fromMicros(readMicros),
                "snapshot",
                Distribution.fromMicros(snapshotMicros))),
        failedCount,
        computeRate(increases, "candor_origin_fills_total.value")
            + computeRate(increases, "candor_origin_fills_total.pushed"),
        computeRate(increases, "candor_mesh_bytes_total.sent.fill"));
  }

  private long computeRate(List<Metrics> increases, String counterName) {
    return Math.round(
        increases.stream().mapToDouble(metrics -> metrics.getCounter(counterName)).sum()
            * 1e9
            / load.duration.toNanos());
  }

  /** Writes the hot set and, so that they exist, the keys that are about to enter it. */
  private void writeKeys() {
    long nowNanos = loop.getNanos();
    Map<Integer, Batch> batches = new HashMap<>();
    IntStream.range(0, load.keyCount)
        .boxed()
        .flatMap(
            rank ->
                Stream.of(
                    formatKey(rank, nowNanos), formatKey(rank, nowNanos + MAX_VALUE_AGE_NANOS)))
        .distinct()
        .forEach(
            key ->
                batches
                    .computeIfAbsent(Keys.getShard(key, shards.size()), _ -> new Batch())
                    .addEntry(
                        key,
                        "%-130s %s".formatted(key, nowNanos).getBytes(StandardCharsets.US_ASCII)));
    batches.forEach(
        (shard, batch) ->
            shards
                .get(shard)
                .submit(
                    new Exchange("POST", Batch.TARGET, latestVersion, batch.takeBody()) {
                      @Override
                      protected void onResponse(Response response, long answeredNanos) {
                        if (response.isAcknowledged()) {
                          latestVersion = response.versions();
                        } else {
                          loop.reportFailure("shard " + shard, response);
                        }
                      }
                    }));
    if (nowNanos < endNanos) {
      loop.scheduleAt(nowNanos + WRITE_INTERVAL_NANOS, this::writeKeys);
    }
  }

  private void readKeys(long scheduledNanos) {
    boolean isSnapshot = random.nextDouble() < SNAPSHOT_SHARE;
    List<String> keys =
        random
            .ints(isSnapshot ? random.nextInt(2, 21) : 1, 0, load.keyCount)
            .distinct()
            .mapToObj(rank -> formatKey(rank, scheduledNanos))
            .toList();
    edges
        .get(random.nextInt(edges.size()))
        .submit(
            new Exchange(isSnapshot ? SnapshotBody.formatTarget(keys) : keys.getFirst()) {
              @Override
              protected void onResponse(Response response, long nowNanos) {
                if (scheduledNanos < startNanos) {
                  return;
                }
                (isSnapshot ? snapshotMicros : readMicros)
                    .recordValue((nowNanos - scheduledNanos) / 1_000);
                boolean isCorrect =
                    response.status() == 200
                        && (isSnapshot
                            ? SnapshotBody.parse(response).entries().stream()
                                .allMatch(
                                    entry -> isCurrent(entry.key(), entry.value(), scheduledNanos))
                            : isCurrent(keys.getFirst(), response.getText(), scheduledNanos));
                failedCount += isCorrect ? 0 : 1;
              }
            });
  }

  private static boolean isCurrent(String key, @Nullable String value, long readNanos) {
    return value != null
        && value.startsWith(key + " ")
        && readNanos - Long.parseLong(value.substring(key.length()).strip()) < MAX_VALUE_AGE_NANOS;
  }

  private String formatKey(int rank, long timeNanos) {
    long lifetimeNanos = load.keyLifetime.toNanos();
    return keyPrefix
        + rank
        + (lifetimeNanos == 0
            ? ""
            : "-" + (timeNanos + lifetimeNanos / load.keyCount * rank) / lifetimeNanos);
  }
}
