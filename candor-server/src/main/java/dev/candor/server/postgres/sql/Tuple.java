package dev.candor.server.postgres.sql;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a row, as UTF-8 text.
 *
 * @param values null for NULL; not the content of an unchanged or omitted column
 * @param unchangedColumns the TOAST values that an UPDATE kept, and that the WAL therefore lacks
 */
public record Tuple(List<byte @Nullable []> values, BitSet unchangedColumns) {
  /** The column kind, and the COPY escape, of a value that was too large to keep. */
  public static final byte OMITTED_MARKER = 'X';

  /** Stands for each such value, and exceeds every limit. */
  static final byte[] OMITTED_VALUE = new byte[RowEncoding.MAX_ARRAY_LITERAL_BYTES + 1];

  /** Parses one line of COPY's text format, with its newline. */
  public static Tuple parseCopyLine(byte[] line, RowEncoding encoding) {
    List<byte @Nullable []> values = new ArrayList<>();
    byte[] value = new byte[line.length];
    int length = 0;
    byte escaped = 0;
    ByteBuffer input = ByteBuffer.wrap(line);
    while (input.hasRemaining()) {
      byte octet = input.get();
      if (octet == '\t' || octet == '\n') {
        values.add(
            switch (escaped) {
              case 'N' -> null;
              case OMITTED_MARKER -> OMITTED_VALUE;
              default -> encoding.toUtf8(Arrays.copyOf(value, length));
            });
        length = 0;
        escaped = 0;
      } else if (octet == '\\') {
        escaped = input.get();
        int escapeIndex = "bfnrtv".indexOf(escaped);
        value[length++] = escapeIndex < 0 ? escaped : (byte) "\b\f\n\r\t\013".charAt(escapeIndex);
      } else {
        value[length++] = octet;
      }
    }
    return new Tuple(values, new BitSet(0));
  }

  @SuppressWarnings("ReferenceEquality") // All omitted values are one array.
  public boolean isOmitted(int index) {
    return values.get(index) == OMITTED_VALUE;
  }

  /**
   * Takes unchanged columns from {@code oldRow}, which has those of the replica identity. One that
   * it has omitted stays unchanged, since this row may be small enough to serve.
   */
  public void fillUnchanged(Tuple oldRow) {
    for (int index = unchangedColumns.nextSetBit(0);
        index >= 0;
        index = unchangedColumns.nextSetBit(index + 1)) {
      if (oldRow.values.get(index) != null) {
        values.set(index, oldRow.values.get(index));
        unchangedColumns.set(index, oldRow.isOmitted(index));
      }
    }
  }
}
