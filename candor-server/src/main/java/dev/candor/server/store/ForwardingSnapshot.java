package dev.candor.server.store;

import dev.candor.core.origin.StoreSnapshot;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and closes another snapshot. A subclass adds what the store's keys do not show. */
public class ForwardingSnapshot implements StoreSnapshot {
  private final StoreSnapshot snapshot;

  protected ForwardingSnapshot(StoreSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  @Override
  public long getReservedTick() {
    return snapshot.getReservedTick();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return snapshot.get(key);
  }

  @Override
  public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    snapshot.scanWhile(fromKey, toKey, visitor);
  }

  @Override
  public long getWrittenBytes() {
    return snapshot.getWrittenBytes();
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
