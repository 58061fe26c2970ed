package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the standbys that replicated only while no origin polled, by the slots that they left. The
 * client of a slot that a poll has seen active is among the {@link ConnectedStandbys}, is ignored,
 * or is no standby.
 *
 * <p>One thread polls; the other methods are thread-safe.
 */
public final class PhysicalSlots {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A slot is also active while a command drops or advances it, which shows no standby. */
  private static final String QUERY =
      """
      SELECT slot_name, active_pid IN (SELECT pid FROM pg_stat_replication WHERE state IS DISTINCT FROM 'startup'),
        restart_lsn - '0/0'
      FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary
      """;

  private record Slot(String name, boolean isActive, long restartLsn) {}

  /** An origin polled up to this LSN. */
  private long polledLsn;

  /** A later call follows a gap in the polls, as after a pause that the session survived. */
  private long gapDeadlineNanos = Long.MIN_VALUE;

  private long nextPollNanos = Long.MIN_VALUE;
  private volatile Map<String, Boolean> isExplainedBySlot;

  PhysicalSlots(Map<String, Boolean> stored, long polledLsn) {
    isExplainedBySlot = stored;
    this.polledLsn = polledLsn;
  }

  /**
   * Returns {@code stored} with each further slot that has advanced beyond {@code polledLsn}, as
   * unexplained. A session's first write must contain them, since it replaces that LSN.
   */
  public static Members addUnseenSlots(SqlConnection connection, Members stored, long polledLsn)
      throws SQLException {
    Map<String, Boolean> updated = new HashMap<>(stored.isExplainedBySlot());
    for (Slot slot : querySlots(connection)) {
      if (slot.restartLsn > polledLsn) {
        updated.putIfAbsent(slot.name, false);
      }
    }
    return stored.withSlots(Map.copyOf(updated));
  }

  private static List<Slot> querySlots(SqlConnection connection) throws SQLException {
    return connection.queryRows(
        QUERY, row -> new Slot(row.getString(1), row.getBoolean(2), row.getLong(3)));
  }

  void pollSlots(SqlConnection connection, Predicate<String> isIgnored, long nowNanos)
      throws SQLException {
    boolean followsGap = nowNanos > gapDeadlineNanos;
    gapDeadlineNanos = nowNanos + POLL_INTERVAL_NANOS;
    if (nowNanos < nextPollNanos && !isExplainedBySlot.containsValue(false)) {
      return;
    }
    long currentLsn = Long.parseLong(connection.queryText("SELECT pg_current_wal_lsn() - '0/0'"));
    nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
    Map<String, Boolean> updated = new HashMap<>(isExplainedBySlot);
    // An unexplained slot counts after its removal too, since its standby may have been promoted.
    updated.values().removeIf(isExplained -> isExplained);
    for (Slot slot : querySlots(connection)) {
      if (slot.isActive || isExplainedBySlot.getOrDefault(slot.name, false)) {
        updated.put(slot.name, true);
      } else if (followsGap && slot.restartLsn > polledLsn) {
        updated.put(slot.name, false);
      }
    }
    updated.replaceAll((name, isExplained) -> isExplained || isIgnored.test(name));
    polledLsn = currentLsn;
    isExplainedBySlot = Map.copyOf(updated);
  }

  /** Returns {@link Members#isExplainedBySlot}. */
  Map<String, Boolean> getStates() {
    return isExplainedBySlot;
  }

  @Nullable String findProblem() {
    for (Map.Entry<String, Boolean> entry : isExplainedBySlot.entrySet()) {
      if (!entry.getValue()) {
        return Finding.createError(
                "unlisted_standby",
                "the slot '%s' was used while no origin was connected, so its standby may have been promoted"
                    .formatted(entry.getKey()),
                "-- add that standby's host to the URL, or the slot's name to postgres.ignored_standbys if it has replaced no primary")
            .formatMessage();
      }
    }
    return null;
  }
}
