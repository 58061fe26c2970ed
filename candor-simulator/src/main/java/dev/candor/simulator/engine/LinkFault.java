package dev.candor.simulator.engine;

import dev.candor.core.wire.Lane;
import java.util.Set;
import java.util.function.BiPredicate;

/** A fault on every link whose sender and receiver satisfy {@code selector}. */
public record LinkFault(BiPredicate<Host, Host> selector, Effect effect) {
  /** What happens to the messages. */
  public sealed interface Effect {}

  /** Nothing arrives. A TCP lane delivers late if the cut ends before its connection times out. */
  public record Cut() implements Effect {}

  /** No TCP lane delivers or acknowledges anything, while datagrams pass. */
  public record TcpBlackHole() implements Effect {}

  /** Each packet is lost with {@code probability}. A TCP lane retransmits it. */
  public record Loss(double probability) implements Effect {}

  /**
   * Adds {@code delayNanos}, and up to {@code jitterNanos}, which reorders messages on any lane.
   */
  public record Delay(long delayNanos, long jitterNanos) implements Effect {}

  /** With {@code probability}, a copy arrives up to {@code maxDelayNanos} after the message. */
  public record Duplication(double probability, long maxDelayNanos) implements Effect {}

  /** Limits each lane of each link, so that its queue grows until the fault ends. */
  public record Bandwidth(long bitsPerSecond) implements Effect {}

  /** Delays the messages of {@code lanes}. Unlike {@link Delay}, it never reorders a TCP lane. */
  public record Queueing(Set<Lane> lanes, long delayNanos) implements Effect {}
}
