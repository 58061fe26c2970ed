package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import org.jspecify.annotations.Nullable;

/** Receives changes of keys, in order. */
interface ChangeSink {
  void addChange(Change change) throws InterruptedException;

  /** Returns the content of {@code key} after the changes so far. */
  @Nullable Change findContent(String key);
}
