package dev.candor.core.origin;

/**
 * Identifies the repeats of one write.
 *
 * @param firstHash with {@code secondHash}, the 128-bit hash of the {@code Idempotency-Key}
 * @param fingerprint a hash of the write's content, which tells a repeat from a reuse of the key
 */
public record IdempotencyKey(long firstHash, long secondHash, int fingerprint) {}
