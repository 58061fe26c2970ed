package dev.candor.server.postgres.failover;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the standbys that replicated only while no origin polled, by the slots that appeared or
 * advanced meanwhile. The client of a slot that a poll has seen active is among the {@link
 * ConnectedStandbys}, is ignored, or is no standby.
 *
 * <p>One thread polls; the other methods are thread-safe.
 */
public final class PhysicalSlots {
  /** A poll that is delayed by more follows a gap, as after a pause that the session survived. */
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(100);

  /** A slot is also active while a command drops or advances it, which shows no standby. */
  private static final String QUERY =
      """
      SELECT slot_name, active_pid IN (SELECT pid FROM pg_stat_replication WHERE state IS DISTINCT FROM 'startup'),
        restart_lsn - '0/0'
      FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary
      """;

  /** {@code restartLsn} is 0 until the slot's client reports a position. */
  record Slot(String name, boolean isActive, long restartLsn) {}

  /**
   * What the store remembers of the slots.
   *
   * @param isExplainedBySlot true for each slot that a poll has seen active or that was ignored,
   *     and false for each that may have been used in a gap of the polls
   * @param knownNames all slots of the last poll; null before the first, or if 0.11.0 stored this
   */
  public record State(Map<String, Boolean> isExplainedBySlot, @Nullable Set<String> knownNames) {
    public static final State NONE = new State(Map.of(), null);

    /** Returns whether {@code slot} is new, or has advanced beyond {@code polledLsn}. */
    private boolean hasChanged(Slot slot, long polledLsn) {
      return slot.restartLsn > polledLsn || (knownNames != null && !knownNames.contains(slot.name));
    }
  }

  private final long fenceIntervalNanos;

  /** An earlier session polled up to this LSN. */
  private final long polledLsn;

  private Map<String, Long> restartLsnsBySlot = Map.of();
  private long previousStartNanos = Stamps.NONE;

  /**
   * The shortest time for two polls, which includes the round trips of a fence. It has an upper
   * bound, since the first two can have a pause between them.
   */
  private long minCycleNanos = Duration.ofMillis(300).toNanos();

  private volatile State state;

  PhysicalSlots(State stored, long polledLsn, Duration fenceInterval) {
    state = stored;
    this.polledLsn = polledLsn;
    fenceIntervalNanos = fenceInterval.toNanos();
  }

  /**
   * Returns {@code stored} with each further slot that is new or has advanced beyond {@code
   * polledLsn}, as unexplained. A session's first write must contain them, since it replaces that
   * LSN.
   */
  public static Members addUnseenSlots(SqlConnection connection, Members stored, long polledLsn)
      throws SQLException {
    Map<String, Boolean> updated = new HashMap<>(stored.slots().isExplainedBySlot);
    for (Slot slot : querySlots(connection)) {
      if (stored.slots().hasChanged(slot, polledLsn)) {
        updated.putIfAbsent(slot.name, false);
      }
    }
    return stored.withSlots(new State(Map.copyOf(updated), stored.slots().knownNames));
  }

  static List<Slot> querySlots(SqlConnection connection) throws SQLException {
    return connection.queryRows(
        QUERY, row -> new Slot(row.getString(1), row.getBoolean(2), row.getLong(3)));
  }

  /** Records {@code slots}, as queried between {@code startNanos} and {@code endNanos}. */
  void recordPoll(List<Slot> slots, Predicate<String> isIgnored, long startNanos, long endNanos) {
    boolean followsGap = true;
    if (previousStartNanos != Stamps.NONE) {
      long cycleNanos = endNanos - previousStartNanos;
      minCycleNanos = Math.min(minCycleNanos, cycleNanos);
      followsGap = cycleNanos > minCycleNanos + fenceIntervalNanos + MAX_POLL_DELAY.toNanos();
    }
    previousStartNanos = startNanos;
    Map<String, Boolean> updated = new HashMap<>(state.isExplainedBySlot);
    // An unexplained slot counts after its removal too, since its standby may have been promoted.
    updated.values().removeIf(isExplained -> isExplained);
    for (Slot slot : slots) {
      if (slot.isActive || state.isExplainedBySlot.getOrDefault(slot.name, false)) {
        updated.put(slot.name, true);
      } else if (followsGap
          && state.hasChanged(slot, restartLsnsBySlot.getOrDefault(slot.name, polledLsn))) {
        updated.put(slot.name, false);
      }
    }
    updated.replaceAll((name, isExplained) -> isExplained || isIgnored.test(name));
    restartLsnsBySlot = slots.stream().collect(Collectors.toMap(Slot::name, Slot::restartLsn));
    state = new State(Map.copyOf(updated), Set.copyOf(restartLsnsBySlot.keySet()));
  }

  State getState() {
    return state;
  }

  @Nullable String findProblem() {
    for (Map.Entry<String, Boolean> entry : state.isExplainedBySlot.entrySet()) {
      if (!entry.getValue()) {
        return Finding.createError(
                "unlisted_standby",
                "the slot '%s' was used, or created, while no origin polled, so its standby may have been promoted"
                    .formatted(entry.getKey()),
                "-- add that standby's host to the URL, or the slot's name to postgres.ignored_standbys if it has replaced no primary")
            .formatMessage();
      }
    }
    return null;
  }
}
