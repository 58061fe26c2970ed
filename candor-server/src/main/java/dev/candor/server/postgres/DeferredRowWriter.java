package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.rows.ChangeSink;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.wal.SpooledTransaction;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one session that store the changes of each {@link RowDeferral}. */
final class DeferredRowWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredRowWriter.class);
  private static final int THREAD_COUNT = 2;

  /** Each part waits for a tick and a sync, and delays the live transactions by its commit. */
  private static final int PART_BYTES = 4 << 20;

  /** Spooled changes of withheld tables. */
  interface Task extends Closeable {
    void replayChanges(ChangeSink sink) throws IOException, InterruptedException;
  }

  /** A table that has rows in a {@link TransactionTask}. */
  record Target(ChangeMapper mapper, RowDeferral deferral) {}

  /** The unread rows of one large transaction. */
  record TransactionTask(SpooledTransaction spooled, Map<Long, List<Target>> targetsByOid)
      implements Task {
    @Override
    public void replayChanges(ChangeSink sink) throws IOException, InterruptedException {
      for (WalMessage message; (message = spooled.readMessage()) != null; ) {
        if (message instanceof WalMessage.RowChange change) {
          for (Target target : targetsByOid.getOrDefault(change.relationOid(), List.of())) {
            applyRowChange(target, change, sink);
          }
        }
      }
    }

    @Override
    public void close() throws IOException {
      spooled.close();
    }

    private void applyRowChange(Target target, WalMessage.RowChange change, ChangeSink sink)
        throws InterruptedException {
      try {
        if (!target.deferral.isDiscarded()) {
          target.mapper.applyRowChange(
              Objects.requireNonNull(spooled.findRelation(change.relationOid())), change, sink);
        }
      } catch (SourceException.CopyRequired e) {
        target.deferral.discardChanges(e);
      }
    }
  }

  /** The changes that the stream's thread has read for one table. */
  record BacklogTask(ChangeBacklog backlog, RowDeferral deferral) implements Task {
    @Override
    public void replayChanges(ChangeSink sink) throws InterruptedException {
      if (!deferral.isDiscarded()) {
        backlog.replayChanges(sink);
      }
    }

    @Override
    public void close() {
      backlog.abortBacklog("it has been stored");
    }
  }

  private final SourceContext context;
  private final MisplacedRows misplacedRows;
  private final RowEncoding encoding;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("postgres-rows").daemon().factory());
  private final Set<Task> openTasks = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  DeferredRowWriter(SourceContext context, MisplacedRows misplacedRows, RowEncoding encoding) {
    this.context = context;
    this.misplacedRows = misplacedRows;
    this.encoding = encoding;
  }

  ChangeBacklog createBacklog(ChangeMapper mapper) {
    return new ChangeBacklog(context, mapper, encoding);
  }

  /** Closes {@code task} at the session's end, unless it has run by then. */
  void addTask(Task task) {
    openTasks.add(task);
  }

  /**
   * Runs {@code task} after {@code predecessor}. The result completes once its changes are sealed,
   * or after {@code failureListener}.
   */
  CompletableFuture<Void> submitTask(
      CompletableFuture<Void> predecessor,
      Task task,
      Consumer<SourceException.CopyRequired> failureListener) {
    addTask(task);
    return predecessor.thenRunAsync(() -> runTask(task, failureListener), threads);
  }

  /** Does not block. No write of a task is accepted afterward. */
  @Override
  public void close() {
    isClosed = true;
    threads.shutdownNow();
    openTasks.forEach(this::closeTask);
  }

  private void runTask(Task task, Consumer<SourceException.CopyRequired> failureListener) {
    var writer =
        new ShardWriter(context.leader(), () -> isClosed || context.authority().isRevoked());
    var parts =
        new PartWriter(
            writer,
            context.weigher(),
            Math.min(PART_BYTES, context.config().getTransactionBufferBytes())) {
          @Override
          public void addChange(Change change) throws InterruptedException {
            misplacedRows.recordChange(change);
            super.addChange(change);
          }

          @Override
          public void recordForeignRow(PostgresConfig.Table table, String key, boolean isPresent) {
            misplacedRows.recordRow(table, key, isPresent);
          }
        };
    try {
      try {
        task.replayChanges(parts);
        parts.flushChanges();
      } finally {
        // After a failure too, since a copy compares the table with the sealed rows.
        writer.awaitSealed();
      }
      var _ = context.authority().requestVersion();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!isClosed && !(e instanceof SourceException)) {
        LOGGER.error("Cannot store the rows of a large transaction", e);
      }
      failureListener.accept(
          e instanceof SourceException.CopyRequired cause
              ? cause
              : new SourceException.CopyRequired("a large transaction could not be stored"));
    } finally {
      closeTask(task);
    }
  }

  private void closeTask(Task task) {
    try {
      openTasks.remove(task);
      task.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a spool file: {}", e.toString());
    }
  }
}
