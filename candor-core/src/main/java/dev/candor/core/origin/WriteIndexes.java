package dev.candor.core.origin;

import dev.candor.core.page.PurgeKeys;
import org.jspecify.annotations.Nullable;

/** What the commit tasks keep on the heap. It mirrors the store, and can be rebuilt from it. */
final class WriteIndexes {
  KeyIndex keyIndex;
  final IdempotencyLog idempotencyLog;

  /** Where {@link RecordWriter#deleteTagRecords} continues. */
  byte @Nullable [] nextTagKey = StoreKeys.forRecord(PurgeKeys.forTag(""));

  WriteIndexes(int shard, long seed, long keyIndexBytes) {
    keyIndex = new KeyIndex(seed, keyIndexBytes);
    idempotencyLog = new IdempotencyLog(shard, keyIndexBytes / 2);
  }
}
