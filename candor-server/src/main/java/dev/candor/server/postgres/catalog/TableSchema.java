package dev.candor.server.postgres.catalog;

import dev.candor.server.config.PostgresConfig;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A mapped table as the catalog describes it.
 *
 * @param columns the columns of the body, in the table's order
 * @param relations the table, followed by its partitions at every level
 * @param partitionColumns the columns by which it is partitioned, other than those of the key. A
 *     unique constraint must include them, so if there are any, two rows can have one key
 * @param primaryKey its columns in order; empty if there is none, or the table has no collection
 * @param uniqueOid the constraint or index within those columns and the key's; 0 if there is none
 * @param publicationState changes with the table's entry in the publication; empty unless all of
 *     its changes are published
 * @param hasAmbiguousKeys whether values of those columns that the constraint distinguishes can
 *     have one UTF-8 form
 * @param trigger the state of the database's event triggers
 */
public record TableSchema(
    PostgresConfig.Table mapping,
    List<Column> columns,
    List<Relation> relations,
    Types types,
    List<String> partitionColumns,
    List<String> primaryKey,
    long uniqueOid,
    String publicationState,
    boolean hasAmbiguousKeys,
    DdlTrigger trigger) {

  /**
   * A column. In an array, {@code format} applies to the elements.
   *
   * @param xmin the transaction that last altered it
   * @param baseTypeOid its type without domains and arrays
   * @param delimiters see {@link JsonFormat#writeColumn}
   * @param userTypeOid its underlying type, or 0 if that is built in
   */
  public record Column(
      String name,
      String quotedName,
      int number,
      long xmin,
      long typeOid,
      long baseTypeOid,
      JsonFormat format,
      String delimiters,
      long userTypeOid,
      boolean isGenerated) {}

  /**
   * The columns' types, and the types that those are built from.
   *
   * @param compositeState changes when a composite type among them is altered
   * @param monetaryLocale {@code lc_monetary} if {@code money} is among them, or else empty
   * @param hasObjectNames whether a value's text changes when another object is renamed
   * @param nestedOidsByUserType for each {@link Column#userTypeOid}, itself and the types that it
   *     is built from; empty if there are no {@code labels}
   */
  public record Types(
      List<Long> oids,
      List<EnumLabel> labels,
      String compositeState,
      String monetaryLocale,
      boolean hasObjectNames,
      Map<Long, List<Long>> nestedOidsByUserType) {}

  public record EnumLabel(long oid, long xmin, String text, long typeOid) {}

  /**
   * A table or partition.
   *
   * @param name schema-qualified and quoted for SQL
   * @param kind {@code pg_class.relkind}
   * @param columnNames the columns that the WAL contains, in their order
   * @param identityColumns the columns whose old values the WAL contains
   * @param hasGeneratedIdentity whether one of them is unpublished, on PostgreSQL 18 or later
   * @param identityState changes with the replica identity, also if that is reverted; empty from
   *     15.15, 16.11 and 17.7 on. Earlier versions let MERGE delete a row while its table has no
   *     identity, and send nothing for that
   */
  public record Relation(
      long oid,
      String name,
      String kind,
      Storage storage,
      List<String> columnNames,
      List<String> identityColumns,
      boolean hasGeneratedIdentity,
      String identityState) {
    /** Returns whether UPDATE and DELETE still work once the relation is published. */
    boolean isPublishable() {
      return !identityColumns.isEmpty() && !hasGeneratedIdentity;
    }

    public boolean isPartitioned() {
      return kind.equals("p");
    }

    /** Returns this relation without what a TRUNCATE changes. */
    private Relation withoutFiles() {
      var constant =
          new Storage(
              storage.isLogged,
              0,
              storage.parentOid,
              storage.attachXmin,
              storage.isCreatedAsPartition,
              0);
      return new Relation(
          oid, name, kind, constant, columnNames, identityColumns, hasGeneratedIdentity, "");
    }

    private Relation withFileNode(long fileNode) {
      var replaced =
          new Storage(
              storage.isLogged,
              fileNode,
              storage.parentOid,
              storage.attachXmin,
              storage.isCreatedAsPartition,
              storage.xmin);
      return new Relation(
          oid,
          name,
          kind,
          replaced,
          columnNames,
          identityColumns,
          hasGeneratedIdentity,
          identityState);
    }
  }

  /**
   * How a relation got its rows.
   *
   * @param fileNode changes when the relation is rewritten or truncated
   * @param parentOid 0 for the table itself
   * @param attachXmin the transaction that made it a partition
   * @param isCreatedAsPartition whether the subtransaction {@code attachXmin} also created it
   * @param xmin the transaction that last changed its row in {@code pg_class}, as an attachment and
   *     a rewrite do
   */
  public record Storage(
      boolean isLogged,
      long fileNode,
      long parentOid,
      long attachXmin,
      boolean isCreatedAsPartition,
      long xmin) {}

  public long getOid() {
    return relations.getFirst().oid();
  }

  public String getName() {
    return relations.getFirst().name();
  }

  public boolean isPartitioned() {
    return relations.getFirst().isPartitioned();
  }

  /** Returns whether DDL can hide its rows from the WAL and leave no trace in the catalog. */
  public boolean needsTrigger() {
    return isPartitioned() || trigger.hasOtherAccessMethods();
  }

  /** Returns whether several rows can have one key, so that each needs a {@code SharedKey}. */
  public boolean mayShareKeys() {
    return hasAmbiguousKeys || !partitionColumns.isEmpty();
  }

  /**
   * Returns this schema with {@code current} as its relations, or null unless they have new files,
   * and are otherwise the same.
   */
  public @Nullable TableSchema findRewritten(List<Relation> current) {
    if (!current.stream()
        .map(Relation::withoutFiles)
        .toList()
        .equals(relations.stream().map(Relation::withoutFiles).toList())) {
      return null;
    }
    var rewritten =
        new TableSchema(
            mapping,
            columns,
            current,
            types,
            partitionColumns,
            primaryKey,
            uniqueOid,
            publicationState,
            hasAmbiguousKeys,
            trigger);
    return rewritten.collectFileNodes().equals(collectFileNodes()) ? null : rewritten;
  }

  /** Returns the relations that hold rows. */
  public List<Relation> listLeaves() {
    return relations.stream().filter(relation -> !relation.isPartitioned()).toList();
  }

  /** Returns the partitions, at every level, whose OIDs are above {@code maxOid}. */
  public List<Relation> listPartitionsAbove(long maxOid) {
    return relations.stream().skip(1).filter(relation -> relation.oid() > maxOid).toList();
  }

  public List<Relation> listPartitionsNotIn(TableSchema earlier) {
    Map<Long, Long> fileNodes = earlier.collectFileNodes();
    return relations.stream()
        .skip(1)
        .filter(relation -> !fileNodes.containsKey(relation.oid))
        .toList();
  }

  /**
   * Returns the relations with a new file whose rows may differ from those in {@code earlier}. A
   * partition may have been unlogged, but the table's own values change only with a column.
   */
  public List<Relation> listRewrittenSince(TableSchema earlier) {
    Map<Long, Long> fileNodes = earlier.collectFileNodes();
    return relations.stream()
        .skip(columns.equals(earlier.columns) ? 1 : 0)
        .filter(
            relation ->
                relation.storage.fileNode
                    != fileNodes.getOrDefault(relation.oid, relation.storage.fileNode))
        .toList();
  }

  /**
   * Returns this definition without the partitions and files that are new since {@code earlier}.
   */
  public TableSchema withFilesOf(TableSchema earlier) {
    Map<Long, Long> fileNodes = earlier.collectFileNodes();
    List<Relation> retained =
        relations.stream()
            .filter(relation -> relation.oid == getOid() || fileNodes.containsKey(relation.oid))
            .map(relation -> relation.withFileNode(fileNodes.getOrDefault(relation.oid, 0L)))
            .toList();
    return withState(retained, trigger);
  }

  public TableSchema withTrigger(DdlTrigger newTrigger) {
    return withState(relations, newTrigger);
  }

  public long[] listRelationOids() {
    return relations.stream().mapToLong(Relation::oid).toArray();
  }

  public List<String> listColumnNames() {
    return columns.stream().map(Column::name).toList();
  }

  /** Returns the SQL list of the columns {@code names}, each followed by {@code suffix}. */
  public String formatColumns(List<String> names, String suffix) {
    List<String> allNames = listColumnNames();
    return names.stream()
        .map(name -> columns.get(allNames.indexOf(name)).quotedName() + suffix)
        .collect(Collectors.joining(", "));
  }

  private TableSchema withState(List<Relation> newRelations, DdlTrigger newTrigger) {
    return new TableSchema(
        mapping,
        columns,
        newRelations,
        types,
        partitionColumns,
        primaryKey,
        uniqueOid,
        publicationState,
        hasAmbiguousKeys,
        newTrigger);
  }

  private Map<Long, Long> collectFileNodes() {
    return relations.stream()
        .collect(Collectors.toMap(Relation::oid, relation -> relation.storage.fileNode));
  }
}
