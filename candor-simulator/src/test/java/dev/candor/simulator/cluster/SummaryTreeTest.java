package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.status.Configuration;
import dev.candor.core.status.EdgeSummary;
import dev.candor.core.status.ReadCounts;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.status.SummaryTree;
import dev.candor.core.wire.Lane;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Reads the gateways' summaries of a region of 96 edges on 8 hosts. */
class SummaryTreeTest {
  private static final int EDGE_COUNT = 96;
  private static final Configuration USUAL = new Configuration("1.0.0", 1, 2, 3);

  private final PackedRegion region = new PackedRegion(8, EDGE_COUNT / 8, 2, 1);
  private final List<SimulatedEdge> edges = region.cluster.getEdges();

  @Test
  void everyGatewayCountsEveryEdgeOnceAtOneSmallMessageASecond() {
    startEdges(edges);
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    for (SimulatedEdge edge : edges) {
      edge.getHost()
          .setSendListener(
              (message, byteCount) -> {
                if (message instanceof StatusMessage.Summary) {
                  sizes.accept(byteCount);
                }
              });
    }
    region.scheduler.runFor(10 * SECOND);

    assertThat(sizes.getCount()).isBetween(7L * EDGE_COUNT, 11L * EDGE_COUNT);
    assertThat(sizes.getMax()).isLessThan(Lane.MAX_DATAGRAM_BYTES / 2);
    assertThat(listGatewayReports())
        .hasSize(2)
        .allSatisfy(
            report -> {
              assertThat(report.summary().counts())
                  .isEqualTo(new EdgeSummary.Counts(EDGE_COUNT, 0, 0, 0));
              assertThat(report.missingCount()).isZero();
            });
  }

  @Test
  void namesTheOneSlowEdgeAndTheOneWithOtherRoutes() {
    startEdges(edges);
    Host slow = findDeepestEdge().getHost();
    Configuration other = new Configuration("1.0.0", 9, 2, 3);
    edges.getLast().getNode().getSummaries().startReporting(() -> other);
    injectFault(
        new LinkFault((_, to) -> to.equals(slow), new LinkFault.Delay(620 * MILLISECOND, 0)));
    region.scheduler.runFor(8 * SECOND);

    for (int second = 0; second < 10; second++) {
      region.scheduler.runFor(SECOND);
      for (SummaryTree.Report report : listGatewayReports()) {
        EdgeSummary summary = report.summary();
        assertThat(summary.slowestEdges().getFirst().name()).isEqualTo(slow.getName());
        assertThat(summary.counts().laggingCount() + summary.counts().refusingCount()).isOne();
        assertThat(summary.computeMedianMillis()).isLessThan(300);
        assertThat(summary.variants().getLast())
            .isEqualTo(
                new EdgeSummary.Variant(other, 1, List.of(edges.getLast().getHost().getName())));
      }
    }
  }

  @Test
  void gatewaysCountRefusedReadsForAFewSeconds() {
    startEdges(edges);
    SimulatedEdge refusing = findDeepestEdge();
    var totals = new ReadCounts(7, new TreeMap<>(Map.of("timeout", 3L)), List.of());
    refusing.getNode().getSummaries().setReadCountSource(() -> totals);

    region.scheduler.runFor(4 * SECOND);
    assertThat(listGatewayReports())
        .extracting(report -> report.summary().reads())
        .containsOnly(
            new ReadCounts(
                7, totals.refusedCountsByCause(), List.of(refusing.getHost().getName())));

    region.scheduler.runFor(7 * SECOND);
    assertThat(listGatewayReports())
        .extracting(report -> report.summary().reads())
        .containsOnly(ReadCounts.NONE);
  }

  @Test
  void memberThatSendsNoSummaryIsMissing() {
    startEdges(List.of());
    SimulatedEdge silent = findDeepestEdge();
    edges.stream()
        .filter(edge -> !edge.equals(silent))
        .forEach(edge -> edge.getNode().getSummaries().startReporting(() -> USUAL));
    region.scheduler.runFor(15 * SECOND);

    assertThat(listGatewayReports()).extracting(SummaryTree.Report::missingCount).containsOnly(1);
  }

  @Test
  void subtreeReportsAroundABrokenLinkAndIsCountedOnceAfterItsRepair() {
    startEdges(edges);
    SimulatedEdge relay =
        edges.stream()
            .filter(edge -> getDepth(edge) == 1)
            .max(Comparator.comparingInt(edge -> getReport(edge).summary().counts().edgeCount()))
            .orElseThrow();
    assertThat(getReport(relay).summary().counts().edgeCount()).isGreaterThan(1);
    var parent =
        relay.getNode().getDisseminator().getStatus().stripes().getFirst().upstreams().getFirst();
    injectFault(
        new LinkFault(
            (from, to) -> from.equals(relay.getHost()) && to.getAddress().equals(parent),
            new LinkFault.Cut()));

    for (int period = 0; period < 2; period++) {
      region.scheduler.runFor(20 * SECOND);
      assertThat(listGatewayReports())
          .extracting(report -> report.summary().counts().edgeCount())
          .containsOnly(EDGE_COUNT);
    }
  }

  private void startEdges(List<SimulatedEdge> reporting) {
    region.cluster.startEdges();
    reporting.forEach(edge -> edge.getNode().getSummaries().startReporting(() -> USUAL));
    region.scheduler.runFor(20 * SECOND);
  }

  private void injectFault(LinkFault fault) {
    region.cluster.getNetwork().injectFault(fault, 25 * SECOND);
  }

  private SimulatedEdge findDeepestEdge() {
    return edges.stream().max(Comparator.comparingInt(SummaryTreeTest::getDepth)).orElseThrow();
  }

  private List<SummaryTree.Report> listGatewayReports() {
    List<SummaryTree.Report> reports =
        edges.stream()
            .filter(edge -> edge.getNode().getSummaries().isGateway())
            .map(SummaryTreeTest::getReport)
            .toList();
    assertThat(reports).isNotEmpty();
    return reports;
  }

  private static int getDepth(SimulatedEdge edge) {
    return edge.getNode().getDisseminator().getStatus().stripes().getFirst().depth();
  }

  private static SummaryTree.Report getReport(SimulatedEdge edge) {
    return Objects.requireNonNull(
        edge.getNode().getSummaries().createReport(edge.getHost().getLeaseClock().readNanos()));
  }
}
