package dev.candor.checker;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Declares a node, so that the fault schedule can be turned into connectivity.
 *
 * @param shard the shard of an origin replica; null for an edge
 * @param aggregates whether this origin replica may relay the invalidations of other shards; null
 *     means false
 */
public record Node(
    String name, String region, @Nullable Integer shard, @Nullable Boolean aggregates)
    implements Event {
  public Node {
    Objects.requireNonNull(name, "name is missing");
    Objects.requireNonNull(region, "region is missing");
    if (shard != null && (shard < 0 || shard > PackedVersions.MAX_SHARD)) {
      throw new IllegalArgumentException(
          "shard " + shard + " is outside 0.." + PackedVersions.MAX_SHARD);
    }
  }

  public Node(String name, String region, @Nullable Integer shard) {
    this(name, region, shard, null);
  }

  public static Node createEdge(String name, String region) {
    return new Node(name, region, null);
  }

  public static Node createOrigin(String name, String region, int shard) {
    return new Node(name, region, shard);
  }

  public static Node createOrigin(String name, String region, int shard, boolean aggregates) {
    return new Node(name, region, shard, aggregates ? true : null);
  }

  /** Returns whether {@code selector} is this node's name or region. */
  boolean matches(String selector) {
    return name.equals(selector) || region.equals(selector);
  }
}
