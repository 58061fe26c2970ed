package dev.candor.cli.bench;

import dev.candor.bench.history.Verdict;
import dev.candor.bench.report.RampReport;
import dev.candor.bench.report.Report;
import dev.candor.bench.report.TextReport;
import dev.candor.bench.scenario.SteadyScenario;
import dev.candor.checker.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor bench ramp}: one steady run for each of several read rates. */
@Command(
    name = "ramp",
    sortOptions = false,
    description = "Raise the read rate in steps, and find the highest that passes every guard.")
final class RampCommand implements Callable<Integer> {
  @Option(
      names = "--rates",
      required = true,
      split = ",",
      paramLabel = "N",
      description = "Reads a second of each step, in place of --reads.")
  List<Double> rates = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of each step's measurement (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Mixin BenchOptions options = new BenchOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.load.createOutputDirectory();
    List<Report> steps = new ArrayList<>();
    for (double rate : rates.stream().sorted().toList()) {
      options.readsPerSecond = rate;
      Report step = options.runScenario(new SteadyScenario(duration)).orElse(null);
      // With the same seed, a step would read the keys that the previous one has cached.
      options.seed = new SplittableRandom(options.seed).nextInt(Integer.MAX_VALUE);
      if (step != null) {
        steps.add(step);
        options.load.saveReport(RampReport.create(steps));
        if (!options.printsJson) {
          System.out.println(TextReport.formatReport(step));
        }
      }
    }
    if (!steps.isEmpty()) {
      RampReport report = RampReport.create(steps);
      System.out.print(options.printsJson ? LoadOptions.formatJson(report) : report.formatTable());
    }
    return steps.stream().allMatch(step -> hasOnlyRefusals(step.verdict())) ? 0 : 1;
  }

  /** A ramp overloads the edges on purpose, so refusals fail a step and not the command. */
  private static boolean hasOnlyRefusals(Verdict verdict) {
    return verdict.promises().entrySet().stream()
        .allMatch(
            entry ->
                entry.getKey() == Promise.CONVERGENCE || entry.getValue().violationCount() == 0);
  }
}
