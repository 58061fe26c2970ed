package dev.candor.bench.report;

import static dev.candor.bench.cluster.Nodes.createNode;
import static dev.candor.bench.summary.ProbeSummary.INFINITE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.cluster.Node;
import dev.candor.bench.history.Verdict;
import dev.candor.bench.probe.PairRecorder;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.summary.ProbeSummary;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.CheckReport;
import dev.candor.checker.Promise;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import org.assertj.core.data.Offset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReportTest {
  private final Summary summary = new Summary();
  private Report.@Nullable RecordChecks recordChecks;
  private final Map<Promise, CheckReport.Tally> promises =
      Arrays.stream(Promise.values())
          .collect(Collectors.toMap(promise -> promise, _ -> new CheckReport.Tally(1, 0)));

  @Test
  void promiseWithoutACheckedCaseFailsItsGuard() {
    assertThat(getFailedGuards()).doesNotContain("cases of one refetch");
    promises.put(Promise.ONE_REFETCH, new CheckReport.Tally(0, 0));
    assertThat(getFailedGuards()).contains("cases of one refetch");
  }

  @Test
  void leaderLossKeepsEveryGuardAndNeedsAMeasuredFailover() {
    List<String> steadyFailures = getFailedGuards();
    summary.incrementCount(Count.FAILOVER_ROUNDS);
    assertThat(getFailedGuards()).contains("slowest failover, ms");
    summary.recordLatency(Latency.LEADER_LOSS_TO_READS, 500_000_000);
    assertThat(getFailedGuards()).isNotEmpty().isEqualTo(steadyFailures);
  }

  @Test
  void excessSubtractsEachEdgesOwnDelay() {
    new PairRecorder(summary, 0, createNode("near", "a"), 10_000, 0).recordWindow(30_000);
    new PairRecorder(summary, 0, createNode("far", "b"), 10_000, 50_000).recordWindow(65_000);
    Windows windows = Windows.compute(1, false, summary);
    assertThat(windows.staleWindow().p99()).isEqualTo(55);
    assertThat(windows.excess().p99()).isEqualTo(20);
    assertThat(windows.excessFromSchedule().p99()).isEqualTo(30);
    assertThat(windows.pairExcess().p50()).isCloseTo(5, Offset.offset(0.01));
  }

  @Test
  void unacknowledgedUnpolledAndUnappliedWritesAreInfinite() {
    Node edge = createNode("edge", "a");
    new PairRecorder(summary, 0, edge, null, 0).recordWindow(1000);
    new PairRecorder(summary, 2, edge, 0, 0).recordWindow(1000);
    new PairRecorder(summary, 2, edge, 0, 0).recordWindow(INFINITE_MICROS);
    Windows windows = Windows.compute(3, false, summary);
    assertThat(windows.excessesMs()).containsOnly(Double.POSITIVE_INFINITY);
    assertThat(windows.unmeasuredWriteCount()).isEqualTo(3);
    assertThat(windows.pairExcess().max()).isInfinite();
  }

  @Test
  void phasesNameTheLastEdgesAndHosts() {
    for (int index = 1; index <= 10; index++) {
      Node edge = createNode("edge-" + index, index > 5 ? "slow" : "fast");
      summary.recordFinish(Latency.HEAL_TO_SERVING, edge, index * 100_000L);
      new PairRecorder(summary, 0, edge, 0, 0).recordWindow(index * 10);
    }
    List<Phase> phases = Phase.listPhases(summary);

    assertThat(phases.getFirst())
        .extracting(Phase::halfMillis, Phase::ninetyPercentMillis, Phase::lastMillis)
        .containsExactly(0.05, 0.09, 0.1);
    assertThat(phases.getFirst().lastNodes())
        .containsExactly(new Phase.Straggler("edge-10", "slow", 1, 0.1));
    assertThat(phases.getLast())
        .extracting(Phase::halfMillis, Phase::ninetyPercentMillis, Phase::lastMillis)
        .containsExactly(0.5, 0.9, 1.0);
    assertThat(phases.getLast().lastNodes())
        .extracting(Phase.Straggler::name)
        .startsWith("edge-10", "edge-9");
    assertThat(phases.getLast().lastHosts())
        .extracting(Phase.Straggler::name)
        .containsExactly("slow", "fast");
  }

  @Test
  void moreThanOnePercentOfFailedProbesFailsItsGuard() {
    for (int index = 0; index < 6; index++) {
      assertThat(getFailedGuards()).doesNotContain("probes with a failed measurement, %");
      summary.getProbes().recordMaximum(ProbeSummary.Figure.FAILED_MEASUREMENT, index, 1);
    }
    assertThat(getFailedGuards()).contains("probes with a failed measurement, %");
  }

  @Test
  void recordsNeedChecksThatWorkAndAgree() {
    recordChecks = new Report.RecordChecks(2, 175);
    assertThat(getFailedGuards()).contains("failed checks of records, %");
    summary.addCount(Count.PAIRS_READ, 200);
    summary.incrementCount(Count.PAIRS_NOT_CACHED);
    summary.incrementCount(Count.PAIRS_DELAYED_IN_GENERATOR);
    assertThat(getFailedGuards())
        .doesNotContain("failed checks of records, %", "records that a read contradicts");
    summary.incrementCount(Count.PAIRS_NOT_CACHED);
    summary.incrementCount(Count.RECORDS_CONTRADICTED);
    assertThat(getFailedGuards())
        .contains("failed checks of records, %", "records that a read contradicts");
  }

  @Test
  void droppedFillLogLinesFailTheirGuard() {
    Metrics.parse("candor_origin_fill_log_dropped_lines 3.0")
        .counters()
        .forEach((name, value) -> summary.addToSum(Resources.ORIGIN_PREFIX + name, value));
    assertThat(getFailedGuards()).contains("fills missing from fill logs");
  }

  @Test
  void readsWithoutAResponseFailTheAvailabilityGuard() {
    summary.recordLatency(Latency.WRITE, 10_000_000);
    summary.recordLatency(Latency.PROBE_WRITE, 10_000_000);
    List.of(
            Count.WRITES_SCHEDULED,
            Count.WRITES_ACKNOWLEDGED,
            Count.READS_SCHEDULED,
            Count.READS_SERVED,
            Count.REPEAT_READS,
            Count.REPEAT_READS_HIT)
        .forEach(count -> summary.addCount(count, 1000));
    assertThat(getFailedGuards()).isEmpty();
    summary.addCount(Count.READS_SCHEDULED, 2);
    assertThat(getFailedGuards()).containsExactly("connected reads served, %");
  }

  @Test
  void refusedPollsFailTheAvailabilityGuard() {
    summary.addCount(Count.READS_SCHEDULED, 1000);
    summary.addCount(Count.READS_SERVED, 1000);
    assertThat(getFailedGuards()).doesNotContain("connected reads served, %");
    summary.addCount(Count.POLLS_REFUSED, 2);
    assertThat(getFailedGuards()).contains("connected reads served, %");
  }

  @Test
  void oneEdgeThatHealsLaterThanPromisedFailsTheHealGuard() {
    summary.recordLatency(Latency.HEAL_TO_SERVING, 9_000_000_000L);
    assertThat(getFailedGuards()).doesNotContain("slowest heal, ms");
    summary.recordLatency(Latency.HEAL_TO_SERVING, 11_000_000_000L);
    assertThat(getFailedGuards()).contains("slowest heal, ms");
  }

  @Test
  void failedStageOfAnotherWorkerFailsAGuardAndKeepsItsOtherResults() throws Exception {
    assertThat(getFailedGuards()).doesNotContain("errors of workers");
    Summary other = new Summary();
    other.incrementCount(Count.READS_REFUSED);
    assertThat(
            other.runStage(
                "the probes",
                () -> {
                  throw new IOException("timeout");
                }))
        .isFalse();
    summary.mergeEncoded(other.encode());
    assertThat(getFailedGuards()).contains("errors of workers");
    assertThat(summary.getErrors()).containsExactly("the probes: java.io.IOException: timeout");
    assertThat(summary.getCount(Count.READS_REFUSED)).isOne();
    assertThat(Verdict.create(summary.getCheckReport()).getCheckedCount(Promise.FRESHNESS))
        .isZero();
  }

  @Test
  void guardsWithoutDataFail() {
    assertThat(getFailedGuards())
        .contains("write p99, ms", "connected reads served, %", "repeat reads that hit, %");
  }

  @Test
  void plotIsWellFormedAndKeepsNamesAsText() throws Exception {
    String svg = WindowPlot.drawSvg(Map.of("<a&b>", new double[] {3, 1, Double.POSITIVE_INFINITY}));
    var document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(StandardCharsets.UTF_8)));
    assertThat(document.getDocumentElement().getTextContent()).contains("<a&b> (1 unmeasured)");
    assertThat(svg).doesNotContain("Infinity", "NaN");
  }

  private List<String> getFailedGuards() {
    Report.Setup setup =
        new Report.Setup(
            "steady", 1, 1, 1, 1, new Workload(100, 1, 1, 1, false, 0, 0), 1, 500, recordChecks, 1);
    return Report.create(setup, summary, new Verdict(0, promises, 1, ""), 0).guards().stream()
        .filter(guard -> !guard.passed())
        .map(Guard::name)
        .toList();
  }
}
