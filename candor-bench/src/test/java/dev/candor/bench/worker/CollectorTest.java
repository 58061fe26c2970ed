package dev.candor.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Summary;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void runWaitsForAStragglerThatPreloads(@TempDir Path directory) throws Exception {
    RunClock clock = new RunClock(System::nanoTime);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector = new Collector(address, clock, 100, new Summary(), directory);
        CollectorClient client =
            new CollectorClient(
                collector.getAddress(), new RunClock(System::nanoTime), 1, TIMEOUT)) {
      client.reportPreloading();

      assertThat(collector.canProceedWithout(List.of(1))).isFalse();
      assertThat(collector.canProceedWithout(List.of(2))).isTrue();
    }
  }

  @Test
  void synchronizesClocksAndMergesEachWorkerOnce(@TempDir Path directory) throws Exception {
    RunClock collectorClock = new RunClock(System::nanoTime);
    RunClock workerClock = new RunClock(() -> System.nanoTime() - TimeUnit.HOURS.toNanos(1));
    Summary merged = new Summary();
    Summary part = new Summary();
    part.addCount(Count.READS_SERVED, 5);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector = new Collector(address, collectorClock, 3, merged, directory);
        CollectorClient client =
            new CollectorClient(collector.getAddress(), workerClock, 1, TIMEOUT)) {
      long beforeNanos = collectorClock.getNanos();
      long workerNanos = workerClock.getNanos();
      assertThat(workerNanos)
          .isBetween(
              beforeNanos - client.getClockErrorNanos(),
              collectorClock.getNanos() + client.getClockErrorNanos());

      collector.publishStart(new Start(7, 8));
      assertThat(client.awaitStart()).isEqualTo(new Start(7, 8));
      assertThat(collector.awaitReady(Duration.ZERO)).containsExactly(2);

      List<Path> history = List.of(Files.writeString(directory.resolve("source"), "events"));
      client.uploadResults(history, part);
      client.uploadResults(history, part);
      assertThat(merged.getCount(Count.READS_SERVED)).isEqualTo(5);
      assertThat(collector.getHistoryFiles())
          .singleElement()
          .satisfies(file -> assertThat(file).hasContent("events"));
      assertThat(collector.awaitSummaries(Duration.ZERO)).containsExactly(2);
    }
  }
}
