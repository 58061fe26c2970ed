package dev.candor.core.collection;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One column of a collection's order. NULL is above every value, as in PostgreSQL. */
public record SortColumn(String name, Type type, boolean isDescending) {
  /** How the text of a value is ordered. The order of the constants is stored. */
  public enum Type {
    /** By code point. */
    TEXT,
    /** By value; NaN is above infinity. */
    NUMBER,
    /** An ISO date, or a timestamp in UTC, by value. */
    DATE
  }

  /** The first byte of a value's encoding. */
  private enum Rank {
    NEGATIVE_INFINITY,
    NEGATIVE,
    ZERO,
    POSITIVE,
    INFINITY,
    NAN,
    /** Any text, also that of a row from before its column's type changed. */
    TEXT,
    NULL
  }

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(?:\\.\\d+)?(?:e[+-]?\\d{1,3})?");
  private static final Pattern DATE = Pattern.compile("(\\d{4,9})([-\\d:.T]+)(?:\\+00:00)?( BC)?");

  /** Appends bytes whose unsigned order is the column's. No encoding is a prefix of another. */
  void encodeValue(@Nullable String text, WireWriter output) {
    int start = output.size();
    if (text == null) {
      output.writeEnum(Rank.NULL);
    } else if (type == Type.TEXT || !encodeByValue(text, output)) {
      output.writeEnum(Rank.TEXT);
      writeTerminated(text, output);
    }
    if (isDescending) {
      invertBytes(output, start);
    }
  }

  static SortColumn decode(WireReader reader) {
    return new SortColumn(
        reader.readString(), reader.readEnum(Type.values()), reader.readBoolean());
  }

  void encode(WireWriter writer) {
    writer.writeString(name);
    writer.writeEnum(type);
    writer.writeBoolean(isDescending);
  }

  /** Returns false if {@code text} is not of the column's type. */
  private boolean encodeByValue(String text, WireWriter output) {
    switch (text) {
      case "-Infinity", "-infinity" -> output.writeEnum(Rank.NEGATIVE_INFINITY);
      case "Infinity", "infinity" -> output.writeEnum(Rank.INFINITY);
      case "NaN" -> output.writeEnum(Rank.NAN);
      default -> {
        Matcher value = (type == Type.NUMBER ? NUMBER : DATE).matcher(text);
        if (!value.matches()) {
          return false;
        } else if (type == Type.NUMBER) {
          encodeNumber(new BigDecimal(text).stripTrailingZeros(), output);
        } else {
          output.writeEnum(Rank.POSITIVE);
          writeSortableInt(
              Integer.parseInt(value.group(1)) * (value.group(3) == null ? 1 : -1), output);
          writeTerminated(value.group(2), output);
        }
      }
    }
    return true;
  }

  private static void encodeNumber(BigDecimal number, WireWriter output) {
    if (number.signum() == 0) {
      output.writeEnum(Rank.ZERO);
      return;
    }
    output.writeEnum(number.signum() < 0 ? Rank.NEGATIVE : Rank.POSITIVE);
    int start = output.size();
    writeSortableInt(number.precision() - number.scale(), output);
    writeTerminated(number.unscaledValue().abs().toString(), output);
    if (number.signum() < 0) {
      invertBytes(output, start);
    }
  }

  private static void writeSortableInt(int value, WireWriter output) {
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      output.writeByte((value ^ Integer.MIN_VALUE) >>> shift & 0xFF);
    }
  }

  /** PostgreSQL's text has no U+0000. */
  private static void writeTerminated(String text, WireWriter output) {
    output.writeRawString(text);
    output.writeByte(0);
  }

  private static void invertBytes(WireWriter output, int start) {
    byte[] bytes = output.getBuffer();
    for (int offset = start; offset < output.size(); offset++) {
      bytes[offset] = (byte) ~bytes[offset];
    }
  }
}
