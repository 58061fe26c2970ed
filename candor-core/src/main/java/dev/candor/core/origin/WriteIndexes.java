package dev.candor.core.origin;

/** What the commit tasks keep on the heap. It mirrors the store, and can be rebuilt from it. */
record WriteIndexes(KeyIndex keyIndex, IdempotencyLog idempotencyLog) {
  WriteIndexes(int shard, long seed, long keyIndexBytes) {
    this(new KeyIndex(seed, keyIndexBytes), new IdempotencyLog(shard, keyIndexBytes / 2));
  }
}
