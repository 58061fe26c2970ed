package dev.candor.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Covers a session's writes of unknown outcome. Only the origins know a key's shard, so the fence
 * has a version of every shard: the last tick at which such a write can take effect. Thread-safe.
 */
final class WriteFence {
  private VersionVector versions = VersionVector.EMPTY;
  private long reachedNanos = System.nanoTime();

  /** The shards reach {@code tick} at {@code tickNanos} of {@link System#nanoTime}. */
  synchronized void raiseTo(long tick, long tickNanos, int shardCount) {
    reachedNanos = tickNanos - reachedNanos > 0 ? tickNanos : reachedNanos;
    versions =
        versions.merge(
            new VersionVector(
                IntStream.range(0, shardCount)
                    .mapToObj(shard -> new Version(shard, tick, Version.WHOLE_TICK_INDEX))
                    .toList()));
  }

  /** Empties the fence once the session has the version of a write that {@code declared} it. */
  synchronized void clearIfEqual(VersionVector declared) {
    if (versions.equals(declared)) {
      versions = VersionVector.EMPTY;
    }
  }

  synchronized VersionVector getVersions() {
    return versions;
  }

  /**
   * Returns the versions once their tick has passed. An interrupted write does not wait for that,
   * and PostgreSQL cannot retry a dependency on a future tick. Keeps the interrupt status.
   */
  VersionVector awaitVersions() {
    VersionVector current;
    long remainingNanos;
    synchronized (this) {
      current = versions;
      remainingNanos = reachedNanos - System.nanoTime();
    }
    if (!current.isEmpty() && remainingNanos > 0) {
      new CompletableFuture<>()
          .completeOnTimeout(true, remainingNanos, TimeUnit.NANOSECONDS)
          .join();
    }
    return current;
  }

  /** Returns the fence's tick, or 0 if it is empty. */
  synchronized long getTick() {
    return versions.isEmpty() ? 0 : versions.versions().getFirst().tick();
  }
}
