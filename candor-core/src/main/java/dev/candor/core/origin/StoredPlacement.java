package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The placement rules under which a shard's keys were written, each set in the server's encoding.
 *
 * @param previousRules earlier sets that another shard may still follow
 * @param tick when this record last changed; the lowest version of an absent key
 */
public record StoredPlacement(
    String rules, List<String> previousRules, long tick, @Nullable PlacementChange recentChange) {
  public static @Nullable StoredPlacement load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forPlacement());
    if (encoded == null) {
      return null;
    }
    WireReader reader = new WireReader(encoded);
    return new StoredPlacement(
        reader.readString(),
        reader.readList(WireReader::readString),
        reader.readVarLong(),
        PlacementChange.load(view));
  }

  /**
   * Returns the commit that stores new rules, which must run between two epochs. Unless they are
   * the first, it invalidates every absent key, because some have moved to or from this shard.
   */
  public static Mutations createUpdate(StoreView view, String rules, List<String> previousRules) {
    Mutations mutations = new Mutations();
    long tick = 0;
    StoredPlacement replaced = load(view);
    if (replaced != null) {
      ShardMetadata metadata = ShardMetadata.load(view);
      tick = ++metadata.ceilingTick;
      metadata.save(mutations);
      invalidateAbsentKeys(tick, mutations);
      long changeTick = replaced.rules.equals(rules) ? replaced.tick : tick;
      new PlacementChange(replaced.listRecentRules(), changeTick).save(mutations);
    }
    WireWriter writer = new WireWriter();
    writer.writeString(rules);
    writer.writeList(previousRules, (previous, output) -> output.writeString(previous));
    writer.writeVarLong(tick);
    mutations.put(StoreKeys.forPlacement(), writer);
    return mutations;
  }

  /** Logs a change of every absent key in {@code tick}, which must have no other change. */
  static void invalidateAbsentKeys(long tick, Mutations mutations) {
    ByteBuffer absentIds = ByteBuffer.allocate(StoreKeys.FIRST_KEY_ID * Integer.BYTES);
    IntStream.range(0, StoreKeys.FIRST_KEY_ID).forEach(absentIds::putInt);
    mutations.put(StoreKeys.forChangeLog(tick), absentIds.array());
  }

  private List<String> listRecentRules() {
    Set<String> recentRules = new LinkedHashSet<>(previousRules);
    recentRules.add(rules);
    if (recentChange != null) {
      recentRules.addAll(recentChange.formerRules());
    }
    return List.copyOf(recentRules);
  }
}
