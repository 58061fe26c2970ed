package dev.candor.core.origin;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The absent keys for which a shard may answer 404. Any other could exist on another shard.
 *
 * @param sinceTick see {@link StoredPlacement#tick}
 */
public record KeyOwnership(
    Predicate<String> ownedKeys, long sinceTick, @Nullable PlacementChange recentChange) {
  public static final KeyOwnership ALL_KEYS = new KeyOwnership(_ -> true, 0, null);
  public static final String REFUSAL_REASON =
      "nodes have different placement rules for this key; give all of them the same routes";
}
