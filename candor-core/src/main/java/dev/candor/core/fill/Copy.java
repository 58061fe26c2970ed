package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Values from an owner to its standby, or from a former owner to the owner. The receiver takes the
 * copies of a session only in order.
 *
 * @param session the sender's time when it began to copy
 * @param evictedKeys the hashes of keys that the sender has evicted, once in a session
 */
public record Copy(
    int shard,
    long session,
    long sequence,
    Progress progress,
    Position position,
    List<Fill> fills,
    BitSet evictedKeys)
    implements RegionMessage {
  /**
   * What the session contains up to this copy.
   *
   * @param cursor if not {@link Report#NO_CURSOR}, everything that the owner held at this cursor of
   *     its log
   * @param isHandoverEnd whether it has everything that the former owner holds
   */
  public record Progress(Ownership ownership, long cursor, boolean isHandoverEnd) {
    public static Progress createPartial(Ownership ownership) {
      return new Progress(ownership, Report.NO_CURSOR, false);
    }
  }

  /**
   * Acknowledges the copies below {@code nextSequence}. A leaving edge declines to be a standby.
   */
  public record Ack(int shard, long session, long nextSequence, boolean isLeaving)
      implements RegionMessage {
    static Ack decode(int shard, WireReader reader) {
      return new Ack(shard, reader.readSignedVarLong(), reader.readVarLong(), reader.readBoolean());
    }

    @Override
    public Type type() {
      return Type.COPY_ACK;
    }

    @Override
    public Lane lane() {
      return Lane.FILL;
    }

    @Override
    public void encodeFields(WireWriter writer) {
      writer.writeSignedVarLong(session);
      writer.writeVarLong(nextSequence);
      writer.writeBoolean(isLeaving);
    }
  }

  static Copy decode(int shard, WireReader reader) {
    return new Copy(
        shard,
        reader.readSignedVarLong(),
        reader.readVarLong(),
        new Progress(Ownership.decode(reader), reader.readSignedVarLong(), reader.readBoolean()),
        Position.decode(reader),
        reader.readList(in -> Fill.decode(shard, in)),
        BitSet.valueOf(reader.readBytes()));
  }

  @Override
  public Type type() {
    return Type.COPY;
  }

  @Override
  public Lane lane() {
    return Lane.FILL;
  }

  @Override
  public void encodeFields(WireWriter writer) {
    writer.writeSignedVarLong(session);
    writer.writeVarLong(sequence);
    progress.ownership.encode(writer);
    writer.writeSignedVarLong(progress.cursor);
    writer.writeBoolean(progress.isHandoverEnd);
    position.encode(writer);
    writer.writeList(fills, Fill::encode);
    writer.writeBytes(evictedKeys.toByteArray());
  }
}
