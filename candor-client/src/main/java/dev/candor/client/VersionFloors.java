package dev.candor.client;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a watch's keys that its session has just read or written. An open stream knows
 * nothing of those, so the watch skips the snapshots below them. Thread-safe.
 */
final class VersionFloors {
  private static final String COLLECTION_TYPE = "application/json; candor=collection";

  private record Floor(VersionVector versions, long recordedNanos) {}

  private final Set<String> watchedKeys;
  private final Map<String, Floor> floorsByKey = new ConcurrentHashMap<>();

  /** Those of the keys one segment below, which apply if the watched key is a collection. */
  private final Map<String, Floor> floorsByParent = new ConcurrentHashMap<>();

  /** Those of the present keys that were read one segment below, which may also be rows. */
  private final Map<String, Floor> readFloorsByParent = new ConcurrentHashMap<>();

  VersionFloors(Collection<String> normalizedKeys) {
    watchedKeys = Set.copyOf(normalizedKeys);
  }

  void recordRead(Entry entry) {
    raiseFloor(floorsByKey, entry.key(), VersionVector.of(entry.version()));
    if (entry.isPresent()) {
      raiseFloor(
          readFloorsByParent,
          getParent(entry.key()),
          VersionVector.of(clearIndex(entry.version())));
    }
  }

  /** Takes the versions of a write, or of a batch, whose lines share only their shard's tick. */
  void recordWrite(Collection<String> keys, VersionVector versions) {
    var ticks =
        new VersionVector(versions.versions().stream().map(VersionFloors::clearIndex).toList());
    for (String key : keys) {
      raiseFloor(floorsByKey, key, ticks);
      raiseFloor(floorsByParent, getParent(key), ticks);
    }
  }

  boolean isBelowFloor(Snapshot snapshot) {
    long nowNanos = System.nanoTime();
    return snapshot.entries().stream()
        .anyMatch(
            entry ->
                isBelow(entry, floorsByKey.get(entry.key()), nowNanos)
                    || (entry.contentType().equals(COLLECTION_TYPE)
                        && isBelowMember(entry, nowNanos)));
  }

  private boolean isBelowMember(Entry collection, long nowNanos) {
    return isBelow(collection, floorsByParent.get(collection.key()), nowNanos)
        || (isBelow(collection, readFloorsByParent.get(collection.key()), nowNanos)
            && mayListStoredKeys(collection));
  }

  /** A collection of rows can stay below a row, because of its {@code limit} or {@code columns}. */
  private static boolean mayListStoredKeys(Entry collection) {
    String text = collection.getText();
    return text.equals("[]") || text.startsWith("[{\"key\":\"" + collection.key() + "/");
  }

  private static String getParent(String key) {
    return key.substring(0, key.lastIndexOf('/'));
  }

  private static Version clearIndex(Version version) {
    return new Version(version.shard(), version.tick(), 0);
  }

  private void raiseFloor(Map<String, Floor> floors, String key, VersionVector versions) {
    if (watchedKeys.contains(key)) {
      floors.merge(
          key,
          new Floor(versions, System.nanoTime()),
          (known, added) -> {
            VersionVector merged = known.versions.merge(versions);
            return merged.equals(known.versions) ? known : new Floor(merged, added.recordedNanos);
          });
    }
  }

  /**
   * A fresh snapshot has every write from before its maximum age, although its version can stay
   * lower: that of an absent key differs between edges, and a collection keeps its own if its
   * members are unchanged.
   */
  private static boolean isBelow(Entry entry, @Nullable Floor floor, long nowNanos) {
    if (floor == null
        || nowNanos - floor.recordedNanos
            >= TimeUnit.MILLISECONDS.toNanos(WatchState.MAX_AGE_MILLIS)) {
      return false;
    }
    Version minVersion = floor.versions.getVersion(entry.version().shard());
    return minVersion != null && entry.version().compareTo(minVersion) < 0;
  }
}
