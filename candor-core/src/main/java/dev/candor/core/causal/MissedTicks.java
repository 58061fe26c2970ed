package dev.candor.core.causal;

import dev.candor.core.delta.DeltaRow;

/**
 * The ticks {@code (fromTick, toTick]} that an edge skipped to rejoin a live stream, and whose key
 * IDs it has yet to receive (journal/rejoin.md).
 *
 * <p>A version is open while no received delta after its {@code validThrough} has named it. An open
 * version with {@code validThrough < toTick} is unconfirmed: the stream proves it current only
 * through {@code fromTick}. It stays indexed, so live deltas close it as they close any other.
 *
 * <p>The writer publishes a wider range before the received tick that needs it, and a narrower one
 * after closing the versions that the removed ticks name. A reader therefore loads the received
 * tick, then this range, and then whether the version is open.
 */
public record MissedTicks(long fromTick, long toTick) {
  public static final MissedTicks NONE = new MissedTicks(0, 0);

  /** Returns whether an open version is current through the received tick. */
  public boolean isConfirmed(long validThrough) {
    return validThrough >= toTick;
  }

  /** Returns the tick through which an open version is known to be current. */
  public long getCurrentThrough(long validThrough, long receivedTick) {
    return Math.max(
        validThrough, isConfirmed(validThrough) ? receivedTick : Math.min(fromTick, receivedTick));
  }

  /** Returns one range that covers this one and the later {@code (receivedTick, resumedTick]}. */
  MissedTicks addGap(long receivedTick, long resumedTick) {
    return new MissedTicks(toTick == 0 ? receivedTick : fromTick, resumedTick);
  }

  /** Returns whether {@code row} has every change of the first of these ticks. */
  boolean isContinuedBy(DeltaRow row) {
    return toTick > 0 && row.fromTick() <= fromTick && fromTick < row.toTick();
  }

  /** Returns the ticks after {@code tick}. */
  MissedTicks removeThrough(long tick) {
    return tick >= toTick ? NONE : new MissedTicks(tick, toTick);
  }
}
