package dev.candor.bench.report;

import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.ProbeSample;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.summary.WorkerLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Attributes load and excess to the workers' machines, so that a slow one can be found. */
public final class Machines {
  /** One worker's machine, with the excess of each pair of a write and one of its edges. */
  public record Machine(
      int workerIndex,
      double cpuPercent,
      double stealPercent,
      Map<Latency, Double> p99Millis,
      Distribution pairExcess) {}

  private Machines() {}

  static List<Machine> describeMachines(Summary summary) {
    Map<Integer, Integer> acknowledgements = summary.getProbeAcknowledgements();
    Map<Integer, List<ProbeSample>> samples =
        summary.getProbeSamples().stream().collect(Collectors.groupingBy(ProbeSample::workerIndex));
    return summary.getWorkerLoads().stream()
        .sorted(Comparator.comparingInt(WorkerLoad::workerIndex))
        .map(
            load ->
                new Machine(
                    load.workerIndex(),
                    load.cpuPercent(),
                    load.stealPercent(),
                    load.p99Millis(),
                    Distribution.fromMillis(
                        samples.getOrDefault(load.workerIndex(), List.of()).stream()
                            .mapToDouble(
                                sample -> Windows.computeExcessMillis(acknowledgements, sample))
                            .toArray())))
        .toList();
  }
}
