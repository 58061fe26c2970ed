package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * What recent samples prove about a database's clock minus its origin's wall clock. It has been at
 * least {@code minMicros} at some time, and at most {@code maxMicros} at some time, so the bounds
 * cross if either clock has stepped.
 */
public record ClockOffset(long minMicros, long maxMicros) {
  public static final ClockOffset ZERO = new ClockOffset(0, 0);

  /** Returns what this offset's samples and those of {@code other} prove together. */
  public ClockOffset intersect(ClockOffset other) {
    return new ClockOffset(
        Math.max(minMicros, other.minMicros), Math.min(maxMicros, other.maxMicros));
  }

  /** Returns by how much this offset has provably exceeded {@code other}; negative if unproven. */
  public long getExcessMicros(ClockOffset other) {
    return minMicros - other.maxMicros;
  }

  void encode(WireWriter writer) {
    writer.writeSignedVarLong(minMicros);
    writer.writeSignedVarLong(maxMicros - minMicros);
  }

  static ClockOffset decode(WireReader reader) {
    long minMicros = reader.readSignedVarLong();
    return new ClockOffset(minMicros, minMicros + reader.readSignedVarLong());
  }
}
