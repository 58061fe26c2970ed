package dev.candor.server.postgres;

import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The row changes of one table that wait behind a large transaction, while the table is withheld.
 * {@link DeferredRowWriter}'s threads store them in order. The stream's thread calls this class,
 * and stores the last few itself, together with the table's release.
 */
final class RowDeferral {
  private final DeferredRowWriter writer;

  /** Completes once the withholding and every submitted change are sealed or discarded. */
  private CompletableFuture<Void> tail;

  /** The changes that follow the submitted ones. */
  private @Nullable ChangeBacklog backlog;

  private volatile SourceException.@Nullable CopyRequired failure;

  /** {@code transaction} stores the withholding. */
  RowDeferral(DeferredRowWriter writer, TransactionBuffer transaction) {
    this.writer = writer;
    tail = createSealedFuture(transaction);
  }

  /** Stores {@code earlier} before any appended change. */
  void prependBacklog(ChangeBacklog earlier) {
    backlog = earlier;
    submitBacklog();
  }

  @SuppressWarnings("ReferenceEquality") // Each definition has its own mapper.
  void appendChange(
      ChangeMapper mapper, int xid, WalMessage.Relation relation, WalMessage.RowChange change) {
    if (backlog != null && backlog.getMapper() != mapper) {
      submitBacklog();
    }
    if (backlog == null) {
      backlog = writer.createBacklog(mapper);
    }
    backlog.appendChange(xid, relation, change);
  }

  /**
   * Runs {@code task} after the changes so far of each of {@code deferrals}, and before any more.
   */
  static void submitTask(
      DeferredRowWriter writer, List<RowDeferral> deferrals, DeferredRowWriter.Task task) {
    deferrals.forEach(RowDeferral::submitBacklog);
    CompletableFuture<Void> result =
        writer.submitTask(
            CompletableFuture.allOf(
                deferrals.stream()
                    .map(deferral -> deferral.tail)
                    .toArray(CompletableFuture<?>[]::new)),
            task,
            cause -> deferrals.forEach(deferral -> deferral.discardChanges(cause)));
    deferrals.forEach(deferral -> deferral.tail = result);
  }

  /**
   * Returns true if the remaining changes were few, and are now in {@code transaction}.
   *
   * @throws SourceException.CopyRequired if a change could not be stored
   */
  boolean finishChanges(TransactionBuffer transaction) throws InterruptedException {
    boolean isIdle = tail.isDone();
    SourceException.CopyRequired cause = failure;
    if (cause != null) {
      throw cause;
    } else if (!isIdle) {
      return false;
    }
    tail.join(); // Throws if a task ended without a report.
    if (backlog != null && backlog.getSpooledBytes() > ShardWriter.PART_BYTES) {
      submitBacklog();
      return false;
    } else if (backlog != null && !transaction.replayBacklog(backlog)) {
      // Unchanged TOAST values and collections make a change cost more than its bytes in the WAL.
      tail = createSealedFuture(transaction);
      submitBacklog();
      return false;
    }
    return true;
  }

  /** Makes the writer skip the changes that it has not reached. Thread-safe. */
  void discardChanges(SourceException.CopyRequired cause) {
    failure = cause;
  }

  /** Thread-safe. */
  boolean isDiscarded() {
    return failure != null;
  }

  /** Discards the remaining changes, and returns when no further one can be stored. */
  CompletableFuture<Void> cancelDeferral(SourceException.CopyRequired cause) {
    discardChanges(cause);
    if (backlog != null) {
      backlog.abortBacklog("its table needs a copy");
    }
    return tail;
  }

  private static CompletableFuture<Void> createSealedFuture(TransactionBuffer transaction) {
    CompletableFuture<Void> sealed = new CompletableFuture<>();
    transaction.runWhenSealed(() -> sealed.complete(null));
    return sealed;
  }

  private void submitBacklog() {
    ChangeBacklog submitted = backlog;
    if (submitted != null) {
      backlog = null;
      submitTask(writer, List.of(this), new DeferredRowWriter.BacklogTask(submitted, this));
    }
  }
}
