package dev.candor.simulator.hotkeys;

import dev.candor.simulator.engine.Percentiles;
import java.util.Locale;

/**
 * The simulated figures of a hot-key measurement. CPU excludes hits and HTTP.
 *
 * @param recentReads of keys that the region has read in the last minute
 * @param leaseAges of every edge and shard each 10 ms, which rise if a delta is late
 * @param bodiesPerSecond sent by the origins to the region
 * @param trafficTable the messages and bytes of fills, by type
 */
public record HotKeyReport(
    Percentiles reads,
    Percentiles snapshots,
    Percentiles recentReads,
    Percentiles recentSnapshots,
    Percentiles leaseAges,
    long refusedCount,
    long missCount,
    long maxCacheBytes,
    long bodiesPerSecond,
    long wanBytesPerSecond,
    String trafficTable,
    double meanCpuPercent,
    double maxCpuPercent) {
  public String formatText() {
    return String.format(
        Locale.ROOT,
        """
        simulated
        %s
        %s
        %s
        %s
        %s
        %s
        refused: %d of %,d misses
        largest cache: %,d bytes
        fills from origins: %,d bodies/s, %,d bytes/s
        %s
        mesh thread: %.1f%% of a core on the mean edge, %.1f%% on the busiest""",
        Percentiles.HEADING,
        reads.formatRow("read"),
        snapshots.formatRow("snapshot"),
        recentReads.formatRow("read of a recent key"),
        recentSnapshots.formatRow("snapshot of recent keys"),
        leaseAges.formatRow("lease age"),
        refusedCount,
        missCount,
        maxCacheBytes,
        bodiesPerSecond,
        wanBytesPerSecond,
        trafficTable,
        meanCpuPercent,
        maxCpuPercent);
  }
}
