package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.Truncation;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.postgres.sql.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that deletes the records of one {@link Truncation}, while the table is served. The
 * shard skips the keys that the stream has written since, so the two need no order.
 */
final class TruncationSweep {
  private static final Logger LOGGER = LoggerFactory.getLogger(TruncationSweep.class);

  private final SourceContext context;
  private final KeyTemplate template;
  private final Thread thread;
  private volatile boolean isCancelled;
  private volatile boolean isComplete;
  private volatile boolean hasFailed;

  /** It runs under one of {@code permits}, which limits the background writes in a tick. */
  TruncationSweep(SourceContext context, KeyTemplate template, Semaphore permits) {
    this.context = context;
    this.template = template;
    thread = Thread.ofPlatform().name("postgres-sweep").daemon().unstarted(() -> runSweep(permits));
  }

  /** The truncation must be sealed. */
  void startThread() {
    thread.start();
  }

  /** Does not block. */
  void cancelSweep() {
    isCancelled = true;
    thread.interrupt();
  }

  /**
   * Returns whether the deletes of all truncated records are sealed.
   *
   * @throws SourceException.CopyRequired if one could not be stored
   */
  boolean checkCompletion() {
    if (hasFailed) {
      throw new SourceException.CopyRequired("its truncated rows could not be deleted");
    }
    return isComplete;
  }

  private void runSweep(Semaphore permits) {
    try {
      permits.acquire();
      try {
        deleteRecords();
        isComplete = true;
      } finally {
        permits.release();
      }
    } catch (InterruptedException | RuntimeException e) {
      if (!isCancelled && !(e instanceof SourceException)) {
        LOGGER.error("Cannot delete the truncated rows of {}", template.formatWildcards(), e);
      }
    } finally {
      hasFailed = !isComplete;
    }
  }

  private void deleteRecords() throws InterruptedException {
    var writer =
        new ShardWriter(context.leader(), () -> isCancelled || context.authority().isRevoked());
    try (StoreSnapshot stored = writer.openSnapshot()) {
      var entries = ShardWriter.streamKeyIds(stored, template).iterator();
      while (entries.hasNext()) {
        List<String> keys = new ArrayList<>();
        for (long byteCount = 0; byteCount < ShardWriter.PART_BYTES && entries.hasNext(); ) {
          keys.add(entries.next().getKey());
          byteCount += context.weigher().estimateBytes(Change.createDelete(keys.getLast()));
        }
        // One part is pending, so the shard's live transactions wait for at most that one.
        writer.awaitSealed();
        writer.writeChanges(Truncation.createSweep(keys), List.of(), null);
      }
    }
    writer.awaitSealed();
  }
}
