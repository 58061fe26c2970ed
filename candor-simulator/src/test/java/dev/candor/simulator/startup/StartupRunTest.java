package dev.candor.simulator.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartupRunTest {
  @Test
  void regionFormsOnBusyMachinesAndSurvivesACrash() {
    StartupOptions options = createOptions();
    StartupReport report = new StartupRun(options, new SplittableRandom(1)).measureStartup();
    // Each other region has two gateways.
    assertThat(report.originConnections() - 2 * options.otherRegionCount)
        .isLessThan(options.edgeCount / 2);
    assertThat(report.removalMillis()).isLessThan(10_000);
    assertThat(report.falseRemovalCount()).isZero();
  }

  /** One run's count varies by about 4 with the seed, and with any message's size. */
  @Test
  void fewEdgesConnectToTheOriginWithAnySeed() {
    StartupOptions options = createOptions();
    List<StartupReport> reports =
        IntStream.rangeClosed(1, 16)
            .parallel()
            .mapToObj(seed -> new StartupRun(options, new SplittableRandom(seed)).measureStartup())
            .toList();
    double connectionCount =
        reports.stream().mapToInt(StartupReport::originConnections).average().orElseThrow();
    assertThat(connectionCount - 2 * options.otherRegionCount).isLessThan(0.4 * options.edgeCount);
    assertThat(reports)
        .allSatisfy(
            report -> {
              assertThat(report.removalMillis()).isLessThan(10_000);
              assertThat(report.falseRemovalCount()).isZero();
              assertThat(report.originConnections() - 2 * options.otherRegionCount)
                  .isLessThanOrEqualTo(40);
            });
  }

  private static StartupOptions createOptions() {
    StartupOptions options = new StartupOptions();
    options.edgeCount = 60;
    options.otherRegionCount = 8;
    options.shardCount = 1;
    options.handshakeMillis = 10;
    options.idleDelay = Duration.ofSeconds(1);
    options.killPercent = 20;
    return options;
  }
}
