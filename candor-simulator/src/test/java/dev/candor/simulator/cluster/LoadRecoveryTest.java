package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.simulator.cluster.LoadedRegion.Load;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a bounded fault, and beside a starved or paused edge, every other edge serves its former
 * load within 10 s. {@code -Drecovery.seeds=N} runs more seeds.
 */
class LoadRecoveryTest {
  private static final List<Fault> FAULTS = List.of(Fault.values());
  private static final List<Load> LOADS = List.of(Load.values());
  private static final long GRACE_NANOS = 10 * SECOND;
  private static final long CHECKED_NANOS = 18 * SECOND;
  private static final long LASTING_NANOS = 100 * SECOND;

  /** Consecutive seeds pass through every pair of a fault and a {@link Load}. */
  private enum Fault {
    NARROW_LINK_FROM_OWNER,
    LONGER_ROUND_TRIP,
    LOSS_BETWEEN_REGIONS,
    PAUSED_OWNER,
    PAUSED_OWNER_DURING_COPY,
    STOPPED_OWNER,
    STOPPED_HOLDERS,
    THROTTLED_EDGE,
    SLOW_EDGE
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("recovery.seeds", (long) LOADS.size() * FAULTS.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void otherEdgesServeTheirLoadAfterTenSeconds(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Fault fault = FAULTS.get((int) (seed % FAULTS.size()));
    Load load = LOADS.get((int) (seed / FAULTS.size() % LOADS.size()));
    LoadedRegion region = new LoadedRegion(load, random.split());
    region.startLoad();
    // The third holder gets its copy 10 s after the standby.
    region.scheduler.runFor(12 * SECOND + random.nextLong(SECOND));
    assertThat(countFailures(region, 0)).as("seed %d, %s: before the fault", seed, load).isEmpty();

    injectFault(fault, region, random);
    long faultNanos = region.scheduler.getNowNanos();
    region.scheduler.runFor(GRACE_NANOS);
    int servedCount = region.getServedCount();
    region.scheduler.runFor(CHECKED_NANOS);

    assertThat(
            countFailures(
                region, faultNanos + (fault == Fault.LONGER_ROUND_TRIP ? 0 : GRACE_NANOS)))
        .as("seed %d, %s, %s: refusals by second", seed, fault, load)
        .isEmpty();
    assertThat(region.getServedCount() - servedCount).isGreaterThan(1_000);
  }

  /** Ends at the first seed that fails, so that no change of the schedule hides the defect. */
  @Test
  @ExpectedToFail(
      value = "The backlogs of a long overload, and the takeovers that they cause, outlast it",
      withExceptions = AssertionError.class)
  void regionServesTenSecondsAfterAllItsEdgesWereStarved() {
    for (int seed = 0; seed < 60; seed++) {
      LoadedRegion region =
          new LoadedRegion(LOADS.get(seed % LOADS.size()), new SplittableRandom(seed));
      region.startLoad();
      region.scheduler.runFor(12 * SECOND);
      region.cluster.getEdges().forEach(edge -> edge.getHost().setSlowdown(25));
      region.scheduler.runFor(20 * SECOND);
      region.cluster.getEdges().forEach(edge -> edge.getHost().setSlowdown(1));
      long endNanos = region.scheduler.getNowNanos();

      region.scheduler.runFor(GRACE_NANOS + 4 * SECOND);

      assertThat(countFailures(region, endNanos + GRACE_NANOS)).as("seed %d", seed).isEmpty();
    }
  }

  /** Returns at the end of a bounded fault, and at the start of a lasting one. */
  private static void injectFault(Fault fault, LoadedRegion region, SplittableRandom random) {
    List<SimulatedEdge> holders = region.listHolders();
    Host owner = holders.getFirst().getHost();
    BiPredicate<Host, Host> isWan = (from, to) -> from.getRegionIndex() != to.getRegionIndex();
    long durationNanos = random.nextLong(SECOND, 7 * SECOND);
    SimulatedEdge starved =
        holders.get(random.nextInt(3) == 0 ? random.nextInt(holders.size()) : 0);
    switch (fault) {
      case NARROW_LINK_FROM_OWNER ->
          runLinkFault(
              region,
              new LinkFault(
                  (from, to) -> from.equals(owner) && !isWan.test(from, to),
                  new LinkFault.Bandwidth(random.nextLong(100_000, 500_000))),
              durationNanos);
      case LONGER_ROUND_TRIP ->
          region
              .cluster
              .getNetwork()
              .injectFault(
                  new LinkFault(
                      isWan, new LinkFault.Delay(random.nextLong(30, 80) * MILLISECOND, 0)),
                  LASTING_NANOS);
      case LOSS_BETWEEN_REGIONS ->
          runLinkFault(
              region,
              new LinkFault(isWan, new LinkFault.Loss(random.nextDouble(0.1, 0.7))),
              durationNanos);
      case PAUSED_OWNER -> runPause(region, owner, durationNanos);
      case PAUSED_OWNER_DURING_COPY -> {
        holders.getFirst().killNode();
        region.scheduler.runFor(SECOND);
        holders.getFirst().startNode();
        region.scheduler.runFor(random.nextLong(SECOND, 4 * SECOND));
        runPause(region, region.listHolders().getFirst().getHost(), durationNanos);
      }
      case STOPPED_OWNER, STOPPED_HOLDERS -> {
        for (SimulatedEdge edge : holders.subList(0, fault == Fault.STOPPED_OWNER ? 1 : 3)) {
          region.excludedEdges.add(edge);
          edge.getHost().pauseFor(LASTING_NANOS);
        }
      }
      case THROTTLED_EDGE -> {
        region.excludedEdges.add(starved);
        long periodNanos = random.nextLong(20 * MILLISECOND, 200 * MILLISECOND);
        long pauseNanos = (long) (periodNanos * random.nextDouble(0.5, 0.95));
        starved.getHost().setSlowdown((int) (periodNanos / (periodNanos - pauseNanos)));
        region.scheduler.scheduleRepeatedly(
            () -> periodNanos, () -> starved.getHost().pauseFor(pauseNanos));
      }
      case SLOW_EDGE -> {
        region.excludedEdges.add(starved);
        starved.getHost().setSlowdown(random.nextInt(2, 20));
      }
    }
  }

  private static void runLinkFault(LoadedRegion region, LinkFault fault, long durationNanos) {
    region.cluster.getNetwork().injectFault(fault, durationNanos);
    region.scheduler.runFor(durationNanos);
  }

  private static void runPause(LoadedRegion region, Host host, long durationNanos) {
    host.pauseFor(durationNanos);
    region.scheduler.runFor(durationNanos);
  }

  /** Counts the refusals of reads sent from {@code startNanos} on, by second and cause. */
  private static Map<String, Integer> countFailures(LoadedRegion region, long startNanos) {
    Map<String, Integer> counts = new TreeMap<>();
    for (LoadedRegion.Failure failure : region.failures) {
      if (failure.sentNanos() >= startNanos) {
        long second = (failure.sentNanos() - startNanos) / SECOND;
        counts.merge("%02d %s".formatted(second, failure.refusal().cause()), 1, Integer::sum);
      }
    }
    return counts;
  }
}
