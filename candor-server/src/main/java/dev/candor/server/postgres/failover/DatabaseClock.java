package dev.candor.server.postgres.failover;

import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts commit timestamps to instants, and compares the database's clock with this host's.
 * Thread-safe.
 */
public final class DatabaseClock {
  /** A sample counts for one to two periods: longer than a lease can hide a misdated commit. */
  private static final long PERIOD_MICROS = 2_000_000;

  /** The most that one sample advances a period, so that no clock step or stall ends it. */
  private static final long MAX_SAMPLE_INTERVAL_MICROS = 250_000;

  /** The WAL counts from the year 2000. */
  private static final long WAL_EPOCH_MICROS = 946_684_800_000_000L;

  private final InstantSource wallClock;
  private @Nullable ClockOffset lastSample;
  private long lastSampleMicros;
  private long periodAgeMicros;
  private ClockOffset periodOffset = ClockOffset.ZERO;

  /** Covers this period and the previous one. */
  private ClockOffset recentOffset = ClockOffset.ZERO;

  private long latestCommitMicros;

  DatabaseClock(InstantSource wallClock) {
    this.wallClock = wallClock;
  }

  /**
   * Returns the time of the stream's next commit: the running maximum of the timestamps, which the
   * WAL has out of order. The maximum is limited to the database's present time, so that a clock
   * that was ahead does not freeze it.
   */
  public synchronized long assignMicros(long walMicros) {
    long commitMicros = walMicros + WAL_EPOCH_MICROS;
    if (lastSample != null) {
      long localMicros = readLocalMicros();
      // A commit can show a forward step before the next fence does.
      addBounds(new ClockOffset(commitMicros - localMicros, Long.MAX_VALUE));
      latestCommitMicros =
          Math.min(
              latestCommitMicros,
              localMicros + lastSample.maxMicros() + CommitTimes.INSTANT_MICROS);
    }
    latestCommitMicros = Math.max(latestCommitMicros, commitMicros);
    return latestCommitMicros;
  }

  /** Returns the instant of a timestamp alone, without the running maximum. */
  public static long toInstant(long walMicros) {
    return (walMicros + WAL_EPOCH_MICROS) / CommitTimes.INSTANT_MICROS;
  }

  /** Reports a commit with an arbitrary timestamp like a clock step, so edges ignore instants. */
  public synchronized void recordUndatedCommit() {
    if (lastSample != null) {
      addBounds(
          new ClockOffset(
              lastSample.maxMicros() + CommitTimes.INSTANT_MICROS,
              lastSample.minMicros() - CommitTimes.INSTANT_MICROS));
    }
  }

  /** Records a reading of the database's clock from after the local {@code sentMicros}. */
  public synchronized void recordSample(long sentMicros, long databaseMicros) {
    var sample = new ClockOffset(databaseMicros - readLocalMicros(), databaseMicros - sentMicros);
    periodAgeMicros += Math.clamp(sentMicros - lastSampleMicros, 0, MAX_SAMPLE_INTERVAL_MICROS);
    if (lastSample == null || periodAgeMicros >= PERIOD_MICROS) {
      recentOffset = lastSample == null ? sample : periodOffset;
      periodOffset = sample;
      periodAgeMicros = 0;
    }
    addBounds(sample);
    lastSample = sample;
    lastSampleMicros = sentMicros;
  }

  /** Returns how far the database's clock is provably ahead, or if negative behind. */
  public synchronized long getOffsetMicros() {
    return lastSample == null
        ? 0
        : Math.min(lastSample.maxMicros(), Math.max(0, lastSample.minMicros()));
  }

  synchronized ClockOffset getRecentOffset() {
    return recentOffset;
  }

  public long readLocalMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
  }

  private void addBounds(ClockOffset bounds) {
    periodOffset = periodOffset.intersect(bounds);
    recentOffset = recentOffset.intersect(bounds);
  }
}
