package dev.candor.core.fill.log;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Fill;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * Entries of a value log that are decoded together. A record lies in one segment, unless its only
 * entry is larger than that.
 *
 * @param position a point of the history that the entries were read from, at or after all of them
 */
public record LogRecord(Kind kind, Position position, List<Fill> fills) {
  /** Why the entries were appended. */
  public enum Kind {
    PUSH,
    ANSWER,
    /** The previous owner's entries after the new owner's cursor, without bodies. */
    SUFFIX
  }

  private static final Kind[] KINDS = Kind.values();

  static LogRecord decode(int shard, WireReader reader) {
    Kind kind = reader.readEnum(KINDS);
    Position position = Position.decode(reader);
    return new LogRecord(kind, position, Fill.decodeAll(shard, position.tick(), reader));
  }

  /** Writes the first entry and as many more as fit {@code maxBytes}, and returns their number. */
  int encodePrefix(int maxBytes, WireWriter writer) {
    writer.writeEnum(kind);
    position.encode(writer);
    return Fill.encodePrefix(fills, position.tick(), maxBytes, writer);
  }
}
