package dev.candor.bench.probe;

import static dev.candor.bench.cluster.Nodes.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.probe.ProbeSample.Status;
import dev.candor.bench.report.Windows;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Summary;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PairRecorderTest {
  private final Summary summary = new Summary();

  @Test
  void failedMeasurementsAreCountedApartAndKeepWhatTheyProved() {
    createRecorder(0).recordPolledWindow(ProbeSample.NOT_CACHED);
    createRecorder(1)
        .recordPolledWindow(new ProbeSample(Status.DELAYED, 3_000_000, 8000, 3_100_000, 0, false));
    createRecorder(2)
        .recordPolledWindow(new ProbeSample(Status.MEASURED, 5000, 3000, 161_000, 0, false));

    Windows windows = Windows.compute(3, false, summary);
    assertThat(windows.staleWindowsMs()).containsExactly(7, 4);
    assertThat(windows.visibleTimesMs()).containsExactly(160);
    assertThat(windows.failedProbeCount()).isEqualTo(2);
    assertThat(summary.getCount(Count.PAIRS_NOT_CACHED)).isOne();
    assertThat(summary.getCount(Count.PAIRS_DELAYED_IN_GENERATOR)).isOne();
  }

  @Test
  void oldValueAfterTheRecordContradictsIt() {
    ProbeSample sample = new ProbeSample(Status.MEASURED, 32_000, 30_000, 40_000, 0, false);
    createRecorder(0).comparePolls(sample, 31_000);
    createRecorder(0).compareSpotRead(sample, 33_000);
    assertThat(summary.getCount(Count.RECORDS_CONTRADICTED)).isZero();

    createRecorder(1).comparePolls(sample, 20_000);
    createRecorder(1).compareSpotRead(sample, 20_000);
    assertThat(summary.getCount(Count.RECORDS_CONTRADICTED)).isEqualTo(2);
    assertThat(Windows.compute(2, true, summary).comparison())
        .extracting(
            Windows.Comparison::staleSpotProbeCount, Windows.Comparison::predictedSpotProbeCount)
        .containsExactly(2L, 1L);
  }

  @Test
  void pollsRotateOverAllEdgesAndFiftyProbesHaveSpotReads() {
    Probing probing = new Probing(730, Duration.ofMillis(5), 2.0, 50, Duration.ZERO);
    List<Probe> probes = Probe.planProbes(730, List.of(new Interval(0, 1_000_000)), 4, 1);

    assertThat(probes).filteredOn(probing::hasSpotReads).hasSize(50);
    assertThat(probes)
        .allMatch(
            probe ->
                IntStream.range(0, 1000).filter(edge -> probing.isPolled(probe, edge)).count()
                    == 20);
    assertThat(IntStream.range(0, 1000))
        .allMatch(edge -> probes.stream().anyMatch(probe -> probing.isPolled(probe, edge)));
  }

  @Test
  void anotherMachinesRecordsAreNeverEarly() {
    assertThat(TickRecords.computeEdgeOffset(100, 110, 130)).isZero();
    assertThat(TickRecords.computeEdgeOffset(100, 5110, 130)).isEqualTo(-4980);
  }

  private PairRecorder createRecorder(int probeIndex) {
    return new PairRecorder(summary, probeIndex, createNode("edge", "host"), 1000, 0);
  }
}
