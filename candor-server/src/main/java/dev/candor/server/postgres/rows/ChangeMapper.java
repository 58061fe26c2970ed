package dev.candor.server.postgres.rows;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.candor.core.origin.Change;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.admin.Json;
import dev.candor.server.postgres.catalog.JsonFormat;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.Tuple;
import dev.candor.server.postgres.sql.WalMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Converts the row changes of one table to changes of keys. A change that was written under another
 * definition of the table causes a {@link SourceException.CopyRequired}.
 */
public final class ChangeMapper {
  private record Layout(
      WalMessage.Relation relation, RowMapper mapper, List<LabelCheck> labelChecks) {}

  /** The {@code labels} that {@code column} may contain at {@code index} of a tuple. */
  private record LabelCheck(int index, TableSchema.Column column, Set<String> labels) {}

  private final RowMapper.Context context;
  private final TableSchema table;
  private final TableSignature signature;
  private final Map<Long, TableSchema.Relation> leavesByOid = new HashMap<>();
  private final Map<Long, Layout> layoutsByOid = new HashMap<>();

  public ChangeMapper(RowMapper.Context context, TableSchema table, TableSignature signature) {
    this.context = context;
    this.table = table;
    this.signature = signature;
    table.listLeaves().forEach(leaf -> leavesByOid.put(leaf.oid(), leaf));
  }

  public TableSchema getTable() {
    return table;
  }

  public TableSignature getSignature() {
    return signature;
  }

  public boolean hasLeaf(long relationOid) {
    return leavesByOid.containsKey(relationOid);
  }

  public void applyRowChange(
      WalMessage.Relation relation, WalMessage.RowChange change, ChangeSink sink)
      throws InterruptedException {
    Layout layout = layoutsByOid.get(relation.oid());
    if (layout == null || !layout.relation.equals(relation)) {
      layout = createLayout(relation);
      layoutsByOid.put(relation.oid(), layout);
    }
    RowMapper mapper = layout.mapper;
    Tuple oldRow = change.oldRow();
    Tuple newRow = change.newRow();
    if (newRow != null) {
      if (oldRow != null) {
        newRow.fillUnchanged(oldRow);
      }
      requireConfirmedLabels(newRow, layout.labelChecks);
    }
    String newKey = newRow == null ? null : mapper.findNewKey(newRow);
    String oldKey = oldRow == null ? newKey : mapper.findOldKey(oldRow);
    if ((oldKey == null || newKey == null) && (oldRow != null || change.isInsert())) {
      String removedKey = oldRow == null ? null : mapper.findForeignKey(oldRow);
      String addedKey = newRow == null ? null : mapper.findForeignKey(newRow);
      if (removedKey != null && !removedKey.equals(addedKey)) {
        sink.recordForeignRow(table.mapping(), removedKey, false);
      }
      if (addedKey != null && !addedKey.equals(removedKey)) {
        sink.recordForeignRow(table.mapping(), addedKey, true);
      }
    }
    boolean mayShareKeys = table.mayShareKeys();
    Change previous = null;
    if (oldKey != null && mayShareKeys && !change.isInsert()) {
      var rows = new SharedKey(oldKey, mapper, sink.findContent(oldKey));
      previous =
          rows.removeRow(
              Objects.requireNonNull(oldRow != null ? oldRow : newRow),
              oldKey.equals(newKey) ? newRow : null);
      sink.addChange(rows.toChange());
    } else if (oldKey != null) {
      // The database is never asked: it may have a later version of the row already.
      previous =
          newRow != null && mapper.needsPreviousRow(newRow) ? sink.findContent(oldKey) : null;
      if (!oldKey.equals(newKey)) {
        sink.addChange(Change.createDelete(oldKey));
      }
    }
    if (newRow == null || newKey == null) {
      return;
    } else if (!mayShareKeys) {
      sink.addChange(mapper.createPut(newKey, newRow, previous));
      return;
    }
    var rows = new SharedKey(newKey, mapper, sink.findContent(newKey));
    rows.addRow(newRow, previous);
    sink.addChange(rows.toChange());
  }

  /** A label that was added since the confirmed state may have had another name in between. */
  private static void requireConfirmedLabels(Tuple row, List<LabelCheck> checks) {
    for (LabelCheck check : checks) {
      byte[] text = row.values().get(check.index);
      if (text != null && !hasOnlyLabels(text, check)) {
        throw new SourceException.CopyRequired("a row may have an enum label that was renamed");
      }
    }
  }

  /** Returns whether {@code text} is one of the labels, or an array of them. */
  private static boolean hasOnlyLabels(byte[] text, LabelCheck check) {
    if (text.length > RowEncoding.MAX_ARRAY_LITERAL_BYTES) {
      return false; // It may be truncated.
    }
    var json = new WireWriter();
    JsonFormat.STRING.writeColumn(text, check.column.delimiters(), json);
    try (JsonParser parser =
        Json.MAPPER.createParser(new String(json.toByteArray(), StandardCharsets.UTF_8))) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.VALUE_STRING) && !check.labels.contains(parser.getText())) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether a type within that of {@code column} has a label that is not confirmed. */
  private boolean hasNewLabels(TableSchema.Column column) {
    List<Long> typeOids =
        table.types().nestedOidsByUserType().getOrDefault(column.userTypeOid(), List.of());
    return table.types().labels().stream()
        .anyMatch(
            label ->
                label.oid() > signature.confirmed().maxLabelOid()
                    && typeOids.contains(label.typeOid()));
  }

  /** Returns the values of {@code column} that no other label of its type can have had as name. */
  private Set<String> listUnambiguousLabels(TableSchema.Column column) {
    List<TableSchema.EnumLabel> labels =
        table.types().labels().stream()
            .filter(label -> label.typeOid() == column.userTypeOid())
            .toList();
    long maxOid = signature.confirmed().maxLabelOid();
    long addedCount = labels.stream().filter(label -> label.oid() > maxOid).count();
    return labels.stream()
        .filter(label -> label.oid() <= maxOid || addedCount == 1)
        .map(TableSchema.EnumLabel::text)
        .collect(Collectors.toSet());
  }

  private Layout createLayout(WalMessage.Relation relation) {
    List<String> names = relation.columns().stream().map(WalMessage.Column::name).toList();
    List<String> currentNames =
        Objects.requireNonNull(leavesByOid.get(relation.oid())).columnNames();
    // The name of an altered column may have belonged to another one in between.
    boolean isUnchanged =
        signature.columnsHash() == signature.confirmed().columnsHash()
            || Collections.indexOfSubList(currentNames, names) == 0;
    for (TableSchema.Column expected : table.columns()) {
      int index = names.indexOf(expected.name());
      boolean needsIdentity =
          table.mapping().key().getVariables().contains(expected.name())
              || table.partitionColumns().contains(expected.name());
      isUnchanged &=
          index >= 0
              && relation.columns().get(index).typeOid() == expected.typeOid()
              && (relation.columns().get(index).isIdentity() || !needsIdentity);
    }
    if (!isUnchanged) {
      throw new SourceException.CopyRequired("a row has other columns or another replica identity");
    }
    return new Layout(
        relation,
        new RowMapper(context, table, names),
        table.columns().stream()
            .filter(this::hasNewLabels)
            .map(
                column ->
                    new LabelCheck(
                        names.indexOf(column.name()), column, listUnambiguousLabels(column)))
            .toList());
  }
}
