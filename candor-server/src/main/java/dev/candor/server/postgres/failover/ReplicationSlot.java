package dev.candor.server.postgres.failover;

import dev.candor.server.config.ClusterId;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** The shard's logical replication slot, which all of its replicas share. */
public final class ReplicationSlot {

  private static final int STATUS_INTERVAL_SECONDS = 10;
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_RELEASE_POLL_COUNT = 300;
  private static final Pattern OWNER_PATTERN =
      Pattern.compile("followed with the slot (\\w+) on timeline [0-9]+");

  private final SqlConnection connection;
  private final Publication publication;
  private final String publicationName;
  private final String prefix;
  private final String name;

  /** The name ends with 35 bits of {@code clusterId}, so no other cluster can take the slot. */
  public ReplicationSlot(SqlConnection connection, Database database, ClusterId clusterId)
      throws SQLException {
    this.connection = connection;
    publication = new Publication(connection, database);
    publicationName = database.getPublicationName();
    prefix = queryPrefix(connection, database);
    name = prefix + "_" + Long.toString(clusterId.toLong() & ((1L << 35) - 1), 32);
  }

  /** Returns how the name begins. All databases of a server share one namespace of slots. */
  public static String queryPrefix(SqlConnection connection, Database database)
      throws SQLException {
    return database.getPublicationName()
        + "_"
        + connection.queryText("SELECT oid FROM pg_database WHERE datname = current_database()");
  }

  /**
   * Throws if another cluster, and not this one, follows the database under the same name.
   *
   * @param isNewStore if false, a slot without a cluster ID is this store's
   */
  public void requireNoOtherCluster(boolean isNewStore) throws SQLException {
    List<String> names =
        connection.queryRows(
            "SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name || ?, ?)",
            row -> row.getString(1),
            isNewStore ? "_" : "",
            prefix + "_");
    if (names.contains(name)) {
      return;
    } else if (!names.isEmpty()) {
      throw describeOtherCluster(
          names.getFirst(), "SELECT pg_drop_replication_slot('" + names.getFirst() + "');");
    }
    Matcher owner = OWNER_PATTERN.matcher(queryComment());
    if (isNewStore
        && owner.matches()
        && !owner.group(1).equals(name)
        && !owner.group().equals(formatOwner(owner.group(1)))) {
      throw describeOtherCluster(
          owner.group(1), "COMMENT ON PUBLICATION " + publicationName + " IS NULL;");
    }
  }

  /** A promoted standby has no slots, so the publication's comment names this one. */
  public void recordOwner() throws SQLException {
    String comment = queryComment();
    String owner = formatOwner(name);
    if (!comment.equals(owner)
        && (comment.isEmpty() || OWNER_PATTERN.matcher(comment).matches())
        && publication.isOwned()) {
      connection.execute("COMMENT ON PUBLICATION " + publicationName + " IS '" + owner + "'");
    }
  }

  /** The server silently starts a stream at the slot's position if that is the later one. */
  public void requirePosition(long expectedLsn) throws SQLException {
    if (!connection.queryBoolean(
        "SELECT confirmed_flush_lsn = ?::pg_lsn FROM pg_replication_slots WHERE slot_name = ?",
        LogSequenceNumber.valueOf(expectedLsn).asString(),
        name)) {
      throw new SourceException.SnapshotRequired(
          "the slot was advanced or recreated during the last snapshot");
    }
  }

  /** Returns whether the slot exists, even invalidated, and was confirmed up to {@code lsn}. */
  public boolean hasConfirmed(long lsn) throws SQLException {
    return connection.queryBoolean(
        "SELECT confirmed_flush_lsn - '0/0' >= ? FROM pg_replication_slots WHERE slot_name = ?",
        lsn,
        name);
  }

  public String getName() {
    return name;
  }

  /** Ends the session of a previous leader, which holds the slot while it is paused or cut off. */
  public void terminateHolder() throws SQLException, InterruptedException {
    String query =
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = ?";
    for (int count = 0;
        count < MAX_RELEASE_POLL_COUNT && connection.queryBoolean(query, name);
        count++) {
      Thread.sleep(RELEASE_POLL_INTERVAL);
    }
  }

  /** Without its publication a slot can never be read again, and only retains WAL. */
  public void dropIfUnpublished() throws SQLException {
    if (!connection.queryBoolean(
        "SELECT true FROM pg_publication WHERE pubname = ?", publicationName)) {
      dropSlot();
    }
  }

  /** The result's snapshot can be imported until the next command on {@code replication}. */
  public ReplicationSlotInfo recreateSlot(SqlConnection replication) throws SQLException {
    dropSlot();
    // Creating a slot waits for all open transactions.
    replication.setTimeout(Duration.ZERO);
    ReplicationSlotInfo created =
        replication
            .getDriverApi()
            .getReplicationAPI()
            .createReplicationSlot()
            .logical()
            .withSlotName(name)
            .withOutputPlugin("pgoutput")
            .make();
    replication.setTimeout(Duration.ofSeconds(STATUS_INTERVAL_SECONDS));
    return created;
  }

  /** Streams the transactions whose commit record starts at or after {@code startLsn}. */
  public PGReplicationStream openStream(SqlConnection replication, long startLsn)
      throws SQLException {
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

  private static SourceException describeOtherCluster(String slotName, String fix) {
    return new SourceException(
        "another cluster follows this database with the slot %s; give this cluster its own postgres.name. If the other cluster no longer exists, run: %s"
            .formatted(slotName, fix));
  }

  private String formatOwner(String slotName) throws SQLException {
    return "followed with the slot "
        + slotName
        + " on timeline "
        + ServerState.query(connection).timeline();
  }

  private String queryComment() throws SQLException {
    return connection.queryText(
        "SELECT coalesce(max(obj_description(oid, 'pg_publication')), '') FROM pg_publication WHERE pubname = ?",
        publicationName);
  }

  /** Also drops the slot of a store of format 2, whose name has no cluster ID. */
  private void dropSlot() throws SQLException {
    connection.queryRows(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? OR (slot_name = ? AND NOT active)",
        _ -> true,
        name,
        prefix);
  }
}
