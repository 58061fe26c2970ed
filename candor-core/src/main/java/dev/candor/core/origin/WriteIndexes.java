package dev.candor.core.origin;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;

/** What the commit tasks keep on the heap. It mirrors the store, and can be rebuilt from it. */
final class WriteIndexes {
  KeyIndex keyIndex;
  final IdempotencyLog idempotencyLog;

  /** The limit on a commit's inverse, which takes up to four times its size until it is stored. */
  final long maxInverseBytes;

  WriteIndexes(int shard, long seed, HeapSize heap) {
    keyIndex = new KeyIndex(seed, heap.getShareBytes(HeapShare.KEY_INDEX));
    idempotencyLog = new IdempotencyLog(shard, heap.getShareBytes(HeapShare.IDEMPOTENCY_KEYS));
    maxInverseBytes = Math.min(heap.getShareBytes(HeapShare.INVERSE) / 4, 256 << 20);
  }
}
