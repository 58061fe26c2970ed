package dev.candor.core.wire;

/** What is left of a later release's ignorable message, which no state machine handles. */
public record IgnoredMessage() implements Message {
  @Override
  public Protocol protocol() {
    return Protocol.IGNORED;
  }

  @Override
  public Lane lane() {
    return Lane.DATAGRAM;
  }

  @Override
  public TrafficKind trafficKind() {
    return TrafficKind.CONTROL;
  }

  @Override
  public void encode(WireWriter writer) {}
}
