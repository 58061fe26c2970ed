package dev.candor.bench.summary;

import java.util.Map;

/**
 * How busy one worker's machine was during the measured interval.
 *
 * @param cpuPercent the share of all its processors in use, by any process
 * @param stealPercent the share of the time that its hypervisor withheld them
 * @param p99Millis the p99 of each latency that this worker recorded
 */
public record WorkerLoad(
    int workerIndex, double cpuPercent, double stealPercent, Map<Latency, Double> p99Millis) {}
