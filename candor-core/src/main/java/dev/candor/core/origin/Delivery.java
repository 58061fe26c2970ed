package dev.candor.core.origin;

import dev.candor.client.TickRange;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a write from taking effect late or twice.
 *
 * @param arrivalNanos the earliest time at which the write may have reached this node's socket
 * @param allowedTicks the ticks at which it may take effect
 */
public record Delivery(
    long arrivalNanos, TickRange allowedTicks, @Nullable IdempotencyKey idempotencyKey) {
  /**
   * A write whose commit has not begun this long after its arrival is refused. With the commit
   * timeout and one lease, that is under 15 s on a clock that runs 8.3% slow.
   */
  public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4_800);

  /** A write that originates in this process, and so arrives when it is submitted. */
  public static final Delivery LOCAL = new Delivery(Long.MAX_VALUE, TickRange.ALL, null);
}
