package dev.candor.core.origin;

import dev.candor.core.node.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Removes the network delay by which a leader's clock follows the jump at the start of another
 * shard's epoch. Otherwise every dependency that arrives by a faster path waits for that delay.
 *
 * <p>The delay is estimated as half the minimum round trip, which is too much on an asymmetric
 * link. Each epoch is therefore corrected for only once, and no request starts or enters a
 * measurement (journal/bugs/predicted-ticks-speed-up-the-clocks.md).
 */
final class ClockAligner {
  private static final int SAMPLE_COUNT = 8;
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class Measurement {
    final long epoch;
    final Address leader;
    int sampleCount;
    long queryNanos;
    long minRoundTripNanos = Long.MAX_VALUE;

    /** The maximum of a reported tick minus its arrival time, which is the least delayed report. */
    long maxOffsetMillis = Long.MIN_VALUE;

    boolean isApplied;

    Measurement(long epoch, Address leader) {
      this.epoch = epoch;
      this.leader = leader;
    }

    void recordTick(long tick, long nowNanos) {
      maxOffsetMillis = Math.max(maxOffsetMillis, tick - TimeUnit.NANOSECONDS.toMillis(nowNanos));
    }
  }

  private final ShardContext context;
  private final Map<Integer, Measurement> measurementsByShard = new HashMap<>();

  ClockAligner(ShardContext context) {
    this.context = context;
  }

  /** Makes a new leader measure every other shard again. */
  void clearMeasurements() {
    measurementsByShard.clear();
  }

  /**
   * Takes a report that another shard's {@code leader} sent itself. A new epoch starts a
   * measurement, and the first report after its last sample moves the clock.
   */
  void onPositionReport(Address leader, OriginMessage.PositionReport report, long nowNanos) {
    long epoch = report.position().lineage().epoch();
    Measurement measurement = measurementsByShard.get(report.shard());
    if (measurement == null || measurement.epoch != epoch) {
      measurement = new Measurement(epoch, leader);
      measurementsByShard.put(report.shard(), measurement);
      sendQuery(measurement, nowNanos);
    }
    measurement.recordTick(report.position().tick(), nowNanos);
    if (measurement.sampleCount < SAMPLE_COUNT) {
      if (nowNanos - measurement.queryNanos >= QUERY_TIMEOUT_NANOS) {
        sendQuery(measurement, nowNanos);
      }
    } else if (!measurement.isApplied) {
      measurement.isApplied = true;
      long delayNanos = Math.min(measurement.minRoundTripNanos / 2, MAX_DELAY_NANOS);
      long tick =
          measurement.maxOffsetMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos + delayNanos);
      context.clock().advanceTo(tick, nowNanos);
    }
  }

  /** Takes a sample if {@code report} answers the running query, and sends the next query. */
  void onTickReport(OriginMessage.TickReport report, long nowNanos) {
    Measurement measurement = measurementsByShard.get(report.shard());
    if (measurement == null
        || measurement.sampleCount == SAMPLE_COUNT
        || report.queryNanos() != measurement.queryNanos) {
      return;
    }
    measurement.recordTick(report.sealedTick(), nowNanos);
    measurement.minRoundTripNanos =
        Math.min(measurement.minRoundTripNanos, nowNanos - measurement.queryNanos);
    if (++measurement.sampleCount < SAMPLE_COUNT) {
      sendQuery(measurement, nowNanos);
    }
  }

  private void sendQuery(Measurement measurement, long nowNanos) {
    measurement.queryNanos = nowNanos;
    context.network().send(measurement.leader, new OriginMessage.TickQuery(nowNanos));
  }
}
