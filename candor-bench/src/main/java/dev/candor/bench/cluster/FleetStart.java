package dev.candor.bench.cluster;

import java.util.Map;

/**
 * How one machine's edges started.
 *
 * @param servingMillis by edge, the time from {@code fleet up} until it served every shard
 * @param cpuShares the machine's time until 90% of them did
 */
public record FleetStart(Map<String, Long> servingMillis, MachineTimes.Shares cpuShares) {}
