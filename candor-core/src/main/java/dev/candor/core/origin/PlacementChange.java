package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of the placement rules. It is stored for as long as a write from before it may be
 * repeated with its idempotency key.
 *
 * @param formerRules the sets of rules under which such a write may have been made
 * @param tick when this shard began to refuse the keys that it lost
 */
public record PlacementChange(List<String> formerRules, long tick) {
  public static final long RETENTION_NANOS = IdempotencyLog.RETENTION_NANOS;

  public static Mutations createDelete() {
    Mutations mutations = new Mutations();
    mutations.delete(StoreKeys.forPlacementChange());
    return mutations;
  }

  static @Nullable PlacementChange load(StoreView view) {
    byte[] encoded = view.get(StoreKeys.forPlacementChange());
    if (encoded == null) {
      return null;
    }
    WireReader reader = new WireReader(encoded);
    return new PlacementChange(reader.readList(WireReader::readString), reader.readVarLong());
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    writer.writeList(formerRules, (rules, output) -> output.writeString(rules));
    writer.writeVarLong(tick);
    mutations.put(StoreKeys.forPlacementChange(), writer);
  }
}
