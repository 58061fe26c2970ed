package dev.candor.cli.audit;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Credentials;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.workload.ArrivalProcess;
import dev.candor.checker.Fault;
import dev.candor.checker.Promise;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.cli.cluster.ClusterControl;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.server.transport.LinkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * Faults that leave a node half working. Each lasts until the liveness promises apply to the other
 * edges, except for the overload.
 */
final class PartialFaults {
  private static final int OVERLOAD_READS_PER_SECOND = 30_000;
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(4);

  private static final int UNSENT_STATUS = -1;

  private PartialFaults() {}

  /** Cuts one edge from all other regions, and leaves its links inside its region. */
  static void cutRemoteLinks(FaultContext context) throws Exception {
    ClusterManifest.Node edge = context.drawEdge();
    NetworkFaults.cutLinks(
        context,
        List.of(edge.name()),
        listOtherRegions(context, edge.region()),
        true,
        context::awaitConvergence);
  }

  /** Loses everything that one edge sends, or everything that is sent to it. */
  static void cutEdgeOneWay(FaultContext context, boolean isOutbound) throws Exception {
    List<String> edge = List.of(context.drawEdge().name());
    List<String> others = context.listNames(node -> !edge.contains(node.name()));
    NetworkFaults.cutLinks(
        context,
        isOutbound ? edge : others,
        isOutbound ? others : edge,
        false,
        context::awaitConvergence);
  }

  static void slowUplink(FaultContext context) throws Exception {
    String edge = context.drawEdge().name();
    LinkRule rule =
        new LinkRule(false, Duration.ofMillis(context.random().nextLong(50, 600)), 32_000, 0);
    degradeLinks(
        context,
        edge,
        control ->
            listOtherRegions(context, "").forEach(region -> control.shapeLink(edge, region, rule)));
  }

  /** Makes all links of the last region slow and lossy in both directions. */
  static void degradeRegionLinks(FaultContext context) throws Exception {
    String region = context.cluster().getEdges().getLast().region();
    LinkRule rule =
        new LinkRule(
            false,
            Duration.ofMillis(context.random().nextLong(50, 200)),
            2_000_000,
            context.random().nextDouble(0.02, 0.1));
    degradeLinks(
        context,
        region,
        control -> {
          for (String other : listOtherRegions(context, region)) {
            control.shapeLink(region, other, rule);
            control.shapeLink(other, region, rule);
          }
        });
  }

  static void pauseIntermittently(FaultContext context, String name) throws Exception {
    ClusterControl control = context.cluster().getControl();
    long endNanos =
        context.clock().getNanos()
            + Duration.ofNanos(Promise.CONVERGENCE_NANOS).plusSeconds(3).toNanos();
    context.recordDegradation(
        name,
        () -> {
          while (context.clock().getNanos() < endNanos) {
            control.pauseNode(name);
            Thread.sleep(context.random().nextLong(100, 1_200));
            control.resumeNode(name);
            Thread.sleep(context.random().nextLong(100, 700));
          }
        });
  }

  /** Floods one edge with misses. On one machine, it must answer each that was sent within 10 s. */
  static void overloadEdge(FaultContext context, boolean expectsServedMisses) throws Exception {
    ClusterManifest.Node edge = context.drawEdge();
    Map<Integer, Histogram> millisByStatus = new ConcurrentSkipListMap<>();
    context.recordFault(
        Fault.Kind.DEGRADE,
        List.of(edge.name()),
        List.of(),
        () -> {},
        () -> sendMisses(context, edge, millisByStatus),
        () -> {});
    String summary =
        millisByStatus.entrySet().stream()
            .map(
                entry ->
                    "%s: %d (p50 %d ms, p99 %d ms)"
                        .formatted(
                            switch (entry.getKey()) {
                              case UNSENT_STATUS -> "dropped by the generator";
                              case 0 -> "unanswered";
                              default -> entry.getKey();
                            },
                            entry.getValue().getTotalCount(),
                            entry.getValue().getValueAtPercentile(50),
                            entry.getValue().getValueAtPercentile(99)))
            .collect(Collectors.joining(", "));
    context
        .guarantees()
        .addCase(
            Guarantee.OVERLOAD_REFUSAL,
            (millisByStatus.containsKey(404) || !expectsServedMisses)
                && Set.of(UNSENT_STATUS, 0, 404, 503).containsAll(millisByStatus.keySet())
                && (!millisByStatus.containsKey(0) || context.victim() != null)
                && context.cluster().getNode(edge.name()).state().equals("running"),
            edge.name() + " answered " + summary);
    System.out.println("Answers under overload: " + summary);
  }

  /** Records the time from the sending of each request to its end, by status. */
  private static void sendMisses(
      FaultContext context, ClusterManifest.Node edge, Map<Integer, Histogram> millisByStatus)
      throws Exception {
    RunClock clock = context.clock();
    try (var loop =
        new ClientLoop(
            "overload", clock, Credentials.load(null, context.cluster().getManifest().caFile()))) {
      Endpoint endpoint = loop.createEndpoint(edge.url(), 64);
      long startNanos = clock.getNanos();
      Interval interval = new Interval(startNanos, startNanos + OVERLOAD_DURATION.toNanos());
      LongConsumer sendMiss =
          scheduledNanos ->
              endpoint.submit(
                  new Exchange("/overload/" + scheduledNanos) {
                    @Override
                    protected void onResponse(Response response, long nowNanos) {
                      boolean isSent = getSendStartNanos() != 0;
                      millisByStatus
                          .computeIfAbsent(
                              isSent ? response.status() : UNSENT_STATUS, _ -> new Histogram(2))
                          .recordValue(
                              isSent
                                  ? TimeUnit.NANOSECONDS.toMillis(
                                      Math.max(0, nowNanos - getSendStartNanos()))
                                  : 0);
                    }
                  });
      new ArrivalProcess(
              loop,
              OVERLOAD_READS_PER_SECOND,
              interval,
              new SplittableRandom(context.random().nextLong()),
              sendMiss)
          .start();
      clock.sleepUntil(interval.endNanos());
      loop.awaitResponses();
    }
  }

  private static void degradeLinks(
      FaultContext context, String target, Consumer<ClusterControl> shapeLinks) throws Exception {
    ClusterControl control = context.cluster().getControl();
    context.recordFault(
        Fault.Kind.DEGRADE,
        List.of(target),
        List.of(),
        () -> shapeLinks.accept(control),
        context::awaitConvergence,
        control::healLinks);
  }

  private static List<String> listOtherRegions(FaultContext context, String region) {
    return context.cluster().getEdges().stream()
        .map(ClusterManifest.Node::region)
        .distinct()
        .filter(other -> !other.equals(region))
        .toList();
  }
}
