package dev.candor.core.collection;

import dev.candor.client.InvalidKeyException;
import dev.candor.client.Keys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes each key of {@code keys} a list of keys of {@code members}. Membership is a function of a
 * member's key and body alone, so the store needs nothing else to remove or to rebuild it.
 *
 * @param rows null if a collection lists the stored keys one segment below it
 */
public record CollectionDefinition(
    WildcardPattern keys, WildcardPattern members, @Nullable Rows rows) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /**
   * How the rows of a table form collections.
   *
   * @param keyColumns the column of each wildcard of {@code keys}
   * @param memberKeyColumns the column of each wildcard of {@code members}
   * @param columns those that a collection shows; empty for all
   * @param problem if not null, why its collections are refused
   */
  public record Rows(
      List<String> keyColumns,
      List<String> memberKeyColumns,
      List<SortColumn> order,
      int limit,
      List<String> columns,
      @Nullable String problem) {
    /**
     * Follows the terms of {@code order_by}, unless the rest of the order is {@link
     * #listDefaultTieBreakers}. No column has this name, so it changes no row's position.
     */
    public static final SortColumn END_OF_TERMS = new SortColumn("", SortColumn.Type.TEXT, false);

    /** Returns the columns of a member's key that can differ within one collection. */
    public List<String> listDefaultTieBreakers() {
      return memberKeyColumns.stream().filter(name -> !keyColumns.contains(name)).toList();
    }

    /** Returns the terms of {@code order_by}. Only valid with a limit and listed columns. */
    public List<SortColumn> listOrderTerms() {
      if (order.contains(END_OF_TERMS)) {
        return order.subList(0, order.indexOf(END_OF_TERMS));
      }
      List<String> tieBreakers = listDefaultTieBreakers();
      int termCount = Math.max(0, order.size() - tieBreakers.size());
      List<SortColumn> rest = order.subList(termCount, order.size());
      return rest.stream().noneMatch(SortColumn::isDescending)
              && rest.stream().map(SortColumn::name).toList().equals(tieBreakers)
          ? order.subList(0, termCount)
          : order;
    }
  }

  public static CollectionDefinition forStoredKeys(String keyPattern) {
    return new CollectionDefinition(
        new WildcardPattern(keyPattern), new WildcardPattern(keyPattern + "/*"), null);
  }

  public int getLimit() {
    return rows == null ? NO_LIMIT : rows.limit;
  }

  /**
   * Returns null if the member is in no collection that a URL can name.
   *
   * @param body null if the member is withheld
   */
  public @Nullable Membership findMembership(String key, byte @Nullable [] body) {
    if (rows == null) {
      return Membership.create(key.substring(0, key.lastIndexOf('/')), new byte[0], key);
    }
    if (rows.problem != null) {
      return null;
    }
    if (body == null) {
      return Membership.create(deriveCollectionKey(rows, key), null, key);
    }
    JsonRow row = new JsonRow(body);
    String collectionKey = formatCollectionKey(rows, row);
    return collectionKey == null
        ? null
        : Membership.create(collectionKey, encodeSortKey(rows, row), key);
  }

  /** Returns what a collection shows of a row. */
  public byte[] selectColumns(byte[] body) {
    return rows == null || rows.columns.isEmpty()
        ? body
        : new JsonRow(body).selectColumns(rows.columns);
  }

  public static CollectionDefinition decode(WireReader reader) {
    return new CollectionDefinition(
        new WildcardPattern(reader.readString()),
        new WildcardPattern(reader.readString()),
        reader.readOptional(
            input ->
                new Rows(
                    input.readList(WireReader::readString),
                    input.readList(WireReader::readString),
                    input.readList(SortColumn::decode),
                    input.readVarInt(NO_LIMIT),
                    input.readList(WireReader::readString),
                    input.readOptional(WireReader::readString))));
  }

  public void encode(WireWriter writer) {
    writer.writeString(keys.text());
    writer.writeString(members.text());
    writer.writeOptional(
        rows,
        (present, output) -> {
          writeNames(present.keyColumns, output);
          writeNames(present.memberKeyColumns, output);
          output.writeList(present.order, SortColumn::encode);
          output.writeVarLong(present.limit);
          writeNames(present.columns, output);
          output.writeOptional(present.problem, (text, target) -> target.writeString(text));
        });
  }

  private static void writeNames(List<String> names, WireWriter writer) {
    writer.writeList(names, (name, output) -> output.writeString(name));
  }

  private @Nullable String deriveCollectionKey(Rows rows, String memberKey) {
    if (!rows.memberKeyColumns.containsAll(rows.keyColumns)) {
      return null;
    }
    List<String> segments = members.extractSegments(memberKey);
    return keys.formatKey(
        rows.keyColumns.stream().map(rows.memberKeyColumns::indexOf).map(segments::get).toList());
  }

  private @Nullable String formatCollectionKey(Rows rows, JsonRow row) {
    List<String> segments = new ArrayList<>();
    try {
      for (String column : rows.keyColumns) {
        String text = row.findText(column);
        if (text == null || text.isEmpty()) {
          return null;
        }
        segments.add(Keys.encodeSegment(text));
      }
      return Keys.normalize(keys.formatKey(segments));
    } catch (InvalidKeyException _) {
      return null;
    }
  }

  /** Returns null if the values are too long. */
  private static byte @Nullable [] encodeSortKey(Rows rows, JsonRow row) {
    WireWriter sortKey = new WireWriter();
    for (SortColumn column : rows.order) {
      String text = row.findText(column.name());
      if (text != null && text.length() > Membership.MAX_SORT_KEY_BYTES) {
        return null;
      }
      column.encodeValue(text, sortKey);
    }
    return sortKey.size() > Membership.MAX_SORT_KEY_BYTES ? null : sortKey.toByteArray();
  }
}
