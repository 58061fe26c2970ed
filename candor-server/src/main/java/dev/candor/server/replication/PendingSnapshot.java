package dev.candor.server.replication;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The store after a commit that is durable, and still being applied. Reads wait for that. */
class PendingSnapshot implements StoreSnapshot {
  final CompletableFuture<StoreSnapshot> result;

  PendingSnapshot(CompletableFuture<StoreSnapshot> result) {
    this.result = result;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return result.join().get(key);
  }

  @Override
  public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    result.join().scanWhile(fromKey, toKey, visitor);
  }

  @Override
  public void close() {
    var _ = result.thenAccept(StoreSnapshot::close);
  }

  /** Answers lookups without waiting, from the commit's mutations and the store before them. */
  static final class Overlay extends PendingSnapshot {
    private final StoreSnapshot base;
    private final Map<ByteBuffer, byte @Nullable []> changes;

    Overlay(CompletableFuture<StoreSnapshot> result, StoreSnapshot base, Mutations mutations) {
      super(result);
      this.base = base;
      changes = HashMap.newHashMap(mutations.getCount());
      mutations.forEach((key, value) -> changes.put(ByteBuffer.wrap(key), value));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      ByteBuffer wrapped = ByteBuffer.wrap(key);
      return changes.containsKey(wrapped) ? changes.get(wrapped) : base.get(key);
    }

    @Override
    public void close() {
      base.close();
      super.close();
    }
  }
}
