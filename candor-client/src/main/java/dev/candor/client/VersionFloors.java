package dev.candor.client;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a watch's keys that its session has just read or written. An open stream knows
 * nothing of those, so the watch skips the snapshots below them. Thread-safe.
 */
final class VersionFloors {
  private static final String COLLECTION_TYPE = "application/json; candor=collection";

  private static final long MAX_FLOOR_AGE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(WatchState.MAX_AGE_MILLIS);

  /** A member's value is a JSON string, in which each quote is escaped. */
  private static final Pattern MEMBER_KEY = Pattern.compile("\\{\"key\":\"([^\"]*)\"");

  private record Floor(VersionVector versions, long recordedNanos) {
    boolean isExpired(long nowNanos) {
      return nowNanos - recordedNanos >= MAX_FLOOR_AGE_NANOS;
    }
  }

  private final Set<String> watchedKeys;
  private final Map<String, Floor> floorsByKey = new ConcurrentHashMap<>();

  /** Those of the keys one segment below, which apply if the watched key is a collection. */
  private final Map<String, Floor> floorsByParent = new ConcurrentHashMap<>();

  /** Those of the present keys that were read one segment below, which may also be rows. */
  private final Map<String, Floor> readFloorsByParent = new ConcurrentHashMap<>();

  /** Those of the absent keys that were read one segment below a watched key. */
  private final Map<String, Floor> floorsByAbsentKey = new ConcurrentHashMap<>();

  private volatile long pruneNanos = System.nanoTime();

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
    } else if (watchedKeys.contains(getParent(entry.key()))) {
      long nowNanos = System.nanoTime();
      if (nowNanos - pruneNanos >= MAX_FLOOR_AGE_NANOS) {
        pruneNanos = nowNanos;
        floorsByAbsentKey.values().removeIf(floor -> floor.isExpired(nowNanos));
      }
      mergeFloor(floorsByAbsentKey, entry.key(), VersionVector.of(clearIndex(entry.version())));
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
            && mayListStoredKeys(collection))
        || listsAbsentKey(collection, nowNanos);
  }

  /**
   * An unchanged collection stays below the version of an absent key, so only its body can tell.
   */
  private boolean listsAbsentKey(Entry collection, long nowNanos) {
    return floorsByAbsentKey.values().stream()
            .anyMatch(floor -> isBelow(collection, floor, nowNanos))
        && mayListStoredKeys(collection)
        && MEMBER_KEY
            .matcher(collection.getText())
            .results()
            .anyMatch(
                member -> isBelow(collection, floorsByAbsentKey.get(member.group(1)), nowNanos));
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
      mergeFloor(floors, key, versions);
    }
  }

  private static void mergeFloor(Map<String, Floor> floors, String key, VersionVector versions) {
    floors.merge(
        key,
        new Floor(versions, System.nanoTime()),
        (known, added) -> {
          VersionVector merged = known.versions.merge(versions);
          return merged.equals(known.versions) ? known : new Floor(merged, added.recordedNanos);
        });
  }

  /**
   * A fresh snapshot has every write from before its maximum age, although its version can stay
   * lower: that of an absent key differs between edges, and a collection keeps its own if its
   * members are unchanged.
   */
  private static boolean isBelow(Entry entry, @Nullable Floor floor, long nowNanos) {
    if (floor == null || floor.isExpired(nowNanos)) {
      return false;
    }
    Version minVersion = floor.versions.getVersion(entry.version().shard());
    return minVersion != null && entry.version().compareTo(minVersion) < 0;
  }
}
