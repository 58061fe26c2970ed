package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.TrafficKind;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;

/**
 * What an {@link OverlayFleet} did in one interval. Excess is that of the last edge, over writes.
 *
 * @param bytesPerInvalidation received by the mean edge, with all protocols and packet headers
 * @param maxLeaseAgeMillis over the measured edges that have joined every stream
 * @param lapsedPercent the time for which the mean measured edge lacked a lease
 * @param maxOriginSubscribers of any one origin at any time
 * @param recoveryMillis the time until every edge held every lease for good
 * @param catchUpMillis the time until every edge also had the ticks that it had skipped
 */
record OverlayReport(
    double excessP50Millis,
    double excessP99Millis,
    double excessMaxMillis,
    long maxLeaseAgeMillis,
    double lapsedPercent,
    int maxOriginSubscribers,
    long recoveryMillis,
    long catchUpMillis,
    double bytesPerInvalidation,
    long messagesPerEdgeSecond,
    long maxRepairBytes,
    long maxRetainedBytes,
    long failoverCount,
    long repairRequestCount) {

  /** The time after the interval in which its last deltas arrive. */
  private static final long DRAIN_NANOS = SECOND;

  /** The counters of one edge. */
  private record Counters(
      long bytes, long repairBytes, long messages, long failovers, long requests) {
    static Counters read(OverlayEdge edge) {
      BroadcastStatus status = edge.disseminator.getStatus();
      return new Counters(
          Arrays.stream(TrafficKind.values()).mapToLong(edge.host::getReceivedBytes).sum(),
          edge.host.getReceivedBytes(TrafficKind.REPAIR),
          edge.host.getReceivedMessageCount(),
          status.failoverCount(),
          status.repairRequestCount());
    }

    Counters subtract(Counters start) {
      return new Counters(
          bytes - start.bytes,
          repairBytes - start.repairBytes,
          messages - start.messages,
          failovers - start.failovers,
          requests - start.requests);
    }
  }

  /** Runs {@code fleet} for {@code durationNanos}. */
  static OverlayReport measure(OverlayFleet fleet, long durationNanos) {
    Map<OverlayEdge, Counters> startCounters = new LinkedHashMap<>();
    fleet.edges.forEach(edge -> startCounters.put(edge, Counters.read(edge)));
    long startNanos = fleet.scheduler.getNowNanos();
    long maxLeaseAgeNanos = 0;
    long recoveryNanos = 0;
    long missedNanos = 0;
    int maxOriginSubscribers = 0;
    IntSummaryStatistics lapses = new IntSummaryStatistics();
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; ) {
      fleet.scheduler.runFor(10 * MILLISECOND);
      elapsedNanos += 10 * MILLISECOND;
      for (OverlayEdge edge : fleet.edges) {
        long ageNanos = edge.getLeaseAgeNanos();
        recoveryNanos = ageNanos < Stamps.LEASE_NANOS ? recoveryNanos : elapsedNanos;
        missedNanos = edge.hasMissedTicks() ? elapsedNanos : missedNanos;
        if (fleet.isMeasured(edge.host) && ageNanos < -Stamps.NONE) {
          maxLeaseAgeNanos = Math.max(maxLeaseAgeNanos, ageNanos);
          lapses.accept(ageNanos < Stamps.LEASE_NANOS ? 0 : 1);
        }
      }
      for (SyntheticShard shard : fleet.shards) {
        maxOriginSubscribers = Math.max(maxOriginSubscribers, shard.getSubscriberCount());
      }
    }
    startCounters.keySet().retainAll(Set.copyOf(fleet.edges));
    List<Counters> counters =
        startCounters.entrySet().stream()
            .map(entry -> Counters.read(entry.getKey()).subtract(entry.getValue()))
            .toList();
    fleet.scheduler.runFor(DRAIN_NANOS);
    Histogram excess = new Histogram(3);
    for (SyntheticShard shard : fleet.shards) {
      for (SyntheticShard.Seal seal : shard.sealsByTick.values()) {
        if (seal.timeNanos >= startNanos && seal.timeNanos < startNanos + durationNanos) {
          excess.recordValueWithCount(seal.maxExcessNanos, seal.keyCount);
        }
      }
    }
    return new OverlayReport(
        toMillis(excess.getValueAtPercentile(50)),
        toMillis(excess.getValueAtPercentile(99)),
        toMillis(excess.getMaxValue()),
        maxLeaseAgeNanos / MILLISECOND,
        Math.round(1_000 * lapses.getAverage()) / 10.0,
        maxOriginSubscribers,
        recoveryNanos / MILLISECOND,
        Math.max(recoveryNanos, missedNanos) / MILLISECOND,
        Math.round(
                100
                    * counters.stream().mapToLong(Counters::bytes).average().orElseThrow()
                    / excess.getTotalCount())
            / 100.0,
        Math.round(
            counters.stream().mapToLong(Counters::messages).average().orElseThrow()
                * SECOND
                / durationNanos),
        counters.stream().mapToLong(Counters::repairBytes).max().orElseThrow(),
        fleet.edges.stream()
            .mapToLong(edge -> edge.disseminator.getStatus().retainedBytes())
            .max()
            .orElseThrow(),
        counters.stream().mapToLong(Counters::failovers).sum(),
        counters.stream().mapToLong(Counters::requests).sum());
  }

  private static double toMillis(long nanos) {
    return Math.round(10.0 * nanos / MILLISECOND) / 10.0;
  }
}
