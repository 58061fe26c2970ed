package dev.candor.server.postgres.wal;

import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tracks which commits the synchronous standbys have: those up to the last fence whose COMMIT has
 * returned. Visibility proves nothing, since a client can cancel or skip its wait. Thread-safe.
 */
public final class ReplicatedCommits implements AutoCloseable {
  private static final int MAX_FENCE_COUNT = 1_024;

  private final Runnable fenceRequest;
  private final NavigableMap<Long, Long> finishNanosByFenceLsn = new TreeMap<>();
  private long replicatedLsn;
  private int fenceXid;
  private boolean isFenceRunning = true;
  private boolean isClosed;

  /** {@code fenceRequest} makes the next fence start early, and must not block. */
  public ReplicatedCommits(Runnable fenceRequest) {
    this.fenceRequest = fenceRequest;
  }

  public synchronized void startFence() {
    isFenceRunning = true;
  }

  /** Records that the fence {@code xid} and every commit before {@code lsn} are replicated. */
  public synchronized void finishFence(int xid, long lsn, boolean hasSynchronousStandbys) {
    finishNanosByFenceLsn.put(lsn, System.nanoTime());
    if (finishNanosByFenceLsn.size() > MAX_FENCE_COUNT) {
      finishNanosByFenceLsn.pollFirstEntry();
    }
    fenceXid = xid;
    replicatedLsn = hasSynchronousStandbys ? lsn : Long.MAX_VALUE;
    isFenceRunning = false;
    notifyAll();
  }

  /** Returns a {@link System#nanoTime} by which the streamed {@code commitLsn} had been written. */
  public synchronized long findCommittedNanos(long commitLsn) {
    Map.Entry<Long, Long> laterFence = finishNanosByFenceLsn.higherEntry(commitLsn);
    return laterFence == null ? System.nanoTime() : laterFence.getValue();
  }

  public synchronized void awaitReplication(WalMessage.Begin transaction)
      throws InterruptedException {
    while (transaction.commitLsn() >= replicatedLsn && transaction.xid() != fenceXid) {
      if (isClosed) {
        throw new SourceException("the fences have ended");
      } else if (!isFenceRunning) {
        fenceRequest.run();
      }
      wait();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    notifyAll();
  }
}
