package dev.candor.core.fill;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An edge's periodic message to a shard's leader, which answers with a {@link Grant}.
 *
 * @param epoch the epoch that the sender follows; a leader of another one ignores the report
 * @param sentNanos the sender's time, which the answer echoes
 * @param detour the first relay of the detour over which the leader must send the log, if any
 * @param interest the hash codes of keys that the region has read
 */
public record Report(
    int shard,
    long epoch,
    long sentNanos,
    @Nullable Address detour,
    Receipt receipt,
    Candidacy candidacy,
    List<Integer> interest)
    implements LogMessage {
  /** The interval between reports while the slot is in use or contested. */
  public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  public static final long IDLE_INTERVAL_NANOS = 10 * INTERVAL_NANOS;

  /** An edge counts as silent after this time without a round trip. */
  public static final long SILENCE_NANOS = 5 * INTERVAL_NANOS;

  public static final long NO_CURSOR = -1;

  /**
   * What the sender has received of its log, and the rates that it accepts.
   *
   * @param echoNanos the highest {@link Grant#sentNanos} received for {@code logId}
   * @param cursor the number of segments before the first gap
   * @param receivedOffsets the later segments that were received, relative to {@code cursor}
   */
  public record Receipt(
      long logId,
      long echoNanos,
      long cursor,
      BitSet receivedOffsets,
      int bytesPerSecond,
      int pushBytesPerSecond) {
    static Receipt decode(WireReader reader) {
      return new Receipt(
          reader.readVarLong(),
          reader.readSignedVarLong(),
          reader.readVarLong(),
          BitSet.valueOf(reader.readBytes()),
          reader.readVarInt(Integer.MAX_VALUE),
          reader.readVarInt(Integer.MAX_VALUE));
    }

    void encode(WireWriter writer) {
      writer.writeVarLong(logId);
      writer.writeSignedVarLong(echoNanos);
      writer.writeVarLong(cursor);
      writer.writeBytes(receivedOffsets.toByteArray());
      writer.writeVarLong(bytesPerSecond);
      writer.writeVarLong(pushBytesPerSecond);
    }
  }

  /** The sender's own view of its claim to the slot. */
  public enum Standing {
    INELIGIBLE,
    CANDIDATE,
    PREFERRED
  }

  /**
   * What the leader ranks the sender by.
   *
   * @param health one point if a peer answers the sender, and one if it has the shard's stream
   * @param roundTripNanos the last round trip to the leader, or the wait for an answer if longer
   * @param isIdle whether the next report follows after {@link #IDLE_INTERVAL_NANOS}
   * @param standbyCursor the last cursor that the owner of {@code generation} copied to the sender,
   *     or {@link #NO_CURSOR}
   * @param successor the ready standby to which the sender yields the slot
   */
  public record Candidacy(
      long generation,
      Standing standing,
      int health,
      long roundTripNanos,
      boolean isIdle,
      long standbyCursor,
      @Nullable Peer successor) {
    public static final int FULL_HEALTH = 2;

    static Candidacy decode(WireReader reader) {
      return new Candidacy(
          reader.readVarLong(),
          reader.readEnum(Standing.values()),
          reader.readVarInt(FULL_HEALTH),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readSignedVarLong(),
          reader.readOptional(Peer::decode));
    }

    void encode(WireWriter writer) {
      writer.writeVarLong(generation);
      writer.writeEnum(standing);
      writer.writeVarLong(health);
      writer.writeVarLong(roundTripNanos);
      writer.writeBoolean(isIdle);
      writer.writeSignedVarLong(standbyCursor);
      writer.writeOptional(successor, Peer::encode);
    }
  }

  static Report decode(int shard, WireReader reader) {
    return new Report(
        shard,
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readOptional(Address::decode),
        Receipt.decode(reader),
        Candidacy.decode(reader),
        reader.readList(WireReader::readInt));
  }

  @Override
  public Type type() {
    return Type.REPORT;
  }

  @Override
  public void encodeFields(WireWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeSignedVarLong(sentNanos);
    writer.writeOptional(detour, Address::encode);
    receipt.encode(writer);
    candidacy.encode(writer);
    writer.writeList(interest, (hashCode, out) -> out.writeInt(hashCode));
  }
}
