package dev.candor.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.history.Verdict;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.ProbeSample;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.CheckReport;
import dev.candor.checker.Promise;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;

class ReportTest {
  private final Summary summary = new Summary();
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
    summary.recordProbeAcknowledgement(0, 10_000);
    summary.addProbeSample(new ProbeSample(0, 0, 0, 30_000, 31_000));
    summary.addProbeSample(new ProbeSample(0, 0, 50_000, 65_000, 170_000));
    Windows windows = Windows.compute(1, summary);
    assertThat(windows.staleWindow().p99()).isEqualTo(55);
    assertThat(windows.excess().p99()).isEqualTo(20);
    assertThat(windows.visible().p99()).isEqualTo(160);
    assertThat(windows.pairExcess().p50()).isEqualTo(5);
  }

  @Test
  void unacknowledgedUnpolledAndUnmeasuredWritesAreInfinite() {
    summary.addProbeSample(new ProbeSample(0, 0, 0, 1000, 1000));
    summary.recordProbeAcknowledgement(1, 0);
    summary.recordProbeAcknowledgement(2, 0);
    summary.addProbeSample(new ProbeSample(0, 2, 0, 1000, 1000));
    summary.addProbeSample(
        new ProbeSample(0, 2, 0, ProbeSample.UNMEASURED, ProbeSample.UNMEASURED));
    Windows windows = Windows.compute(3, summary);
    assertThat(windows.excessesMs()).containsOnly(Double.POSITIVE_INFINITY);
    assertThat(windows.unmeasuredWriteCount()).isEqualTo(3);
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
        new Report.Setup("steady", 1, 1, 1, 1, new Workload(100, 1, 1, 1, false, 0, 0), 1, 500, 1);
    return Report.create(setup, summary, new Verdict(0, promises, ""), 0).guards().stream()
        .filter(guard -> !guard.passed())
        .map(Guard::name)
        .toList();
  }
}
