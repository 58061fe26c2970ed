package dev.candor.core.region;

/**
 * The need for a version of {@code key} that was current at {@code tick} or, unless {@code
 * isExact}, at a later tick.
 */
public record FetchRequest(String key, int shard, long tick, boolean isExact, long deadlineNanos) {}
