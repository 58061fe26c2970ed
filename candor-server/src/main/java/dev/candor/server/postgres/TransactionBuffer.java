package dev.candor.server.postgres;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoredRecord;
import dev.candor.core.origin.Truncation;
import dev.candor.core.origin.WithheldKeys;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.Members;
import dev.candor.server.postgres.rows.ChangeSink;
import dev.candor.server.postgres.sql.DataError;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects one transaction, and stores it as one write. Once it {@link #isLarge}, that write
 * withholds its tables, and a {@link RowDeferral} of each takes the remaining rows.
 */
final class TransactionBuffer implements ChangeSink {
  /** Bounds the search for all truncated keys to about 100,000 small records of any table. */
  private static final long MAX_SCAN_WEIGHT = 64 << 20;

  /** Bounds the changes that the stream's thread converts from one backlog at a fence. */
  private static final long MAX_REPLAYED_BYTES = 16 << 20;

  private final SourceContext context;
  private final ShardWriter writer;
  private final MisplacedRows misplacedRows;
  private final Checkpoint previous;
  private final WalMessage.Begin begin;
  private long instant;
  private CommitTimes.Margin margin;
  private final WeighedChanges changes;

  /** Withholdings, truncations and releases, which are stored after the changes. */
  private final List<Change> finalChanges = new ArrayList<>();

  /** The tables that need a copy if the session ends before this transaction is stored. */
  private final Set<String> withheldPatterns = new HashSet<>();

  /** The templates whose stored keys this transaction deletes by a {@link Truncation}. */
  private final List<KeyTemplate> truncatedTemplates = new ArrayList<>();

  private final List<Runnable> sealActions = new ArrayList<>();
  private VersionVector dependencies = VersionVector.EMPTY;
  private long deferredBytes;
  private long remainingScanWeight = MAX_SCAN_WEIGHT;
  private final long maxByteCount;
  private boolean isLarge;
  private boolean hasContent;
  private boolean releasesTable;
  private long expectedCount;
  private long addedCount;

  TransactionBuffer(
      SourceContext context,
      ShardWriter writer,
      MisplacedRows misplacedRows,
      Checkpoint previous,
      WalMessage.Begin begin) {
    this.context = context;
    this.writer = writer;
    this.misplacedRows = misplacedRows;
    this.previous = previous;
    this.begin = begin;
    changes = new WeighedChanges(context.weigher()::estimateBytes);
    long commitMicros = context.authority().getDatabaseClock().assignMicros(begin.commitMicros());
    instant = commitMicros / CommitTimes.INSTANT_MICROS;
    margin = CommitTimes.Margin.of(commitMicros);
    maxByteCount = context.config().getTransactionBufferBytes();
  }

  long getInstant() {
    return instant;
  }

  /** A write claims that the shard has every commit before its instant. */
  void setInstant(long provenInstant) {
    instant = provenInstant;
    margin = CommitTimes.Margin.NONE;
  }

  /** Lets a transaction be {@link #isLarge} before it has outgrown the buffer. */
  void setExpectedCount(long changeCount) {
    expectedCount = changeCount;
  }

  /**
   * Records a change or a logical message. A transaction without one is no position to resume from:
   * the server sends it only if it streams it in blocks, which it may not do again.
   */
  void recordContent() {
    hasContent = true;
  }

  WalMessage.Begin getBegin() {
    return begin;
  }

  int getXid() {
    return begin.xid();
  }

  /** Returns whether it has exceeded {@code transaction_buffer}, or is expected to. */
  boolean isLarge() {
    return isLarge;
  }

  /** Refuses the keys of {@code table} from this transaction on, or with null serves them. */
  void setWithheld(PostgresConfig.Table table, @Nullable String reason) {
    finalChanges.add(createWithholding(table, reason));
    if (reason != null) {
      withheldPatterns.add(table.key().toString());
    } else {
      releasesTable = true;
    }
  }

  /** Adds a change that is stored together with the transaction's releases. */
  void addFinalChange(Change change) {
    finalChanges.add(change);
  }

  /**
   * Seals the withholdings so far at the previous transaction's instant. The DDL that caused them
   * returned after that transaction had committed, and may have no transaction in the stream.
   */
  void storeWithholdings() throws InterruptedException {
    if (!finalChanges.isEmpty()) {
      writer.writeChanges(
          List.copyOf(finalChanges), List.of(), previous.withoutTables(withheldPatterns));
      finalChanges.clear();
      // In one tick with this transaction, they would take its instant.
      writer.awaitSealed();
    }
  }

  /** Runs {@code action}, which must not block, once this transaction is sealed. */
  void runWhenSealed(Runnable action) {
    sealActions.add(action);
  }

  @Override
  public void addChange(Change change) {
    putChange(change);
    countRow(0);
  }

  /** Counts a row toward {@link #isLarge}. {@code spooledBytes} is 0 if it is in the buffer. */
  void countRow(int spooledBytes) {
    deferredBytes += spooledBytes;
    addedCount++;
    long totalBytes = changes.getByteCount() + deferredBytes;
    if (!isLarge
        && (totalBytes > maxByteCount
            || (totalBytes > ShardWriter.PART_BYTES
                && totalBytes / addedCount * expectedCount > maxByteCount))) {
      isLarge = true;
      context.status().recordSplitTransaction();
    }
  }

  /**
   * Adds the first changes of a withheld table's {@code backlog}. It may store them in earlier
   * writes, so the transaction must have no other change.
   *
   * @return false if changes remain in {@code backlog}, which must then get no more
   */
  boolean replayBacklog(ChangeBacklog backlog) throws InterruptedException {
    var sink =
        new ChangeSink() {
          long replayedBytes;

          @Override
          public void addChange(Change change) throws InterruptedException {
            long previousByteCount = changes.getByteCount();
            putChange(change);
            replayedBytes +=
                Math.max(changes.getByteCount() - previousByteCount, change.estimateBytes());
            if (changes.getByteCount() > maxByteCount) {
              writer.writeChanges(changes.takeChanges(), List.of(), null);
            }
          }

          @Override
          public @Nullable Change findContent(String key) throws InterruptedException {
            return TransactionBuffer.this.findContent(key);
          }

          @Override
          public void recordForeignRow(PostgresConfig.Table table, String key, boolean isPresent) {
            misplacedRows.recordRow(table, key, isPresent);
          }
        };
    return backlog.replayWhile(sink, () -> sink.replayedBytes < MAX_REPLAYED_BYTES);
  }

  @Override
  public void recordForeignRow(PostgresConfig.Table table, String key, boolean isPresent) {
    misplacedRows.recordRow(table, key, isPresent);
  }

  /**
   * Deletes every key of {@code template}, because TRUNCATE names no rows. If single deletes would
   * delay the fences, it starts a {@link Truncation} instead.
   *
   * @return whether a {@link TruncationSweep} must follow
   */
  boolean deleteKeys(KeyTemplate template) throws InterruptedException {
    changes.removeChanges(template::matches);
    List<Change> deletes = listDeletes(template);
    if (deletes == null) {
      truncatedTemplates.add(template);
      finalChanges.add(Truncation.createStart(template.formatWildcards()));
      return true;
    }
    deletes.forEach(this::addChange);
    return false;
  }

  /**
   * Reports each invalid version, and returns false if there is one.
   *
   * @param isOrdered whether this transaction follows every shard already, so none need be asked
   */
  boolean addDependencies(String versions, boolean isOrdered) throws InterruptedException {
    boolean isValid = true;
    for (String element : versions.split(",", -1)) {
      try {
        for (Version version :
            VersionVector.parse(element, context.node().shards().size()).versions()) {
          isValid &= addDependency(version, isValid && !isOrdered);
        }
      } catch (IllegalArgumentException e) {
        context.status().recordError(DataError.INVALID_DEPENDENCY, String.valueOf(e.getMessage()));
        isValid = false;
      }
    }
    return isValid;
  }

  /**
   * Depends on every version issued so far. The transaction has committed and cannot be rejected,
   * and whichever version its invalid dependency meant is among those.
   *
   * @return see {@link ShardWriter#synchronizeClock}
   */
  boolean addAllShardDependencies(long deadlineNanos) throws InterruptedException {
    List<Integer> shards =
        IntStream.range(0, context.node().shards().size())
            .filter(shard -> shard != context.node().origin().shard())
            .boxed()
            .toList();
    boolean isSynchronized = writer.synchronizeClock(shards, deadlineNanos);
    long tick = writer.readNextTick();
    shards.forEach(
        shard -> dependencies = dependencies.merge(VersionVector.of(new Version(shard, tick, 0))));
    return isSynchronized;
  }

  @Override
  public @Nullable Change findContent(String key) throws InterruptedException {
    Change change = changes.findChange(key);
    return change != null || truncatedTemplates.stream().anyMatch(template -> template.matches(key))
        ? change
        : writer.findContent(key);
  }

  boolean isEmpty() {
    return changes.isEmpty()
        && finalChanges.isEmpty()
        && sealActions.isEmpty()
        && dependencies.isEmpty()
        && withheldPatterns.isEmpty();
  }

  /** Returns the new checkpoint. {@code servedTables} has the signatures by key pattern. */
  Checkpoint commitChanges(Map<String, TableSignature> servedTables, Members members)
      throws InterruptedException {
    boolean changesRows = !changes.isEmpty() || !truncatedTemplates.isEmpty() || releasesTable;
    Checkpoint checkpoint =
        previous
            .withState(servedTables, hasContent ? begin : previous.transaction())
            .withMembers(members)
            .withServed(
                changesRows
                    ? previous.served().withChangeLsn(begin.commitLsn())
                    : previous.served());
    List<Change> all = changes.takeChanges();
    all.addAll(finalChanges);
    writer.writeTransaction(all, dependencies.versions(), checkpoint, instant, margin);
    sealActions.forEach(action -> writer.runWhenSealed(_ -> action.run()));
    if (!truncatedTemplates.isEmpty()) {
      writer.awaitTruncation();
    }
    return checkpoint;
  }

  private static Change createWithholding(PostgresConfig.Table table, @Nullable String reason) {
    String pattern = new KeyTemplate(table.key()).formatWildcards();
    return reason == null
        ? WithheldKeys.createRelease(pattern)
        : WithheldKeys.createWithholding(pattern, reason);
  }

  /** Returns null if the keys are too costly to find, or their deletes do not fit the buffer. */
  private @Nullable List<Change> listDeletes(KeyTemplate template) throws InterruptedException {
    List<Change> deletes = new ArrayList<>();
    long[] remainingBytes = {maxByteCount - changes.getByteCount()};
    // The snapshot also seals the earlier writes, whose ticks are then below a truncation's.
    try (StoreSnapshot view = writer.openSnapshot()) {
      remainingScanWeight =
          StoredRecord.scanContents(
              view,
              template.getPrefix(),
              remainingScanWeight,
              stored -> {
                if (template.matches(stored.key())) {
                  deletes.add(Change.createDelete(stored.key()));
                  remainingBytes[0] -= context.weigher().estimateBytes(deletes.getLast(), stored);
                }
                return remainingBytes[0] >= 0;
              });
      return remainingScanWeight > 0 ? deletes : null;
    }
  }

  private boolean addDependency(Version version, boolean mayWait) throws InterruptedException {
    if (version.shard() == context.node().origin().shard()) {
      return true; // A version follows every earlier version of its own shard.
    }
    if (writer.hasReached(version) || (mayWait && writer.confirmDependency(version))) {
      dependencies = dependencies.merge(VersionVector.of(version));
      return true;
    }
    context
        .status()
        .recordError(
            DataError.INVALID_DEPENDENCY,
            "version " + version + " names a tick that its shard has not reached or confirmed");
    return false;
  }

  private void putChange(Change change) {
    misplacedRows.recordChange(change);
    changes.putChange(change);
  }
}
