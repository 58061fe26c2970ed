package dev.candor.server.postgres;

import dev.candor.core.lease.Stamps;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.failover.PhysicalSlots;
import dev.candor.server.postgres.failover.PrimaryWatcher;
import dev.candor.server.postgres.failover.ReplicationSlot;
import dev.candor.server.postgres.failover.ServerState;
import dev.candor.server.postgres.failover.StandbyMonitor;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.TransactionHeartbeat;
import dev.candor.server.postgres.sql.XidSnapshot;
import dev.candor.server.postgres.wal.ReplicatedCommits;
import dev.candor.server.postgres.wal.WalReader;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** One attempt to follow the database: check it, take a snapshot if necessary, and stream. */
final class SourceSession {
  /**
   * A missing slot or publication, an invalidated slot, a removed WAL segment, and a value that has
   * no UTF-8 form.
   */
  private static final Set<String> UNUSABLE_SLOT_STATES =
      Set.of("42704", "55000", "58P01", "22P05");

  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(10);

  private final SourceContext context;
  private final ShardWriter writer;
  private final @Nullable Checkpoint stored;
  private final Runnable snapshotListener;
  private final List<SqlConnection> connections = new ArrayList<>();
  private @Nullable SourceException abortCause;

  /** {@code snapshotListener} runs once the store has no keys of an earlier mapping. */
  SourceSession(
      SourceContext context,
      ShardWriter writer,
      @Nullable Checkpoint stored,
      Runnable snapshotListener) {
    this.context = context;
    this.writer = writer;
    this.stored = stored;
    this.snapshotListener = snapshotListener;
  }

  /**
   * Ends only with an exception.
   *
   * @param snapshotReason if not null, why the previous session could not continue from the WAL
   */
  void followDatabase(@Nullable String snapshotReason) throws SQLException, InterruptedException {
    Database database = context.database();
    PrimaryWatcher primaries = context.primaries();
    String boundSystemId = stored == null ? "" : stored.members().systemId();
    primaries.selectPrimary(
        boundSystemId,
        stored == null ? Map.of() : Map.of(stored.source().systemId(), stored.source().timeline()));
    try (SqlConnection control = addConnection(database.openControlConnection())) {
      ServerState primary = ServerState.query(control);
      primaries.requireSystem(primary, boundSystemId);
      ReplicationSlot slot =
          new ReplicationSlot(control, database, context.node().requireClusterId());
      Publication publication = new Publication(control, database);
      prepareDatabase(publication, slot);
      try (SqlConnection replication = addConnection(database.openReplicationConnection())) {
        Checkpoint.Source source = identifySource(replication, publication.queryOid());
        if (!source.systemId().equals(primary.systemId())
            || source.timeline() != primary.timeline()) {
          throw new SourceException("the host has led to two different servers");
        }
        String reason =
            snapshotReason != null ? snapshotReason : findSnapshotReason(source, control);
        long polledLsn = findPolledLsn(source);
        Members members = PhysicalSlots.addUnseenSlots(control, selectMembers(source), polledLsn);
        Checkpoint start;
        long startLsn;
        if (reason == null) {
          // Nothing is stored before the stream has proven that this server has those commits.
          start =
              Objects.requireNonNull(stored)
                  .withMembers(members)
                  .withServed(stored.served().withServerStartTime(primary.startTime()));
          startLsn = Objects.requireNonNull(start.transaction()).commitLsn();
        } else {
          List<TableSchema> tables = publishTables(publication);
          var watchdog = new SnapshotWatchdog(context, control, primary, this::abortSession);
          try {
            if (stored != null) {
              new LossCheck(context, writer, stored, primary, control, replication)
                  .awaitPermission(slot, tables, () -> addConnection(database.openConnection()));
            }
            context.status().recordSnapshot(reason);
            ReplicationSlotInfo created = slot.recreateSlot(replication);
            startLsn = created.getConsistentPoint().asLong();
            start =
                takeSnapshot(
                    control,
                    replication,
                    Objects.requireNonNull(created.getSnapshotName()),
                    tables,
                    source,
                    members,
                    new ServedPosition(startLsn - 1, primary.startTime()));
          } finally {
            watchdog.stopThread();
          }
        }
        try (SqlConnection fenceConnection = addConnection(database.openConnection())) {
          PGReplicationStream stream = slot.openStream(replication, startLsn);
          if (reason != null) {
            slot.requirePosition(startLsn);
          }
          slot.recordOwner();
          primaries.setFollowedSlot(slot.getName(), primary);
          int senderPid = replication.getDriverApi().getBackendPID();
          String prefix = "candor.fence." + UUID.randomUUID();
          followStream(
              stream,
              new FenceWriter(
                  context,
                  fenceConnection,
                  new StandbyMonitor(
                      primaries,
                      context.clock(),
                      ServerState.query(fenceConnection),
                      start.members(),
                      polledLsn),
                  new ReplicatedCommits(
                      () -> {
                        var _ = context.authority().requestVersion();
                      }),
                  slot.getName(),
                  prefix,
                  primary,
                  senderPid),
              control,
              start);
        } catch (SQLException e) {
          if (UNUSABLE_SLOT_STATES.contains(String.valueOf(e.getSQLState()))) {
            throw new SourceException.SnapshotRequired(
                "the slot is unusable: " + SourceException.describeFailure(e));
          }
          throw e;
        }
      }
    } catch (SourceException.SnapshotRequired e) {
      throw e;
    } catch (SQLException | SourceException e) {
      throwIfAborted();
      throw e;
    } finally {
      primaries.clearFollowedSlot();
    }
  }

  /** Makes the current or next database call fail with {@code cause}. Thread-safe. */
  synchronized void abortSession(SourceException cause) {
    if (abortCause == null) {
      abortCause = cause;
      connections.forEach(SqlConnection::abort);
    }
  }

  private void prepareDatabase(Publication publication, ReplicationSlot slot)
      throws SQLException, InterruptedException {
    // The tables can stop the whole shard only if the publication must be created for them.
    var check =
        new DatabaseCheck(
            publication.connection(),
            context.database(),
            publication.queryOid() == 0 ? context.listTables() : List.of());
    long nowNanos = context.clock().getAsLong();
    if (!Stamps.isFresh(context.authority().getLeadershipStampNanos(nowNanos), nowNanos)) {
      throw new SourceException(
          "this replica cannot prove its quorum, so it leaves the slot to its successor");
    }
    slot.requireNoOtherCluster(stored == null);
    slot.terminateHolder();
    FenceWriter.terminateAbandoned(publication.connection(), slot.getName());
    slot.dropIfUnpublished();
    if (!check.getShardErrors().isEmpty()) {
      throw new SourceException(check.getShardErrors().getFirst().formatMessage());
    }

    publication.prepareOptions();
    if (stored == null || !context.listKeyPatterns().containsAll(stored.keyPatterns())) {
      publication.removeUnmapped(context.listTables());
    }
  }

  /** Returns the tables that have no problem. */
  private List<TableSchema> publishTables(Publication publication) {
    List<TableSchema> tables = new ArrayList<>();
    for (PostgresConfig.Table mapping : context.listTables()) {
      try {
        tables.add(TableCheck.publishTable(publication, mapping));
      } catch (SQLException | SourceException e) {
        context
            .status()
            .setTableProblem(mapping, "cannot be served: " + SourceException.describeFailure(e));
      }
    }
    return tables;
  }

  private static Checkpoint.Source identifySource(SqlConnection replication, long publicationOid)
      throws SQLException {
    return replication
        .queryRows(
            "IDENTIFY_SYSTEM",
            row ->
                new Checkpoint.Source(
                    row.getString("systemid"), row.getLong("timeline"), publicationOid))
        .getFirst();
  }

  private @Nullable String findSnapshotReason(Checkpoint.Source source, SqlConnection connection)
      throws SQLException {
    if (stored == null || stored.transaction() == null) {
      return "the store has no WAL position";
    } else if (!stored.source().equals(source)) {
      return "the source changed from " + stored.source() + " to " + source;
    } else if (connection.queryBoolean(
        "SELECT pg_current_wal_lsn() - '0/0' <= ?", stored.transaction().commitLsn())) {
      return "the database was restored: its WAL ends before the stored transaction";
    }
    return null;
  }

  /** Returns the stored members that apply to {@code source}. */
  private Members selectMembers(Checkpoint.Source source) {
    Members members = Members.NONE;
    if (stored != null && stored.source().systemId().equals(source.systemId())) {
      members =
          stored.source().timeline() == source.timeline()
              ? stored.members()
              : stored.members().withoutStandbyNames();
    }
    return members.withSystemId(source.systemId());
  }

  /**
   * Returns up to where an origin polled the timeline of {@code source}, or else the highest LSN.
   */
  private long findPolledLsn(Checkpoint.Source source) {
    return stored != null
            && stored.transaction() != null
            && stored.source().systemId().equals(source.systemId())
            && stored.source().timeline() == source.timeline()
        ? stored.transaction().commitLsn()
        : Long.MAX_VALUE;
  }

  private Checkpoint takeSnapshot(
      SqlConnection control,
      SqlConnection replication,
      String snapshotName,
      List<TableSchema> tables,
      Checkpoint.Source source,
      Members members,
      ServedPosition served)
      throws SQLException, InterruptedException {
    long fingerprint = context.computeMappingFingerprint();
    List<String> patterns = context.listKeyPatterns();
    List<String> allPatterns =
        stored == null
            ? patterns
            : Stream.concat(patterns.stream(), stored.keyPatterns().stream()).distinct().toList();
    try (SqlConnection connection = addConnection(context.database().openConnection());
        var _ = new TransactionHeartbeat(connection)) {
      connection.beginSnapshot();
      connection.execute(
          "SET TRANSACTION SNAPSHOT '"
              + connection.getDriverApi().escapeLiteral(snapshotName)
              + "'");
      // Any command ends the exporting transaction, which would otherwise time out.
      replication.execute("IDENTIFY_SYSTEM");
      awaitCommits(XidSnapshot.queryCurrent(connection), control);
      Map<String, TableSignature> signatures =
          new SnapshotCopier(context, writer)
              .copyTables(
                  connection,
                  tables,
                  new Checkpoint(
                      source,
                      allPatterns,
                      context.listMarkerPatterns(),
                      fingerprint,
                      Map.of(),
                      members,
                      null,
                      served));
      Checkpoint checkpoint =
          new Checkpoint(
              source,
              patterns,
              context.listMarkerPatterns(),
              fingerprint,
              signatures,
              members,
              null,
              served);
      writer.writeChanges(List.of(), List.of(), checkpoint);
      writer.awaitSealed();
      snapshotListener.run();
      return checkpoint;
    }
  }

  /**
   * Before 15.20, 16.16, 17.12 and 18.7, a slot's snapshot shows a transaction from its commit
   * record on. If it reads that one's rows before the commit status is set, it marks them as
   * aborted in the table itself.
   */
  private static void awaitCommits(XidSnapshot exported, SqlConnection control)
      throws SQLException, InterruptedException {
    while (!XidSnapshot.queryCurrent(control).covers(exported)) {
      Thread.sleep(COMMIT_POLL_INTERVAL);
    }
  }

  private void followStream(
      PGReplicationStream stream, FenceWriter fences, SqlConnection control, Checkpoint start)
      throws SQLException, InterruptedException {
    context.status().setStreaming();
    Thread fenceThread =
        Thread.ofPlatform().name("postgres-fence").daemon().start(() -> writeFences(fences));
    try (var reader =
            new WalReader(
                stream, control, control.getRowEncoding(), context.node().origin().dataDir());
        var follower = new WalFollower(context, writer, reader, control, fences)) {
      if (!context.listKeyPatterns().containsAll(start.keyPatterns())) {
        // The stream proves to the snapshot's LossCheck that a restarted server was not restored.
        follower.skipStoredTransaction(Objects.requireNonNull(start.transaction()));
        writer.writeChanges(List.of(), List.of(), start);
        writer.awaitSealed();
        throw new SourceException.SnapshotRequired("a key is no longer mapped");
      }
      follower.followStream(
          start.withMapping(
              context.listKeyPatterns(),
              context.listMarkerPatterns(),
              context.computeMappingFingerprint()));
    } finally {
      fenceThread.interrupt();
      fences.connection().abort();
      fenceThread.join();
    }
  }

  private void writeFences(FenceWriter fences) {
    try {
      fences.writeFences();
    } catch (SourceException e) {
      abortSession(e);
    } catch (SQLException | RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        abortSession(
            new SourceException(
                e.getCause() instanceof SocketTimeoutException
                    ? "a commit timed out: the server does not answer, or waits for a synchronous standby"
                    : "a fence failed: " + SourceException.describeFailure(e)));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      fences.commits().close();
    }
  }

  private synchronized SqlConnection addConnection(SqlConnection connection) {
    connections.add(connection);
    if (abortCause != null) {
      connection.abort();
      throw abortCause;
    }
    return connection;
  }

  private synchronized void throwIfAborted() {
    if (abortCause != null) {
      throw abortCause;
    }
  }
}
