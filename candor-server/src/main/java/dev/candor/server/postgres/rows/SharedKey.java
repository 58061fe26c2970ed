package dev.candor.server.postgres.rows;

import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.server.postgres.sql.DataError;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.Tuple;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that have one key, in a table whose unique constraint also includes partition columns,
 * or distinguishes codes with one UTF-8 form. One row is stored as usual. Several are stored inside
 * a marker, which refuses reads until SQL has removed all but one: its reason, then each row's ID
 * and body, separated by NUL.
 */
public final class SharedKey {
  private static final int MAX_ROW_COUNT = 64;

  private final String key;
  private final RowMapper mapper;
  private final Map<String, Change> rowsById = new TreeMap<>();

  public SharedKey(String key, RowMapper mapper, @Nullable Change stored) {
    this.key = key;
    this.mapper = mapper;
    if (stored == null || stored.body() == null) {
      return;
    } else if (RowMapper.isServed(stored)) {
      rowsById.put(mapper.extractRowId(stored.body()), stored);
      return;
    }
    String[] fields = decodeBody(stored).split("\0", -1);
    for (int index = 1; index < fields.length; index += 2) {
      String body = fields[index + 1];
      rowsById.put(
          fields[index],
          body.startsWith("{")
              ? new Change(key, RowMapper.CONTENT_TYPE, body.getBytes(StandardCharsets.UTF_8))
              : RowMapper.createMarker(key, body));
    }
  }

  public String getKey() {
    return key;
  }

  /**
   * Returns the stored content of {@code row}.
   *
   * @param replacement the row that an UPDATE adds next under the same key, or null
   */
  @Nullable Change removeRow(Tuple row, @Nullable Tuple replacement) {
    String rowId = mapper.formatRowId(row);
    if (rowId.equals(RowMapper.UNKNOWN_ROW_ID)
        || rowsById.keySet().stream().anyMatch(id -> id.startsWith(RowMapper.UNKNOWN_ROW_ID))) {
      throw new SourceException.CopyRequired("an oversized row with a large partition key changed");
    }
    List<String> ids =
        rowsById.keySet().stream().filter(id -> id.stripTrailing().equals(rowId)).toList();
    if (ids.size() > 1 && mapper.hasAmbiguousKeys()) {
      // No ID tells these rows apart. While their count stays, none is served, so any may be taken.
      if (replacement == null || !mapper.formatRowId(replacement).equals(rowId)) {
        throw new SourceException.CopyRequired(
            "one of several rows whose keys have one UTF-8 form was removed");
      }
    } else if (ids.size() > 1) {
      // A nullable column is only in the replica identity FULL, so the WAL has the whole old row.
      byte[] body = mapper.createPut(key, row, null).body();
      ids =
          ids.stream()
              .filter(id -> Arrays.equals(Objects.requireNonNull(rowsById.get(id)).body(), body))
              .toList();
      if (ids.isEmpty()) {
        throw new SourceException.CopyRequired("one of several large rows with one key changed");
      }
    }
    return ids.isEmpty() ? null : rowsById.remove(ids.getFirst());
  }

  public void addRow(Tuple row, @Nullable Change previous) {
    String id = mapper.formatRowId(row);
    // NULLs are distinct in a unique constraint, so rows can have equal partition columns.
    while (rowsById.containsKey(id)) {
      id += " ";
    }
    rowsById.put(id, mapper.createPut(key, row, previous));
    if (rowsById.size() > 1) {
      mapper.reportRefusal(key, DataError.DUPLICATE_KEY, "shares its key with another");
    }
    if (rowsById.size() > MAX_ROW_COUNT) {
      throw new SourceException.CopyRequired(
          "more than " + MAX_ROW_COUNT + " rows have one key; add a column to the key");
    }
  }

  public Change toChange() {
    if (rowsById.isEmpty()) {
      return Change.createDelete(key);
    }
    Change first = rowsById.values().iterator().next();
    if (rowsById.size() == 1 && RowMapper.isServed(first)) {
      return first;
    }
    var text =
        new StringBuilder(
            rowsById.size() == 1 ? decodeBody(first) : rowsById.size() + " rows have this key");
    boolean isTooLarge =
        rowsById.values().stream().mapToLong(Change::estimateBytes).sum()
            > Value.MAX_BODY_BYTES / 2;
    rowsById.forEach(
        (id, row) ->
            text.append('\0')
                .append(id)
                .append('\0')
                .append(
                    isTooLarge
                        ? "the row was too large to keep beside a duplicate; assign its columns again"
                        : decodeBody(row)));
    return RowMapper.createMarker(key, text.toString());
  }

  private static String decodeBody(Change row) {
    return new String(Objects.requireNonNull(row.body()), StandardCharsets.UTF_8);
  }
}
