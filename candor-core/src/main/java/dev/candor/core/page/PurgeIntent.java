package dev.candor.core.page;

import java.time.Duration;

/**
 * One unsafe request, which is registered at its path's shard before it is forwarded. An edge has
 * no disk, so the origin purges the path and the response's keys if the renewals stop without an
 * end (journal/bugs/edge-dies-before-its-purge.md).
 */
public final class PurgeIntent {
  final String key;
  final int timeoutMillis;
  long requestId;
  long renewalNanos;
  boolean isResponseLost;

  /** The purges that must be confirmed before the intent ends. */
  int unconfirmedCount;

  /** When the renewals stop, although the intent has not ended. */
  long deadlineNanos = Long.MAX_VALUE;

  /**
   * Creates an intent for the normalized {@code path}, whose application may commit until {@code
   * timeout} after the last renewal.
   */
  public PurgeIntent(String path, Duration timeout) {
    key = PurgeKeys.forPath(path);
    timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  public String getKey() {
    return key;
  }
}
