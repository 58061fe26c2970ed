package dev.candor.core.causal;

import dev.candor.core.delta.Lineage;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** A point in one shard's history. */
public record Position(Lineage lineage, long tick) {
  /** The position of a node that knows nothing of the shard. Real ticks are positive. */
  public static final Position NONE = new Position(new Lineage(0, 0, 0), 0);

  public boolean isKnown() {
    return tick > 0;
  }

  public static Position decode(WireReader reader) {
    return new Position(Lineage.decode(reader), reader.readVarLong());
  }

  public void encode(WireWriter writer) {
    lineage.encode(writer);
    writer.writeVarLong(tick);
  }
}
