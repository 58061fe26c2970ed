package dev.candor.server.postgres.catalog;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the store remembers of a table's definition: enough to tell whether later DDL has changed a
 * served row, or hidden a change, without a message in the WAL. Catalog rows count with their
 * {@code xmin}, so a change that was reverted is detected too.
 *
 * @param shapeHash covers the mapping, the served columns' names and types, their conversion to
 *     text, the publication, and the {@link DdlTrigger} if the table needs it
 * @param columnsHash covers every alteration of a served column, such as SET DEFAULT. Only one that
 *     also changes {@code fileNode} can have changed values
 * @param confirmed the state at a fence. A row that follows that fence in the WAL may have been
 *     written under any definition between that one and this one
 */
public record TableSignature(
    long shapeHash,
    long columnsHash,
    long fileNode,
    OidSet partitions,
    OidSet labels,
    Confirmed confirmed) {
  /** Catalog rows. OIDs rise, so the rows that were added later are those above {@code maxOid}. */
  public record OidSet(long maxOid, long hash) {
    static OidSet of(NavigableMap<Long, String> statesByOid) {
      return new OidSet(
          statesByOid.isEmpty() ? 0 : statesByOid.lastKey(), computeHash(statesByOid));
    }

    boolean isUnchangedIn(NavigableMap<Long, String> statesByOid) {
      return equals(of(statesByOid.headMap(maxOid, true)));
    }
  }

  public record Confirmed(long columnsHash, long maxLabelOid, long maxPartitionOid) {
    /** Returns a state in which all of {@code partitions} are above {@code maxPartitionOid}. */
    public Confirmed without(List<TableSchema.Relation> partitions) {
      return new Confirmed(
          columnsHash,
          maxLabelOid,
          partitions.stream()
              .mapToLong(partition -> partition.oid() - 1)
              .reduce(maxPartitionOid, Math::min));
    }
  }

  /** Returns a confirmed signature. {@code placement} describes the rules for the table's keys. */
  public static TableSignature of(TableSchema table, String placement) {
    long columnsHash = computeHash(table.columns().stream().map(TableSchema.Column::xmin).toList());
    OidSet labels = OidSet.of(describeLabels(table));
    OidSet partitions = OidSet.of(describePartitions(table));
    return new TableSignature(
        computeHash(
            List.of(
                placement + describeOptionalState(table),
                table.getOid(),
                table.uniqueOid(),
                table.partitionColumns(),
                table.publicationState(),
                table.types().compositeState(),
                table.columns().stream()
                    .map(column -> List.of(column.number(), column.quotedName(), column.typeOid()))
                    .toList())),
        columnsHash,
        table.relations().getFirst().storage().fileNode(),
        partitions,
        labels,
        new Confirmed(columnsHash, labels.maxOid, partitions.maxOid));
  }

  /** Returns why stored rows may differ from {@code table}, or null. It ignores new partitions. */
  public @Nullable String findDifference(TableSchema table, TableSignature current) {
    if (shapeHash != current.shapeHash) {
      return "its columns, key, replica identity, text format, mapping, publication or event trigger changed";
    } else if (columnsHash != current.columnsHash && fileNode != current.fileNode) {
      return "a served column was rewritten";
    } else if (!partitions.isUnchangedIn(describePartitions(table))) {
      return "a partition was attached, removed or rewritten";
    }
    return labels.isUnchangedIn(describeLabels(table)) ? null : "an enum label was renamed";
  }

  public TableSignature withConfirmed(Confirmed earlier) {
    return new TableSignature(shapeHash, columnsHash, fileNode, partitions, labels, earlier);
  }

  public TableSignature toConfirmed() {
    return withConfirmed(new Confirmed(columnsHash, labels.maxOid, partitions.maxOid));
  }

  public static TableSignature decode(WireReader reader) {
    return new TableSignature(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        new OidSet(reader.readLong(), reader.readLong()),
        new OidSet(reader.readLong(), reader.readLong()),
        new Confirmed(reader.readLong(), reader.readLong(), reader.readLong()));
  }

  public void encode(WireWriter writer) {
    for (long field :
        new long[] {
          shapeHash,
          columnsHash,
          fileNode,
          partitions.maxOid,
          partitions.hash,
          labels.maxOid,
          labels.hash,
          confirmed.columnsHash,
          confirmed.maxLabelOid,
          confirmed.maxPartitionOid
        }) {
      writer.writeLong(field);
    }
  }

  /** Empty for most tables, whose stored signatures from before these fields thus stay valid. */
  private static String describeOptionalState(TableSchema table) {
    return (table.hasAmbiguousKeys() ? " ambiguous " : "")
        + table.types().monetaryLocale()
        + table.relations().getFirst().identityState()
        + (table.needsTrigger() ? table.trigger().version() : "");
  }

  private static NavigableMap<Long, String> describePartitions(TableSchema table) {
    NavigableMap<Long, String> states = new TreeMap<>();
    table.relations().stream()
        .skip(1)
        .forEach(
            relation ->
                states.put(
                    relation.oid(),
                    relation.storage().fileNode()
                        + ":"
                        + relation.storage().attachXmin()
                        + relation.identityState()));
    return states;
  }

  private static NavigableMap<Long, String> describeLabels(TableSchema table) {
    NavigableMap<Long, String> states = new TreeMap<>();
    table
        .types()
        .labels()
        .forEach(label -> states.put(label.oid(), label.xmin() + ":" + label.text()));
    return states;
  }

  private static long computeHash(Object value) {
    return Hashing.komihash5_0().hashCharsToLong(value.toString());
  }
}
