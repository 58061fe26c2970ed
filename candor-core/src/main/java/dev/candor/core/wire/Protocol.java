package dev.candor.core.wire;

/** A family of messages, and the first byte of each. Append new constants at the end. */
public enum Protocol {
  CLOCK,
  MEMBERSHIP,
  BROADCAST,
  REPAIR,
  FILL,
  ORIGIN,
  STATUS,
  PAGE,
  FORWARDED,
  LOOP,
  REPLICAS,

  /** The protocol of an {@link IgnoredMessage}. */
  IGNORED,
  ROUTES
}
