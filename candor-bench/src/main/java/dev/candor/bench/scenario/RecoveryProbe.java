package dev.candor.bench.scenario;

import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.KeySpace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds when one edge serves every shard, by reading one stable key of each. Its methods block. */
final class RecoveryProbe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int RETAINED_KEYS_PER_SHARD = 2;

  private final ClientLoop loop;
  private final Endpoint endpoint;
  private final List<String> polledKeys;
  private final List<String> retainedKeys;

  RecoveryProbe(ClientLoop loop, Node edge, int shardCount) {
    this.loop = loop;
    endpoint = loop.createEndpoint(edge.url(), 1);
    polledKeys = KeySpace.getRecoveryKeys(shardCount, 0);
    retainedKeys =
        IntStream.rangeClosed(1, RETAINED_KEYS_PER_SHARD)
            .boxed()
            .flatMap(setIndex -> KeySpace.getRecoveryKeys(shardCount, setIndex).stream())
            .toList();
  }

  /**
   * Caches the keys that are polled after a heal, and others that only {@link #countRetainedKeys}
   * reads.
   */
  void cacheKeys() throws InterruptedException {
    awaitResponses(
        Stream.concat(polledKeys.stream(), retainedKeys.stream()).toList(), Response::isHit);
  }

  void countRetainedKeys(Summary summary) {
    summary.addCount(Count.RETAINED_READS, retainedKeys.size());
    summary.addCount(
        Count.RETAINED_READS_HIT,
        (long) retainedKeys.size() - findUnmatchedKeys(retainedKeys, Response::isHit).size());
  }

  /** Returns the last time at which the edge was known not to listen. */
  long awaitListening() throws InterruptedException {
    long startNanos = loop.getNanos();
    long closedNanos = startNanos;
    while (closedNanos - startNanos < TIMEOUT.toNanos()) {
      long attemptNanos = loop.getNanos();
      if (loop.sendRequest(endpoint, "GET", SnapshotBody.PATH, null).join().status() != 0) {
        break;
      }
      closedNanos = attemptNanos;
      Thread.sleep(POLL_INTERVAL);
    }
    return closedNanos;
  }

  /** Returns when every shard had been served, or when the wait timed out. */
  long awaitServing() throws InterruptedException {
    return awaitResponses(polledKeys, Response::isServed);
  }

  /** Returns when every shard had been served from memory, or when the wait timed out. */
  long awaitHits() throws InterruptedException {
    return awaitResponses(polledKeys, Response::isHit);
  }

  private long awaitResponses(List<String> keys, Predicate<Response> isExpected)
      throws InterruptedException {
    long deadlineNanos = loop.getNanos() + TIMEOUT.toNanos();
    List<String> remaining = findUnmatchedKeys(keys, isExpected);
    while (!remaining.isEmpty() && loop.getNanos() < deadlineNanos) {
      Thread.sleep(POLL_INTERVAL);
      // Polling every shard's key would take CPU time from the recovery that is being measured.
      if (findUnmatchedKeys(remaining.subList(0, 1), isExpected).isEmpty()) {
        remaining = findUnmatchedKeys(remaining, isExpected);
      }
    }
    return loop.getNanos();
  }

  private List<String> findUnmatchedKeys(List<String> keys, Predicate<Response> isExpected) {
    List<CompletableFuture<Response>> responses =
        keys.stream().map(key -> loop.sendRequest(endpoint, "GET", key, null)).toList();
    return IntStream.range(0, keys.size())
        .filter(i -> !isExpected.test(responses.get(i).join()))
        .mapToObj(keys::get)
        .toList();
  }
}
