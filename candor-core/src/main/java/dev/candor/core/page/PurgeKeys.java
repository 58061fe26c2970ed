package dev.candor.core.page;

import dev.candor.client.Keys;
import dev.candor.core.node.Topology;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reserved keys that purges delete. A page depends on the key of its path and on the key of
 * each of its tags, so a purge is ordered, durable and announced like any other write.
 */
public final class PurgeKeys {
  private static final String TAG_PREFIX = Keys.RESERVED_PREFIX + "tag/";

  private static final Pattern SUBTREE_KEY =
      Pattern.compile(Pattern.quote(Topology.SUBTREE_KEY_PREFIX) + "[0-9]{1,4}(/.*)");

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

  /** Returns the key whose delete purges {@code path} and every path below it, on one shard. */
  public static String forSubtree(int shard, String path) {
    return Topology.SUBTREE_KEY_PREFIX
        + shard
        + forPath(path).substring(Topology.PATH_KEY_PREFIX.length());
  }

  /** Returns the key of the path in a result of {@link #forSubtree}, or null for any other key. */
  public static @Nullable String findSubtreeRoot(String key) {
    Matcher matcher = SUBTREE_KEY.matcher(key);
    return matcher.matches() ? Topology.PATH_KEY_PREFIX + matcher.group(1) : null;
  }

  /**
   * Returns whether {@code key} is a key of the path of {@code rootKey}, or of a path below that.
   */
  public static boolean isInSubtree(String key, String rootKey) {
    return key.startsWith(rootKey)
        && (key.length() == rootKey.length()
            || rootKey.endsWith("/")
            || key.startsWith("/", rootKey.length())
            || key.startsWith(Topology.ORDER_KEY_SUFFIX, rootKey.length()));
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
