package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Relates a delta's ticks to the commit times of the shard's database. An instant is the number of
 * a period of {@link #INSTANT_MICROS} since 1970, so all shards share the boundaries.
 *
 * @param openInstant every commit of an earlier instant is sealed; 0 before a leader's first fence
 * @param clockOffset the offset of the database's clock from its origin's
 * @param spans the ticks that stored commits, in order
 */
public record CommitTimes(long openInstant, ClockOffset clockOffset, List<Span> spans) {
  public static final long INSTANT_MICROS = 25_000;

  /** A merge joins older spans. Only a snapshot that arrived before them could cut between them. */
  private static final int MAX_SPAN_COUNT = 32;

  /** The ticks {@code (fromTick, toTick]} stored commits of these instants. */
  public record Span(long fromTick, long toTick, long firstInstant, long lastInstant) {
    public Span join(Span later) {
      return new Span(
          Math.min(fromTick, later.fromTick),
          later.toTick,
          Math.min(firstInstant, later.firstInstant),
          later.lastInstant);
    }

    /** Returns whether a join with {@code later} loses no boundary. */
    public boolean sharesInstant(Span later) {
      return firstInstant == later.lastInstant && lastInstant == later.firstInstant;
    }
  }

  /** Returns these times with one span for the whole history through {@code tick}. */
  public CommitTimes withoutHistory(long tick) {
    return new CommitTimes(openInstant, clockOffset, List.of(new Span(0, tick, 0, openInstant)));
  }

  /** Returns null if the last delta has no times. */
  static @Nullable CommitTimes merge(List<Delta> deltas) {
    CommitTimes last = deltas.getLast().commitTimes();
    if (last == null) {
      return null;
    }
    Deque<Span> spans = new ArrayDeque<>();
    for (Delta delta : deltas) {
      for (Span span : delta.commitTimes() == null ? List.<Span>of() : delta.commitTimes().spans) {
        if (spans.isEmpty() || span.toTick > spans.getLast().toTick) {
          Span added = span;
          while (!spans.isEmpty()
              && (added.fromTick < spans.getLast().toTick
                  || spans.getLast().sharesInstant(added))) {
            added = spans.removeLast().join(added);
          }
          spans.add(added);
        }
      }
    }
    while (spans.size() > MAX_SPAN_COUNT) {
      spans.addFirst(spans.removeFirst().join(spans.removeFirst()));
    }
    return new CommitTimes(last.openInstant, last.clockOffset, List.copyOf(spans));
  }

  /** Ticks follow the wall clock roughly, so an instant is sent as its difference from one. */
  void encode(WireWriter writer, long toTick) {
    writer.writeSignedVarLong(openInstant - estimateInstant(toTick));
    clockOffset.encode(writer);
    writer.writeList(
        spans,
        (span, output) -> {
          output.writeVarLong(toTick - span.toTick);
          output.writeVarLong(span.toTick - span.fromTick);
          output.writeSignedVarLong(openInstant - span.firstInstant);
          output.writeSignedVarLong(openInstant - span.lastInstant);
        });
  }

  static CommitTimes decode(WireReader reader, long toTick) {
    long openInstant = reader.readSignedVarLong() + estimateInstant(toTick);
    return new CommitTimes(
        openInstant,
        ClockOffset.decode(reader),
        reader.readList(
            input -> {
              long endTick = toTick - input.readVarLong(toTick);
              return new Span(
                  endTick - input.readVarLong(endTick),
                  endTick,
                  openInstant - input.readSignedVarLong(),
                  openInstant - input.readSignedVarLong());
            }));
  }

  private static long estimateInstant(long tick) {
    return tick / (INSTANT_MICROS / 1_000);
  }
}
