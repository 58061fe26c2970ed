package dev.candor.core.wire;

/** An immutable mesh message. */
public interface Message {
  Protocol protocol();

  Lane lane();

  TrafficKind trafficKind();

  /**
   * Returns whether a release that does not know this message may skip it. If not, that release
   * refuses the connection or the packet that carried it.
   */
  default boolean isIgnorable() {
    return false;
  }

  /** Estimates the bytes of the bodies that this message carries, without encoding it. */
  default int estimatePayloadBytes() {
    return 0;
  }

  /** Writes everything after the protocol byte. */
  void encode(WireWriter writer);
}
