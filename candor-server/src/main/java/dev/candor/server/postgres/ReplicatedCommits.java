package dev.candor.server.postgres;

/**
 * Tracks which commits the synchronous standbys have: those up to the last fence whose COMMIT has
 * returned. Visibility proves nothing, since a client can cancel or skip its wait. Thread-safe.
 */
final class ReplicatedCommits implements AutoCloseable {
  private final Runnable fenceRequest;
  private long replicatedLsn;
  private int fenceXid;
  private boolean isFenceRunning = true;
  private boolean isClosed;

  /** {@code fenceRequest} makes the next fence start early, and must not block. */
  ReplicatedCommits(Runnable fenceRequest) {
    this.fenceRequest = fenceRequest;
  }

  synchronized void startFence() {
    isFenceRunning = true;
  }

  /** Records that the fence {@code xid} and every commit before {@code lsn} are replicated. */
  synchronized void finishFence(int xid, long lsn) {
    fenceXid = xid;
    replicatedLsn = lsn;
    isFenceRunning = false;
    notifyAll();
  }

  synchronized void awaitReplication(WalMessage.Begin transaction) throws InterruptedException {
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
