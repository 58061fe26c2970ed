package dev.candor.server.replication;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** A single copy's leadership, which can continue as a Raft term without a new epoch. */
final class SwitchableLeadership implements CommitLog, StampAuthority {
  /** Held during each commit. */
  final Lock commitLock = new ReentrantLock(true);

  private volatile CommitLog log;
  private volatile StampAuthority authority;

  SwitchableLeadership(CommitLog log, StampAuthority authority) {
    this.log = log;
    this.authority = authority;
  }

  /** The caller holds {@link #commitLock}. */
  void switchTo(CommitLog nextLog, StampAuthority nextAuthority) {
    log = nextLog;
    authority = nextAuthority;
  }

  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    commitLock.lockInterruptibly();
    try {
      return log.append(mutations);
    } finally {
      commitLock.unlock();
    }
  }

  @Override
  public boolean tryAppend(Mutations mutations) throws InterruptedException {
    commitLock.lockInterruptibly();
    try {
      return log.tryAppend(mutations);
    } finally {
      commitLock.unlock();
    }
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return log.openSnapshot();
  }

  @Override
  public boolean reserveTicks(long tick) {
    return log.reserveTicks(tick);
  }

  @Override
  public boolean isFailing() {
    return log.isFailing();
  }

  @Override
  public boolean hasBacklog() {
    return log.hasBacklog();
  }

  @Override
  public long getStampNanos(long nowNanos) {
    return authority.getStampNanos(nowNanos);
  }
}
