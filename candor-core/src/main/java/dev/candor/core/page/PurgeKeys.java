package dev.candor.core.page;

import dev.candor.client.Keys;
import dev.candor.core.node.Topology;

/**
 * The reserved keys that purges delete. A page depends on the key of its path and on the key of
 * each of its tags, so a purge is ordered, durable and announced like any other write.
 */
public final class PurgeKeys {
  private static final String TAG_PREFIX = Keys.RESERVED_PREFIX + "tag/";

  private PurgeKeys() {}

  public static String forTag(String tag) {
    return TAG_PREFIX + tag;
  }

  /**
   * Returns the key of a normalized path. Paths beyond the length of a key share the key of their
   * prefix, and are purged together.
   */
  public static String forPath(String path) {
    return Topology.PATH_KEY_PREFIX + path.substring(0, Math.min(path.length(), Keys.MAX_LENGTH));
  }

  static boolean isPathKey(String key) {
    return key.startsWith(Topology.PATH_KEY_PREFIX + "/");
  }

  public static boolean isPurgeKey(String key) {
    return (isPathKey(key) || key.startsWith(TAG_PREFIX)) && key.length() <= 2 * Keys.MAX_LENGTH;
  }
}
