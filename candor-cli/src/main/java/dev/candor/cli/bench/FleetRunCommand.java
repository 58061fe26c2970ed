package dev.candor.cli.bench;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.fleet.FleetFiles;
import dev.candor.bench.fleet.FleetFiles.Step;
import dev.candor.bench.report.FleetReport;
import dev.candor.bench.report.Report;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/**
 * {@code candor fleet run}: several scenarios in one JVM, so that the load generator is compiled
 * once and not while each scenario is measured.
 */
@Command(
    name = "run",
    sortOptions = false,
    description = "Run this machine's worker for each scenario of a plan, in order.")
final class FleetRunCommand implements Callable<Integer> {
  private static final String REPORT_NAME = "report";
  private static final String CLAIM_FLAG = "--claimed-p99";
  private static final double MAX_CLAIM_MILLIS = 5000;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory of 'fleet up'.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--plan",
      required = true,
      paramLabel = "FILE",
      description = "Lines of 'NAME: ARGUMENTS', with the arguments of 'candor bench'.")
  Path planFile = Path.of("");

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIR",
      description =
          "Where the first host writes report.json, and NAME.json with each scenario's part of it.")
  Path outputDirectory = Path.of("");

  @Parameters(
      paramLabel = "FLAG",
      description = "After '--', flags of 'candor bench' for every scenario.")
  List<String> commonArguments = new ArrayList<>();

  @ParentCommand @Nullable FleetCommand parent;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.read(dataDirectory);
    Cluster.Fleet fleet = FleetCommand.requireFleet(cluster);
    List<Step> steps = FleetFiles.parseSteps(Files.readString(planFile));
    ConfigException.require(
        Stream.concat(Stream.of(REPORT_NAME), steps.stream().map(Step::name)).distinct().count()
            == steps.size() + 1,
        "--plan",
        "the names of the steps must differ from each other and from '" + REPORT_NAME + "'");
    boolean isCollector = fleet.ownHost().equals(fleet.hosts().getFirst());
    List<FleetReport.Step> results = new ArrayList<>();
    for (Step step : steps) {
      System.err.println(Instant.now() + " starting " + step.name());
      Path file = getReportFile(step.name());
      if (isCollector) {
        Files.createDirectories(outputDirectory);
        Files.deleteIfExists(file);
      }
      int exitCode = Objects.requireNonNull(parent).execute(createArguments(step, fleet, results));
      Report report = isCollector && Files.exists(file) ? JsonFiles.read(file, Report.class) : null;
      results.add(new FleetReport.Step(step.name(), step.arguments(), exitCode, report));
      if (isCollector) {
        // Written after each step, so that an interrupted plan keeps its results.
        FleetReport fleetReport = FleetReport.create(cluster, fleet.hosts().size(), results);
        Files.write(getReportFile(REPORT_NAME), Json.MAPPER.writeValueAsBytes(fleetReport));
        System.out.print(results.size() == steps.size() ? "\n" + fleetReport.formatTable() : "");
      }
    }
    return results.stream().mapToInt(FleetReport.Step::exitCode).max().orElse(0);
  }

  private Path getReportFile(String name) {
    return outputDirectory.resolve(name + ".json");
  }

  /** Returns the p99 that the latest earlier step of the same scenario measured. */
  private static Optional<Double> findClaimMillis(Step step, List<FleetReport.Step> earlierSteps) {
    return earlierSteps.reversed().stream()
        .filter(earlier -> getScenario(earlier.arguments()).equals(getScenario(step.arguments())))
        .flatMap(earlier -> Stream.ofNullable(earlier.report()))
        .map(report -> report.windows().excessFromSchedule().p99())
        .findFirst()
        .filter(millis -> millis < MAX_CLAIM_MILLIS);
  }

  private static String getScenario(List<String> arguments) {
    return arguments.getFirst().startsWith("-") ? "steady" : arguments.getFirst();
  }

  /** Alternates two ports, since workers start a step while the previous collector still runs. */
  private String[] createArguments(
      Step step, Cluster.Fleet fleet, List<FleetReport.Step> earlierSteps) {
    List<String> arguments = new ArrayList<>(List.of("bench"));
    arguments.addAll(step.arguments());
    arguments.addAll(commonArguments);
    if (arguments.stream().noneMatch(argument -> argument.startsWith(CLAIM_FLAG))) {
      findClaimMillis(step, earlierSteps)
          .ifPresent(millis -> arguments.add(CLAIM_FLAG + "=" + (long) Math.ceil(millis) + "ms"));
    }
    arguments.add("--data-dir=" + dataDirectory);
    arguments.add("--output=" + getReportFile(step.name()));
    arguments.add(
        "--collector="
            + fleet.hosts().getFirst()
            + ":"
            + (fleet.collectorPort() - earlierSteps.size() % 2));
    return arguments.toArray(String[]::new);
  }
}
