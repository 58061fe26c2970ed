package dev.candor.simulator.engine;

/**
 * The time that a node's mesh thread spends on its work.
 *
 * @param wakeUpNanos for each batch of messages, tasks and timers
 * @param messageNanos for each message sent or received
 * @param byteNanos for each byte received, which covers decoding and applying it
 * @param handshakeNanos for each end of a new connection
 */
public record CpuCosts(long wakeUpNanos, long messageNanos, double byteNanos, long handshakeNanos) {
  public static final CpuCosts NONE = new CpuCosts(0, 0, 0, 0);

  /** The costs that measurements assume unless they are given. */
  public static final CpuCosts DEFAULT = new CpuCosts(10_000, 8_000, 15, 1_200_000);
}
