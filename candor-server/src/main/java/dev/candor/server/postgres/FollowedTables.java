package dev.candor.server.postgres;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.catalog.CatalogProbe;
import dev.candor.server.postgres.catalog.CatalogWatch;
import dev.candor.server.postgres.catalog.DdlMessage;
import dev.candor.server.postgres.catalog.DdlTrigger;
import dev.candor.server.postgres.catalog.ParentWatch;
import dev.candor.server.postgres.catalog.PartitionAncestry;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.sql.XidSnapshot;
import dev.candor.server.postgres.wal.WalReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The mapped tables of one session. Without DDL, a fence visits none of the served ones, and a row
 * change only those of its relation. The stream's thread calls it.
 *
 * <p>The {@link CatalogWatch} covers the DDL that preceded a transaction. The DDL within one needs
 * a {@link CatalogProbe}: after a message of the {@link DdlTrigger}, or without the trigger always.
 */
final class FollowedTables {
  private static final int MAX_RUNNING_COPY_COUNT = 4;

  /** The server sends a transaction's invalidations shortly after it becomes visible. */
  private static final long INVALIDATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Reads ahead in the stream. */
  interface DdlLookahead {
    /**
     * Returns false if no unread transaction that has committed by now has a {@link DdlMessage}.
     */
    boolean mayHaveMessage() throws SQLException;
  }

  /**
   * The tables as of their last change of state.
   *
   * @param pending those that are not resumable, or whose definition no fence has confirmed
   */
  private record Index(
      List<FollowedTable> served,
      List<FollowedTable> withheld,
      List<FollowedTable> pending,
      Map<Long, List<FollowedTable>> servedByRelationOid,
      Map<String, TableSignature> signaturesByKeyPattern) {}

  private final Publication publication;
  private final CatalogWatch watch;
  private final ParentWatch parents;
  private final WalReader reader;
  private final DdlLookahead lookahead;
  private final LongSupplier clock;
  private final CollectionPublisher collections;
  private final DeferredRowWriter rowWriter;
  private final List<FollowedTable> tables;
  private final PartitionAncestry ancestry;

  private @Nullable Index index;
  private boolean isWatchCurrent;
  private boolean areCollectionsCurrent;
  private boolean hasTrigger;
  private long pollNanos = Stamps.NONE;
  private long ddlMessageNanos = Stamps.NONE;

  /** The snapshot of the last {@link CatalogProbe}. */
  private @Nullable XidSnapshot probedXids;

  FollowedTables(
      SourceContext context,
      Publication publication,
      MisplacedRows misplacedRows,
      CollectionPublisher collections,
      WalReader reader,
      DdlLookahead lookahead) {
    this.reader = reader;
    this.lookahead = lookahead;
    clock = context.clock();
    parents = new ParentWatch(publication.connection());
    this.collections = collections;
    this.publication = publication;
    watch = new CatalogWatch(publication);
    ancestry = new PartitionAncestry(publication.connection(), context.clock());
    rowWriter =
        new DeferredRowWriter(context, misplacedRows, publication.connection().getRowEncoding());
    var copyPermits = new Semaphore(MAX_RUNNING_COPY_COUNT, true);
    tables =
        context.listTables().stream()
            .map(
                mapping ->
                    new FollowedTable(
                        context,
                        publication,
                        mapping,
                        copyPermits,
                        misplacedRows,
                        rowWriter,
                        this::recordChange))
            .toList();
  }

  void resumeTables(
      String slotName, Map<String, TableSignature> stored, TransactionBuffer transaction)
      throws SQLException {
    ancestry.loadHorizon(slotName);
    for (FollowedTable table : tables) {
      table.resumeTable(stored.get(table.getKeyPattern()), transaction);
      reader.keepAlive(clock.getAsLong());
    }
    publishCollections(transaction);
  }

  /** Applies all DDL that has returned, and returns the transactions that were visible before. */
  XidSnapshot pollCatalog(TransactionBuffer transaction) throws SQLException {
    long previousPollNanos = pollNanos;
    pollNanos = clock.getAsLong();
    if (isWatchCurrent) {
      CatalogWatch.Poll poll = watch.pollChanges();
      if (!poll.isChanged()) {
        ancestry.applyPoll(poll.snapshot());
        return poll.snapshot();
      }
    }
    watch.watchTables(listSchemas(getIndex().served));
    isWatchCurrent = true;
    XidSnapshot snapshot = probeCatalog(transaction);
    DdlTrigger trigger = DdlTrigger.queryState(publication.connection());
    hasTrigger = trigger.isInstalled();
    for (FollowedTable table : getIndex().served) {
      table.checkTrigger(trigger, transaction);
      reader.keepAlive(clock.getAsLong());
    }
    checkParents(previousPollNanos, transaction);
    return snapshot;
  }

  /** Must precede the first change of {@code transaction}, which is visible. */
  void beginChanges(TransactionBuffer transaction) throws SQLException {
    if (!hasTrigger) {
      applyOwnDdl(transaction);
    }
  }

  /** Must follow the last message of a transaction that had {@link #beginChanges}. */
  void endChanges(TransactionBuffer transaction) {
    getIndex().pending.forEach(table -> table.endChanges(transaction));
  }

  void applyRowChange(
      WalMessage.Relation relation, WalMessage.RowChange change, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    Index current = getIndex();
    for (FollowedTable table :
        current.servedByRelationOid.getOrDefault(relation.oid(), List.of())) {
      table.applyRowChange(relation, change, transaction);
    }
    for (FollowedTable table : current.withheld) {
      table.applyRowChange(relation, change, transaction);
    }
    if (ancestry.recordChange(relation)) {
      checkAncestry(relation, transaction);
    }
  }

  /** Returns null unless one table is served from {@code relationOid}, and is not deferred. */
  @Nullable ChangeMapper findDirectMapper(long relationOid) {
    List<FollowedTable> served =
        getIndex().servedByRelationOid.getOrDefault(relationOid, List.of());
    return served.size() == 1
            && !served.getFirst().isDeferred()
            && served.getFirst().getMapper().hasLeaf(relationOid)
        ? served.getFirst().getMapper()
        : null;
  }

  /** Returns whether a copy needs the changes of {@code xid} in one of {@code relationOids}. */
  boolean isCopying(int xid, Set<Long> relationOids) {
    return getIndex().withheld.stream().anyMatch(table -> table.needsChanges(xid, relationOids));
  }

  /** Withholds the tables of {@code rows}, at a cost that does not depend on their number. */
  void deferRows(WalReader.DetachedRows rows, TransactionBuffer transaction) throws SQLException {
    Map<Long, List<DeferredRowWriter.Target>> targetsByOid = new HashMap<>();
    var task = new DeferredRowWriter.TransactionTask(rows.spooled(), targetsByOid);
    rowWriter.addTask(task);
    Map<Long, List<FollowedTable>> tablesByOid = getIndex().servedByRelationOid;
    for (WalMessage.Relation relation : rows.relations()) {
      tablesByOid
          .getOrDefault(relation.oid(), List.of())
          .forEach(table -> table.deferRows(relation.oid(), transaction));
    }
    for (WalMessage.Relation relation : rows.relations()) {
      if (ancestry.recordChange(relation)) {
        checkAncestry(relation, transaction);
      }
      targetsByOid.put(
          relation.oid(),
          tablesByOid.getOrDefault(relation.oid(), List.of()).stream()
              .map(table -> table.findTarget(relation.oid()))
              .filter(Objects::nonNull)
              .toList());
    }
    RowDeferral.submitTask(
        rowWriter,
        targetsByOid.values().stream()
            .flatMap(List::stream)
            .map(DeferredRowWriter.Target::deferral)
            .distinct()
            .toList(),
        task);
  }

  void applyTruncate(WalMessage.Truncate truncate, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    applyOwnDdl(transaction);
    for (FollowedTable table : listCandidates(truncate.relationOids())) {
      table.applyTruncate(truncate, transaction);
    }
  }

  /** {@code content} is that of a message with the prefix {@link DdlMessage#PREFIX}. */
  void applyDdlMessage(String content, TransactionBuffer transaction) throws SQLException {
    ddlMessageNanos = clock.getAsLong();
    applyOwnDdl(transaction);
    DdlMessage message = DdlMessage.parse(content);
    if (message != null) {
      for (FollowedTable table : listCandidates(message.tableOids())) {
        table.applyDdlMessage(message, transaction);
      }
    }
  }

  /** Called when the stream has delivered every transaction before {@code startNanos}. */
  void applyFence(long startNanos, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    ancestry.applyFence(startNanos);
    for (FollowedTable table : getIndex().pending) {
      table.applyFence(startNanos, transaction);
      reader.keepAlive(clock.getAsLong());
    }
    publishCollections(transaction);
  }

  /** See {@link FollowedTable#skipMarker}. */
  boolean skipMarker(String key) {
    return getIndex().pending.stream().anyMatch(table -> table.skipMarker(key));
  }

  /** Returns the signatures of the tables whose rows are all stored, by key pattern. */
  Map<String, TableSignature> getSignatures() {
    return getIndex().signaturesByKeyPattern;
  }

  void close() {
    rowWriter.close();
    tables.forEach(FollowedTable::close);
  }

  private void recordChange(boolean hasNewSchema) {
    index = null;
    isWatchCurrent &= !hasNewSchema;
    areCollectionsCurrent &= !hasNewSchema;
  }

  private void publishCollections(TransactionBuffer transaction) {
    collections.publishSources(transaction);
    if (!areCollectionsCurrent) {
      collections.publishDefinitions(listSchemas(getIndex().served), transaction);
      areCollectionsCurrent = true;
    }
  }

  private void checkAncestry(WalMessage.Relation relation, TransactionBuffer transaction)
      throws SQLException {
    Map<Long, TableSignature> ownersByOid = new HashMap<>();
    for (FollowedTable owner :
        getIndex().servedByRelationOid.getOrDefault(relation.oid(), List.of())) {
      ownersByOid.put(owner.getMapper().getTable().getOid(), owner.getMapper().getSignature());
    }
    for (FollowedTable table : tables) {
      table.checkAncestry(relation, ancestry, ownersByOid, transaction);
    }
  }

  /**
   * Withholds the tables that DDL without a message may have given a partition for a while. The
   * transactions of that time would otherwise be served without its rows.
   */
  private void checkParents(long previousPollNanos, TransactionBuffer transaction)
      throws SQLException {
    List<FollowedTable> served = getIndex().served;
    Set<Long> tableOids = parents.pollInvalidations(listSchemas(served));
    if (tableOids.isEmpty()
        || previousPollNanos - ddlMessageNanos < INVALIDATION_DELAY_NANOS
        || lookahead.mayHaveMessage()) {
      return;
    }
    for (FollowedTable table : served) {
      if (tableOids.contains(table.getMapper().getTable().getOid())) {
        table.withholdTable(
            new SourceException.CopyRequired(
                "a partition may have been attached and removed without a message of the event trigger"),
            transaction);
      }
    }
  }

  private void applyOwnDdl(TransactionBuffer transaction) throws SQLException {
    if (probedXids == null || !probedXids.isVisible(transaction.getXid())) {
      probeCatalog(transaction);
    }
  }

  private XidSnapshot probeCatalog(TransactionBuffer transaction) throws SQLException {
    List<FollowedTable> served = getIndex().served;
    CatalogProbe.Result state = CatalogProbe.queryState(publication, listSchemas(served));
    inspectFiles(
        IntStream.range(0, served.size())
            .filter(position -> served.get(position).mayBeRewritten(state.hashes().get(position)))
            .mapToObj(served::get)
            .toList());
    for (int position = 0; position < served.size(); position++) {
      if (served.get(position).checkHash(state.hashes().get(position), transaction)) {
        reader.keepAlive(clock.getAsLong());
      }
    }
    probedXids = state.snapshot();
    ancestry.applyPoll(probedXids);
    return probedXids;
  }

  /** Takes one query for each of {@code rewritten}. */
  private void inspectFiles(List<FollowedTable> rewritten) throws SQLException {
    if (rewritten.isEmpty()) {
      return;
    }
    SqlConnection connection = publication.connection();
    connection.beginSnapshot();
    try {
      List<String> hashes = CatalogProbe.queryState(publication, listSchemas(rewritten)).hashes();
      DdlTrigger trigger = DdlTrigger.queryState(connection);
      for (int position = 0; position < rewritten.size(); position++) {
        rewritten.get(position).inspectFiles(hashes.get(position), trigger);
        reader.keepAlive(clock.getAsLong());
      }
    } finally {
      connection.execute("ROLLBACK");
    }
  }

  /** Returns the served tables that have one of {@code relationOids}, and the withheld ones. */
  private List<FollowedTable> listCandidates(List<Long> relationOids) {
    Index current = getIndex();
    List<FollowedTable> candidates = new ArrayList<>(current.withheld);
    relationOids.stream()
        .flatMap(oid -> current.servedByRelationOid.getOrDefault(oid, List.of()).stream())
        .distinct()
        .forEach(candidates::add);
    return candidates;
  }

  private static List<TableSchema> listSchemas(List<FollowedTable> served) {
    return served.stream().map(table -> table.getMapper().getTable()).toList();
  }

  private Index getIndex() {
    if (index == null) {
      index =
          new Index(
              tables.stream().filter(FollowedTable::isServed).toList(),
              tables.stream().filter(table -> !table.isServed()).toList(),
              tables.stream().filter(FollowedTable::isPending).toList(),
              new HashMap<>(),
              new HashMap<>());
      for (FollowedTable table : index.served) {
        if (table.isResumable()) {
          index.signaturesByKeyPattern.put(table.getKeyPattern(), table.getMapper().getSignature());
        }
        for (long oid : table.getMapper().getTable().listRelationOids()) {
          index.servedByRelationOid.computeIfAbsent(oid, _ -> new ArrayList<>()).add(table);
        }
      }
    }
    return index;
  }
}
