package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that copies one withheld table beside the live stream, and retries until it succeeds.
 *
 * <p>It reads the table in an ordinary snapshot, which waits for no other table or database.
 * Meanwhile the stream's thread spools the table's changes. This thread replays those that the
 * snapshot did not show until few remain, and the stream's thread replays the rest at a fence, or
 * defers it.
 */
final class TableCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableCopy.class);
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(20);

  /** ATTACH PARTITION locks the parent in the second mode, and autovacuum only other relations. */
  private static final String WRITERS_QUERY =
      """
      SELECT virtualtransaction FROM pg_locks JOIN pg_database d ON d.oid = database
      WHERE datname = current_database() AND relation = ANY (?::oid[]) AND (mode = 'RowExclusiveLock'
        OR mode = 'ShareUpdateExclusiveLock' AND relation IN (SELECT partrelid FROM pg_partitioned_table))
      """;

  private final SourceContext context;
  private final PostgresConfig.Table mapping;
  private final String cause;
  private final Thread thread;
  private volatile @Nullable SqlConnection connection;
  private volatile @Nullable ChangeBacklog backlog;
  private volatile String reason;
  private volatile long completionNanos = Long.MAX_VALUE;
  private volatile boolean isCancelled;

  /** The definition for which {@link #writers} was first read. */
  private @Nullable TableSchema awaitedTable;

  private final List<String> writers = new ArrayList<>();

  /** Whether the next attempt spools the rows, which shortens its lock but needs disk space. */
  private boolean isSpooled;

  /** An attempt holds one of {@code permits}, which limits the connections. */
  TableCopy(SourceContext context, PostgresConfig.Table mapping, String cause, Semaphore permits) {
    this.context = context;
    this.mapping = mapping;
    this.cause = "is being copied, because " + cause;
    reason = this.cause;
    thread =
        Thread.ofPlatform().name("postgres-copy").daemon().unstarted(() -> runAttempts(permits));
  }

  /** The table must be withheld, and every earlier change of it sealed. */
  void startThread() {
    thread.start();
  }

  /** Does not block. No write of this copy is accepted afterward. */
  void cancelCopy() {
    isCancelled = true;
    thread.interrupt();
    Optional.ofNullable(connection).ifPresent(SqlConnection::abort);
    discardBacklog();
  }

  /** Returns what a refused client is told. */
  String getReason() {
    return "table " + mapping.table() + " " + reason;
  }

  /** Returns where the stream's changes go, or null between attempts. */
  @Nullable ChangeBacklog getBacklog() {
    return backlog;
  }

  /** Keeps {@link #cancelCopy} from discarding the backlog. The copy must be complete. */
  void detachBacklog() {
    backlog = null;
  }

  /** Returns whether the fence follows every transaction that the completed copy shows. */
  boolean isCompleteBefore(long fenceStartNanos) {
    return completionNanos < fenceStartNanos;
  }

  private void runAttempts(Semaphore permits) {
    try {
      while (!isCancelled) {
        permits.acquire();
        long startNanos = System.nanoTime();
        try {
          if (copyTable(permits)) {
            completionNanos = context.clock().getAsLong();
            return;
          }
        } catch (SQLException | RuntimeException e) {
          reportFailure(e);
        } finally {
          permits.release();
        }
        discardBacklog();
        Thread.sleep(
            Duration.ofNanos(Math.max(MIN_RETRY_DELAY_NANOS, System.nanoTime() - startNanos)));
      }
    } catch (InterruptedException _) {
      discardBacklog();
    }
  }

  /** Returns false if it yields its permit to another copy. */
  private boolean copyTable(Semaphore permits) throws SQLException, InterruptedException {
    try (SqlConnection opened = context.database().openConnection()) {
      connection = opened;
      var publication = new Publication(opened, context.database());
      removeRenamedTables(publication);
      TableSchema table = TableCheck.publishTable(publication, mapping);
      if (!awaitWriters(opened, table, permits)) {
        return false;
      }
      ChangeBacklog changes =
          new ChangeBacklog(
              context,
              new ChangeMapper(
                  context.createMapperContext(), table, context.createSignature(table)),
              opened.getRowEncoding());
      backlog = changes;
      opened.beginSnapshot();
      changes.setSnapshot(XidSnapshot.queryCurrent(opened));
      var writer =
          new ShardWriter(context.leader(), () -> isCancelled || context.authority().isRevoked());
      RowCopier copier = new RowCopier(context, writer);
      try {
        copier.copyTable(
            opened,
            table,
            isSpooled,
            () -> opened.execute("ROLLBACK"),
            progress -> reportActivity(cause + "; " + progress));
      } catch (SQLException | SourceException.CopyRequired e) {
        // CopyLocks ends the connection of a copy that blocks the application.
        isSpooled = e instanceof SQLException;
        throw e;
      }
      while (changes.getSpooledBytes() > ShardWriter.PART_BYTES) {
        reportActivity(cause + "; replaying its later changes");
        changes.replayChanges(copier);
      }
      changes.replayChanges(copier);
      copier.flushChanges();
      writer.awaitSealed();
      return true;
    }
  }

  /** The mapped name may have passed to another table. The copy does not depend on this. */
  private void removeRenamedTables(Publication publication) {
    try {
      publication.removeUnmapped(context.listTables());
    } catch (SQLException e) {
      LOGGER.warn("Cannot remove an unmapped table from the publication: {}", e.getMessage());
    }
  }

  /**
   * An open transaction may have changed rows before the table was published, or attached a
   * partition before the trigger was installed. Returns false if one remains while another copy
   * needs the permit; the next attempt waits for no later transaction.
   */
  private boolean awaitWriters(SqlConnection opened, TableSchema table, Semaphore permits)
      throws SQLException, InterruptedException {
    Object oids = table.listRelationOids();
    if (!table.equals(awaitedTable)) {
      writers.addAll(opened.queryRows(WRITERS_QUERY, row -> row.getString(1), oids));
      awaitedTable = table;
    }
    long startNanos = System.nanoTime();
    while (!writers.isEmpty()) {
      if (permits.hasQueuedThreads() && System.nanoTime() - startNanos > MIN_RETRY_DELAY_NANOS) {
        return false;
      }
      reportActivity(cause + "; waiting for the open transactions that write to it");
      Thread.sleep(LOCK_POLL_INTERVAL);
      writers.retainAll(opened.queryRows(WRITERS_QUERY, row -> row.getString(1), oids));
    }
    return true;
  }

  /** A server's message can contain hosts and data, so only the operator sees it. */
  private void reportFailure(Exception failure) {
    String description = "cannot be served: " + SourceException.describeFailure(failure);
    reason =
        failure instanceof SourceException.CopyRequired
            ? description
            : "cannot be copied; see the origin's log";
    reportActivity(description);
    if (!isCancelled && !(failure instanceof SQLException || failure instanceof SourceException)) {
      LOGGER.error("The copy of {} failed unexpectedly", mapping.table(), failure);
    }
  }

  private void reportActivity(String activity) {
    if (!isCancelled) {
      context.status().setTableProblem(mapping, activity);
    }
  }

  private synchronized void discardBacklog() {
    Optional.ofNullable(backlog).ifPresent(changes -> changes.abortBacklog("its copy has ended"));
    backlog = null;
  }
}
