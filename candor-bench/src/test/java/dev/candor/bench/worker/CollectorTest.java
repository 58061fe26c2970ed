package dev.candor.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.scenario.TaskGroup;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Summary;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CollectorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void runWaitsForAStragglerThatPreloads() throws Exception {
    RunClock clock = new RunClock(System::nanoTime);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector =
            new Collector(address, clock, 100, new Summary(), new Acknowledgements());
        CollectorClient client =
            new CollectorClient(
                collector.getAddress(),
                new RunClock(System::nanoTime),
                1,
                TIMEOUT,
                new Acknowledgements())) {
      client.reportPreloading();

      assertThat(collector.canStartWithout(List.of(1))).isFalse();
      assertThat(collector.canStartWithout(List.of(2))).isTrue();
    }
  }

  @Test
  @Timeout(30)
  void runNeedsNoMachineThatFailedToStart() throws Exception {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector =
        new Collector(
            address, new RunClock(System::nanoTime), 40, new Summary(), new Acknowledgements())) {
      assertThat(collector.canStartWithout(List.of(1, 2, 3, 4))).isTrue();
      assertThat(collector.canStartWithout(List.of(1, 2, 3, 4, 5))).isFalse();
      assertThat(collector.awaitReady(Duration.ZERO)).hasSize(39);
      assertThat(collector.awaitFinished(null)).isEmpty();
      assertThat(collector.awaitSummaries()).hasSize(39);
    }
  }

  @Test
  void synchronizesClocksAndMergesEachWorkerOnce() throws Exception {
    RunClock collectorClock = new RunClock(System::nanoTime);
    RunClock workerClock = new RunClock(() -> System.nanoTime() - TimeUnit.HOURS.toNanos(1));
    Summary merged = new Summary();
    Summary part = new Summary();
    part.addCount(Count.READS_SERVED, 5);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector =
            new Collector(address, collectorClock, 3, merged, new Acknowledgements());
        CollectorClient client =
            new CollectorClient(
                collector.getAddress(), workerClock, 1, TIMEOUT, new Acknowledgements())) {
      long beforeNanos = collectorClock.getNanos();
      long workerNanos = workerClock.getNanos();
      assertThat(workerNanos)
          .isBetween(
              beforeNanos - client.getClockErrorNanos(),
              collectorClock.getNanos() + client.getClockErrorNanos());

      collector.publishStart(new Start(7, 8, 9));
      assertThat(client.awaitStart()).isEqualTo(new Start(7, 8, 9));
      assertThat(collector.awaitReady(Duration.ZERO)).containsExactly(2);

      client.uploadSummary(part);
      client.uploadSummary(part);
      assertThat(merged.getCount(Count.READS_SERVED)).isEqualTo(5);
      assertThat(collector.awaitSummaries()).containsExactly(2);
    }
  }

  @Test
  void workersHaveEachOthersAcknowledgementsAndHistoriesOnceAllHaveFinished() throws Exception {
    RunClock clock = new RunClock(System::nanoTime);
    List<Acknowledgements> known = List.of(new Acknowledgements(), new Acknowledgements());
    List<Acknowledgement> writes =
        IntStream.range(0, 2)
            .mapToObj(index -> new Acknowledgement(Acknowledgement.Kind.PROBE, index, 0, 1, 2, 3))
            .toList();
    known.get(0).add(writes.get(0));
    known.get(1).add(writes.get(1));
    URI url = URI.create("http://127.0.0.1:1/");
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Collector collector = new Collector(address, clock, 2, new Summary(), known.get(0));
        CollectorClient client =
            new CollectorClient(
                collector.getAddress(), new RunClock(System::nanoTime), 1, TIMEOUT, known.get(1));
        TaskGroup tasks = new TaskGroup()) {
      tasks.startTask(() -> assertThat(collector.awaitFinished(null)).containsExactly(url));
      assertThat(client.awaitFinished(url)).containsExactly(url);
      tasks.awaitTasks();
    }
    assertThat(known.get(0).listFrom(0)).isEqualTo(writes);
    assertThat(known.get(1).listFrom(0)).isEqualTo(writes.reversed());
  }
}
