package dev.candor.cli.bench;

import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.fleet.FleetFiles;
import dev.candor.bench.fleet.FleetFiles.Step;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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
      description = "Where the first host writes NAME.json.")
  Path outputDirectory = Path.of("");

  @Parameters(
      paramLabel = "FLAG",
      description = "After '--', flags of 'candor bench' for every scenario.")
  List<String> commonArguments = new ArrayList<>();

  @ParentCommand @Nullable FleetCommand parent;

  @Override
  public Integer call() throws IOException {
    Cluster.Fleet fleet = Cluster.read(dataDirectory).fleet();
    ConfigException.require(fleet != null, "--data-dir", "was not created by 'candor fleet up'");
    List<Step> steps = FleetFiles.parseSteps(Files.readString(planFile));

    int exitCode = 0;
    for (int index = 0; index < steps.size(); index++) {
      System.err.println(Instant.now() + " starting " + steps.get(index).name());
      String[] arguments = createArguments(steps.get(index), Objects.requireNonNull(fleet), index);
      exitCode = Math.max(exitCode, Objects.requireNonNull(parent).execute(arguments));
    }
    return exitCode;
  }

  /** Alternates two ports, since workers start a step while the previous collector still runs. */
  private String[] createArguments(Step step, Cluster.Fleet fleet, int stepIndex) {
    List<String> arguments = new ArrayList<>(List.of("bench"));
    arguments.addAll(step.arguments());
    arguments.addAll(commonArguments);
    arguments.add("--data-dir=" + dataDirectory);
    arguments.add("--output=" + outputDirectory.resolve(step.name() + ".json"));
    arguments.add(
        "--collector=" + fleet.hosts().getFirst() + ":" + (fleet.collectorPort() - stepIndex % 2));
    return arguments.toArray(String[]::new);
  }
}
