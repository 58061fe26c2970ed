package dev.candor.bench.summary;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * The tick of an acknowledged probe, or of a shard's last batch in a storm.
 *
 * @param index the probe's index, or the storm's round
 * @param scheduledNanos when the probe's write, or the storm's first batch, was due
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Acknowledgement(
    Kind kind, int index, int shard, long tick, long scheduledNanos, long acknowledgedNanos) {
  /** What was written. */
  public enum Kind {
    PROBE,
    STORM
  }
}
