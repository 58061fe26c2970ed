package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.PathMonitor;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.summary.Count;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.Fault;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * A partition of real links, which the operator starts within {@code window} and heals in its last
 * {@code healWindow}. Each worker in {@code regions} times its edges' recovery from when its own
 * path to {@code collector} returns.
 */
public record ExternalHealScenario(
    List<String> regions, Duration window, Duration healWindow, InetSocketAddress collector)
    implements Scenario {
  private static final Duration STORM_PERIOD = Duration.ofSeconds(3);

  /** Returns storm rounds that cover every instant at which the heal may happen. */
  public Rounds getStormRounds() {
    return new Rounds(
        1 + (int) healWindow.dividedBy(STORM_PERIOD), STORM_PERIOD, getEarliestHealOffset());
  }

  private Duration getEarliestHealOffset() {
    return Collections.max(List.of(Duration.ZERO, window.minus(healWindow)));
  }

  @Override
  public List<Interval> getProbeIntervals(Interval measured) {
    long startNanos = measured.startNanos() + getEarliestHealOffset().toNanos();
    return List.of(
        new Interval(startNanos, startNanos + healWindow.toNanos() + Connectivity.GRACE_NANOS));
  }

  @Override
  public String getName() {
    return "heal (external partition)";
  }

  @Override
  public Duration getDuration() {
    return window.plus(HealScenario.TIME_AFTER_HEAL);
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    HealScenario.validatePartition(cluster, regions, window);
    if (!healWindow.isPositive() || healWindow.compareTo(window) > 0) {
      throw new IllegalArgumentException(
          "--heal-window must be above 0 and at most --partition ("
              + window.toSeconds()
              + " s), but is "
              + healWindow.toSeconds()
              + " s");
    }
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    Interval fault = new Interval(context.plan().load().startNanos(), context.getTimeAt(window));
    if (context.plan().assignment().workerIndex() == 0) {
      context
          .thread()
          .history()
          .events()
          .accept(
              Fault.of(
                  Fault.Kind.DEGRADE, regions, List.of(), fault.startNanos(), fault.endNanos()));
      context.thread().summary().addCount(Count.FAULTS, regions.size());
      context
          .progress()
          .accept(
              "cut off "
                  + regions
                  + " (hosts "
                  + regions.stream()
                      .flatMap(region -> context.plan().cluster().getEdges(region).stream())
                      .map(edge -> edge.url().getHost())
                      .distinct()
                      .toList()
                  + ") after "
                  + Instant.EPOCH.plusNanos(context.getTimeAt(Duration.ZERO))
                  + ", and heal in the "
                  + healWindow.toSeconds()
                  + " s before "
                  + Instant.EPOCH.plusNanos(fault.endNanos()));
    }
    RegionRecovery recovery = new RegionRecovery(context, regions, fault);
    if (recovery.hasEdges()) {
      recovery.cacheKeys();
      recovery.measureFrom(
          PathMonitor.awaitHeal(
              collector, context.clock(), fault.endNanos(), recovery::readInitialMetrics));
    }
  }
}
