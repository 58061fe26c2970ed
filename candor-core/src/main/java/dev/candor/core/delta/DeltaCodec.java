package dev.candor.core.delta;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a list of deltas. Ticks and stamps are relative to the previous delta of the list, and
 * nothing refers to an earlier message, so a lost message never corrupts a later one.
 */
public final class DeltaCodec {
  /** Stamps are rounded down to 2^20 ns, about 1 ms. */
  public static final int STAMP_SHIFT = 20;

  private static final long MAX_TICK = 1L << 60;
  private static final long MAX_STAMP = -(Stamps.NONE >> STAMP_SHIFT);

  /** Added to the header of a delta that ends with its {@link CommitTimes}. */
  private static final int TIMES_FLAG = 2 * Topology.MAX_SHARD_COUNT;

  private DeltaCodec() {}

  public static void encode(List<Delta> deltas, WireWriter writer) {
    writer.writeVarLong(deltas.size());
    Delta previous = null;
    for (Delta delta : deltas) {
      Lineage lineage = delta.lineage();
      long header = 2L * delta.shard() + (delta.commitTimes() == null ? 0 : TIMES_FLAG);
      if (previous != null
          && previous.lineage().incarnation() == lineage.incarnation()
          && previous.lineage().epoch() == lineage.epoch()
          && previous.lineage().writeCount() <= lineage.writeCount()) {
        writer.writeVarLong(header + 1);
        writer.writeVarLong(lineage.writeCount() - previous.lineage().writeCount());
      } else {
        writer.writeVarLong(header);
        lineage.encode(writer);
      }
      writer.writeSignedVarLong(delta.toTick() - (previous == null ? 0 : previous.toTick()));
      writer.writeVarLong(delta.toTick() - delta.fromTick());
      writer.writeSignedVarLong(quantizeStamp(delta) - quantizeStamp(previous));
      delta.keyIds().encode(writer);
      delta.dependencies().encode(writer, delta.toTick());
      if (delta.commitTimes() != null) {
        delta.commitTimes().encode(writer, delta.toTick());
      }
      previous = delta;
    }
  }

  public static List<Delta> decode(WireReader reader) {
    int deltaCount = reader.readVarInt(reader.getRemainingBytes());
    List<Delta> deltas = new ArrayList<>(Math.min(deltaCount, 64));
    Delta previous = null;
    while (deltas.size() < deltaCount) {
      int header = reader.readVarInt(2 * TIMES_FLAG - 1);
      Lineage lineage;
      if (header % 2 == 0) {
        lineage = Lineage.decode(reader);
      } else if (previous == null) {
        throw new MalformedMessageException("the first delta of a list has no lineage");
      } else {
        Lineage base = previous.lineage();
        long addedWrites = reader.readVarLong(Long.MAX_VALUE / 2 - base.writeCount());
        lineage = new Lineage(base.incarnation(), base.epoch(), base.writeCount() + addedWrites);
      }
      long toTick = reader.readSignedVarLong() + (previous == null ? 0 : previous.toTick());
      long fromTick = toTick - reader.readVarLong(toTick);
      long stamp = reader.readSignedVarLong() + quantizeStamp(previous);
      if (toTick > MAX_TICK || stamp < -MAX_STAMP || stamp > MAX_STAMP) {
        throw new MalformedMessageException(
            "toTick " + toTick + " or stamp " + stamp + " is out of range");
      }
      previous =
          new Delta(
              header % TIMES_FLAG / 2,
              lineage,
              fromTick,
              toTick,
              KeySet.decode(reader),
              Dependencies.decode(reader, toTick),
              stamp << STAMP_SHIFT,
              header < TIMES_FLAG ? null : CommitTimes.decode(reader, toTick));
      deltas.add(previous);
    }
    return deltas;
  }

  private static long quantizeStamp(@Nullable Delta delta) {
    return delta == null ? 0 : Math.max(delta.stampNanos(), Stamps.NONE) >> STAMP_SHIFT;
  }
}
