package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

  /** Synchronized clocks differ by up to this much. */
  public static final long CLOCK_ERROR_MICROS = 2_000;

  /** A merge joins older spans. Only a snapshot that arrived before them could cut between them. */
  private static final int MAX_SPAN_COUNT = 32;

  /** The parts of an instant that another database's clock may count to the adjacent one. */
  public enum Margin {
    NONE,
    START,
    END;

    public static Margin of(long commitMicros) {
      long offsetMicros = Math.floorMod(commitMicros, INSTANT_MICROS);
      return offsetMicros < CLOCK_ERROR_MICROS
          ? START
          : offsetMicros >= INSTANT_MICROS - CLOCK_ERROR_MICROS ? END : NONE;
    }
  }

  /**
   * The ticks {@code (fromTick, toTick]} stored commits of these instants.
   *
   * @param startKeys the keys that they changed in {@link Margin#START} of {@code firstInstant}
   * @param endKeys those in {@link Margin#END} of {@code lastInstant}
   */
  public record Span(
      long fromTick,
      long toTick,
      long firstInstant,
      long lastInstant,
      KeyHashes startKeys,
      KeyHashes endKeys) {
    public Span(long fromTick, long toTick, long firstInstant, long lastInstant) {
      this(fromTick, toTick, firstInstant, lastInstant, KeyHashes.NONE, KeyHashes.NONE);
    }

    public Span withMargins(KeyHashes newStartKeys, KeyHashes newEndKeys) {
      return new Span(fromTick, toTick, firstInstant, lastInstant, newStartKeys, newEndKeys);
    }

    public Span join(Span later) {
      return new Span(
          Math.min(fromTick, later.fromTick),
          later.toTick,
          Math.min(firstInstant, later.firstInstant),
          later.lastInstant,
          later.firstInstant > firstInstant ? startKeys : startKeys.union(later.startKeys),
          later.lastInstant > lastInstant ? later.endKeys : endKeys.union(later.endKeys));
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

  boolean hasMargins() {
    for (Span span : spans) {
      if (!span.startKeys.isEmpty() || !span.endKeys.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  int countMarginHashes() {
    int count = 0;
    for (Span span : spans) {
      count += span.startKeys.hashes().size() + span.endKeys.hashes().size();
    }
    return count;
  }

  /** {@link #encode} omits these fields of the spans, which 0.10.0 does not know. */
  byte[] encodeMargins() {
    WireWriter writer = new WireWriter();
    for (Span span : spans) {
      span.startKeys.encode(writer);
      span.endKeys.encode(writer);
    }
    return writer.toByteArray();
  }

  CommitTimes withMargins(WireReader reader) {
    List<Span> completed = new ArrayList<>();
    for (Span span : spans) {
      completed.add(span.withMargins(KeyHashes.decode(reader), KeyHashes.decode(reader)));
    }
    return new CommitTimes(openInstant, clockOffset, List.copyOf(completed));
  }

  private static long estimateInstant(long tick) {
    return tick / (INSTANT_MICROS / 1_000);
  }
}
