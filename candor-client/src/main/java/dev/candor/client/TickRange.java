package dev.candor.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The value of {@code Candor-Ticks}, written {@code MIN-MAX}: the ticks at which a write may take
 * effect. It is empty if {@code minTick} exceeds {@code maxTick}.
 */
public record TickRange(long minTick, long maxTick) {
  public static final String HEADER = "Candor-Ticks";

  /** The field with the shard's current tick, on the refusal of a write outside its range. */
  public static final String CURRENT_TICK_HEADER = "Candor-Tick";

  /** The field with the cluster's number of shards, beside {@link #CURRENT_TICK_HEADER}. */
  public static final String SHARD_COUNT_HEADER = "Candor-Shard-Count";

  /** A shard remembers an {@code Idempotency-Key} for at least this many ticks and milliseconds. */
  public static final long IDEMPOTENCY_TICKS = 120_000;

  /**
   * No client's range ends further above a tick that the shard has reported. A shard that cannot
   * measure its downtime skips this many ticks, which leaves a write the rest of {@link
   * #IDEMPOTENCY_TICKS} for another attempt.
   */
  public static final long MAX_EXTRAPOLATED_TICKS = 110_000;

  public static final TickRange ALL = new TickRange(0, 999_999_999_999_999_999L);
  static final TickRange EMPTY = new TickRange(1, 0);

  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

  /**
   * Parses {@code MIN-MAX}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static TickRange parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("\"" + text + "\" is not MIN-MAX in decimal");
    }
    return new TickRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }

  boolean isEmpty() {
    return minTick > maxTick;
  }

  public boolean contains(long tick) {
    return minTick <= tick && tick <= maxTick;
  }

  @Override
  public String toString() {
    return minTick + "-" + maxTick;
  }
}
