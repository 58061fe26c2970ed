package dev.candor.server.origin;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ForwardingSnapshot;
import org.jspecify.annotations.Nullable;

/** A commit log whose snapshots carry {@code ownership}. */
record OwnedKeysLog(CommitLog log, KeyOwnership ownership) implements CommitLog {
  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    return log.append(mutations);
  }

  @Override
  public boolean tryAppend(Mutations mutations) throws InterruptedException {
    return log.tryAppend(mutations);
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
  public @Nullable KeyIndex takeKeyIndex() {
    return log.takeKeyIndex();
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return addOwnership(log.openSnapshot());
  }

  @Override
  public boolean hasBacklog() {
    return log.hasBacklog();
  }

  private StoreSnapshot addOwnership(StoreSnapshot snapshot) {
    return new ForwardingSnapshot(snapshot) {
      @Override
      public KeyOwnership getOwnership() {
        return ownership;
      }
    };
  }
}
