package dev.candor.bench.workload;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Response;
import dev.candor.client.Keys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores every key of some shards with batch writes, unless a shard's marker key shows that an
 * earlier run did.
 */
public final class Preloader {
  private static final int BATCH_KEY_COUNT = 2000;
  private static final int MAX_BATCHES_IN_FLIGHT_PER_SHARD = 3;
  private static final int BATCHES_PER_LEADER_CHECK = 16;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private final ClientLoop loop;
  private final KeySpace keySpace;
  private final List<Endpoint> endpoints;
  private final Consumer<String> progress;

  public Preloader(ClientLoop loop, Cluster cluster, KeySpace keySpace, Consumer<String> progress) {
    this.loop = loop;
    this.keySpace = keySpace;
    this.progress = progress;
    endpoints = loop.createShardEndpoints(cluster, MAX_BATCHES_IN_FLIGHT_PER_SHARD);
  }

  /** Blocks until every key of {@code shards} is stored. */
  public void preloadShards(List<Integer> shards) throws IOException, InterruptedException {
    Map<Integer, ShardLoader> loaders = new HashMap<>();
    for (int shard : shards) {
      ShardLoader loader = new ShardLoader(shard);
      if (!loader.isPreloaded()) {
        loaders.put(shard, loader);
      }
    }
    SplittableRandom random = new SplittableRandom();
    long keyCount = loaders.isEmpty() ? 0 : keySpace.getStoredKeyCount();
    for (long number = 0; number < keyCount; number++) {
      if (number % (keyCount / 4 + 1) == 0) {
        progress.accept(
            String.format(
                Locale.ROOT,
                "preloading %,d keys: %d%%",
                keySpace.keyCount(),
                100 * number / keyCount));
      }
      String key = KeySpace.formatKey(number);
      ShardLoader loader = loaders.get(Keys.getShard(key, endpoints.size()));
      if (loader != null) {
        loader.addEntry(key, Values.generateValue(random));
      }
    }
    for (ShardLoader loader : loaders.values()) {
      loader.writeMarker();
    }
  }

  private record Request(
      Supplier<CompletableFuture<Response>> sender, CompletableFuture<Response> firstAttempt) {}

  private final class ShardLoader {
    private final int shard;
    private final String markerKey;
    private final Batch batch = new Batch();
    private final Queue<Request> inFlight = new ArrayDeque<>();
    private int batchCount;

    ShardLoader(int shard) {
      this.shard = shard;
      markerKey =
          KeySpace.findKey(
              "/bench/preloaded/" + keySpace.keyCount() + "/", shard, endpoints.size());
    }

    boolean isPreloaded() throws IOException, InterruptedException {
      return awaitResponse(sendRequest("GET", markerKey, null)).status() == 200;
    }

    void addEntry(String key, byte[] value) throws IOException, InterruptedException {
      batch.addEntry(key, value);
      if (batch.getKeyCount() == BATCH_KEY_COUNT) {
        if (inFlight.size() == MAX_BATCHES_IN_FLIGHT_PER_SHARD) {
          awaitResponse(inFlight.remove());
        }
        if (++batchCount % BATCHES_PER_LEADER_CHECK == 0) {
          // A read is redirected to a new leader, whereas a batch is forwarded.
          var _ = sendRequest("GET", markerKey, null);
        }
        inFlight.add(sendRequest("POST", Batch.TARGET, batch.takeBody()));
      }
    }

    void writeMarker() throws IOException, InterruptedException {
      while (!inFlight.isEmpty()) {
        awaitResponse(inFlight.remove());
      }
      batch.addEntry(markerKey, new byte[] {'1'});
      awaitResponse(sendRequest("POST", Batch.TARGET, batch.takeBody()));
    }

    private Request sendRequest(String method, String target, byte @Nullable [] body) {
      Supplier<CompletableFuture<Response>> sender =
          () -> loop.sendRequest(endpoints.get(shard), method, target, body);
      return new Request(sender, sender.get());
    }

    /**
     * Retries overload and timeouts, which is safe because nothing else writes during a preload.
     */
    private Response awaitResponse(Request request) throws IOException, InterruptedException {
      long deadlineNanos = loop.getNanos() + RETRY_TIMEOUT.toNanos();
      Response response = request.firstAttempt().join();
      while (!response.isServed()) {
        if (response.status() / 100 == 4 || loop.getNanos() > deadlineNanos) {
          throw new IOException("cannot preload shard " + shard + ": " + response.describeStatus());
        }
        Thread.sleep(RETRY_DELAY);
        response = request.sender().get().join();
      }
      return response;
    }
  }
}
