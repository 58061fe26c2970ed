package dev.candor.server.postgres;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.postgres.failover.FenceAuthority;
import dev.candor.server.postgres.sql.SourceException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that runs one {@link SourceSession} after another during one leadership. */
final class SessionLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLoop.class);
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 1_000;

  /** A session that lasted this long resets the backoff. */
  private static final long STABLE_SESSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SourceContext context;
  private final Thread thread;
  private volatile @Nullable SourceSession session;
  private volatile boolean mayDeleteUnmappedKeys = true;
  private volatile boolean isStarting = true;

  SessionLoop(SourceContext context, @Nullable SessionLoop predecessor) {
    this.context = context;
    Thread previousThread = predecessor == null ? null : predecessor.thread;
    thread =
        Thread.ofPlatform()
            .name("postgres-source")
            .daemon()
            .unstarted(() -> runSessions(previousThread));
  }

  void startThread() {
    thread.start();
  }

  /** Does not block. No write of this loop is accepted afterward. */
  void cancelSessions() {
    context.authority().revokeAuthority();
    thread.interrupt();
    SourceSession current = session;
    if (current != null) {
      current.abortSession(new SourceException("the leadership ended"));
    }
  }

  boolean isCancelled() {
    return context.authority().isRevoked();
  }

  FenceAuthority getAuthority() {
    return context.authority();
  }

  /** Returns false once the store is known to hold no rows of an earlier mapping. */
  boolean mayDeleteUnmappedKeys() {
    return mayDeleteUnmappedKeys;
  }

  /** Returns true until the first session has read the store, or has failed to. */
  boolean isStarting() {
    return isStarting;
  }

  private void runSessions(@Nullable Thread previousThread) {
    try {
      if (previousThread != null) {
        previousThread.join();
      }
      context.status().setState(SourceStatus.State.CONNECTING, "this replica leads");

      String snapshotReason = null;
      long backoffMillis = MIN_BACKOFF_MILLIS;
      while (!isCancelled()) {
        long startNanos = System.nanoTime();
        snapshotReason = runSession(snapshotReason);
        isStarting = false;
        backoffMillis =
            System.nanoTime() - startNanos > STABLE_SESSION_NANOS
                ? MIN_BACKOFF_MILLIS
                : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        Thread.sleep(backoffMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      session = null;
      context.status().clearTableProblems();
      context.status().setState(SourceStatus.State.STANDBY, "this replica does not lead");
    }
  }

  /** Returns why the next session must take a snapshot, or null. */
  private @Nullable String runSession(@Nullable String snapshotReason) throws InterruptedException {
    try {
      ShardWriter writer = awaitWriter();
      Checkpoint stored;
      try (StoreSnapshot view = writer.openSnapshot()) {
        stored = Checkpoint.load(view);
      }
      stored = stored == null ? null : MisplacedRows.deleteUnmappedMarkers(context, writer, stored);
      mayDeleteUnmappedKeys =
          stored != null && !context.listKeyPatterns().containsAll(stored.keyPatterns());
      isStarting = false;
      SourceSession started =
          new SourceSession(context, writer, stored, () -> mayDeleteUnmappedKeys = false);
      session = started;
      if (!isCancelled()) {
        started.followDatabase(snapshotReason);
      }
    } catch (SourceException.SnapshotRequired e) {
      return e.getMessage();
    } catch (SQLException | RuntimeException e) {
      if (!isCancelled()) {
        context.status().setState(SourceStatus.State.FAILED, SourceException.describeFailure(e));
        if (!(e instanceof SQLException || e instanceof SourceException)) {
          LOGGER.error("The session failed unexpectedly", e);
        }
      }
    }
    return null;
  }

  /** Waits while the shard is starting or rolled back, which the origin reports itself. */
  private ShardWriter awaitWriter() throws InterruptedException {
    while (true) {
      ShardWriter writer = new ShardWriter(context.leader(), this::isCancelled);
      try {
        writer.awaitSealed();
        return writer;
      } catch (SourceException _) {
        Thread.sleep(MIN_BACKOFF_MILLIS);
      }
    }
  }
}
