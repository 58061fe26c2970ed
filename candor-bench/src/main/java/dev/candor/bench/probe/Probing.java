package dev.candor.bench.probe;

import dev.candor.bench.workload.KeySpace;
import dev.candor.server.config.ConfigException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the stale window is measured.
 *
 * @param polledPercent the share of the edges that is polled for each probe, while all edges'
 *     records give the window; null to poll every edge and use no records
 * @param spotProbeCount with records, the probes that are read once at every edge
 * @param claimedP99 with records, the time from a scheduled write to its spot reads, less each
 *     edge's delay
 */
public record Probing(
    int probeCount,
    Duration pollInterval,
    @Nullable Double polledPercent,
    int spotProbeCount,
    Duration claimedP99) {

  public Probing {
    ConfigException.requireRange(probeCount, 0, KeySpace.MAX_PROBE_COUNT, "--probes");
    ConfigException.requireRange(spotProbeCount, 0, KeySpace.MAX_PROBE_COUNT, "--spot-probes");
    ConfigException.require(
        pollInterval.toMillis() >= 1 && pollInterval.toMillis() <= 100,
        "--poll-interval",
        "must be from 1ms to 100ms");
    ConfigException.require(
        polledPercent == null || (polledPercent >= 0.1 && polledPercent <= 100),
        "--polled-percent",
        "must be from 0.1 to 100, but is " + polledPercent);
    ConfigException.require(
        claimedP99.toNanos() <= EdgePoller.TIMEOUT_NANOS, "--claimed-p99", "must be at most 5s");
  }

  public boolean usesRecords() {
    return polledPercent != null;
  }

  /** Returns N such that one edge in N is polled for each probe. */
  public int getPollingPeriod() {
    return polledPercent == null ? 1 : (int) Math.round(100 / polledPercent);
  }

  /** The polled edges rotate with the probe. */
  boolean isPolled(Probe probe, int edgeIndex) {
    return Math.floorMod(probe.index() + edgeIndex, getPollingPeriod()) == 0;
  }

  /** Selects evenly spaced probes; of those in the warm-up, at the same rate. */
  boolean hasSpotReads(Probe probe) {
    return usesRecords()
        && Math.floorMod((long) probe.index() * spotProbeCount, probeCount) < spotProbeCount;
  }
}
