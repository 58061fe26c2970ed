package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.failover.ReplicationSlot;
import dev.candor.server.postgres.failover.ServerState;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.TransactionHeartbeat;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Keeps a snapshot from reverting served rows after a failover or restore. The snapshot may begin
 * if the server provably has the {@link ServedPosition}, if no stored row differs from the
 * server's, or once an operator has accepted the loss.
 *
 * <p>The check must precede the slot's recreation, since the former slot is evidence. It stores no
 * verdict, so a session that finds a server with the commits again needs no operator.
 */
record LossCheck(
    SourceContext context,
    ShardWriter writer,
    Checkpoint stored,
    ServerState primary,
    SqlConnection control,
    SqlConnection replication) {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final String MISSING_FILE_STATE = "58P01";

  /** {@code pg_xact_status} fails for an unassigned ID, and is NULL once vacuum has removed it. */
  private static final String OTHER_OUTCOME_QUERY =
      """
      SELECT CASE WHEN id >= pg_snapshot_xmax(pg_current_snapshot()) THEN true ELSE pg_xact_status(id) <> 'aborted' END
      FROM unnest(?::int8[]::text[]::xid8[]) id
      """;

  /** Opens a connection that the end of the session aborts. */
  interface ConnectionFactory {
    SqlConnection openConnection() throws SQLException;
  }

  /** Returns once a snapshot may begin. {@code tables} are those that have no problem. */
  void awaitPermission(
      ReplicationSlot slot, List<TableSchema> tables, ConnectionFactory connections)
      throws SQLException, InterruptedException {
    String doubt = findDoubt(slot);
    if (doubt == null) {
      // The proof must outlast the slot, if this session ends during the snapshot.
      storeCheckpoint(stored.withServed(stored.served().withServerStartTime(primary.startTime())));
      return;
    } else if (primary.timeline() <= stored.source().timeline()) {
      // A promotion of this server's standby must not count as a proof.
      storeCheckpoint(stored.withServed(stored.served().withAmbiguousTimeline()));
    }
    context.status().setState(SourceStatus.State.SNAPSHOT, "comparing the rows, because " + doubt);
    String difference;
    try (SqlConnection connection = connections.openConnection();
        var _ = new TransactionHeartbeat(connection)) {
      difference = findDifference(connection, tables);
    }
    if (difference != null) {
      awaitAcceptance(
          new DatabaseLoss(
              ("the database of shard %d may lack commits that were served: %s, and %s. Bring back a"
                      + " server that has them, or accept the loss with: candor store accept-loss %s")
                  .formatted(
                      context.node().origin().shard(),
                      doubt,
                      difference,
                      context.node().formatAdminFlags())));
    }
  }

  /** Returns why the server may lack the {@link ServedPosition}, or null. */
  private @Nullable String findDoubt(ReplicationSlot slot) throws SQLException {
    long changeLsn = stored.served().changeLsn();
    long timeline = stored.source().timeline();
    String position =
        "the last stored change at " + LogSequenceNumber.valueOf(changeLsn).asString();
    if (changeLsn == 0 || !stored.source().systemId().equals(primary.systemId())) {
      return null; // Only postgres.system_identifiers selects another system.
    } else if (timeline != primary.timeline() && stored.served().isTimelineAmbiguous()) {
      return "its timeline %d may descend from a restored server that lacked %s"
          .formatted(primary.timeline(), position);
    } else if (timeline != primary.timeline()) {
      long forkLsn = queryForkLsn(timeline);
      if (forkLsn <= changeLsn) {
        return "its timeline %d does not contain %s on timeline %d"
            .formatted(primary.timeline(), position, timeline);
      }
      return control.queryBoolean(
              OTHER_OUTCOME_QUERY,
              (Object) stored.served().listAbortedXids(forkLsn).toArray(Long[]::new))
          ? "its timeline %d descends from a restored server that may have lacked %s"
              .formatted(primary.timeline(), position)
          : null;
    } else if (control.queryBoolean("SELECT pg_current_wal_lsn() - '0/0' <= ?", changeLsn)) {
      return "its WAL ends before " + position;
    }
    // A restore on the same timeline restarts the server, and has no slot or an earlier one.
    return stored.served().serverStartTime().equals(primary.startTime())
            || slot.hasConfirmed(changeLsn)
        ? null
        : "it has restarted without a slot that contains " + position + ", as after a restore";
  }

  /** Returns where the server's history leaves {@code timeline}, or 0 if it is no ancestor. */
  private long queryForkLsn(long timeline) throws SQLException {
    if (primary.timeline() < timeline) {
      return 0;
    }
    String history;
    try {
      history =
          replication
              .queryRows("TIMELINE_HISTORY " + primary.timeline(), row -> row.getString("content"))
              .getFirst();
    } catch (SQLException e) {
      if (MISSING_FILE_STATE.equals(e.getSQLState())) {
        return 0;
      }
      throw e;
    }
    // Each line has an ancestor's ID, the end of its last record, and a reason.
    return history
        .lines()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields[0].equals(Long.toString(timeline)))
        .mapToLong(fields -> LogSequenceNumber.valueOf(fields[1]).asLong())
        .findFirst()
        .orElse(0);
  }

  /** Describes the first table that a snapshot could change, or returns null. Writes nothing. */
  private @Nullable String findDifference(SqlConnection connection, List<TableSchema> tables)
      throws SQLException, InterruptedException {
    Map<PostgresConfig.Table, TableSchema> schemasByMapping =
        tables.stream().collect(Collectors.toMap(TableSchema::mapping, table -> table));
    var comparator =
        new RowCopier(context, writer) {
          @Override
          public void addChange(Change change) {
            throw new SourceException.CopyRequired("a row differs");
          }
        };
    connection.beginSnapshot();
    for (PostgresConfig.Table mapping : context.listTables()) {
      if (!stored.keyPatterns().contains(mapping.key().toString())) {
        continue;
      }
      TableSchema table = schemasByMapping.get(mapping);
      try {
        if (table != null) {
          comparator.copyTable(
              connection, table, false, () -> RowCopier.unlockTable(connection), _ -> {});
        } else if (hasStoredKeys(mapping)) {
          return "table " + mapping.table() + " cannot be served";
        }
      } catch (SQLException | SourceException.CopyRequired _) {
        return "table " + mapping.table() + " differs from the stored rows, or cannot be read";
      }
    }
    return null;
  }

  private boolean hasStoredKeys(PostgresConfig.Table mapping) throws InterruptedException {
    try (StoreSnapshot view = writer.openSnapshot()) {
      return ShardWriter.streamKeyIds(view, new KeyTemplate(mapping.key())).findAny().isPresent();
    }
  }

  private void awaitAcceptance(DatabaseLoss loss) throws SQLException, InterruptedException {
    try {
      do {
        // Fails once the server has stopped, or the session was aborted.
        replication.execute("IDENTIFY_SYSTEM");
        context.status().setLoss(loss);
      } while (!loss.awaitAcceptance(POLL_INTERVAL_MILLIS));
      storeCheckpoint(stored.withState(stored.tables(), null).withServed(ServedPosition.NONE));
      context.status().setLoss(null);
      loss.completeAcceptance(true);
    } finally {
      context.status().setLoss(null);
      loss.completeAcceptance(false);
    }
  }

  private void storeCheckpoint(Checkpoint checkpoint) throws InterruptedException {
    writer.writeChanges(List.of(), List.of(), checkpoint);
    writer.awaitSealed();
  }
}
