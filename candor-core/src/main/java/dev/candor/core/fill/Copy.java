package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Values from an owner to a follower, or from a former owner to the owner. The receiver takes the
 * copies of a session only in order.
 *
 * @param session the sender's time when it began to copy
 * @param minRequestTick the receiver may lack versions that its region was sent, if they were
 *     replaced at or before this tick, and so must not request them
 * @param completedKeys keys that the receiver has asked for, of which the session now contains
 *     every version that the sender holds
 * @param evictedKeys the hashes of keys that the sender has evicted and the receiver may lack, each
 *     once in a session
 */
public record Copy(
    int shard,
    long session,
    long sequence,
    Progress progress,
    Position position,
    long minRequestTick,
    List<Fill> fills,
    List<String> completedKeys,
    BitSet evictedKeys)
    implements RegionMessage {
  /** The time for which an owner delays the copy of a frequently written key. */
  public static final long MAX_DELAY_NANOS = 3 * Report.IDLE_INTERVAL_NANOS;

  /** The bits for the evicted keys of all shards. */
  public static final int EVICTED_BIT_COUNT = 1 << 22;

  /** No read accepts a version that was replaced more than this many ticks ago. */
  public static final long MAX_HISTORY_TICKS = 1_000;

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
   * Acknowledges the copies below {@code nextSequence}. A leaving edge declines to be a follower.
   *
   * @param readCount the reads that the follower has had since its last acknowledgement
   * @param interest the hash codes of keys among them
   * @param stallPercent the share of the time in which the follower has lately been unable to work
   */
  public record Ack(
      int shard,
      long session,
      long nextSequence,
      boolean isLeaving,
      long readCount,
      List<Integer> interest,
      int stallPercent)
      implements RegionMessage {
    private static final int STALL_TAG = 1;

    static Ack decode(int shard, WireReader reader) {
      return new Ack(
          shard,
          reader.readSignedVarLong(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readVarLong(),
          reader.readList(WireReader::readInt),
          TaggedField.readByteField(STALL_TAG, reader));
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
      writer.writeVarLong(readCount);
      writer.writeList(interest, (hashCode, out) -> out.writeInt(hashCode));
      TaggedField.writeByteField(STALL_TAG, stallPercent, writer);
    }
  }

  static Copy decode(int shard, WireReader reader) {
    long session = reader.readSignedVarLong();
    long sequence = reader.readVarLong();
    var progress =
        new Progress(Ownership.decode(reader), reader.readSignedVarLong(), reader.readBoolean());
    Position position = Position.decode(reader);
    return new Copy(
        shard,
        session,
        sequence,
        progress,
        position,
        reader.readVarLong(),
        Fill.decodeAll(
            shard, position.tick(), reader.readSlice(reader.readVarInt(Integer.MAX_VALUE))),
        reader.readList(WireReader::readString),
        decodeBits(reader));
  }

  private static BitSet decodeBits(WireReader reader) {
    BitSet bits = BitSet.valueOf(reader.readBytes());
    reader.readList(in -> in.readVarInt(EVICTED_BIT_COUNT - 1)).forEach(bits::set);
    return bits;
  }

  /** Writes a bitmap and a list of indexes, of which the one that would be longer is empty. */
  private static void encodeBits(BitSet bits, WireWriter writer) {
    boolean isSparse = bits.cardinality() * 32L < bits.length();
    writer.writeBytes(isSparse ? new byte[0] : bits.toByteArray());
    writer.writeList(
        isSparse ? bits.stream().boxed().toList() : List.<Integer>of(),
        (index, out) -> out.writeVarLong(index));
  }

  @Override
  public int estimatePayloadBytes() {
    return fills.stream().mapToInt(Fill::estimateBytes).sum();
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
    writer.writeVarLong(minRequestTick);
    WireWriter encoded = new WireWriter(estimatePayloadBytes());
    Fill.encodePrefix(fills, position.tick(), Integer.MAX_VALUE, encoded);
    writer.writeVarLong(encoded.size());
    writer.writeRawBytes(encoded.getBuffer(), 0, encoded.size());
    writer.writeList(completedKeys, (key, out) -> out.writeString(key));
    encodeBits(evictedKeys, writer);
  }
}
