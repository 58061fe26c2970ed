package dev.candor.server.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** The shard's logical replication slot, which all of its replicas share. */
final class ReplicationSlot {
  private static final int STATUS_INTERVAL_SECONDS = 10;
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_RELEASE_POLL_COUNT = 300;

  private final SqlConnection connection;
  private final String publicationName;
  private final String prefix;
  private final String name;

  /** The name ends with 35 bits of {@code clusterId}, so no other cluster can take the slot. */
  ReplicationSlot(SqlConnection connection, Database database, long clusterId) throws SQLException {
    this.connection = connection;
    publicationName = database.getPublicationName();
    prefix = queryPrefix(connection, database);
    name = prefix + "_" + Long.toString(clusterId & ((1L << 35) - 1), 32);
  }

  /** Returns how the name begins. All databases of a server share one namespace of slots. */
  static String queryPrefix(SqlConnection connection, Database database) throws SQLException {
    return database.getPublicationName()
        + "_"
        + connection.queryText("SELECT oid FROM pg_database WHERE datname = current_database()");
  }

  /** Throws if another cluster, and not this one, follows the database under the same name. */
  void requireNoOtherCluster() throws SQLException {
    List<String> names =
        connection.queryRows(
            "SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name || '_', ?)",
            row -> row.getString(1),
            prefix + "_");
    if (!names.isEmpty() && !names.contains(name)) {
      throw new SourceException(
          "another cluster follows this database with the slot %1$s; give this cluster its own postgres.name. If the other cluster no longer exists, run: SELECT pg_drop_replication_slot('%1$s');"
              .formatted(names.getFirst()));
    }
  }

  /** The server silently starts a stream at the slot's position if that is the later one. */
  void requirePosition(long expectedLsn) throws SQLException {
    if (!connection.queryBoolean(
        "SELECT confirmed_flush_lsn = ?::pg_lsn FROM pg_replication_slots WHERE slot_name = ?",
        LogSequenceNumber.valueOf(expectedLsn).asString(),
        name)) {
      throw new SourceException.SnapshotRequired(
          "the slot was advanced or recreated during the last snapshot");
    }
  }

  String getName() {
    return name;
  }

  /** Ends the session of a previous leader, which holds the slot while it is paused or cut off. */
  void terminateHolder() throws SQLException, InterruptedException {
    String query =
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = ?";
    for (int count = 0;
        count < MAX_RELEASE_POLL_COUNT && connection.queryBoolean(query, name);
        count++) {
      Thread.sleep(RELEASE_POLL_INTERVAL);
    }
  }

  /** Without its publication a slot can never be read again, and only retains WAL. */
  void dropIfUnpublished() throws SQLException {
    if (!connection.queryBoolean(
        "SELECT true FROM pg_publication WHERE pubname = ?", publicationName)) {
      dropSlot();
    }
  }

  /** The result's snapshot can be imported until the next command on {@code replication}. */
  ReplicationSlotInfo recreateSlot(SqlConnection replication) throws SQLException {
    dropSlot();
    return replication
        .getDriverApi()
        .getReplicationAPI()
        .createReplicationSlot()
        .logical()
        .withSlotName(name)
        .withOutputPlugin("pgoutput")
        .make();
  }

  /** Streams the transactions whose commit record starts at or after {@code startLsn}. */
  PGReplicationStream openStream(SqlConnection replication, long startLsn) throws SQLException {
    return replication
        .getDriverApi()
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(name)
        .withStartPosition(LogSequenceNumber.valueOf(startLsn))
        .withSlotOption("proto_version", 2)
        .withSlotOption("streaming", true)
        .withSlotOption("publication_names", publicationName)
        .withSlotOption("messages", true)
        .withStatusInterval(STATUS_INTERVAL_SECONDS, TimeUnit.SECONDS)
        // Otherwise the driver confirms WAL that the store does not hold yet.
        .withAutomaticFlush(false)
        .start();
  }

  /** Also drops the slot of a store that had no cluster ID yet. */
  private void dropSlot() throws SQLException {
    connection.queryRows(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? OR (slot_name = ? AND NOT active)",
        _ -> true,
        name,
        prefix);
  }
}
