package dev.candor.server.postgres.rows;

import dev.candor.client.InvalidKeyException;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.postgres.catalog.JsonFormat;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.sql.DataError;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.Tuple;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Converts the tuples of one relation to keys and JSON bodies. */
public final class RowMapper {
  static final String CONTENT_TYPE = "application/json";

  /** The {@link #formatRowId} of a row with an omitted partition column. It is no JSON member. */
  static final String UNKNOWN_ROW_ID = "?";

  /** What the mappers of one shard share. */
  public record Context(
      int shard, ToIntFunction<String> placement, BiConsumer<DataError, String> errorListener) {}

  private final Context context;
  private final TableSchema table;
  private final KeyTemplate template;

  /** For each column of the body, and each variable of the key, its index in a tuple. */
  private final int[] bodyIndexes;

  private final int[] keyIndexes;
  private final int[] partitionMemberIndexes;

  /** For each column of the body, its name as JSON and a colon. */
  private final byte[][] memberPrefixes;

  private final WireWriter output = new WireWriter();

  /** {@code tupleColumns} names the columns of a tuple; a partition can have its own order. */
  public RowMapper(Context context, TableSchema table, List<String> tupleColumns) {
    this.context = context;
    this.table = table;
    template = new KeyTemplate(table.mapping().key());
    bodyIndexes = table.listColumnNames().stream().mapToInt(tupleColumns::indexOf).toArray();
    keyIndexes =
        table.mapping().key().getVariables().stream().mapToInt(tupleColumns::indexOf).toArray();
    partitionMemberIndexes =
        table.partitionColumns().stream().mapToInt(table.listColumnNames()::indexOf).toArray();
    memberPrefixes =
        table.listColumnNames().stream().map(RowMapper::formatMemberPrefix).toArray(byte[][]::new);
  }

  /** Returns the key of a row that is being replaced, or null if it has none on this shard. */
  @Nullable String findOldKey(Tuple row) {
    return findKey(row, (_, _) -> {});
  }

  /** Like {@link #findOldKey}, but reports why the result is null. */
  public @Nullable String findNewKey(Tuple row) {
    return findKey(row, context.errorListener);
  }

  /** Returns the key of {@code row} if it is valid and belongs to another shard, or else null. */
  @Nullable String findForeignKey(Tuple row) {
    String key = formatKey(row, (_, _) -> {});
    return key != null && context.placement.applyAsInt(key) != context.shard ? key : null;
  }

  /** Returns whether the body has a column that {@code row} marks as unchanged. */
  boolean needsPreviousRow(Tuple row) {
    return !row.unchangedColumns().isEmpty()
        && Arrays.stream(bodyIndexes).anyMatch(row.unchangedColumns()::get);
  }

  /**
   * Returns the put of {@code row}, or of a marker that makes reads of {@code key} fail.
   *
   * @param previous the stored row, if {@code row} has unchanged columns
   */
  public Change createPut(String key, Tuple row, @Nullable Change previous) {
    byte[] previousBody = previous != null && isServed(previous) ? previous.body() : null;
    output.clear();
    for (int index = 0; index < bodyIndexes.length; index++) {
      output.writeByte(index == 0 ? '{' : ',');
      boolean isUnchanged = row.unchangedColumns().get(bodyIndexes[index]);
      byte[] text = isUnchanged ? null : row.values().get(bodyIndexes[index]);
      boolean isArray = !table.columns().get(index).delimiters().isEmpty();
      int maxLength = isArray ? RowEncoding.MAX_ARRAY_LITERAL_BYTES : Value.MAX_BODY_BYTES;
      if (output.size() + (text == null ? 0 : text.length) > maxLength) {
        return withholdOversizedRow(key);
      } else if (text != null && !isUtf8(text)) {
        return withholdRow(
            key,
            DataError.INVALID_ENCODING,
            "is not UTF-8 in column " + table.columns().get(index).quotedName());
      } else if (!isUnchanged) {
        writeMember(index, text);
      } else if (previousBody != null) {
        copyMember(previousBody, index);
      } else {
        return withholdRow(
            key,
            DataError.INCOMPLETE_ROW,
            "keeps a value of column "
                + table.columns().get(index).quotedName()
                + " that was never stored; assign the column again");
      }
    }
    output.writeByte('}');
    return output.size() > Value.MAX_BODY_BYTES
        ? withholdOversizedRow(key)
        : new Change(key, CONTENT_TYPE, output.toByteArray());
  }

  boolean hasAmbiguousKeys() {
    return table.hasAmbiguousKeys();
  }

  /** Returns the members of the partition columns, which distinguish the rows of one key. */
  String formatRowId(Tuple row) {
    output.clear();
    for (int index : partitionMemberIndexes) {
      if (row.isOmitted(bodyIndexes[index])) {
        return UNKNOWN_ROW_ID;
      }
      writeMember(index, row.values().get(bodyIndexes[index]));
    }
    return new String(output.toByteArray(), StandardCharsets.UTF_8);
  }

  /** Returns the {@link #formatRowId} of the row that has {@code body}. */
  String extractRowId(byte[] body) {
    output.clear();
    for (int index : partitionMemberIndexes) {
      copyMember(body, index);
    }
    return new String(output.toByteArray(), StandardCharsets.UTF_8);
  }

  void reportRefusal(String key, DataError error, String reason) {
    context.errorListener.accept(
        error, "reads of " + key + " are refused: its row of " + table.getName() + " " + reason);
  }

  static boolean isServed(Change stored) {
    return stored.contentType().equals(CONTENT_TYPE);
  }

  public static Change createMarker(String key, String reason) {
    return new Change(key, Value.WITHHELD_CONTENT_TYPE, reason.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] formatMemberPrefix(String name) {
    var prefix = new WireWriter();
    JsonFormat.STRING.writeValue(name.getBytes(StandardCharsets.UTF_8), prefix);
    prefix.writeByte(':');
    return prefix.toByteArray();
  }

  private static boolean isUtf8(byte[] text) {
    int highBits = 0;
    for (byte octet : text) {
      highBits |= octet;
    }
    return highBits >= 0
        || ByteBufUtil.isText(Unpooled.wrappedBuffer(text), StandardCharsets.UTF_8);
  }

  private void copyMember(byte[] body, int index) {
    int start = findMemberStart(body, index);
    output.writeRawBytes(body, start, findMemberStart(body, index + 1) - start - 1);
  }

  private @Nullable String formatKey(Tuple row, BiConsumer<DataError, String> errorListener) {
    boolean hasEmptyColumn = false;
    for (int index : keyIndexes) {
      byte[] text = row.values().get(index);
      hasEmptyColumn |= text == null || text.length == 0;
      if (text != null && !isUtf8(text)) {
        errorListener.accept(DataError.INVALID_KEY, describeSkip("a key column is not UTF-8"));
        return null;
      }
    }
    String key;
    try {
      key =
          template.formatKey(
              index -> {
                byte[] text = row.values().get(keyIndexes[index]);
                return text == null ? "" : new String(text, StandardCharsets.UTF_8);
              });
    } catch (InvalidKeyException e) {
      errorListener.accept(DataError.INVALID_KEY, describeSkip(String.valueOf(e.getMessage())));
      return null;
    }
    if (hasEmptyColumn) {
      errorListener.accept(
          DataError.INVALID_KEY, describeSkip("a column of key " + key + " is NULL or empty"));
      return null;
    }
    return key;
  }

  private @Nullable String findKey(Tuple row, BiConsumer<DataError, String> errorListener) {
    String key = formatKey(row, errorListener);
    if (key == null) {
      return null;
    }
    int shard = context.placement.applyAsInt(key);
    if (shard != context.shard) {
      errorListener.accept(
          DataError.WRONG_SHARD,
          describeSkip(
              "key "
                  + key
                  + " belongs to shard "
                  + shard
                  + ", but the row is in the database of shard "
                  + context.shard));
      return null;
    }
    return key;
  }

  private String describeSkip(String reason) {
    return "skipped a row of " + table.getName() + ": " + reason;
  }

  private void writeMember(int index, byte @Nullable [] text) {
    TableSchema.Column column = table.columns().get(index);
    output.writeRawBytes(memberPrefixes[index], 0, memberPrefixes[index].length);
    if (text == null) {
      JsonFormat.writeAscii("null", output);
    } else {
      column.format().writeColumn(text, column.delimiters(), output);
    }
  }

  private Change withholdOversizedRow(String key) {
    return withholdRow(
        key, DataError.ROW_TOO_LARGE, "exceeds " + Value.MAX_BODY_BYTES + " bytes as JSON");
  }

  private Change withholdRow(String key, DataError error, String reason) {
    reportRefusal(key, error, reason);
    return createMarker(key, "it " + reason);
  }

  /**
   * Returns the offset of a member of a JSON object, or the length if it has too few. A JSON parser
   * would reject some of what a {@code json} column accepts, such as deep nesting.
   */
  private static int findMemberStart(byte[] object, int memberIndex) {
    int offset = 1;
    int depth = 0;
    int commaCount = 0;
    boolean isInString = false;
    while (commaCount < memberIndex && offset < object.length) {
      byte octet = object[offset++];
      if (octet == '"') {
        isInString = !isInString;
      } else if (isInString) {
        offset += octet == '\\' ? 1 : 0;
      } else if (octet == '{' || octet == '[') {
        depth++;
      } else if (octet == '}' || octet == ']') {
        depth--;
      } else if (octet == ',' && depth == 0) {
        commaCount++;
      }
    }
    return offset;
  }
}
