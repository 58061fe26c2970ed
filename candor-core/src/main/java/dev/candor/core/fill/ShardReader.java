package dev.candor.core.fill;

import dev.candor.core.delta.Lineage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the origin's fill service needs from its shard. All calls are on the mesh thread. */
public interface ShardReader {
  /** The latest sealed tick, with its freshness stamp on the origin's clock. */
  record Seal(Lineage lineage, long tick, long stampNanos) {}

  /**
   * The state of a key at the end of every tick in {@code [value.version.tick, currentThrough]}.
   *
   * @param keyId the ID under which a delta announces this version's replacement; for an absent
   *     key, its reserved ID
   */
  record StoredVersion(int keyId, Value value, long currentThrough) {}

  /** Asks for every version of {@code key} that was current at {@code fromTick} or later. */
  record Lookup(String key, long fromTick) {
    /** The {@code fromTick} that selects only the latest sealed version. */
    public static final long LATEST = Long.MAX_VALUE / 2;
  }

  /**
   * The answer to a list of lookups, read at one seal. To bound its memory, it may cover only a
   * non-empty prefix of them.
   *
   * @param versions for each lookup, its versions, oldest first. The last is current through {@code
   *     seal.tick}. Versions that are no longer retained are missing from the front.
   */
  record Result(Seal seal, List<List<StoredVersion>> versions) {}

  /** Returns the latest seal, or null while this replica does not serve. */
  @Nullable Seal getSeal();

  /**
   * Reads at a seal no older than {@link #getSeal}, without blocking the mesh thread on the disk.
   * The callback runs exactly once on the mesh thread, with null if this replica cannot answer.
   */
  void read(List<Lookup> lookups, Consumer<@Nullable Result> callback);
}
