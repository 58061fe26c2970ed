package dev.candor.cli.node;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Credentials;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import dev.candor.bench.workload.Batch;
import dev.candor.bench.workload.Values;
import dev.candor.client.Keys;
import dev.candor.server.config.Ports;
import dev.candor.server.config.Units;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A load on a {@link ScratchCluster} that takes the branches of real traffic: writes with
 * dependencies, deletes, batches, hits, misses and snapshots. The JIT compiler discards code that
 * reaches a branch which its profile lacks (journal/startup-and-gc.md).
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int REQUESTS_PER_ROUND = 8;
  private static final int MAX_PENDING_COUNT = 256;
  private static final int CONNECTION_COUNT = 4;
  private static final int KEY_BITS = 16;
  private static final int BATCH_KEY_COUNT = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ClientLoop loop;
  private final List<Endpoint> shards;
  private final List<? extends Endpoint> edges;
  private @Nullable String lastVersion;
  private int pendingCount;
  private volatile boolean isStopped;
  private final AtomicInteger servedCount = new AtomicInteger();

  private WarmUp(ScratchCluster cluster, ClientLoop loop) {
    this.loop = loop;
    shards =
        IntStream.range(0, ScratchCluster.SHARD_COUNT)
            .mapToObj(
                shard -> loop.createShardEndpoint(cluster.listReplicaUrls(shard), CONNECTION_COUNT))
            .toList();
    edges =
        cluster.listEdgeUrls(Ports.HTTP_OFFSET).stream()
            .map(url -> loop.createEndpoint(url, CONNECTION_COUNT))
            .toList();
  }

  /** A failure, as with a read-only or noexec temporary directory, does not stop the node. */
  static void run(Duration duration, boolean secure, int replicaCount) throws InterruptedException {
    LOGGER.info(
        "Warming up for {} on a private scratch cluster (admin.warm_up)",
        Units.formatDuration(duration));
    try {
      LOGGER.info("The warm-up served {} requests", runMuted(duration, secure, replicaCount));
    } catch (IOException | RuntimeException | UnsatisfiedLinkError e) {
      LOGGER.warn("The warm-up ended early: {}", e.getMessage());
    }
  }

  /** The log lines of the scratch cluster would read as this node's own. */
  private static int runMuted(Duration duration, boolean secure, int replicaCount)
      throws IOException, InterruptedException {
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try (var cluster = new ScratchCluster(secure, replicaCount)) {
      return sendLoad(cluster, duration);
    } finally {
      System.setErr(log);
    }
  }

  /** Returns the number of requests that were served or acknowledged. */
  public static int sendLoad(ScratchCluster cluster, Duration duration)
      throws IOException, InterruptedException {
    var credentials =
        new Credentials(
            CredentialFiles.readFirstToken(cluster.getCredentials().getTokenFile()),
            cluster.getCredentials().getCaFile());
    try (var loop = new ClientLoop("warm-up", RunClock.createSystemClock(), credentials)) {
      WarmUp load = new WarmUp(cluster, loop);
      loop.execute(load::sendRound);
      Thread.sleep(duration);
      load.isStopped = true;
      loop.awaitResponses();
      return load.servedCount.get();
    }
  }

  private void sendRound() {
    if (isStopped) {
      return;
    }
    for (int count = 0; count < REQUESTS_PER_ROUND && pendingCount < MAX_PENDING_COUNT; count++) {
      String key = drawKey();
      int shard = Keys.getShard(key, shards.size());
      Endpoint edge = edges.get(random.nextInt(edges.size()));
      int permille = random.nextInt(1_000);
      if (permille < 1) {
        submitRequest(shards.get(shard), "POST", Batch.TARGET, null, createBatch(shard));
      } else if (permille < 10) {
        submitRequest(shards.get(shard), "DELETE", key, null, null);
      } else if (permille < 450) {
        String after = permille < 150 ? lastVersion : null;
        submitRequest(shards.get(shard), "PUT", key, after, Values.generateValue(random));
      } else if (permille < 500) {
        List<String> keys =
            Stream.generate(this::drawKey).distinct().limit(random.nextInt(2, 12)).toList();
        submitRequest(edge, "GET", SnapshotBody.formatTarget(keys), null, null);
      } else {
        submitRequest(edge, "GET", key, permille < 510 ? lastVersion : null, null);
      }
    }
    loop.scheduleAt(loop.getNanos() + ROUND_NANOS, this::sendRound);
  }

  /** Approximates a Zipf distribution. */
  private String drawKey() {
    return "/warm-up/" + random.nextInt(2 << random.nextInt(KEY_BITS));
  }

  private byte[] createBatch(int shard) {
    Batch batch = new Batch();
    Stream.generate(this::drawKey)
        .filter(key -> Keys.getShard(key, shards.size()) == shard)
        .distinct()
        .limit(BATCH_KEY_COUNT)
        .forEach(key -> batch.addEntry(key, Values.generateValue(random)));
    return batch.takeBody();
  }

  private void submitRequest(
      Endpoint endpoint,
      String method,
      String target,
      @Nullable String after,
      byte @Nullable [] body) {
    pendingCount++;
    endpoint.submit(
        new Exchange(method, target, after, body) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            pendingCount--;
            if (response.isServed() || response.isAcknowledged()) {
              servedCount.incrementAndGet();
              lastVersion = method.equals("PUT") ? response.versions() : lastVersion;
            }
          }
        });
  }
}
