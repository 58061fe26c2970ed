package dev.candor.server.postgres;

import java.sql.SQLException;
import java.time.Duration;

/**
 * Commits the fences of one session: logical messages that carry their start time. Each commit
 * flushes the WAL, so it also makes earlier asynchronous commits decodable. It waits for the
 * synchronous standbys, so a primary that can acknowledge nothing proves no freshness either.
 *
 * @param prefix unique to the session, because the start time is on this process's clock
 * @param senderPid the server process that streams to this session
 */
record FenceWriter(
    SourceContext context,
    SqlConnection connection,
    StandbyMonitor standbys,
    String slotName,
    String prefix,
    long timeline,
    int senderPid) {
  /** Limits the fences that version requests cause. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(5);

  /**
   * Ends the server processes that still wait for a standby to confirm the fence of an earlier
   * session. They do not notice that their client has left, and would use up the connections.
   */
  static void terminateAbandoned(SqlConnection connection, String slotName) throws SQLException {
    connection.queryBoolean(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = current_user AND starts_with(query, ?)",
        formatComment(slotName));
  }

  /** Ends only with an exception. */
  void writeFences() throws SQLException, InterruptedException {
    String query =
        formatComment(slotName)
            + "SELECT pg_logical_emit_message(true, ?::text, ?::text) IS NOT NULL FROM pg_replication_slots WHERE active_pid = ?";
    while (true) {
      long startNanos = context.clock().getAsLong();
      context.primaries().requireLatest(timeline);
      standbys.pollStandbys(connection);
      if (!connection.queryBoolean(query, prefix, Long.toString(startNanos), senderPid)) {
        throw new SourceException("the server ended the replication connection");
      }
      Thread.sleep(MIN_INTERVAL);
      context.authority().awaitDemand(context.config().fenceInterval().minus(MIN_INTERVAL));
    }
  }

  private static String formatComment(String slotName) {
    return "/* fence of " + slotName + " */ ";
  }
}
