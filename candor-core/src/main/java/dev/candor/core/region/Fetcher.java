package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import org.jspecify.annotations.Nullable;

/** Gets a version that this edge does not hold. */
public interface Fetcher {
  /** Receives the outcome of a fetch, on the mesh thread and possibly before the fetch returns. */
  interface Callback {
    void onFetched(FillStatus status, @Nullable Entry entry, long nowNanos);
  }

  /**
   * Calls back once, with an entry that covers {@code fetchRequest} or with none. The stream must
   * have reached the fetch request's tick.
   */
  void fetch(FetchRequest fetchRequest, Callback callback, long nowNanos);
}
