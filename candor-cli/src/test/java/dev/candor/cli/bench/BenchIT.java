package dev.candor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.report.Report;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.server.admin.Json;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  @TempDir Path directory;

  @Test
  void measuresASecuredClusterAndLeavesACheckableHistory() throws Exception {
    Path dataDirectory = directory.resolve("cluster");
    Path history = directory.resolve("history");
    Path output = directory.resolve("report.json");
    try (LocalCluster _ =
        LocalCluster.start(
            dataDirectory,
            "--regions=2",
            "--edges-per-region=1",
            "--shards=2",
            "--round-trip=100ms",
            "--secure",
            "--fill-logs")) {
      Candor.Result result =
          Candor.run(
              "bench",
              "--data-dir",
              dataDirectory,
              "--keys=1000",
              "--writes=50",
              "--warm-up=2s",
              "--duration=3s",
              "--probes=10",
              "--history",
              history,
              "--output",
              output,
              "--json");
      assertThat(result.exitCode()).as(result.toString()).isZero();
      Report report = Json.MAPPER.readValue(result.stdout(), Report.class);
      assertThat(report.windows().pairExcess().count()).isEqualTo(20);
      assertThat(report.windows().staleWindow().p50())
          .isFinite()
          .isGreaterThan(report.windows().excess().p50());
      assertThat(report.getCount(Count.WRITES_ACKNOWLEDGED))
          .isPositive()
          .isEqualTo(report.getCount(Count.WRITES_SCHEDULED));
      assertThat(report.resources().bytesPerInvalidation()).isFinite().isPositive();
      assertThat(report.valid()).as("10 probes are fewer than the guard requires").isFalse();

      assertRecordsAgreeWithPolls(dataDirectory);
    }
    assertThat(Candor.run("check", history).exitCode()).isZero();
    assertThat(Candor.run("bench", "plot", output).stdout())
        .startsWith("<svg")
        .contains("stale window");
  }

  /**
   * Two workers each write one shard and read one edge, so they need each other's ticks and writes.
   */
  private static void assertRecordsAgreeWithPolls(Path dataDirectory) throws Exception {
    try (PortReservation ports = PortReservation.reserve(1)) {
      IntFunction<Candor.Result> runWorker =
          index ->
              Candor.run(
                  "bench",
                  "storm",
                  "--data-dir",
                  dataDirectory,
                  "--keys=1000",
                  "--writes=50",
                  "--storm-keys=100",
                  "--rounds=1",
                  "--period=3s",
                  "--warm-up=2s",
                  "--probes=10",
                  "--polled-percent=100",
                  "--json",
                  "--worker-count=2",
                  "--worker-index=" + index,
                  "--collector=127.0.0.1:" + ports.getMeshPort(0));
      CompletableFuture<Candor.Result> other =
          CompletableFuture.supplyAsync(() -> runWorker.apply(1), Thread::startVirtualThread);
      Candor.Result result = runWorker.apply(0);
      assertThat(other.join().exitCode()).as(other.join().toString()).isZero();
      assertThat(result.exitCode()).as(result.toString()).isZero();

      Report report = Json.MAPPER.readValue(result.stdout(), Report.class);
      assertThat(report.windows().pairExcess().count()).isEqualTo(20);
      assertThat(report.windows().unmeasuredWriteCount()).isZero();
      assertThat(report.findLatency(Latency.POLL_AFTER_RECORD)).isPresent();
      assertThat(report.getCount(Count.RECORDS_CONTRADICTED)).isZero();
      assertThat(report.findLatency(Latency.STORM_TO_APPLIED).orElseThrow().count()).isEqualTo(2);
    }
  }

  @Test
  void namesAMissingCluster() {
    Candor.Result result = Candor.run("bench", "--data-dir", directory);
    assertThat(result.exitCode()).isOne();
    assertThat(result.stderr()).contains("cluster.json does not exist");
  }
}
