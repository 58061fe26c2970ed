package dev.candor.server.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Applies the current {@link LinkRule} to the traffic of all lanes toward one destination. */
final class ShapedPath {
  static final long DROPPED = -1;

  /** Streams keep the queue this short, so that they share the bandwidth with other lanes. */
  private static final long STREAM_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long DATAGRAM_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CUT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MIN_RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int SEGMENT_BYTES = 1_448;

  private final Supplier<LinkRule> rule;
  private final LongSupplier clockNanos;
  private final RandomGenerator random;
  private long busyUntilNanos;

  ShapedPath(Supplier<LinkRule> rule, LongSupplier clockNanos, RandomGenerator random) {
    this.rule = rule;
    this.clockNanos = clockNanos;
    this.random = random;
    busyUntilNanos = clockNanos.getAsLong();
  }

  /** Returns the time of a TCP handshake, assuming that the reverse path has the same delay. */
  long getRoundTripNanos() {
    return 2 * rule.get().delay().toNanos();
  }

  /** Returns the delay until a datagram arrives, or {@link #DROPPED}. */
  synchronized long transmitDatagram(int byteCount) {
    LinkRule current = rule.get();
    if (current.isCut() || getQueueNanos(current) > DATAGRAM_QUEUE_NANOS) {
      return DROPPED;
    }
    long delayNanos = transmitBytes(current, byteCount);
    return random.nextDouble() < current.lossRatio() ? DROPPED : delayNanos;
  }

  /** Returns how long a stream must wait before it asks again, or 0 if it may transmit. */
  long getStreamWaitNanos() {
    LinkRule current = rule.get();
    if (current.isCut() || current.lossRatio() == 1) {
      return CUT_CHECK_NANOS;
    }
    return 0;
  }

  /** Returns how long a stream that has just transmitted must leave the path to other lanes. */
  synchronized long getStreamPauseNanos() {
    return Math.max(0, getQueueNanos(rule.get()) - STREAM_QUEUE_NANOS);
  }

  /** Returns how many bytes a stream may transmit at once. */
  int getStreamChunkBytes() {
    long bitsPerSecond = rule.get().bitsPerSecond();
    long bytesPerMillisecond = bitsPerSecond / Byte.SIZE / 1_000;
    return bitsPerSecond == 0
        ? Integer.MAX_VALUE
        : Math.clamp(bytesPerMillisecond, SEGMENT_BYTES, Integer.MAX_VALUE);
  }

  /** Returns the delay until a chunk of a stream arrives. Each loss adds a round trip. */
  synchronized long transmitStream(int byteCount) {
    LinkRule current = rule.get();
    long delayNanos = transmitBytes(current, byteCount);
    double lossRatio =
        1 - Math.pow(1 - current.lossRatio(), Math.ceilDiv(byteCount, SEGMENT_BYTES));
    return random.nextDouble() < lossRatio
        ? delayNanos + Math.max(getRoundTripNanos(), MIN_RETRANSMISSION_NANOS)
        : delayNanos;
  }

  private long getQueueNanos(LinkRule current) {
    return current.bitsPerSecond() == 0 ? 0 : Math.max(0, busyUntilNanos - clockNanos.getAsLong());
  }

  private long transmitBytes(LinkRule current, int byteCount) {
    long queueNanos = 0;
    if (current.bitsPerSecond() > 0) {
      queueNanos =
          getQueueNanos(current)
              + TimeUnit.SECONDS.toNanos(byteCount) * Byte.SIZE / current.bitsPerSecond();
      busyUntilNanos = clockNanos.getAsLong() + queueNanos;
    }
    return queueNanos + current.delay().toNanos();
  }
}
