package dev.candor.core.node;

import dev.candor.client.Keys;
import dev.candor.core.wire.WireReader;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The static configuration that every node shares.
 *
 * @param origins for each shard, its replicas in replica order
 * @param seeds edges of any region that a starting edge contacts
 * @param placement the shard of a normalized key; thread-safe
 */
public record Topology(
    List<List<Address>> origins, List<Address> seeds, ToIntFunction<String> placement) {
  public static final int MAX_SHARD_COUNT = 1_024;

  /** Followed by a page's path, the key that purges the page. It is placed like the path. */
  public static final String PATH_KEY_PREFIX = Keys.RESERVED_PREFIX + "path";

  public int shardCount() {
    return origins.size();
  }

  public int getShard(String key) {
    return placement.applyAsInt(
        key.startsWith(PATH_KEY_PREFIX + "/") ? key.substring(PATH_KEY_PREFIX.length()) : key);
  }

  /** Reads a shard number below {@link #MAX_SHARD_COUNT}. */
  public static int decodeShard(WireReader reader) {
    return reader.readVarInt(MAX_SHARD_COUNT - 1);
  }
}
