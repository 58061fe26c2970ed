package dev.candor.server.postgres;

import dev.candor.client.Version;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.Precondition;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredRecord;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines one session's writes to the shard. They are stored in order, and after a failure no
 * later one is submitted, so the store always holds a prefix of them. One thread calls it.
 */
final class ShardWriter {
  /** The size of each write of a copy, and of the backlog that the stream's thread replays. */
  static final int PART_BYTES = 1 << 20;

  private static final long MAX_PENDING_BYTES = 8 << 20;
  private static final int WRITE_OVERHEAD_BYTES = 512;
  private static final int SCAN_PAGE_SIZE = 4_096;

  /** Receives a stored key. */
  interface KeyVisitor {
    void visitKey(String key, int keyId) throws InterruptedException;
  }

  private record Pending(
      List<Change> changes, long byteCount, long commitLsn, CompletableFuture<Version> result) {}

  /** {@code result} distinguishes equal changes of two writes, such as deletes of one key. */
  private record PendingChange(Change change, CompletableFuture<Version> result) {}

  private final ShardLeader leader;
  private final BooleanSupplier isCancelled;
  private final Queue<Pending> pendingWrites = new ArrayDeque<>();
  private final Map<String, PendingChange> pendingChanges = new HashMap<>();

  /** The last of {@link #pendingWrites}, which {@link #pendingChanges} lacks until it is needed. */
  private final Queue<Pending> unindexedWrites = new ArrayDeque<>();

  /** Whether {@link #findContent} skips truncated records. A copy must see them. */
  private boolean skipsTruncatedRecords;

  private long pendingBytes;
  private long durableLsn;
  private @Nullable Checkpoint lastCheckpoint;

  /** Completes after every write and action so far, with the version of the last write. */
  private CompletableFuture<Version> tail;

  /** Confined to the mesh thread. */
  private boolean hasFailed;

  /**
   * Submits a barrier, after which the store shows all that earlier sessions wrote.
   *
   * @param isCancelled must be true before the mesh thread starts another leadership
   */
  ShardWriter(ShardLeader leader, BooleanSupplier isCancelled) {
    this.leader = leader;
    this.isCancelled = isCancelled;
    tail = submitRequest(new WriteRequest(List.of(), List.of(), Precondition.NONE, new byte[0]));
  }

  /**
   * Submits one atomic write. Blocks while too many bytes are pending. A null {@code checkpoint}
   * keeps the stored one.
   */
  void writeChanges(
      List<Change> changes, List<Version> confirmedDependencies, @Nullable Checkpoint checkpoint)
      throws InterruptedException {
    writeTransaction(changes, confirmedDependencies, checkpoint, 0, CommitTimes.Margin.NONE);
  }

  /** Like {@link #writeChanges}, for a write that makes a commit of {@code instant} visible. */
  void writeTransaction(
      List<Change> changes,
      List<Version> confirmedDependencies,
      @Nullable Checkpoint checkpoint,
      long instant,
      CommitTimes.Margin margin)
      throws InterruptedException {
    removeCompleted();
    byte[] position = checkpoint == null ? new byte[0] : checkpoint.encodePosition();
    WriteRequest request =
        WriteRequest.createSourced(changes, confirmedDependencies, position, instant)
            .withMargin(margin);
    long byteCount = WRITE_OVERHEAD_BYTES;
    if (checkpoint != null) {
      if (lastCheckpoint == null || !checkpoint.hasStateOf(lastCheckpoint)) {
        byte[] state = checkpoint.encode();
        var records = new Mutations();
        records.put(StoreKeys.forSourceState(), state);
        request = request.withOwnRecords(records);
        byteCount += state.length;
      }
      lastCheckpoint = checkpoint;
    }
    CompletableFuture<Version> result = submitRequest(request);
    tail = tail.thenCompose(_ -> result);
    for (Change change : changes) {
      byteCount += change.estimateBytes();
    }
    pendingBytes += byteCount;
    WalMessage.Begin transaction = checkpoint == null ? null : checkpoint.transaction();
    var write =
        new Pending(changes, byteCount, transaction == null ? 0 : transaction.commitLsn(), tail);
    pendingWrites.add(write);
    unindexedWrites.add(write);
  }

  /** Passes the last write's version to {@code action} once all writes so far are sealed. */
  void runWhenSealed(Consumer<Version> action) {
    tail =
        tail.thenApply(
            version -> {
              action.accept(version);
              return version;
            });
  }

  void awaitSealed() throws InterruptedException {
    awaitResult(tail);
    removeCompleted();
  }

  /** Must follow the write of a truncation, which {@link #findContent} then includes. */
  void awaitTruncation() throws InterruptedException {
    awaitSealed();
    skipsTruncatedRecords = true;
  }

  /** Returns the commit LSN of the last durable transaction of this session, or 0. */
  long getDurableLsn() throws InterruptedException {
    removeCompleted();
    return durableLsn;
  }

  /** Returns the last submitted or stored content of {@code key}. */
  @Nullable Change findContent(String key) throws InterruptedException {
    // The writer of a TableCopy may have replaced the changes of a completed write.
    removeCompleted();
    for (Pending write; (write = unindexedWrites.poll()) != null; ) {
      for (Change change : write.changes) {
        pendingChanges.put(change.key(), new PendingChange(change, write.result));
      }
    }
    PendingChange pending = pendingChanges.get(key);
    if (pending != null) {
      return pending.change;
    }
    try (StoreSnapshot view = leader.log().openSnapshot()) {
      StoredRecord stored =
          skipsTruncatedRecords
              ? StoredRecord.findUntruncated(view, key)
              : StoredRecord.find(view, key);
      return stored == null ? null : stored.content();
    }
  }

  /** Returns a snapshot that includes all writes so far. */
  StoreSnapshot openSnapshot() throws InterruptedException {
    awaitSealed();
    return leader.log().openSnapshot();
  }

  static void scanKeys(StoreView view, KeyTemplate template, KeyVisitor visitor)
      throws InterruptedException {
    for (var entries = streamKeyIds(view, template).iterator(); entries.hasNext(); ) {
      Map.Entry<String, Integer> entry = entries.next();
      visitor.visitKey(entry.getKey(), entry.getValue());
    }
  }

  /** Reads in pages, so that the consumer can block without holding the store's lock. */
  static Stream<Map.Entry<String, Integer>> streamKeyIds(StoreView view, KeyTemplate template) {
    String prefix = template.getPrefix();
    return Stream.iterate(
            StoredRecord.listKeyIds(view, prefix, prefix, SCAN_PAGE_SIZE),
            page -> !page.isEmpty(),
            page -> StoredRecord.listKeyIds(view, prefix, page.lastKey(), SCAN_PAGE_SIZE))
        .flatMap(page -> page.entrySet().stream())
        .filter(entry -> template.matches(entry.getKey()));
  }

  boolean hasReached(Version dependency) {
    return dependency.tick() <= leader.clockTick().getAsLong();
  }

  /**
   * Blocks until this shard's clock has reached {@code dependency}.
   *
   * @return false if its shard never issued that version, or does not answer
   */
  boolean confirmDependency(Version dependency) throws InterruptedException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Consumer<WriteResult.@Nullable Cause> callback =
        cause -> {
          if (cause == null
              || cause == WriteResult.Cause.UNKNOWN_DEPENDENCY
              || cause == WriteResult.Cause.UNCONFIRMED_DEPENDENCY) {
            result.complete(cause == null);
          } else {
            result.completeExceptionally(
                new SourceException(
                    "a transaction depends on the future version "
                        + dependency
                        + ", and waits for shard "
                        + dependency.shard()
                        + " to confirm it"));
          }
        };
    leader
        .meshQueue()
        .accept(
            nowNanos -> leader.node().confirmDependencies(List.of(dependency), callback, nowNanos));
    return awaitResult(result);
  }

  /**
   * Advances this shard's clock to every version that {@code shards} have issued.
   *
   * @param deadlineNanos a {@link System#nanoTime} from which freshness alone hides what those
   *     versions replaced
   * @return false if a shard has not answered by then
   */
  boolean synchronizeClock(List<Integer> shards, long deadlineNanos) throws InterruptedException {
    if (deadlineNanos - System.nanoTime() <= 0) {
      return false;
    }
    CountDownLatch reports = new CountDownLatch(shards.size());
    for (int shard : shards) {
      // The refusal of an unreachable tick proves that the clock has followed a new report.
      List<Version> probe = List.of(new Version(shard, Long.MAX_VALUE, 0));
      leader
          .meshQueue()
          .accept(
              nowNanos ->
                  leader
                      .node()
                      .confirmDependencies(
                          probe,
                          cause -> {
                            if (cause == WriteResult.Cause.UNKNOWN_DEPENDENCY) {
                              reports.countDown();
                            }
                          },
                          nowNanos));
    }
    return reports.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  long readNextTick() throws InterruptedException {
    CompletableFuture<Long> tick = new CompletableFuture<>();
    leader.meshQueue().accept(nowNanos -> tick.complete(leader.node().getNextTick(nowNanos)));
    return awaitResult(tick);
  }

  private CompletableFuture<Version> submitRequest(WriteRequest request) {
    CompletableFuture<Version> future = new CompletableFuture<>();
    Consumer<WriteResult> callback =
        result -> {
          if (result instanceof WriteResult.Written(Version version)) {
            future.complete(version);
          } else {
            hasFailed = true;
            future.completeExceptionally(
                new SourceException(
                    result instanceof WriteResult.Refused(WriteResult.Cause cause)
                        ? cause.getDescription()
                        : "a commit of the origin's store did not complete"));
          }
        };
    leader
        .meshQueue()
        .accept(
            nowNanos -> {
              if (hasFailed || isCancelled.getAsBoolean()) {
                callback.accept(new WriteResult.Refused(WriteResult.Cause.NOT_SERVING));
              } else {
                leader.node().write(request, callback, nowNanos);
              }
            });
    return future;
  }

  private void removeCompleted() throws InterruptedException {
    while (!pendingWrites.isEmpty()
        && (pendingBytes > MAX_PENDING_BYTES || pendingWrites.element().result.isDone())) {
      Pending write = pendingWrites.remove();
      awaitResult(write.result);
      if (unindexedWrites.size() > pendingWrites.size()) {
        unindexedWrites.remove();
      } else {
        write.changes.forEach(
            change -> pendingChanges.remove(change.key(), new PendingChange(change, write.result)));
      }
      pendingBytes -= write.byteCount;
      durableLsn = Math.max(durableLsn, write.commitLsn);
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SourceException cause ? cause : new IllegalStateException(e);
    }
  }
}
