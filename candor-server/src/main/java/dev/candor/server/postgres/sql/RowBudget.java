package dev.candor.server.postgres.sql;

import dev.candor.core.fill.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Selects the values of one tuple that reach the heap. A served value is only omitted from a row
 * that is too large to serve.
 *
 * <p>The stream does not tell which mapping a partition belongs to. So each mapping's columns have
 * their own budget, and a value is kept if it fits that of any mapping that serves its name.
 */
final class RowBudget {
  /** Exceeds the text of any row whose body has {@link Value#MAX_BODY_BYTES}. */
  static final int MAX_ROW_BYTES = 4 * Value.MAX_BODY_BYTES;

  /** Covers any column of a valid key, wherever it is in the tuple. */
  private static final int MAX_UNCOUNTED_BYTES = 4 << 10;

  private final List<Set<String>> columnSets;
  private final int[] remainingBytes;

  /** {@code columnSets} has the served columns of each mapping; an empty set stands for all. */
  RowBudget(List<Set<String>> columnSets) {
    this.columnSets = columnSets;
    remainingBytes = new int[columnSets.size()];
    Arrays.fill(remainingBytes, MAX_ROW_BYTES);
  }

  /** Returns whether the value of {@code column} is kept. */
  boolean tryReserve(String column, int byteCount) {
    if (byteCount <= MAX_UNCOUNTED_BYTES || byteCount > RowEncoding.MAX_ARRAY_LITERAL_BYTES) {
      return byteCount <= MAX_UNCOUNTED_BYTES;
    }
    boolean isReserved = false;
    for (int index = 0; index < remainingBytes.length; index++) {
      Set<String> columns = columnSets.get(index);
      if ((columns.isEmpty() || columns.contains(column)) && byteCount <= remainingBytes[index]) {
        remainingBytes[index] -= byteCount;
        isReserved = true;
      }
    }
    return isReserved;
  }
}
