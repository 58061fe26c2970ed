package dev.candor.core.wire;

/**
 * An independent path between two nodes: traffic on one lane never queues behind another's. Every
 * lane but {@link #DATAGRAM} is a TCP connection, which loses messages only when it breaks.
 */
public enum Lane {
  /** UDP. A message above {@link #MAX_DATAGRAM_BYTES} takes {@link #LIVE} instead. */
  DATAGRAM,
  /** Deltas, repairs and control messages. */
  LIVE,
  /** Membership state transfer. */
  BULK,
  /** Fill requests and responses. */
  FILL;

  /**
   * The largest encoded message that fits an authenticated datagram at IPv6's minimum MTU of 1,280.
   */
  public static final int MAX_DATAGRAM_BYTES = 1_200;

  /** The largest encoded message on any lane. */
  public static final int MAX_MESSAGE_BYTES = 16 << 20;
}
