package dev.candor.cli.audit;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Credentials;
import dev.candor.bench.workload.ArrivalProcess;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Node;
import dev.candor.checker.Promise;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Runs the {@link AuditWorkload} open-loop against a cluster, and records its history. */
final class AuditLoad implements AutoCloseable {
  private static final int RATE_PER_THREAD = 10_000;

  private record Worker(ClientLoop loop, AuditWorkload workload, HistoryWriter history) {}

  private final RunClock clock = RunClock.createSystemClock();
  private final List<Worker> workers = new ArrayList<>();
  private final Duration sweepInterval;
  private volatile boolean isRunning = true;

  /** Starts {@code rate} operations per second against the cluster in {@code clusterDirectory}. */
  AuditLoad(Path clusterDirectory, Path historyDirectory, int rate, long seed) throws IOException {
    this(
        clusterDirectory,
        ClusterManifest.read(clusterDirectory),
        historyDirectory,
        rate,
        seed,
        false);
  }

  /** With {@code hasPages}, also reads the pages of a {@link SnapshotApplication}. */
  AuditLoad(
      Path clusterDirectory,
      ClusterManifest manifest,
      Path historyDirectory,
      int rate,
      long seed,
      boolean hasPages)
      throws IOException {
    Cluster cluster = Cluster.read(clusterDirectory.resolve(ClusterManifest.FILE_NAME));
    Credentials credentials = Credentials.load(manifest.tokenFile(), manifest.caFile());
    sweepInterval = Duration.ofSeconds(manifest.edges().size() + 1).dividedBy(2L * rate);
    Files.createDirectories(historyDirectory);
    SplittableRandom seeds = new SplittableRandom(seed);
    int threadCount = Math.ceilDiv(rate, RATE_PER_THREAD);
    for (int index = 0; index < threadCount; index++) {
      var loop = new ClientLoop("audit-" + index, clock, credentials);
      var history = new HistoryWriter(historyDirectory.resolve("client-" + index + ".history"));
      var workload =
          new AuditWorkload(
              new RecordingClient(loop, manifest, cluster, history),
              manifest,
              seeds.split(),
              hasPages);
      manifest
          .listNodes()
          .forEach(node -> history.accept(new Node(node.name(), node.region(), node.shard())));
      AuditWorkload.listExclusions().forEach(history);
      workers.add(new Worker(loop, workload, history));
      new ArrivalProcess(
              loop,
              (double) rate / threadCount,
              new Interval(clock.getNanos(), Long.MAX_VALUE),
              seeds.split(),
              _ -> {
                if (isRunning) {
                  workload.startOperation();
                }
              })
          .start();
    }
  }

  long countServedPages() {
    return workers.stream().mapToLong(worker -> worker.workload.getServedPageCount()).sum();
  }

  /** Blocks until this process has caught up with its schedule of requests. */
  void awaitRequestsSent() throws InterruptedException {
    for (Worker worker : workers) {
      worker.loop.awaitRequestsSent();
    }
  }

  RunClock getClock() {
    return clock;
  }

  /**
   * Ends the load and reads every key at every node, which exposes any lost write or invalidation.
   */
  void sweepKeys() throws InterruptedException {
    isRunning = false;
    awaitResponses();
    Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
    for (int index = 0; index < AuditWorkload.KEY_COUNT; index++) {
      readEverywhere(AuditWorkload.formatKey(index));
      Thread.sleep(sweepInterval);
    }
    awaitResponses();
  }

  /** Starts a read of {@code key} at every node that can serve it. */
  void readEverywhere(String key) {
    Worker worker = workers.get(Math.floorMod(key.hashCode(), workers.size()));
    worker.loop.execute(() -> worker.workload.readEverywhere(key));
  }

  @Override
  public void close() throws IOException {
    for (Worker worker : workers) {
      worker.loop.close();
      worker.history.close();
    }
  }

  private void awaitResponses() throws InterruptedException {
    for (Worker worker : workers) {
      worker.loop.awaitResponses();
    }
  }
}
