package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.rows.ChangeSink;
import dev.candor.server.postgres.rows.RowMapper;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.wal.WalReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Converts the rows of open transactions while they stream, so that less work follows the commit.
 * The results are only a cache: the spool keeps every row. The stream's thread calls it.
 *
 * <p>A {@link Run} has consecutive rows of one relation and subtransaction. It omits the first,
 * which takes the usual path at the commit and so passes the checks that apply to all of them.
 */
final class PreparedRows implements WalReader.BlockListener {
  /** The changes of the {@code rowCount} rows that follow the first, under {@code mapper}. */
  static final class Run {
    final ChangeMapper mapper;
    final List<Change> changes = new ArrayList<>();
    int rowCount;

    private Run(ChangeMapper mapper) {
      this.mapper = mapper;
    }
  }

  /** Ends at the first row that has an effect on, or depends on, anything but its changes. */
  private final class Transaction implements ChangeSink {
    private final Map<Long, Run> runsByIndex = new HashMap<>();
    private final List<Change> rowChanges = new ArrayList<>();
    private final Map<ChangeMapper, ChangeMapper> silentMappers = new HashMap<>();
    private long byteCount;
    private boolean isStopped;

    @Override
    public void addChange(Change change) {
      rowChanges.add(change);
    }

    @Override
    public @Nullable Change findContent(String key) {
      isStopped = true;
      return null;
    }

    @Override
    public void recordForeignRow(PostgresConfig.Table table, String key, boolean isPresent) {
      isStopped = true;
    }

    private ChangeMapper createSilentMapper(ChangeMapper mapper) {
      return new ChangeMapper(
          new RowMapper.Context(
              mapperContext.shard(), mapperContext.placement(), (_, _) -> isStopped = true),
          mapper.getTable(),
          mapper.getSignature());
    }
  }

  private final RowMapper.Context mapperContext;
  private final ChangeWeigher weigher;
  private final long maxByteCount;
  private final LongFunction<@Nullable ChangeMapper> mappersByOid;
  private final Map<Integer, Transaction> transactionsByXid = new HashMap<>();
  private long totalByteCount;

  /** {@code mappersByOid} returns null unless the rows of a relation go directly to one table. */
  PreparedRows(SourceContext context, LongFunction<@Nullable ChangeMapper> mappersByOid) {
    mapperContext = context.createMapperContext();
    weigher = context.weigher();
    maxByteCount = context.config().getTransactionBufferBytes();
    this.mappersByOid = mappersByOid;
  }

  @Override
  public boolean addRow(
      int xid, long firstIndex, WalMessage.Relation relation, WalMessage.RowChange change)
      throws InterruptedException {
    Transaction transaction = transactionsByXid.computeIfAbsent(xid, _ -> new Transaction());
    Run run = transaction.runsByIndex.get(firstIndex);
    if (run == null) {
      ChangeMapper mapper = mappersByOid.apply(relation.oid());
      if (mapper == null) {
        return false;
      }
      run = new Run(mapper);
      transaction.runsByIndex.put(firstIndex, run);
    }
    try {
      transaction
          .silentMappers
          .computeIfAbsent(run.mapper, transaction::createSilentMapper)
          .applyRowChange(relation, change, transaction);
    } catch (SourceException.CopyRequired _) {
      return false;
    }
    if (transaction.isStopped) {
      return false;
    }
    for (Change converted : transaction.rowChanges) {
      run.changes.add(converted);
      long byteCount = weigher.estimateBytes(converted);
      transaction.byteCount += byteCount;
      totalByteCount += byteCount;
    }
    transaction.rowChanges.clear();
    run.rowCount++;
    if (totalByteCount > maxByteCount) {
      removeTransaction(xid);
      return false;
    }
    return true;
  }

  @Override
  public void removeTransaction(int xid) {
    Transaction removed = transactionsByXid.remove(xid);
    totalByteCount -= removed == null ? 0 : removed.byteCount;
  }

  /** Returns the run whose first row has {@code index} in the spool of {@code xid}, or null. */
  @Nullable Run findRun(int xid, long index) {
    Transaction transaction = transactionsByXid.get(xid);
    return transaction == null ? null : transaction.runsByIndex.get(index);
  }
}
