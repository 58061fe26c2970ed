package dev.candor.core.origin;

import org.jspecify.annotations.Nullable;

/**
 * A put or delete of one normalized key.
 *
 * @param contentType empty if the writer sent none
 * @param body null for a delete; never modified
 */
public record Change(String key, String contentType, byte @Nullable [] body) {
  public static Change createDelete(String key) {
    return new Change(key, "", null);
  }

  /** Returns the approximate heap size, which the queue and commit limits count. */
  public int estimateBytes() {
    return estimateBytes(key, contentType, body == null ? 0 : body.length);
  }

  static int estimateBytes(String key, String contentType, int bodyLength) {
    return 96 + key.length() + contentType.length() + bodyLength;
  }
}
