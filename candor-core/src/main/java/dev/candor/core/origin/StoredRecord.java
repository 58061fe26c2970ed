package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key as the store holds it, for a source that compares the store with its own data. */
public record StoredRecord(int keyId, Change content) {
  /**
   * Passes the contents of the keys that start with {@code prefix} to {@code visitor}, which must
   * not block or read the store.
   *
   * @param maxWeight limits the bytes read, with {@link KeyIds#RECORD_WEIGHT} for each record
   * @return the remaining weight, which is not positive if the scan has ended early
   */
  public static long scanContents(
      StoreView view, String prefix, long maxWeight, Predicate<Change> visitor) {
    long[] remainingWeight = {maxWeight};
    view.scanWhile(
        StoreKeys.forRecord(prefix),
        StoreKeys.forRecord(prefix + Character.MAX_VALUE),
        (recordKey, encoded) -> {
          remainingWeight[0] -= KeyIds.RECORD_WEIGHT + encoded.length;
          if (!visitor.test(decode(decodeKey(recordKey), encoded).content())) {
            remainingWeight[0] = 0;
          }
          return remainingWeight[0] > 0;
        });
    return remainingWeight[0];
  }

  public static @Nullable StoredRecord find(StoreView view, String key) {
    return findSince(view, key, 0);
  }

  /** As {@link #find}, but null for a record that a {@link Truncation} hides. */
  public static @Nullable StoredRecord findUntruncated(StoreView view, String key) {
    return findSince(view, key, WithheldKeys.load(view).getTruncationTick(key));
  }

  /** Returns the record of {@code key} unless its tick is below {@code lowestTick}. */
  static @Nullable StoredRecord findSince(StoreView view, String key, long lowestTick) {
    byte[] encoded = view.get(StoreKeys.forRecord(key));
    return encoded == null || KeyRecord.decode(new WireReader(encoded)).tick() < lowestTick
        ? null
        : decode(key, encoded);
  }

  /**
   * Returns up to {@code limit} keys above {@code afterKey} that start with {@code prefix}, with
   * their IDs.
   */
  public static NavigableMap<String, Integer> listKeyIds(
      StoreView view, String prefix, String afterKey, int limit) {
    NavigableMap<String, Integer> keyIds = new TreeMap<>();
    view.scanWhile(
        StoreKeys.forRecord(afterKey + Character.MIN_VALUE),
        StoreKeys.forRecord(prefix + Character.MAX_VALUE),
        (recordKey, encoded) -> {
          keyIds.put(decodeKey(recordKey), KeyRecord.decode(new WireReader(encoded)).keyId());
          return keyIds.size() < limit;
        });
    return keyIds;
  }

  private static String decodeKey(byte[] recordKey) {
    return new String(recordKey, 1, recordKey.length - 1, StandardCharsets.UTF_8);
  }

  static StoredRecord decode(String key, byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new StoredRecord(
        KeyRecord.decode(reader).keyId(),
        new Change(key, reader.readString(), reader.readRawBytes(reader.getRemainingBytes())));
  }
}
