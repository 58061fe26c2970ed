package dev.candor.core.origin;

/** What the commit tasks keep on the heap. It mirrors the store, and can be rebuilt from it. */
final class WriteIndexes {
  KeyIndex keyIndex;
  final IdempotencyLog idempotencyLog;

  /** The limit on a commit's inverse, which takes up to four times its size until it is stored. */
  final long maxInverseBytes;

  WriteIndexes(int shard, long seed, long keyIndexBytes) {
    keyIndex = new KeyIndex(seed, keyIndexBytes);
    idempotencyLog = new IdempotencyLog(shard, keyIndexBytes / 2);
    maxInverseBytes = Math.min(keyIndexBytes / 8, 256 << 20);
  }
}
