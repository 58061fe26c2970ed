package dev.candor.server.postgres;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.catalog.DdlMessage;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.failover.DatabaseClock;
import dev.candor.server.postgres.failover.FenceAuthority;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.sql.XidSnapshot;
import dev.candor.server.postgres.wal.WalReader;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Stores the transactions of a replication stream, and turns its fences into stamps.
 *
 * <p>The server streams a commit before its own sessions can see it. A transaction is therefore
 * stored only after a poll of the catalog has seen it, so that {@link FollowedTables} has all DDL
 * up to it, and once it is among the {@link ReplicatedCommits}.
 *
 * <p>The slot is confirmed only up to the start of the last durable commit record. A resumed stream
 * therefore begins with the stored transaction again. If it begins with any other, the slot, the
 * store or the database was replaced or restored, and transactions may be missing.
 */
final class WalFollower implements AutoCloseable {
  private static final String DEPENDENCY_PREFIX = "candor.after";

  /** How often the slot advances, also while no mapped row changes. */
  private static final long CONFIRM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits the load on the database. One probe covers every commit before it. */
  private static final long PROBE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final SourceContext context;
  private final ShardWriter writer;
  private final WalReader reader;
  private final SqlConnection connection;
  private final Publication publication;
  private final FenceWriter fences;
  private final PendingFences pendingFences;
  private final MisplacedRows misplacedRows;
  private final FollowedTables tables;
  private final PreparedRows preparedRows;
  private @Nullable XidSnapshot visibleXids;
  private ServedPosition.@Nullable Abort streamedAbort;
  private long probeNanos;
  private long nextProbeNanos = System.nanoTime();

  /**
   * The contents of the non-transactional dependency messages that precede the next transaction.
   */
  private final List<String> pendingDependencies = new ArrayList<>();

  private boolean hasUnknownDependency;
  private boolean hasSilentShard;

  /** The transactions that this snapshot shows already follow every other shard. */
  private @Nullable XidSnapshot orderedXids;

  WalFollower(
      SourceContext context,
      ShardWriter writer,
      WalReader reader,
      SqlConnection connection,
      FenceWriter fences)
      throws InterruptedException {
    this.context = context;
    this.writer = writer;
    this.reader = reader;
    this.connection = connection;
    this.fences = fences;
    pendingFences =
        new PendingFences(fences.standbys(), context.status(), context.clock().getAsLong());
    misplacedRows = new MisplacedRows(context);
    publication = new Publication(connection, context.database());
    tables =
        new FollowedTables(
            context,
            publication,
            misplacedRows,
            new CollectionPublisher(context, writer, fences.primary().systemId()),
            reader,
            this::mayHaveDdlMessage);
    preparedRows = new PreparedRows(context, tables::findDirectMapper);
  }

  /** Ends only with an exception. {@code start} has no transaction directly after a snapshot. */
  void followStream(Checkpoint start) throws SQLException, InterruptedException {
    if (start.transaction() != null) {
      skipStoredTransaction(start.transaction());
    }
    var transaction = new TransactionBuffer(context, writer, misplacedRows, start, readBegin());
    tables.resumeTables(fences.slotName(), start.tables(), transaction);
    reader.setListener(preparedRows);
    misplacedRows.startThread();
    Checkpoint stored = start;
    long confirmedNanos = Stamps.NONE;
    boolean isResumedSlowly = false;
    while (true) {
      fences.commits().awaitReplication(transaction.getBegin());
      awaitVisibility(transaction);
      transaction.storeWithholdings();
      for (String versions : pendingDependencies) {
        addDependencies(versions, transaction);
      }
      pendingDependencies.clear();
      PendingFences.Fence fence = readTransaction(transaction);
      if (hasUnknownDependency && !Objects.equals(orderedXids, visibleXids)) {
        hasSilentShard = !transaction.addAllShardDependencies(findExpiryNanos(transaction));
        orderedXids = hasSilentShard ? null : visibleXids;
      }
      hasUnknownDependency = false;
      long nowNanos = context.clock().getAsLong();
      boolean isConfirmDue = nowNanos - confirmedNanos >= CONFIRM_INTERVAL_NANOS;
      if (isConfirmDue) {
        confirmedNanos = nowNanos;
        publication.requireAllOperations();
        reader.confirmLsn(writer.getDurableLsn());
      }
      Members members = fences.standbys().getMembers();
      if (isConfirmDue
          || isResumedSlowly
          || !transaction.isEmpty()
          || !stored.members().equals(members)) {
        // A resumed stream begins with the stored transaction, which should be a small one.
        isResumedSlowly = transaction.isLarge();
        stored = transaction.commitChanges(tables.getSignatures(), members);
      }
      if (streamedAbort != null) {
        // The next write stores it.
        stored = stored.withServed(stored.served().withAbort(streamedAbort));
        streamedAbort = null;
      }
      if (fence != null) {
        writer.runWhenSealed(
            version ->
                context.authority().completeFence(fence.startNanos(), fence.instant(), version));
      }
      transaction = new TransactionBuffer(context, writer, misplacedRows, stored, readBegin());
    }
  }

  @Override
  public void close() {
    tables.close();
    misplacedRows.close();
  }

  private void awaitVisibility(TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    while (visibleXids == null || !visibleXids.isVisible(transaction.getXid())) {
      Thread.sleep(Duration.ofNanos(nextProbeNanos - System.nanoTime()));
      visibleXids = tables.pollCatalog(transaction);
      probeNanos = context.clock().getAsLong();
      nextProbeNanos = System.nanoTime() + PROBE_PAUSE_NANOS;
    }
  }

  /** A fence that starts now follows every transaction that has committed. */
  private boolean mayHaveDdlMessage() throws SQLException {
    long nowNanos = context.clock().getAsLong();
    var _ = context.authority().requestVersion();
    WalMessage.Logical first =
        reader.findUnreadMessage(
            logical ->
                logical.prefix().equals(DdlMessage.PREFIX)
                    || (logical.prefix().equals(fences.prefix())
                        && FenceWriter.Content.parse(logical.content()).startNanos() > nowNanos));
    return first == null || first.prefix().equals(DdlMessage.PREFIX);
  }

  private void addDependencies(String versions, TransactionBuffer transaction)
      throws InterruptedException {
    hasUnknownDependency |=
        !transaction.addDependencies(
            versions,
            hasUnknownDependency
                || Objects.equals(orderedXids, visibleXids)
                || (hasSilentShard && findExpiryNanos(transaction) - System.nanoTime() <= 0));
  }

  /** Returns the fence that counts from this transaction on, or null. */
  private PendingFences.@Nullable Fence readTransaction(TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    PendingFences.Fence completed = null;
    boolean isFromApplication = false;
    boolean hasOrigin = false;
    boolean mayDetach = true;
    boolean isStreamed = reader.isStreamed();
    long commitLsn = transaction.getBegin().commitLsn();
    transaction.setExpectedCount(reader.getUnreadCount());
    for (WalMessage message = reader.readMessage();
        !(message instanceof WalMessage.Commit);
        message = reader.readMessage()) {
      if (!isFromApplication && isApplicationMessage(message)) {
        isFromApplication = true;
        tables.beginChanges(transaction);
        pendingFences.awaitProof(
            new PendingFences.Fence(probeNanos, commitLsn, transaction.getInstant()),
            context.clock());
      }
      // Only a streamed transaction keeps the logical messages of a savepoint that was rolled back.
      if (message instanceof WalMessage.Logical ? !isStreamed : isApplicationMessage(message)) {
        transaction.recordContent();
      }
      switch (message) {
        case WalMessage.RowChange change -> {
          tables.applyRowChange(reader.getRelation(change.relationOid()), change, transaction);
          context
              .status()
              .recordRowChanges(1 + applyPreparedRows(change.relationOid(), transaction));
          mayDetach = mayDetach && (!transaction.isLarge() || detachRows(transaction));
        }
        case WalMessage.Truncate truncate -> tables.applyTruncate(truncate, transaction);
        case WalMessage.Logical logical when logical.prefix().equals(DdlMessage.PREFIX) ->
            tables.applyDdlMessage(logical.content(), transaction);
        case WalMessage.Logical logical when logical.prefix().equals(DEPENDENCY_PREFIX) ->
            addDependencies(logical.content(), transaction);
        case WalMessage.Logical logical when logical.prefix().equals(misplacedRows.getPrefix()) ->
            misplacedRows.applyMessage(logical.content(), tables::skipMarker, transaction);
        case WalMessage.Logical logical when logical.prefix().equals(fences.prefix()) -> {
          FenceWriter.Content content = FenceWriter.Content.parse(logical.content());
          pendingFences.addFence(
              new PendingFences.Fence(content.startNanos(), commitLsn, transaction.getInstant()));
          if (content.abortedXid() != 0) {
            streamedAbort = new ServedPosition.Abort(content.abortedXid(), commitLsn);
          }
          completed = pendingFences.takeCompleted();
          transaction.setInstant(pendingFences.getProvenInstant());
          tables.applyFence(pendingFences.getCompletedNanos(), transaction);
        }
        case WalMessage.Origin _ -> hasOrigin = true;
        default -> {}
      }
    }
    if (!isFromApplication) {
      transaction.setInstant(pendingFences.getProvenInstant());
      return completed;
    }
    tables.endChanges(transaction);
    if (hasOrigin || (isStreamed && mayHaveOrigin(transaction))) {
      context.authority().getDatabaseClock().recordUndatedCommit();
    }
    return completed;
  }

  /**
   * Returns how many rows after the last one that was read it has taken from {@link PreparedRows}.
   */
  @SuppressWarnings("ReferenceEquality") // Each definition has its own mapper.
  private int applyPreparedRows(long relationOid, TransactionBuffer transaction) {
    PreparedRows.Run run = preparedRows.findRun(transaction.getXid(), reader.getMessageIndex());
    if (run == null
        || transaction.isLarge()
        || run.mapper != tables.findDirectMapper(relationOid)
        || tables.isCopying(transaction.getXid(), Set.of(relationOid))) {
      return 0;
    }
    run.changes.forEach(transaction::addChange);
    reader.skipRows(run.rowCount);
    return run.rowCount;
  }

  /**
   * Passes the unread rows of a spooled transaction to another thread, unless a TRUNCATE or DDL is
   * among them. Returns whether to try again after the next row.
   */
  private boolean detachRows(TransactionBuffer transaction) throws SQLException {
    Set<Long> relationOids = reader.findDetachableOids();
    if (relationOids != null && !tables.isCopying(transaction.getXid(), relationOids)) {
      context.status().recordRowChanges(reader.getUnreadCount());
      tables.deferRows(reader.detachRows(), transaction);
    }
    return relationOids == null;
  }

  /**
   * Returns the {@link System#nanoTime} from which freshness alone orders {@code transaction} after
   * its dependencies. It counts from the commit, so that the waits of a backlog do not add up.
   */
  private long findExpiryNanos(TransactionBuffer transaction) {
    return fences.commits().findCommittedNanos(transaction.getBegin().commitLsn())
        + FenceAuthority.LEASE_EXPIRY_WAIT.toNanos();
  }

  /**
   * A streamed transaction has an Origin message only if its first change had the origin, which one
   * of DDL has not. An early timestamp also shows an origin that has been dropped since.
   */
  private boolean mayHaveOrigin(TransactionBuffer transaction) throws SQLException {
    return DatabaseClock.toInstant(transaction.getBegin().commitMicros()) < transaction.getInstant()
        || connection.queryBoolean("SELECT EXISTS (SELECT FROM pg_replication_origin)");
  }

  private static boolean isApplicationMessage(WalMessage message) {
    return message instanceof WalMessage.RowChange
        || message instanceof WalMessage.Truncate
        || (message instanceof WalMessage.Logical logical
            && (logical.prefix().equals(DEPENDENCY_PREFIX)
                || logical.prefix().equals(DdlMessage.PREFIX)));
  }

  /** Throws unless the stream begins with {@code stored}, which proves that the server has it. */
  void skipStoredTransaction(WalMessage.Begin stored) throws SQLException, InterruptedException {
    if (!readBegin().equals(stored)) {
      throw new SourceException.SnapshotRequired(
          "the slot does not continue from the stored transaction at "
              + LogSequenceNumber.valueOf(stored.commitLsn()).asString());
    }
    while (!(reader.readMessage() instanceof WalMessage.Commit)) {
      // Only its descriptions of relations are needed.
    }
  }

  private WalMessage.Begin readBegin() throws SQLException, InterruptedException {
    while (true) {
      WalMessage message = reader.readMessage();
      if (message instanceof WalMessage.Begin begin) {
        return begin;
      } else if (message instanceof WalMessage.Logical logical
          && logical.prefix().equals(DEPENDENCY_PREFIX)) {

        // The transaction that emitted it commits later, and so follows the next one.
        pendingDependencies.add(logical.content());
        orderedXids = null;
      }
    }
  }
}
