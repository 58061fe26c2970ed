package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Fault;
import dev.candor.checker.HistoryReader;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restarts every node in turn under load, as an operator does for an upgrade. */
class RollingRestartIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void breaksNoPromiseAndFailsNoReadOnAReadyEdge() throws Exception {
    restartNodes("--regions 1 --edges-per-region 2 --shards 1 --replicas 3", 200, Duration.ZERO);
  }

  /** Needs idle cores, so only {@code make audit} runs it. A cold cluster gets 10 s first. */
  @Test
  @EnabledIfSystemProperty(named = "audit.rounds", matches = "\\d+")
  void failsNoReadOnAReadyEdgeUnderLoadWithTlsAndTwoRegions() throws Exception {
    restartNodes(
        System.getProperty(
            "audit.cluster",
            "--secure --regions 2 --edges-per-region 2 --shards 1 --replicas 3 --round-trip 100ms"),
        Integer.getInteger("audit.rate", 1_500),
        Duration.ofNanos(Promise.CONVERGENCE_NANOS));
  }

  /** Counts every read that is sent after the first {@code warmUp} of the load. */
  private void restartNodes(String clusterFlags, int rate, Duration warmUp) throws Exception {
    long countedFromNanos;
    Path history = directory.resolve("history");
    Map<String, Interval> unreadyIntervals = new HashMap<>();
    try (var cluster =
            LocalCluster.start(directory, ("--fill-logs " + clusterFlags).split(" +", -1));
        var load = new AuditLoad(directory, history, rate, 1);
        var schedule = new HistoryWriter(history.resolve("faults.jsonl"))) {
      awaitLoad(cluster, rate);
      load.awaitRequestsSent();
      Thread.sleep(warmUp);
      countedFromNanos = warmUp.isZero() ? 0 : load.getClock().getNanos();
      for (ClusterManifest.Node node : cluster.getManifest().listNodes().reversed()) {
        unreadyIntervals.put(node.name(), restartNode(cluster, node, load.getClock(), schedule));
      }
      load.sweepKeys();
    }

    Candor.Result verdict = Candor.run("check", directory);
    assertThat(verdict.exitCode()).as("%s%s", verdict.stdout(), verdict.stderr()).isZero();
    List<Read> readsWhileReady = new ArrayList<>();
    HistoryReader.read(
        history,
        event -> {
          if (event instanceof Read read
              && read.node().startsWith("edge")
              && read.invokedNanos() >= countedFromNanos
              && !unreadyIntervals.get(read.node()).contains(read.invokedNanos())) {
            readsWhileReady.add(read);
          }
        });
    System.out.println(readsWhileReady.size() + " reads on ready edges");
    assertThat(readsWhileReady).hasSizeGreaterThan(rate);
    assertThat(
            readsWhileReady.stream()
                .filter(read -> read.outcome() != Read.Outcome.SERVED)
                .collect(
                    Collectors.groupingBy(
                        read ->
                            Instant.ofEpochSecond(read.invokedNanos() / 1_000_000_000)
                                + " "
                                + read.node()
                                + " "
                                + read.outcome(),
                        Collectors.counting())))
        .as("failed reads in %s", directory)
        .isEmpty();
  }

  /** Waits until every edge has answered reads, so that the first restart is also under load. */
  private static void awaitLoad(LocalCluster cluster, int rate) {
    for (ClusterManifest.Node edge : cluster.getEdges()) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> cluster.getMetric(edge, "candor_edge_requests_total") >= rate / 4.0);
    }
  }

  /** Returns the interval from when {@code /readyz} was seen to fail until it was seen to pass. */
  private static Interval restartNode(
      LocalCluster cluster, ClusterManifest.Node node, RunClock clock, HistoryWriter schedule) {
    long requestedNanos = clock.getNanos();
    var stop = CompletableFuture.runAsync(() -> cluster.getControl().stopNode(node.name()));
    awaitReadyStatus(cluster, node, 503);
    long unreadyNanos = clock.getNanos();
    stop.join();
    long stoppedNanos = clock.getNanos();
    var start = CompletableFuture.runAsync(() -> cluster.getControl().startNode(node.name()));
    awaitReadyStatus(cluster, node, 200);
    long readyNanos = clock.getNanos();
    start.join();
    schedule.accept(
        new Fault(
            Fault.Kind.KILL,
            List.of(node.name()),
            List.of(),
            requestedNanos,
            stoppedNanos,
            stoppedNanos,
            readyNanos));
    return new Interval(unreadyNanos, readyNanos);
  }

  private static void awaitReadyStatus(
      LocalCluster cluster, ClusterManifest.Node node, int expectedStatus) {
    await(node.name() + " answers /readyz with " + expectedStatus)
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(20))
        .ignoreException(UncheckedIOException.class)
        .until(() -> cluster.getAdmin(node, "/readyz").statusCode() == expectedStatus);
  }
}
