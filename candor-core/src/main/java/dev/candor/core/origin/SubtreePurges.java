package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's purges of every path below a prefix. Each raises the versions of those paths' keys, so
 * a page needs no dependency for its prefixes (journal/page-limits.md). Immutable.
 *
 * <p>Beyond {@link #MAX_PURGE_COUNT}, the oldest purge applies to every path. A commit that changes
 * the list must invalidate the IDs of all paths.
 */
final class SubtreePurges {
  static final int MAX_PURGE_COUNT = 256;

  static final SubtreePurges NONE = new SubtreePurges(List.of());

  private record Purge(String rootKey, long tick, long index) {}

  /** Oldest first. */
  private final List<Purge> purges;

  private SubtreePurges(List<Purge> purges) {
    this.purges = purges;
  }

  static SubtreePurges load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forSubtreePurges());
    return encoded == null
        ? NONE
        : new SubtreePurges(
            new WireReader(encoded)
                .readList(
                    reader ->
                        new Purge(
                            reader.readString(), reader.readVarLong(), reader.readVarLong())));
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    writer.writeList(
        purges,
        (purge, output) -> {
          output.writeString(purge.rootKey);
          output.writeVarLong(purge.tick);
          output.writeVarLong(purge.index);
        });
    mutations.put(StoreKeys.forSubtreePurges(), writer);
  }

  SubtreePurges withPurge(String rootKey, Version version) {
    List<Purge> kept = new ArrayList<>(purges);
    kept.removeIf(purge -> PurgeKeys.isInSubtree(purge.rootKey, rootKey));
    kept.add(new Purge(rootKey, version.tick(), version.index()));
    if (kept.size() > MAX_PURGE_COUNT) {
      kept.removeFirst();
      kept.set(0, new Purge(PurgeKeys.forPath("/"), kept.getFirst().tick, kept.getFirst().index));
    }
    return new SubtreePurges(kept);
  }

  /**
   * Returns the later of {@code ownPurge} and the last purge of a subtree that contains {@code
   * key}.
   */
  KeyRecord raiseRecord(String key, KeyRecord ownPurge) {
    for (Purge purge : purges.reversed()) {
      if (purge.tick < ownPurge.tick()
          || (purge.tick == ownPurge.tick() && purge.index <= ownPurge.index())) {
        break;
      }
      if (PurgeKeys.isInSubtree(key, purge.rootKey)) {
        return new KeyRecord(ownPurge.keyId(), purge.tick, purge.index);
      }
    }
    return ownPurge;
  }
}
