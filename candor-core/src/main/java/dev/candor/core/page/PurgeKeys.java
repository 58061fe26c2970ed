package dev.candor.core.page;

import dev.candor.client.Keys;
import dev.candor.core.node.Topology;
import java.util.List;
import java.util.stream.Stream;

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
   * prefix, and are purged together. So are both spellings of an asterisk, which a purge must
   * escape.
   */
  public static String forPath(String path) {
    String literal = path.replace("%2A", "*");
    return Topology.PATH_KEY_PREFIX
        + literal.substring(0, Math.min(literal.length(), Keys.MAX_LENGTH));
  }

  /**
   * Returns the key that only the requested purges of {@code key} change. The repeated purges after
   * a lost response change just a path's own key: they are the cause of no write, and must not
   * reject every render.
   */
  public static String toOrderKey(String key) {
    return isPathKey(key) && !key.endsWith(Topology.ORDER_KEY_SUFFIX)
        ? key + Topology.ORDER_KEY_SUFFIX
        : key;
  }

  /** Returns the keys that a requested purge of {@code key} deletes. */
  public static List<String> listDeletedKeys(String key) {
    return Stream.of(key, toOrderKey(key)).distinct().toList();
  }

  static boolean isPathKey(String key) {
    return key.startsWith(Topology.PATH_KEY_PREFIX + "/");
  }

  public static boolean isPurgeKey(String key) {
    return (isPathKey(key) || key.startsWith(TAG_PREFIX)) && key.length() <= 2 * Keys.MAX_LENGTH;
  }
}
