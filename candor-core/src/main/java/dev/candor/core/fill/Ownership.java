package dev.candor.core.fill;

import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The owner of one shard in one region.
 *
 * @param generation rises with each takeover and each new leader. It is at least the leader's tick
 *     at that moment, so it also rises across a rollback of the store.
 * @param owner null until the first grant
 */
public record Ownership(long generation, @Nullable Peer owner) {
  public static final Ownership UNKNOWN = new Ownership(0, null);

  public static Ownership decode(WireReader reader) {
    return new Ownership(reader.readVarLong(), reader.readOptional(Peer::decode));
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(generation);
    writer.writeOptional(owner, Peer::encode);
  }
}
