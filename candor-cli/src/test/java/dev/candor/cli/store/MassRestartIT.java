package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All replicas of a shard restart together, and are short of processor time. */
class MassRestartIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONVERGENCE_LIMIT = Duration.ofSeconds(10);

  /** What each of nine replicas on one processor gets within the convergence limit of 10 s. */
  private static final Duration PROCESSOR_TIME = CONVERGENCE_LIMIT.dividedBy(9);

  @Test
  @ExpectedToFail(
      value = "the origins' start needs more processor time than the limit leaves",
      withExceptions = AssertionError.class)
  void edgeServesBeforeTheReplicasHaveUsedTheirProcessorTime(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=1", "--replicas=3")) {
      Node edge = cluster.getEdges().getFirst();
      cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
      await().atMost(TIMEOUT).until(() -> cluster.get(edge, "/absent").statusCode() == 503);
      CompletableFuture<Void> service =
          CompletableFuture.runAsync(
              () ->
                  await()
                      .atMost(TIMEOUT.multipliedBy(2))
                      .until(() -> cluster.get(edge, "/absent").statusCode() == 404),
              Thread::startVirtualThread);
      List<ProcessHandle> survivors = cluster.getLauncher().children().toList();
      for (Node origin : cluster.getOrigins()) {
        Thread.startVirtualThread(
            new FutureTask<>(() -> cluster.getControl().startNode(origin.name()), true));
      }
      List<ProcessHandle> origins = new ArrayList<>();
      boolean isServed;
      try {
        await()
            .atMost(TIMEOUT)
            .pollInterval(Duration.ofMillis(5))
            .until(
                () -> {
                  for (ProcessHandle child : cluster.getLauncher().children().toList()) {
                    if (!survivors.contains(child)
                        && !origins.contains(child)
                        && hasUsedProcessorTime(child)) {
                      sendSignal("STOP", child);
                      origins.add(child);
                    }
                  }
                  return service.isDone() || origins.size() == cluster.getOrigins().size();
                });
        isServed = service.isDone();
      } finally {
        origins.forEach(origin -> sendSignal("CONT", origin));
      }

      // A timeout here is no AssertionError, and so fails the test.
      service.join();
      assertThat(isServed).as("served within %s a replica", PROCESSOR_TIME).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "the origins' start needs more processor time than the limit leaves",
      withExceptions = AssertionError.class)
  void edgeServesEveryShardTenSecondsAfterTheStartCommands(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=3", "--replicas=3")) {
      cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
      confineToOneProcessor(cluster.getLauncher().pid());
      for (Node origin : cluster.getOrigins()) {
        Thread.startVirtualThread(
            new FutureTask<>(() -> cluster.getControl().startNode(origin.name()), true));
      }

      Thread.sleep(CONVERGENCE_LIMIT);

      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        var response = cluster.get(cluster.getEdges().getFirst(), cluster.findKey("/", shard));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(404);
      }
    }
  }

  /** The processes that {@code pid} starts inherit its affinity. */
  private static void confineToOneProcessor(long pid) throws Exception {
    String processor =
        Files.readString(Path.of("/proc/" + pid + "/status"))
            .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    Candor.Result result =
        Candor.run(new ProcessBuilder("taskset", "-apc", processor, Long.toString(pid)));
    if (result.exitCode() != 0) {
      throw new IllegalStateException("taskset failed: " + result.stderr());
    }
  }

  private static boolean hasUsedProcessorTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).compareTo(PROCESSOR_TIME) >= 0;
  }

  private static void sendSignal(String name, ProcessHandle process) {
    Candor.Result result =
        Candor.run(new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()));
    if (result.exitCode() != 0 && process.isAlive()) {
      throw new IllegalStateException("kill failed: " + result.stderr());
    }
  }
}
