package dev.candor.server.origin;

import dev.candor.client.Keys;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredPlacement;
import dev.candor.core.origin.StoredRecord;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Placement;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.MappingAgreement;
import dev.candor.server.postgres.MisplacedRows;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares an origin's settings with those under which its store was written. */
record StoredSettings(NodeConfig config, MappingAgreement mapping) {
  private static final int KEYS_PER_SCAN = 4_096;

  StoredSettings(NodeConfig config, Topology topology) {
    this(config, new MappingAgreement(config, topology.replicas()));
  }

  /** Returns why the store cannot be served with these settings, or null. May scan the store. */
  @Nullable String findConflict(StoreView view) {
    String conflict = findPlacementConflict(view);
    return conflict != null ? conflict : mapping.findConflict(view);
  }

  /** Like {@link #findConflict}, without the conflicts that other replicas' settings can end. */
  @Nullable String findKeyConflict(StoreView view) {
    String conflict = findPlacementConflict(view);
    return conflict != null ? conflict : mapping.findKeyConflict(view);
  }

  private @Nullable String findPlacementConflict(StoreView view) {
    int shard = config.origin().shard();
    PostgresConfig postgres = config.postgres();
    if (postgres == null && view.get(StoreKeys.forSourcePosition()) != null) {
      return "the store of shard "
          + shard
          + " holds rows from PostgreSQL, but this origin has no 'postgres' settings; restore them, or start on an empty data directory";
    }
    Placement placement = config.toPlacement();
    StoredPlacement stored = StoredPlacement.load(view);
    List<String> prefixes =
        stored == null ? List.of("/") : placement.listChangedPrefixes(parseRules(stored.rules()));
    for (String prefix : prefixes) {
      String afterKey = prefix;
      for (List<String> keys =
              StoredRecord.find(view, prefix) == null
                  ? listKeys(view, prefix, afterKey)
                  : List.of(prefix);
          !keys.isEmpty();
          keys = listKeys(view, prefix, afterKey)) {
        for (String key : keys) {
          if (placement.applyAsInt(key) != shard
              && !Keys.isReserved(key)
              && StoredRecord.findUntruncated(view, key) != null
              && !MisplacedRows.isMarker(view, key)) {
            return "shard %d stores the key %s, but this origin's 'routes[].placement' puts it on shard %d; Candor does not move data, so restore the earlier rules on every node"
                .formatted(shard, key, placement.applyAsInt(key));
          }
        }
        afterKey = keys.getLast();
      }
    }
    return null;
  }

  /**
   * Returns the keys that all of the stored sets of rules put on this shard, and its purge keys.
   */
  KeyOwnership createOwnership(StoredPlacement stored) {
    Predicate<String> movingKeys = findMovingKeys(stored);
    Topology topology = config.toTopology();
    int shard = config.origin().shard();
    return new KeyOwnership(
        key -> topology.getShard(key) == shard && !movingKeys.test(key),
        stored.tick(),
        stored.recentChange());
  }

  /**
   * Returns the keys that an earlier set of rules puts on another shard than the current one does.
   */
  Predicate<String> findMovingKeys(StoredPlacement stored) {
    Placement current = parseRules(stored.rules());
    List<Placement> earlier = stored.previousRules().stream().map(this::parseRules).toList();
    return key ->
        !Keys.isReserved(key)
            && earlier.stream()
                .anyMatch(placement -> placement.applyAsInt(key) != current.applyAsInt(key));
  }

  private Placement parseRules(String rules) {
    return Placement.parseRules(config.shards().size(), rules);
  }

  private static List<String> listKeys(StoreView view, String prefix, String afterKey) {
    return List.copyOf(StoredRecord.listKeyIds(view, prefix, afterKey, KEYS_PER_SCAN).keySet());
  }
}
