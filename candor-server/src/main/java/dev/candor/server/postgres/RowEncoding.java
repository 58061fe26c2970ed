package dev.candor.server.postgres;

import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The encoding in which rows are requested. The server would fail a whole stream or COPY on one
 * value without a UTF-8 form, so single-byte encodings that have such values are converted here.
 */
final class RowEncoding {
  static final RowEncoding UTF8 = new RowEncoding("UTF8", List.of());

  /** No UTF-8 text contains it, so {@link RowMapper} refuses the row. */
  private static final byte INVALID_BYTE = (byte) 0xff;

  private final String name;

  /** The UTF-8 form of each byte; empty if nothing is converted. */
  private final List<byte[]> sequences;

  private RowEncoding(String name, List<byte[]> sequences) {
    this.name = name;
    this.sequences = sequences;
  }

  static RowEncoding forServer(String serverEncoding) {
    if (serverEncoding.equals("SQL_ASCII")) {
      return new RowEncoding(serverEncoding, List.of());
    } else if (!serverEncoding.matches("WIN(874|125.)|ISO_8859_.|LATIN3")) {
      return UTF8;
    }
    Charset charset = Charset.forName(serverEncoding.replace("WIN", "windows-").replace('_', '-'));
    return new RowEncoding(
        serverEncoding,
        IntStream.range(0, 256)
            .mapToObj(octet -> new String(new byte[] {(byte) octet}, charset))
            .map(
                text ->
                    text.equals("\ufffd")
                        ? new byte[] {INVALID_BYTE}
                        : text.getBytes(StandardCharsets.UTF_8))
            .toList());
  }

  String getName() {
    return name;
  }

  byte[] toUtf8(byte[] text) {
    if (sequences.isEmpty()) {
      return text;
    }
    var output = new ByteArrayOutputStream(text.length);
    for (byte octet : text) {
      output.writeBytes(sequences.get(Byte.toUnsignedInt(octet)));
    }
    return output.toByteArray();
  }
}
