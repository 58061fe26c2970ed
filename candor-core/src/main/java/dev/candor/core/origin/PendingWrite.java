package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.delta.KeyHashes;
import java.util.function.Consumer;

/** A write and its callback, which runs at most once. */
final class PendingWrite {
  private final WriteRequest request;
  private final Consumer<WriteResult> callback;
  private final long arrivalNanos;
  private final long byteCount;
  private boolean isComplete;
  private KeyHashes marginKeys = KeyHashes.NONE;

  PendingWrite(WriteRequest request, Consumer<WriteResult> callback, long arrivalNanos) {
    this.request = request;
    this.callback = callback;
    this.arrivalNanos = Math.min(arrivalNanos, request.delivery().arrivalNanos());
    long sum = request.ownRecords() == null ? 0 : request.ownRecords().getByteCount();
    sum += request.changes().estimateBytes();
    // One batch may exceed the queue, and must not have to wait until that is empty.
    this.byteCount = Math.min(sum, WriteQueue.MAX_QUEUED_BYTES / 4 * 3);
  }

  WriteRequest getRequest() {
    return request;
  }

  /** Returns the result of {@link MarginKeys}, once the write's commit is built. */
  KeyHashes getMarginKeys() {
    return marginKeys;
  }

  void setMarginKeys(KeyHashes keys) {
    marginKeys = keys;
  }

  /** A source's writes are already acknowledged, so they never expire. */
  boolean isExpired(long nowNanos) {
    return request.sourcePosition() == null && nowNanos - arrivalNanos > Delivery.TIMEOUT_NANOS;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean dependsOnTickAbove(long tick) {
    for (Version dependency : request.after()) {
      if (dependency.tick() > tick) {
        return true;
      }
    }
    return false;
  }

  void complete(WriteResult result) {
    if (!isComplete) {
      isComplete = true;
      callback.accept(result);
    }
  }
}
