package dev.candor.core.wire;

/** An immutable mesh message. */
public interface Message {
  Protocol protocol();

  Lane lane();

  TrafficKind trafficKind();

  /** Estimates the bytes of the bodies that this message carries, without encoding it. */
  default int estimatePayloadBytes() {
    return 0;
  }

  /** Writes everything after the protocol byte. */
  void encode(WireWriter writer);
}
