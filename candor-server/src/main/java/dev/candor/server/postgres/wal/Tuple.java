package dev.candor.server.postgres.wal;

import dev.candor.server.postgres.sql.RowEncoding;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a row, as UTF-8 text.
 *
 * @param values null for NULL and for an unchanged column
 * @param unchangedColumns the TOAST values that an UPDATE kept, and that the WAL therefore lacks
 */
public record Tuple(List<byte @Nullable []> values, BitSet unchangedColumns) {
  /** Parses one line of COPY's text format, with its newline. */
  public static Tuple parseCopyLine(byte[] line, RowEncoding encoding) {
    List<byte @Nullable []> values = new ArrayList<>();
    byte[] value = new byte[line.length];
    int length = 0;
    boolean isNull = false;
    ByteBuffer input = ByteBuffer.wrap(line);
    while (input.hasRemaining()) {
      byte octet = input.get();
      if (octet == '\t' || octet == '\n') {
        values.add(isNull ? null : encoding.toUtf8(Arrays.copyOf(value, length)));
        length = 0;
        isNull = false;
      } else if (octet == '\\') {
        byte escaped = input.get();
        int escapeIndex = "bfnrtv".indexOf(escaped);
        isNull = escaped == 'N';
        value[length++] = escapeIndex < 0 ? escaped : (byte) "\b\f\n\r\t\013".charAt(escapeIndex);
      } else {
        value[length++] = octet;
      }
    }
    return new Tuple(values, new BitSet(0));
  }

  /** Takes unchanged columns from {@code oldRow}, which has those of the replica identity. */
  public void fillUnchanged(Tuple oldRow) {
    for (int index = unchangedColumns.nextSetBit(0);
        index >= 0;
        index = unchangedColumns.nextSetBit(index + 1)) {
      if (oldRow.values.get(index) != null) {
        values.set(index, oldRow.values.get(index));
        unchangedColumns.clear(index);
      }
    }
  }
}
