package dev.candor.server.postgres.sql;

import dev.candor.core.fill.Value;
import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The encoding in which rows are requested. The server would fail a whole stream or COPY on one
 * value without a UTF-8 form, so encodings that have such values are converted here.
 */
public final class RowEncoding {
  public static final RowEncoding UTF8 = new RowEncoding("UTF8", Map.of());

  /** The literal of a JSON array escapes each quote, so it can have 7 bytes for 3 of the body. */
  public static final int MAX_ARRAY_LITERAL_BYTES = 3 * Value.MAX_BODY_BYTES;

  /** No UTF-8 text contains it, so {@code RowMapper} refuses the row. */
  private static final byte INVALID_BYTE = (byte) 0xff;

  /** Java's EUC charsets differ from the server's, so each code of one plane is tried there. */
  private static final String PLANE_STATEMENT =
      """
      DO $$ DECLARE code text; sequence bytea; pairs text[] := '{}'; BEGIN
        FOR code IN SELECT '%s' || to_hex(high) || to_hex(low)
          FROM generate_series(142, 254) high, generate_series(161, 254) low
          WHERE high >= 161 OR high = 142
        LOOP
          BEGIN sequence := convert(decode(code, 'hex'), getdatabaseencoding(), 'UTF8');
          EXCEPTION WHEN data_exception THEN CONTINUE; END;
          pairs := array_append(pairs, code || ':' || encode(sequence, 'hex'));
        END LOOP;
        PERFORM set_config('candor.characters', array_to_string(pairs, ','), false);
      END $$
      """;

  private static final List<String> EUC_JP_PREFIXES = List.of("", "8f");
  private static final List<String> EUC_TW_PREFIXES =
      List.of("", "8ea1", "8ea2", "8ea3", "8ea4", "8ea5", "8ea6", "8ea7");
  private static final Map<String, RowEncoding> EUC_ENCODINGS_BY_NAME = new ConcurrentHashMap<>();

  private final String name;

  /** The UTF-8 form of each character above ASCII; empty if nothing is converted. */
  private final Map<Integer, byte[]> sequencesByCode;

  private final boolean isAmbiguous;

  private RowEncoding(String name, Map<Integer, byte[]> sequencesByCode) {
    this.name = name;
    this.sequencesByCode = sequencesByCode;
    // A conversion is injective if each code starts with a code point that no other starts with.
    isAmbiguous =
        name.startsWith("EUC_")
            && sequencesByCode.values().stream()
                    .mapToInt(bytes -> new String(bytes, StandardCharsets.UTF_8).codePointAt(0))
                    .filter(codePoint -> codePoint > Byte.MAX_VALUE)
                    .distinct()
                    .count()
                < sequencesByCode.size();
  }

  static RowEncoding queryEncoding(SqlConnection connection) throws SQLException {
    String name = String.valueOf(connection.getDriverApi().getParameterStatus("server_encoding"));
    if (!name.startsWith("EUC_")) {
      return forServer(name);
    }
    RowEncoding encoding = EUC_ENCODINGS_BY_NAME.get(name);
    if (encoding == null) {
      encoding = new RowEncoding(name, queryEucSequences(connection, name));
      EUC_ENCODINGS_BY_NAME.put(name, encoding);
    }
    return encoding;
  }

  /** {@code serverEncoding} is no EUC encoding. */
  static RowEncoding forServer(String serverEncoding) {
    if (serverEncoding.equals("SQL_ASCII")) {
      return new RowEncoding(serverEncoding, Map.of());
    } else if (!serverEncoding.matches("WIN(874|125.)|ISO_8859_.|LATIN3")) {
      return UTF8;
    }
    Charset charset = Charset.forName(serverEncoding.replace("WIN", "windows-").replace('_', '-'));
    Map<Integer, byte[]> sequences = new HashMap<>();
    for (int code = 0x80; code <= 0xff; code++) {
      String text = new String(new byte[] {(byte) code}, charset);
      sequences.put(
          code,
          text.equals("\ufffd")
              ? new byte[] {INVALID_BYTE}
              : text.getBytes(StandardCharsets.UTF_8));
    }
    return new RowEncoding(serverEncoding, sequences);
  }

  public String getName() {
    return name;
  }

  /** Returns whether two distinct values can have one UTF-8 form. */
  public boolean isAmbiguous() {
    return isAmbiguous;
  }

  /** Converts one value. */
  public byte[] toUtf8(byte[] text) {
    if (sequencesByCode.isEmpty()) {
      return text;
    }
    var output = new ByteArrayOutputStream(text.length);
    int index = 0;
    while (index < text.length) {
      if (text[index] >= 0) {
        output.write(text[index++]);
        continue;
      }
      // No code is a prefix of another, and none has an ASCII byte.
      int endIndex = Math.min(index + Integer.BYTES, text.length);
      int code = 0;
      byte[] sequence = null;
      while (sequence == null && index < endIndex && text[index] < 0) {
        code = code << Byte.SIZE | Byte.toUnsignedInt(text[index++]);
        sequence = sequencesByCode.get(code);
      }
      output.writeBytes(sequence != null ? sequence : new byte[] {INVALID_BYTE});
    }
    return output.toByteArray();
  }

  private static Map<Integer, byte[]> queryEucSequences(SqlConnection connection, String name)
      throws SQLException {
    Map<Integer, byte[]> sequences = new HashMap<>();
    for (String prefix : name.equals("EUC_TW") ? EUC_TW_PREFIXES : EUC_JP_PREFIXES) {
      connection.execute(PLANE_STATEMENT.replace("%s", prefix));
      connection
          .queryRows(
              "SELECT split_part(pair, ':', 1), split_part(pair, ':', 2) FROM string_to_table(current_setting('candor.characters'), ',') pair",
              row ->
                  Map.entry(
                      HexFormat.fromHexDigits(row.getString(1)),
                      HexFormat.of().parseHex(row.getString(2))))
          .forEach(entry -> sequences.put(entry.getKey(), entry.getValue()));
    }
    return sequences;
  }
}
