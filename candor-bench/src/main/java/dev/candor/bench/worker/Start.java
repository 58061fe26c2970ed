package dev.candor.bench.worker;

/**
 * What worker 0 decides for all workers.
 *
 * @param timeNanos when the warm-up starts on the common clock
 * @param claimedP99Nanos when spot reads are sent: after a probe's scheduled write and the edge's
 *     delay
 */
public record Start(long seed, long timeNanos, long claimedP99Nanos) {}
