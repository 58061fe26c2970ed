package dev.candor.core.node;

import dev.candor.client.Keys;
import dev.candor.core.wire.WireReader;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The configuration that every node shares. Only {@code replicas} changes.
 *
 * @param seeds edges of any region that a starting edge contacts
 * @param placement the shard of a normalized key; thread-safe
 * @param purgePlacement as {@code placement}, for the purges of a path or a tag. Nodes connect only
 *     if they agree on it, while {@code placement} can change node by node.
 */
public record Topology(
    ReplicaDirectory replicas,
    List<Address> seeds,
    ToIntFunction<String> placement,
    ToIntFunction<String> purgePlacement) {
  public static final int MAX_SHARD_COUNT = 1_024;

  /** Followed by a page's path, the key that purges the page. */
  public static final String PATH_KEY_PREFIX = Keys.RESERVED_PREFIX + "path";

  /** Followed by a shard's number, the key of a tag on that shard. No page's tag has a comma. */
  public static final String PROBE_KEY_PREFIX = Keys.RESERVED_PREFIX + "tag/,";

  /** Followed by a shard's number and a path, the key that purges that shard's paths below it. */
  public static final String SUBTREE_KEY_PREFIX = Keys.RESERVED_PREFIX + "subtree/";

  /** Turns a path's key into a second key on the same shard. No normalized path contains it. */
  public static final String ORDER_KEY_SUFFIX = "?";

  public Topology(
      List<List<Address>> origins, List<Address> seeds, ToIntFunction<String> placement) {
    this(origins, seeds, placement, placement);
  }

  public Topology(
      List<List<Address>> origins,
      List<Address> seeds,
      ToIntFunction<String> placement,
      ToIntFunction<String> purgePlacement) {
    this(ReplicaDirectory.fromAddresses(origins), seeds, placement, purgePlacement);
  }

  /** Lists the addresses of each shard's current replicas. A position in it is no replica index. */
  public List<List<Address>> origins() {
    return replicas.listAddresses();
  }

  /** Returns the address of the replica with {@code replicaIndex}, as an epoch names it. */
  public Address getOrigin(int shard, int replicaIndex) {
    return replicas.getReplica(shard, replicaIndex).address();
  }

  public int shardCount() {
    return replicas.listConfiguredSets().size();
  }

  public int getShard(String key) {
    if (!Keys.isReserved(key)) {
      return placement.applyAsInt(key);
    }
    if (key.startsWith(PROBE_KEY_PREFIX) && key.matches("[^,]*,[0-9]{1,4}")) {
      return Integer.parseInt(key.substring(PROBE_KEY_PREFIX.length())) % shardCount();
    }
    if (key.startsWith(SUBTREE_KEY_PREFIX) && key.matches("/[^/]+/[^/]+/[0-9]{1,4}/.*")) {
      int start = SUBTREE_KEY_PREFIX.length();
      return Integer.parseInt(key, start, key.indexOf('/', start), 10) % shardCount();
    }
    return purgePlacement.applyAsInt(
        key.startsWith(PATH_KEY_PREFIX + "/")
            ? key.substring(PATH_KEY_PREFIX.length()).replace(ORDER_KEY_SUFFIX, "")
            : key);
  }

  /** Reads a shard number below {@link #MAX_SHARD_COUNT}. */
  public static int decodeShard(WireReader reader) {
    return reader.readVarInt(MAX_SHARD_COUNT - 1);
  }
}
