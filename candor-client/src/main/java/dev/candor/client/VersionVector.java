package dev.candor.client;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest version of each of some shards: the value of {@code Candor-After} and {@code
 * Candor-Version}. A version covers every earlier version of its shard. Immutable.
 *
 * @param versions reduced on construction to one version per shard, in ascending order. A write
 *     that only a whole tick covers stays too, because only its own version can show that it was
 *     lost
 */
public record VersionVector(List<Version> versions) {
  public static final VersionVector EMPTY = new VersionVector(List.of());

  public VersionVector {
    if (!isInShardOrder(versions)) {
      versions = removeCovered(versions);
    }
    versions = List.copyOf(versions);
  }

  public static VersionVector of(Version... versions) {
    return new VersionVector(List.of(versions));
  }

  /**
   * Parses a comma-separated list. Empty elements are ignored, as in any HTTP list field.
   *
   * @throws IllegalArgumentException if an element is not a version
   */
  public static VersionVector parse(String text) {
    List<Version> versions = new ArrayList<>();
    for (String element : text.split(",", -1)) {
      if (!element.isBlank()) {
        versions.add(Version.parse(element.strip()));
      }
    }
    return new VersionVector(versions);
  }

  /**
   * Parses a list for a cluster of {@code shardCount} shards.
   *
   * @throws IllegalArgumentException if an element is not a version of one of those shards
   */
  public static VersionVector parse(String text, int shardCount) {
    VersionVector vector = parse(text);
    if (!vector.isEmpty() && vector.versions.getLast().shard() >= shardCount) {
      throw new IllegalArgumentException(
          "version %s names a shard outside 0..%d"
              .formatted(vector.versions.getLast(), shardCount - 1));
    }
    return vector;
  }

  public boolean isEmpty() {
    return versions.isEmpty();
  }

  /** Returns the highest version of {@code shard}, or null if the vector has none. */
  public @Nullable Version getVersion(int shard) {
    for (Version version : versions.reversed()) {
      if (version.shard() == shard) {
        return version;
      }
    }
    return null;
  }

  /** Returns the per-shard maximum of both vectors. */
  public VersionVector merge(VersionVector other) {
    return new VersionVector(Stream.concat(versions.stream(), other.versions.stream()).toList());
  }

  /** Returns the header value, which {@link #parse} accepts. */
  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ");
    versions.forEach(version -> text.add(version.toString()));
    return text.toString();
  }

  private static List<Version> removeCovered(List<Version> versions) {
    List<Version> kept = new ArrayList<>();
    for (Version version : versions.stream().sorted().toList().reversed()) {
      if (kept.isEmpty()
          || kept.getLast().shard() != version.shard()
          || (kept.getLast().index() == Version.WHOLE_TICK_INDEX
              && version.index() != Version.WHOLE_TICK_INDEX)) {
        kept.add(version);
      }
    }
    return kept.reversed();
  }

  private static boolean isInShardOrder(List<Version> versions) {
    int previousShard = -1;
    for (Version version : versions) {
      if (version.shard() <= previousShard) {
        return false;
      }
      previousShard = version.shard();
    }
    return true;
  }
}
