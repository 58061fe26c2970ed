package dev.candor.server.postgres.failover;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no standby had been promoted when a fence started; nothing on the old primary shows a
 * promotion. Every host of the URL must have answered since then, and each of the {@link
 * ConnectedStandbys} must be one of those hosts or be ignored.
 *
 * <p>One thread polls; the other methods are thread-safe.
 */
public final class StandbyMonitor {
  private final PrimaryWatcher primaries;
  private final LongSupplier clock;
  private final ServerState primary;
  private final ConnectedStandbys connected;
  private final PhysicalSlots slots;
  private final long startNanos;
  private volatile List<String> primaryHosts;
  private volatile @Nullable Finding privilegeError;

  /**
   * @param stored has the standbys of the timeline of {@code primary}
   * @param polledLsn up to which an earlier session polled on that timeline, or else {@link
   *     Long#MAX_VALUE}
   */
  public StandbyMonitor(
      PrimaryWatcher primaries,
      LongSupplier clock,
      ServerState primary,
      Members stored,
      long polledLsn) {
    this.primaries = primaries;
    this.clock = clock;
    this.primary = primary;
    startNanos = clock.getAsLong();
    primaryHosts = stored.primaryHosts();
    connected = new ConnectedStandbys(primary, stored);
    slots = new PhysicalSlots(stored.slots(), polledLsn, primaries.getConfig().fenceInterval());
  }

  /** Must run between the start of each fence and its commit. */
  public void pollStandbys(SqlConnection connection) throws SQLException {
    PostgresConfig config = primaries.getConfig();
    ListedHosts listed = primaries.getListedHosts();
    List<WalSender> senders =
        listed.listSenders(primary, WalSender.querySenders(connection), startNanos);
    long primaryLsn =
        senders.isEmpty()
            ? 0
            : Long.parseLong(connection.queryText("SELECT pg_current_wal_insert_lsn() - '0/0'"));
    privilegeError = HostCheck.findPrivilegeError(connection, senders, config);
    connected.recordPoll(listed, senders, config::isIgnored, primaryLsn, clock.getAsLong());
    long queryNanos = clock.getAsLong();
    List<PhysicalSlots.Slot> queried = PhysicalSlots.querySlots(connection);
    slots.recordPoll(queried, config::isIgnored, queryNanos, clock.getAsLong());
    primaryHosts = listed.listPrimaryHosts(primary, primaryHosts);
  }

  /** Returns why a standby may have been promoted before {@code fenceStartNanos}, or null. */
  public @Nullable String findProblem(long fenceStartNanos) {
    ListedHosts listed = primaries.getListedHosts();
    String hostProblem = listed.findProblem(primary, primaryHosts, fenceStartNanos);
    Finding error = privilegeError;
    if (hostProblem != null) {
      return hostProblem;
    } else if (error != null) {
      return error.formatMessage();
    }
    List<String> names = connected.listUnlistedNames(listed);
    return names.isEmpty()
        ? slots.findProblem()
        : HostCheck.describeUnlisted(names.getFirst()).formatMessage();
  }

  /** Returns whether the proof of a fence needs a later poll. */
  public boolean hasStandbys() {
    return !primaries.getListedHosts().hosts().isEmpty();
  }

  public Members getMembers() {
    return connected.getMembers(primaryHosts).withSlots(slots.getState());
  }
}
