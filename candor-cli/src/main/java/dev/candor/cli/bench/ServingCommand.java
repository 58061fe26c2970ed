package dev.candor.cli.bench;

import dev.candor.bench.serving.ServingBenchmark;
import dev.candor.bench.serving.ServingBenchmark.Sample;
import dev.candor.bench.serving.ServingOptions;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.cli.support.TextTable;
import dev.candor.core.fill.Value;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.IntSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code candor bench serving}. */
@Command(
    name = "serving",
    showDefaultValues = true,
    description =
        "Compare cache hits with nginx and Varnish, which it starts on loopback and drives with wrk.")
public final class ServingCommand implements Callable<Integer> {
  /** Port ranges for the origins and the peers' backend. */
  private static final int SUPPORTING_PORT_RANGES = 8;

  private static final Set<String> CLEARTEXT_SERVERS = Set.of("varnish", "fixed", "pages");

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "candor,nginx,varnish,fixed",
      description =
          "'fixed' is the roofline: a fixed reply. 'pages' is Candor with rendered pages. A path names another build's launcher.")
  List<String> servers = new ArrayList<>();

  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "N",
      defaultValue = "1,4",
      description = "Processors for each server.")
  List<Integer> coreCounts = new ArrayList<>();

  @Option(
      names = "--sizes",
      split = ",",
      paramLabel = "BYTES",
      defaultValue = "100,1024,50000",
      description = "Body sizes.")
  List<Integer> bodySizes = new ArrayList<>();

  @Option(names = "--keys", paramLabel = "N", description = "Keys of each size, read uniformly.")
  int keyCount = 1_000;

  @Option(
      names = "--security",
      paramLabel = "LEVEL",
      description =
          "mesh: TLS between nodes; tls: from clients too, which skips varnish and fixed; jwt: and a JWT in each request.")
  ServingOptions.Security security = ServingOptions.Security.MESH;

  @Option(
      names = "--writes",
      paramLabel = "N",
      description = "Invalidations a second that Candor follows meanwhile.")
  int writesPerSecond;

  @Option(
      names = "--latency-rate",
      paramLabel = "N",
      description = "Reads a second and core at which latency is measured; 0 skips it.")
  int latencyRate = 10_000;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Measurements of each server and size.")
  int roundCount = 3;

  @Option(names = "--seconds", paramLabel = "N", description = "Length of one measurement.")
  int seconds = 3;

  @Option(
      names = "--memory",
      description =
          "In place of speed, measure the memory that candor and varnish hold per object of the first size. Use many --keys.")
  boolean measuresMemory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    String launcher =
        Objects.requireNonNull(
            System.getProperty("candor.launcher"), "run this through bin/candor");
    if (measuresMemory) {
      printOverhead(launcher);
    } else {
      printSpeed(launcher);
    }
    return 0;
  }

  private void printOverhead(String launcher) throws IOException, InterruptedException {
    servers = List.of("candor", "varnish");
    try (PortReservation reservation = PortReservation.reserve(countPortRanges())) {
      ServingBenchmark.measureOverhead(
              createOptions(1), launcher, iteratePorts(reservation), System.err::println)
          .forEach(
              (name, byteCount) ->
                  System.out.println(name + ": " + byteCount + " B per object above its body"));
    }
  }

  private int countPortRanges() {
    return servers.size() + SUPPORTING_PORT_RANGES;
  }

  private IntSupplier iteratePorts(PortReservation reservation) {
    return IntStream.range(0, countPortRanges()).map(reservation::getMeshPort).iterator()::nextInt;
  }

  private void printSpeed(String launcher) throws IOException, InterruptedException {
    TextTable table =
        new TextTable(
            "cores",
            "bytes",
            "server",
            "hits/s",
            "lowest",
            "highest",
            "CPU us",
            "p50 us",
            "p99 us",
            "writes/s");
    for (int coreCount : coreCounts) {
      ServingOptions options = createOptions(coreCount);

      try (PortReservation reservation = PortReservation.reserve(countPortRanges())) {

        ServingBenchmark.measureServers(
                options, launcher, iteratePorts(reservation), System.err::println)
            .stream()
            .collect(
                Collectors.groupingBy(
                    sample -> sample.bodySize() + " " + sample.server(),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()
            .forEach(rounds -> addRow(table, coreCount, rounds));
      }
    }
    System.out.println(
        "Medians of " + roundCount + " rounds; latency at " + latencyRate + " reads/s and core");
    System.out.println(table);
  }

  private void validateOptions() {
    coreCounts.forEach(count -> ConfigException.requireRange(count, 1, 32, "--cores"));
    bodySizes.forEach(
        size -> ConfigException.requireRange(size, 1, Value.MAX_BODY_BYTES, "--sizes"));
    ConfigException.requireRange(keyCount, 1, 1_000_000, "--keys");
    ConfigException.requireRange(writesPerSecond, 0, 1_000_000, "--writes");
    ConfigException.requireRange(latencyRate, 0, 1_000_000, "--latency-rate");
    ConfigException.requireRange(roundCount, 1, 1_000, "--rounds");
    ConfigException.requireRange(seconds, 1, 3_600, "--seconds");
  }

  private ServingOptions createOptions(int coreCount) {
    return new ServingOptions(
        servers.stream()
            .distinct()
            .filter(
                name ->
                    security == ServingOptions.Security.MESH || !CLEARTEXT_SERVERS.contains(name))
            .toList(),
        coreCount,
        bodySizes.stream().distinct().toList(),
        keyCount,
        security,
        writesPerSecond,
        latencyRate,
        roundCount,
        Duration.ofSeconds(seconds));
  }

  private static void addRow(TextTable table, int coreCount, List<Sample> rounds) {
    var rates = rounds.stream().mapToDouble(Sample::hitsPerSecond).summaryStatistics();
    table.addRow(
        coreCount,
        rounds.getFirst().bodySize(),
        rounds.getFirst().server(),
        Math.round(computeMedian(rounds, Sample::hitsPerSecond)),
        Math.round(rates.getMin()),
        Math.round(rates.getMax()),
        String.format(Locale.ROOT, "%.2f", computeMedian(rounds, Sample::cpuMicros)),
        Math.round(
            computeMedian(rounds, sample -> sample.latencyNanos().getValueAtPercentile(50) / 1e3)),
        Math.round(
            computeMedian(rounds, sample -> sample.latencyNanos().getValueAtPercentile(99) / 1e3)),
        Math.round(computeMedian(rounds, Sample::writesPerSecond)));
  }

  private static double computeMedian(List<Sample> rounds, ToDoubleFunction<Sample> figure) {
    double[] values = rounds.stream().mapToDouble(figure).sorted().toArray();
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }
}
