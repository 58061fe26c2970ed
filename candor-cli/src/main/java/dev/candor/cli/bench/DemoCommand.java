package dev.candor.cli.bench;

import dev.candor.bench.demo.PortfolioWorkload;
import dev.candor.bench.report.Distribution;
import dev.candor.bench.report.Report;
import dev.candor.bench.report.Windows;
import dev.candor.bench.scenario.CombinedScenario;
import dev.candor.bench.scenario.HealScenario;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.cli.cluster.ClusterLauncher;
import dev.candor.cli.cluster.ClusterOptions;
import dev.candor.cli.support.Foreground;
import dev.candor.client.CandorClient;
import dev.candor.examples.portfolio.PortfolioServer;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;

/** {@code candor demo}. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster of 3 regions, cut one off under load, heal it, and check every answer.")
public final class DemoCommand implements Callable<Integer> {
  private static final String PARTITIONED_REGION = "region-2";
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(8);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("candor-demo");
    try (ResourceStack resources = new ResourceStack()) {
      var _ = new Foreground(resources::close);
      resources.<AutoCloseable>push(() -> IoUtil.delete(directory.toFile(), true));
      System.out.println(
          "Starting 3 origin shards and 3 regions of 2 edges, a 100 ms round trip apart, as 9 processes.");
      PortfolioServer application = resources.push(new PortfolioServer(0));
      Path routes =
          Files.writeString(
              directory.resolve("routes.yaml"),
              "routes: [{path: /pages/**, upstream: '%s', access: public}]"
                  .formatted(application.getUrl()));
      resources.push(
          ClusterLauncher.start(
              ClusterOptions.parse(
                  "--data-dir=" + directory,
                  "--regions=3",
                  "--edges-per-region=2",
                  "--shards=3",
                  "--round-trip=100ms",
                  "--config=" + routes,
                  "--fill-logs")));
      System.out.println(
          "Each trade writes a price, a balance and a portfolio; examples/portfolio renders them as one page.");

      BenchOptions options = createOptions(directory);
      URI edgeUrl = options.target.readCluster().edges().getFirst().url();
      application.start(resources.push(CandorClient.builder().edges(List.of(edgeUrl)).build()));
      HealScenario heal =
          new HealScenario(
              List.of(PARTITIONED_REGION), PARTITION_DURATION, options.createInjector());
      PortfolioWorkload portfolio = new PortfolioWorkload(heal.getDuration());
      Report report =
          options.runScenario(new CombinedScenario(heal, portfolio, Duration.ZERO)).orElseThrow();
      printResults(report, portfolio);
      return report.verdict().violationCount() + portfolio.getInconsistentPageCount() == 0 ? 0 : 1;
    }
  }

  /** Returns a background load that two cores can carry. */
  private static BenchOptions createOptions(Path directory) {
    BenchOptions options = new BenchOptions();
    options.target.path = directory;
    options.load.keyCount = 5000;
    options.load.writesPerSecond = 200;
    options.readsPerSecond = 600.0;
    options.probeCount = 100;
    return options;
  }

  private static void printResults(Report report, PortfolioWorkload portfolio) {
    Windows windows = report.windows();
    System.out.println();
    printDistribution(
        "Stale window", windows.staleWindow(), "until the last connected edge drops the old value");
    printDistribution("Excess", windows.excess(), "the same, less the one-way network delay");
    printDistribution(
        "Time to visible",
        windows.visible(),
        "until every connected edge has returned the new value");
    System.out.printf(
        "Refusals          %,d of %,d reads of %s from its cut until 10 s after its heal; %,d other reads%n",
        report.getCount(Count.DISCONNECTED_READS_REFUSED),
        report.getCount(Count.DISCONNECTED_READS),
        PARTITIONED_REGION,
        report.getCount(Count.READS_REFUSED));
    System.out.printf(
        "Heal time         %.0f ms until all of %s served every shard%n",
        report.findLatency(Latency.HEAL_TO_SERVING).orElseThrow().max(), PARTITIONED_REGION);
    System.out.printf(
        "Portfolio pages   %,d served, %,d refused, %,d with an effect but not its cause%n%n",
        portfolio.getServedPageCount(),
        portfolio.getRefusedPageCount(),
        portfolio.getInconsistentPageCount());
    System.out.println(report.verdict().description());
  }

  private static void printDistribution(String label, Distribution distribution, String meaning) {
    System.out.printf(
        "%-18sp50 %.0f ms, p99 %.0f ms (%s)%n",
        label, distribution.p50(), distribution.p99(), meaning);
  }
}
