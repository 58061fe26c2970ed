package dev.candor.core.read;

import dev.candor.client.Version;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A read of one normalized key, or a snapshot of several.
 *
 * @param after the reader's {@code Candor-After}; every shard is below the shard count
 * @param timeoutNanos what an earlier read for the same request has left of {@link #TIMEOUT_NANOS}
 */
public record ReadRequest(List<String> keys, List<Version> after, long timeoutNanos) {
  public static final int MAX_KEY_COUNT = 256;

  /** How long a read waits for streams and fills before it is refused. */
  public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_800);

  /** How long a read waits for a dependency before the floor rises over it. */
  public static final long DEPENDENCY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * While a snapshot waits for one late fill, its versions of frequently written keys go stale, and
   * their next fills may be late in turn. Overlapping attempts at later ticks keep fresh versions
   * ready (journal/one-refetch.md).
   */
  public static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** More waiting keys indicate overload, which further attempts would increase. */
  public static final int MAX_HEDGED_KEY_COUNT = 8_192;

  public ReadRequest(List<String> keys, List<Version> after) {
    this(keys, after, TIMEOUT_NANOS);
  }
}
