package dev.candor.core.page;

import java.time.Duration;
import java.util.List;

/**
 * One unsafe request, which is registered at its path's shard before it is forwarded. An edge has
 * no disk, so the origin purges the path and the response's keys if the renewals stop without an
 * end (journal/bugs/edge-dies-before-its-purge.md).
 */
public final class PurgeIntent {
  final String key;
  final int timeoutMillis;

  /** One for each tag that the request may purge, at that tag's shard. They end with this one. */
  final List<PurgeIntent> tagIntents;

  long requestId;
  long renewalNanos;
  boolean isResponseLost;
  boolean isRefused;

  /** The confirmations that the intent awaits: of its registration, and later of its purges. */
  int unconfirmedCount;

  /** When the renewals stop, although the intent has not ended. */
  long deadlineNanos = Long.MAX_VALUE;

  /**
   * Creates an intent for the normalized {@code path}, whose application may commit until {@code
   * timeout} after the last renewal. Without a response, {@code declaredTags} are purged like the
   * path.
   */
  public PurgeIntent(String path, Duration timeout, List<String> declaredTags) {
    this(PurgeKeys.forPath(path), Math.toIntExact(timeout.toMillis()), declaredTags);
  }

  public PurgeIntent(String path, Duration timeout) {
    this(path, timeout, List.of());
  }

  private PurgeIntent(String key, int timeoutMillis, List<String> declaredTags) {
    this.key = key;
    this.timeoutMillis = timeoutMillis;
    tagIntents =
        declaredTags.stream()
            .map(tag -> new PurgeIntent(PurgeKeys.forTag(tag), timeoutMillis, List.of()))
            .toList();
  }

  public List<String> listTagKeys() {
    return tagIntents.stream().map(PurgeIntent::getKey).toList();
  }

  public String getKey() {
    return key;
  }
}
