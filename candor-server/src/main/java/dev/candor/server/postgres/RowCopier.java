package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredRecord;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.rows.RowMapper;
import dev.candor.server.postgres.rows.SharedKey;
import dev.candor.server.postgres.sql.CopyLocks;
import dev.candor.server.postgres.sql.SearchPath;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.Tuple;
import dev.candor.server.postgres.wal.CopyReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/**
 * Makes stored keys equal to a table, in parts that no reader may see yet. It writes only the rows
 * that differ. Its memory is one bit per stored key.
 */
class RowCopier extends PartWriter {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);

  /**
   * No lock keeps a schema's name. If its row was updated after the snapshot, the query may have
   * read another schema's relation with the table's name. {@code currtid2} finds the row's latest
   * committed version; {@code xmax} can also be a locker's or a multixact's ID.
   */
  private static final String NAME_QUERY =
      """
      SELECT to_regclass(?) = c.oid AND (currtid2('pg_catalog.pg_namespace', n.ctid) = n.ctid OR NOT EXISTS (
        SELECT FROM unnest(?::oid[]) locked
        WHERE locked <> c.oid AND (pg_identify_object(c.tableoid, locked, 0)).name
          = (pg_identify_object(c.tableoid, c.oid, 0)).name))
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ?::oid
      """;

  private final SourceContext context;
  private final ShardWriter writer;

  RowCopier(SourceContext context, ShardWriter writer) {
    super(writer, context.weigher(), ShardWriter.PART_BYTES);
    this.context = context;
    this.writer = writer;
  }

  /**
   * Copies {@code table} as the open REPEATABLE READ transaction of {@code connection} sees it.
   * After a failure, {@link #unlockTable} makes the transaction usable again.
   *
   * @param isSpooled whether to release the table's lock before its rows are stored
   * @param lockRelease runs after the last use of {@code connection}
   */
  void copyTable(
      SqlConnection connection,
      TableSchema table,
      boolean isSpooled,
      CopyReader.EndListener lockRelease,
      Consumer<String> progressListener)
      throws SQLException, InterruptedException {
    connection.execute("SAVEPOINT copy");
    CopyLocks.markCopy(connection, context.database());
    lockTable(connection, table);
    RowMapper mapper = new RowMapper(context.createMapperContext(), table, table.listColumnNames());
    long estimatedRowCount = estimateRowCount(connection, table);
    boolean mayShareKeys = table.mayShareKeys();
    String order =
        table.partitionColumns().isEmpty()
            ? ""
            : "ORDER BY "
                + table.formatColumns(table.mapping().key().getVariables(), "::text COLLATE \"C\"");
    flushChanges();
    try (StoreSnapshot stored = writer.openSnapshot();
        var lines =
            new CopyReader(
                startCopy(connection, table, table.listColumnNames(), order),
                () -> {
                  connection.execute(SearchPath.SET_CATALOG_PATH);
                  requireExpectedRelations(connection, table);
                  lockRelease.onEnd();
                })) {
      if (isSpooled) {
        progressListener.accept("spooling " + table.getName());
        Path directory = context.node().origin().dataDir();
        lines.spoolLines(directory, Files.getFileStore(directory)::getUsableSpace);
      }
      var progress = new SnapshotProgress(progressListener, table.getName(), estimatedRowCount);
      BitSet presentKeyIds = new BitSet();
      SharedKey rows = null;
      for (byte[] line = lines.readLine(); line != null; line = lines.readLine()) {
        progress.countRow();
        Tuple row = Tuple.parseCopyLine(line, connection.getRowEncoding());
        String key = mapper.findNewKey(row);
        if (key != null && !mayShareKeys) {
          addIfDifferent(mapper.createPut(key, row, null), stored, presentKeyIds);
        } else if (key != null) {
          if (rows != null && !rows.getKey().equals(key)) {
            addIfDifferent(rows.toChange(), stored, presentKeyIds);
            rows = null;
          }
          if (rows == null) {
            // No order makes the rows of an ambiguous key adjacent.
            Change copied =
                table.hasAmbiguousKeys() ? findCopiedContent(key, stored, presentKeyIds) : null;
            rows = new SharedKey(key, mapper, copied);
          }
          try {
            rows.addRow(row, null);
          } catch (SourceException.CopyRequired e) {
            while (lines.readLine() != null) {
              // The connection accepts no other statement before the end of the COPY.
            }
            throw e;
          }
        }
      }
      if (rows != null) {
        addIfDifferent(rows.toChange(), stored, presentKeyIds);
      }
      deleteKeys(
          stored,
          new KeyTemplate(table.mapping().key()),
          (key, keyId) -> presentKeyIds.get(keyId) || MisplacedRows.isMarker(stored, key));
      progress.reportCompletion();
    } catch (IOException e) {
      throw new SourceException.CopyRequired("its rows cannot be spooled: " + e);
    }
  }

  static void unlockTable(SqlConnection connection) throws SQLException {
    connection.execute("ROLLBACK TO copy");
  }

  /** Deletes the keys of {@code template} unless {@code isKept} accepts the key and its ID. */
  void deleteKeys(StoreView stored, KeyTemplate template, BiPredicate<String, Integer> isKept)
      throws InterruptedException {
    ShardWriter.scanKeys(
        stored,
        template,
        (key, keyId) -> {
          if (!isKept.test(key, keyId)) {
            addChange(Change.createDelete(key));
          }
        });
  }

  /** Leaves {@code connection} with {@link SearchPath#SET_LOGIN_PATH}. */
  static CopyOut startCopy(
      SqlConnection connection, TableSchema table, List<String> columns, String order)
      throws SQLException {
    connection.execute(SearchPath.SET_LOGIN_PATH);
    connection.setTimeout(READ_TIMEOUT);
    return connection
        .getDriverApi()
        .getCopyAPI()
        .copyOut(
            "COPY (SELECT %s FROM %s %s) TO STDOUT (ENCODING '%s')"
                .formatted(
                    table.formatColumns(columns, ""),
                    formatSource(table),
                    order,
                    connection.getRowEncoding().getName()));
  }

  /**
   * A table that ALTER TABLE rewrites appears empty to an earlier snapshot. The query's lock
   * excludes a later rewrite, and unlike LOCK TABLE it needs only column privileges.
   */
  private static void lockTable(SqlConnection connection, TableSchema table) throws SQLException {
    connection.execute(
        "%s; SELECT FROM %s LIMIT 0; %s"
            .formatted(
                SearchPath.SET_LOGIN_PATH, formatSource(table), SearchPath.SET_CATALOG_PATH));
    // relfilenode is read at the snapshot, and pg_relation_filenode from the current catalog.
    if (connection.queryBoolean(
        "SELECT relfilenode <> pg_relation_filenode(oid) FROM pg_class WHERE oid = ANY (?::oid[])",
        (Object) table.listRelationOids())) {
      throw new SourceException.CopyRequired("it was rewritten as its copy began");
    }
  }

  /**
   * A query resolves names and partitions in the current catalog, whatever its snapshot, and no
   * signature shows a change that is reverted after it. The relations that it read stay locked, so
   * they keep their names and parents. The planner also locks what an index predicate reads.
   */
  private static void requireExpectedRelations(SqlConnection connection, TableSchema table)
      throws SQLException {
    Set<Long> lockedOids =
        Set.copyOf(
            connection.queryRows(
                "SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation IS NOT NULL",
                row -> row.getLong(1)));
    Set<Long> expectedOids =
        table.relations().stream().map(TableSchema.Relation::oid).collect(Collectors.toSet());
    List<Long> currentOids =
        connection.queryRows(
            "SELECT relid::oid FROM pg_partition_tree(?::oid)",
            row -> row.getLong(1),
            table.getOid());
    if (!lockedOids.containsAll(expectedOids)
        || !currentOids.stream().filter(lockedOids::contains).allMatch(expectedOids::contains)
        || !connection.queryBoolean(
            NAME_QUERY, table.getName(), lockedOids.toArray(Long[]::new), table.getOid())) {
      throw new SourceException.CopyRequired("its name or its partitions changed during its copy");
    }
  }

  private static String formatSource(TableSchema table) {
    return (table.relations().getFirst().isPartitioned() ? "" : "ONLY ") + table.getName();
  }

  /** Returns the content that an earlier row of this copy gave {@code key}, or null. */
  private @Nullable Change findCopiedContent(String key, StoreView view, BitSet presentKeyIds)
      throws InterruptedException {
    StoredRecord stored = StoredRecord.find(view, key);
    return stored == null || presentKeyIds.get(stored.keyId()) ? findContent(key) : null;
  }

  private void addIfDifferent(Change put, StoreView view, BitSet presentKeyIds)
      throws InterruptedException {
    StoredRecord stored = StoredRecord.find(view, put.key());
    // An earlier row of the key may have replaced what view has.
    boolean isRepeated = stored != null && presentKeyIds.get(stored.keyId());
    if (stored != null) {
      presentKeyIds.set(stored.keyId());
    }
    if (stored == null
        || isRepeated
        || !stored.content().contentType().equals(put.contentType())
        || !Arrays.equals(stored.content().body(), put.body())) {
      addChange(put);
    }
  }

  private static long estimateRowCount(SqlConnection connection, TableSchema table)
      throws SQLException {
    return connection
        .queryRows(
            "SELECT sum(greatest(reltuples::int8, pg_stat_get_live_tuples(oid))) FROM pg_class WHERE oid = ANY (?::oid[]) AND relkind = 'r'",
            row -> row.getLong(1),
            (Object) table.listRelationOids())
        .getFirst();
  }
}
