package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.ShardReader.Lookup;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads versions from store snapshots, off the mesh thread.
 *
 * @param history oldest first; the last entry is current through {@code sealedTick}
 */
record VersionReader(
    int shard, long minimumTick, long sealedTick, List<SnapshotHistory.Entry> history) {
  /** Older versions of a key count as not retained once the newer ones have this size. */
  private static final int MAX_HISTORY_BYTES = 8 << 20;

  private static final int MAX_RESULT_BYTES = 1 << 20;

  /** Answers {@code lookups} in order, until the result has {@link #MAX_RESULT_BYTES}. */
  List<List<StoredVersion>> readPrefix(List<Lookup> lookups) {
    List<List<StoredVersion>> results = new ArrayList<>();
    long byteCount = 0;
    while (results.size() < lookups.size() && byteCount < MAX_RESULT_BYTES) {
      results.add(readVersions(lookups.get(results.size())));
      for (StoredVersion version : results.getLast()) {
        byteCount += version.value().getBodyLength();
      }
    }
    return results;
  }

  /** Returns the retained versions that {@code lookup} selects, oldest first. */
  private List<StoredVersion> readVersions(Lookup lookup) {

    List<StoredVersion> versions = new ArrayList<>(1);
    long tick = sealedTick;
    long byteCount = 0;
    for (SnapshotHistory.Entry entry : history.reversed()) {
      if (entry.tick <= tick) {
        versions.addFirst(
            readVersion(
                entry.snapshot,
                lookup.key(),
                entry.getWithheldKeys().findRule(lookup.key()),
                tick));
        tick = versions.getFirst().value().version().tick() - 1;
        byteCount += versions.getFirst().value().getBodyLength();
        if (tick < lookup.fromTick() || byteCount >= MAX_HISTORY_BYTES) {
          break;
        }
      }
    }
    return versions;
  }

  private static KeyRecord readLastDelete(StoreView view, String key, int absentId) {
    if (PurgeKeys.isPurgeKey(key)) {
      return new PurgeBucket(view, absentId).getRecord(key);
    }
    byte[] encoded =
        view.get(StoreKeys.forAbsentSlot(StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key))));
    return encoded == null
        ? new KeyRecord(absentId, 0, 0)
        : KeyRecord.decode(new WireReader(encoded));
  }

  private StoredVersion readVersion(
      StoreView view, String key, WithheldKeys.@Nullable Rule rule, long currentThrough) {
    long lowestTick = rule == null ? minimumTick : Math.max(minimumTick, rule.tick());
    if (rule != null && rule.reason() != null) {
      Value marker =
          new Value(new Version(shard, lowestTick, 0), Value.WITHHELD_CONTENT_TYPE, rule.reason());
      return new StoredVersion(StoreKeys.computeAbsentId(key), marker, currentThrough);
    }

    byte[] encoded = PurgeKeys.isPurgeKey(key) ? null : view.get(StoreKeys.forRecord(key));
    if (encoded == null) {
      int absentId = StoreKeys.computeAbsentId(key);
      KeyRecord header = readLastDelete(view, key, absentId);
      KeyOwnership ownership = view.getOwnership();
      Version version = header.toVersion(shard, lowestTick);
      if (version.tick() < ownership.sinceTick()) {
        // That tick has no write, and may be among those of lost ones.
        version = new Version(shard, ownership.sinceTick(), Version.WHOLE_TICK_INDEX);
      }
      Value absent =
          ownership.ownedKeys().test(key)
              ? new Value(version, "", null)
              : new Value(
                  version,
                  Value.WITHHELD_CONTENT_TYPE,
                  KeyOwnership.REFUSAL_REASON.getBytes(StandardCharsets.UTF_8));
      return new StoredVersion(absentId, absent, currentThrough);
    }
    WireReader reader = new WireReader(encoded);
    KeyRecord header = KeyRecord.decode(reader);
    Value value =
        new Value(
            header.toVersion(shard, lowestTick),
            reader.readString(),
            reader.readRawBytes(reader.getRemainingBytes()));
    return new StoredVersion(header.keyId(), value, currentThrough);
  }
}
