package dev.candor.server.postgres.rows;

import dev.candor.core.origin.Change;
import dev.candor.server.config.PostgresConfig;
import org.jspecify.annotations.Nullable;

/** Receives changes of keys, in order. */
public interface ChangeSink {
  /** Receives the key of another shard whose row this database has gained or lost. */
  default void recordForeignRow(PostgresConfig.Table table, String key, boolean isPresent) {}

  void addChange(Change change) throws InterruptedException;

  /** Returns the content of {@code key} after the changes so far. */
  @Nullable Change findContent(String key) throws InterruptedException;
}
