package dev.candor.core.cache;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The number of one slot's reads, and a sample of their keys. Any thread may record a read. */
final class RecentReads {
  private static final int SAMPLE_SIZE = 256;

  private final LongAdder readCount = new LongAdder();

  /** Indexed by hash code, so a hot key takes one element. A race only loses a sample. */
  private final @Nullable String[] keys = new String[SAMPLE_SIZE];

  void recordRead(String key) {
    int index = key.hashCode() & (SAMPLE_SIZE - 1);
    if (!key.equals(keys[index])) {
      keys[index] = key;
    }
    readCount.increment();
  }

  /** Passes the sampled keys to {@code consumer}, and returns the reads since the last call. */
  long takeReads(Consumer<String> consumer) {
    long count = readCount.sumThenReset();
    for (int index = 0; count > 0 && index < SAMPLE_SIZE; index++) {
      String key = keys[index];
      if (key != null) {
        keys[index] = null;
        consumer.accept(key);
      }
    }
    return count;
  }
}
