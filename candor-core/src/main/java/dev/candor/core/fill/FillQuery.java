package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * Asks for a version of {@code key} that was current at {@code tick} or, unless {@code isExact},
 * later.
 *
 * @param heldVersions versions whose bodies the answer omits
 * @param reason why the sender asks; only a leader uses it
 */
public record FillQuery(
    String key, long tick, boolean isExact, List<Version> heldVersions, FillReason reason) {
  private static final FillReason[] REASONS = FillReason.values();

  /** Returns an upper estimate of the encoded size. */
  public int estimateBytes() {
    return 14 + key.length() + 9 * heldVersions.size();
  }

  static FillQuery decode(int shard, WireReader reader) {
    return new FillQuery(
        reader.readString(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(in -> Fill.decodeVersion(shard, in)),
        reader.readEnum(REASONS));
  }

  void encode(WireWriter writer) {
    writer.writeString(key);
    writer.writeVarLong(tick);
    writer.writeBoolean(isExact);
    writer.writeList(heldVersions, Fill::encodeVersion);
    writer.writeEnum(reason);
  }
}
