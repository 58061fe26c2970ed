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

  /**
   * The costs are those of cold JVMs. Each dial then delays the answers that would prevent the
   * next.
   */
  @Test
  void regionFormsWithFortyEdgesToACore() {
    StartupOptions options = new StartupOptions();
    options.edgeCount = 160;
    options.otherRegionCount = 0;
    options.shardCount = 4;
    options.edgesPerMachine = 40;
    options.messageNanos = 50_000;
    options.handshakeMillis = 10;
    options.killPercent = 0;

    StartupReport report = new StartupRun(options, new SplittableRandom(1)).measureStartup();

    assertThat(report.readyMillis()).isLessThan(35_000);
    assertThat(report.lapsedEdgeCount()).isZero();
    assertThat(report.dialsPerEdge()).isLessThanOrEqualTo(30);
    assertThat(report.originConnections()).isLessThan(options.edgeCount / 4);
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
