package dev.candor.server.postgres;

import dev.candor.core.delta.CommitTimes;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;

/** Converts commit timestamps to instants, and compares the database's clock with this host's. */
final class DatabaseClock {
  private static final long MAX_OFFSET_MICROS = 100_000;

  /** The WAL counts from the year 2000. */
  private static final long WAL_EPOCH_MICROS = 946_684_800_000_000L;

  private final InstantSource wallClock;
  private volatile long offsetMicros;
  private long latestCommitMicros;

  DatabaseClock(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /**
   * Returns the instant of the stream's next commit: the running maximum of the timestamps, which
   * the WAL has out of order. The limit keeps a clock that was ahead from freezing that maximum.
   */
  long assignInstant(long walMicros) {
    latestCommitMicros =
        Math.min(
            Math.max(latestCommitMicros, walMicros + WAL_EPOCH_MICROS),
            readLocalMicros() + MAX_OFFSET_MICROS);
    return latestCommitMicros / CommitTimes.INSTANT_MICROS;
  }

  /** Records a reading of the database's clock from after the local {@code sentMicros}. */
  void recordSample(long sentMicros, long databaseMicros) {
    offsetMicros =
        databaseMicros < sentMicros
            ? databaseMicros - sentMicros
            : Math.max(0, databaseMicros - readLocalMicros());
  }

  /** Returns how far the database's clock is provably ahead, or if negative behind. */
  long getOffsetMicros() {
    return offsetMicros;
  }

  boolean isTrusted() {
    return Math.abs(offsetMicros) <= MAX_OFFSET_MICROS;
  }

  long readLocalMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
  }
}
