package dev.candor.core.region;

import java.util.concurrent.TimeUnit;

/**
 * The pings that an edge may send, as a token bucket. The edges of a host share one rate, so a
 * region that is late as a whole cannot keep its network congested with them (journal/collapse.md).
 */
final class PingBudget {
  /**
   * The cost of a handshake of about 20 packets. Each new peer takes it in advance, and returns it
   * if no ping on TCP was needed.
   */
  static final int DIAL_PING_COUNT = 8;

  private static final int HOST_PINGS_PER_SECOND = 200;

  /** Enough for the holders of one failed process. */
  private static final int MIN_BURST_COUNT = 32;

  private double pingsPerSecond = HOST_PINGS_PER_SECOND;
  private double availableCount = HOST_PINGS_PER_SECOND;

  /** Takes the number of other edges on this edge's host. */
  void setOtherEdgeCount(long edgeCount) {
    pingsPerSecond = (double) HOST_PINGS_PER_SECOND / (1 + edgeCount);
    refill(0);
  }

  void refill(long elapsedNanos) {
    availableCount =
        Math.min(
            Math.max(MIN_BURST_COUNT, pingsPerSecond),
            availableCount + pingsPerSecond * elapsedNanos / TimeUnit.SECONDS.toNanos(1));
  }

  /** The balance may fall to {@code -MIN_BURST_COUNT}, which later refills repay. */
  void spend(int pingCount) {
    availableCount = Math.max(-MIN_BURST_COUNT, availableCount - pingCount);
  }

  /** Returns whether pings that no verdict needs would leave enough for new waits. */
  boolean hasReserve() {
    return availableCount >= MIN_BURST_COUNT * 3 / 4.0;
  }

  boolean isExhausted() {
    return availableCount <= 0;
  }
}
