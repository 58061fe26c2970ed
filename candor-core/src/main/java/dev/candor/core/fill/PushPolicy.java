package dev.candor.core.fill;

/** When a leader sends a key's new values to a region that has not requested them. */
public enum PushPolicy {
  /**
   * If the region has read the key in the last minutes, or the key has just begun to change often.
   */
  RECENT,
  ALWAYS,
  NEVER
}
