package dev.candor.server.postgres.catalog;

import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.postgresql.core.Oid;

/** Converts PostgreSQL's UTF-8 text output of a type to the JSON that {@code to_json} returns. */
public enum JsonFormat {
  STRING,
  NUMBER,
  BOOLEAN,
  JSON,
  TIMESTAMP;

  static JsonFormat forType(long typeOid) {
    return switch ((int) typeOid) {
      case Oid.INT2, Oid.INT4, Oid.INT8, Oid.FLOAT4, Oid.FLOAT8, Oid.NUMERIC -> NUMBER;
      case Oid.BOOL -> BOOLEAN;
      case Oid.JSON, Oid.JSONB -> JSON;
      case Oid.TIMESTAMP, Oid.TIMESTAMPTZ -> TIMESTAMP;
      default -> STRING;
    };
  }

  public void writeValue(byte[] text, WireWriter output) {
    switch (this) {
      case STRING -> writeString(text, output);
      case JSON -> output.writeRawBytes(text, 0, text.length);
      case BOOLEAN -> writeAscii(text[0] == 't' ? "true" : "false", output);
      // JSON has no number for NaN and Infinity.
      case NUMBER ->
          (Character.isDigit(text[text.length - 1]) ? JSON : STRING).writeValue(text, output);
      case TIMESTAMP -> {
        String timestamp = new String(text, StandardCharsets.US_ASCII);
        writeAscii(
            '"' + timestamp.replace(' ', 'T').replace("TBC", " BC").replace("+00", "+00:00") + '"',
            output);
      }
    }
  }

  /**
   * Converts a value, or arrays of values.
   *
   * @param delimiters one for each array type, from the outermost; domains can nest them. A space
   *     stands for {@code int2vector} or {@code oidvector}, which have no braces
   */
  public void writeColumn(byte[] text, String delimiters, WireWriter output) {
    if (delimiters.isEmpty()) {
      writeValue(text, output);
    } else if (delimiters.startsWith(" ")) {
      String literal = "{" + new String(text, StandardCharsets.US_ASCII) + "}";
      writeArray(literal.getBytes(StandardCharsets.US_ASCII), delimiters, output);
    } else {
      writeArray(text, delimiters, output);
    }
  }

  /** Converts an array literal of any dimension, such as {@code [0:1]={"a b",NULL}}. */
  private void writeArray(byte[] text, String delimiters, WireWriter output) {
    char delimiter = delimiters.charAt(0);
    String punctuation = "{}" + delimiter;
    int index = 0;
    while (text[index] != '{') {
      index++;
    }
    WireWriter element = new WireWriter();
    while (index < text.length) {
      int punctuationIndex = punctuation.indexOf(text[index]);
      if (punctuationIndex >= 0) {
        output.writeByte("[],".charAt(punctuationIndex));
        index++;
        continue;
      }
      boolean isQuoted = text[index] == '"';
      index += isQuoted ? 1 : 0;
      element.clear();
      while (isQuoted ? text[index] != '"' : (text[index] != delimiter && text[index] != '}')) {
        index += text[index] == '\\' ? 1 : 0;
        element.writeByte(text[index++]);
      }
      index += isQuoted ? 1 : 0;
      byte[] value = element.toByteArray();
      if (!isQuoted && Arrays.equals(value, new byte[] {'N', 'U', 'L', 'L'})) {
        writeAscii("null", output);
      } else {
        writeColumn(value, delimiters.substring(1), output);
      }
    }
  }

  public static void writeAscii(String text, WireWriter output) {
    output.writeRawBytes(text.getBytes(StandardCharsets.US_ASCII), 0, text.length());
  }

  private static void writeString(byte[] text, WireWriter output) {
    output.writeByte('"');
    int start = 0;
    for (int index = 0; index < text.length; index++) {
      byte octet = text[index];
      if (octet == '"' || octet == '\\' || (octet >= 0 && octet < ' ')) {
        output.writeRawBytes(text, start, index - start);
        start = index + 1;
        output.writeByte('\\');
        int escapeIndex = "\"\\\b\f\n\r\t".indexOf(octet);
        if (escapeIndex >= 0) {
          output.writeByte("\"\\bfnrt".charAt(escapeIndex));
        } else {
          writeAscii("u00" + HexFormat.of().toHexDigits(octet), output);
        }
      }
    }
    output.writeRawBytes(text, start, text.length - start);
    output.writeByte('"');
  }
}
