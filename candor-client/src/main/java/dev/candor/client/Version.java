package dev.candor.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/**
 * One point in a shard's history, written {@code SHARD:TICK:INDEX}. Versions of one shard order by
 * {@code (tick, index)}; the order between shards has no causal meaning.
 */
public record Version(int shard, long tick, long index) implements Comparable<Version> {
  /** The index that stands for a whole tick, which need not have a write. */
  public static final long WHOLE_TICK_INDEX = 999_999_999_999_999_999L;

  /** {@link #WHOLE_TICK_INDEX} up to release 0.6.0. Clients may still hold such versions. */
  private static final long SHORT_WHOLE_TICK_INDEX = 999_999_999;

  /** A write's index is a multiple of this number, plus its position in its tick. */
  public static final int MAX_WRITES_PER_TICK = 100_000;

  public Version {
    if (shard < 0 || tick < 0 || index < 0) {
      throw new IllegalArgumentException(
          "version " + shard + ":" + tick + ":" + index + " has a negative component");
    }
  }

  /**
   * Parses {@code SHARD:TICK:INDEX}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Version parse(String text) {
    int firstColon = text.indexOf(':');
    int lastColon = text.lastIndexOf(':');
    long index = parseDigits(text, lastColon + 1, text.length(), 18);
    return new Version(
        (int) parseDigits(text, 0, firstColon, 9),
        parseDigits(text, firstColon + 1, lastColon, 18),
        index == SHORT_WHOLE_TICK_INDEX ? WHOLE_TICK_INDEX : index);
  }

  /** Unlike {@code Long.parseLong} alone, rejects signs and non-ASCII digits. */
  private static long parseDigits(String text, int start, int end, int maxDigitCount) {
    boolean isValid = start < end && end - start <= maxDigitCount;
    for (int index = start; isValid && index < end; index++) {
      isValid = text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
    if (!isValid) {
      throw new IllegalArgumentException(
          "version \"" + text + "\" is not SHARD:TICK:INDEX in decimal");
    }
    return Long.parseLong(text, start, end, 10);
  }

  @Override
  public int compareTo(Version other) {
    if (shard != other.shard) {
      return Integer.compare(shard, other.shard);
    }
    return tick != other.tick ? Long.compare(tick, other.tick) : Long.compare(index, other.index);
  }

  @JsonValue
  @Override
  public String toString() {
    return shard + ":" + tick + ":" + index;
  }
}
