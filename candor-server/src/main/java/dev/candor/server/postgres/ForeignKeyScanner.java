package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One round of scans in the database of {@code holderShard}. It reports the keys of other shards as
 * messages of {@link MisplacedRows}. An interrupt of the calling thread ends a scan.
 */
final class ForeignKeyScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForeignKeyScanner.class);
  private static final int BATCH_SIZE = 1_024;

  private final SourceContext context;
  private final PrimaryLocator locator;
  private final IntFunction<MessageSender> senders;
  private final int holderShard;
  private final ToIntFunction<String> placement;
  private final Set<Integer> failedShards = new HashSet<>();

  ForeignKeyScanner(
      SourceContext context,
      PrimaryLocator locator,
      IntFunction<MessageSender> senders,
      int holderShard) {
    this.context = context;
    this.locator = locator;
    this.senders = senders;
    this.holderShard = holderShard;
    placement = context.node().toTopology()::getShard;
  }

  /** Returns the tables that the database may have, even if its shard owns none of their keys. */
  List<PostgresConfig.Table> listTables() {
    return context.config().tables().stream()
        .filter(table -> table.shards().isEmpty() || table.shards().contains(holderShard))
        .toList();
  }

  /** Returns whether a report of this round may be lost. */
  boolean hasFailedReports() {
    return !failedShards.isEmpty();
  }

  /** {@code foreignRowListener} runs for each row of another shard's key. */
  void scanTable(Database database, PostgresConfig.Table table, Runnable foreignRowListener)
      throws SQLException {
    Map<Integer, List<String>> keysByShard = new HashMap<>();
    PlacementCheck.scanKeys(
        database,
        table,
        _ -> "",
        key -> {
          int shard = placement.applyAsInt(key);
          if (shard != holderShard) {
            foreignRowListener.run();
            List<String> keys = keysByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
            keys.add(key);
            if (keys.size() == BATCH_SIZE) {
              sendScannedKeys(table, shard, keys);
              keys.clear();
            }
          }
          return !Thread.currentThread().isInterrupted();
        });
    keysByShard.forEach((shard, keys) -> sendScannedKeys(table, shard, keys));
  }

  /**
   * Reports the {@code keys} that the database of {@code shard} lacks, at a limited rate. All keys
   * of a reference table would delay that shard's fences.
   */
  private void sendScannedKeys(PostgresConfig.Table table, int shard, List<String> keys) {
    // After any one key, the shard verifies its deletes, which the lookup may precede.
    if (keys.isEmpty() || !reportKeys(shard, keys.subList(0, 1))) {
      return;
    }
    Set<String> missingKeys = new HashSet<>(keys);
    try {
      if (new TableMapping(context.config(), context.node().routes())
          .listTables(shard)
          .contains(table)) {
        missingKeys.removeAll(PlacementCheck.queryKeys(locator.findDatabase(shard), table, keys));
      }
    } catch (SQLException e) {
      LOGGER.debug(
          "Cannot look up rows of {} in shard {}: {}", table.table(), shard, e.getMessage());
    }
    var _ = reportKeys(shard, missingKeys);
    LockSupport.parkNanos(MessageSender.SEND_INTERVAL.toNanos() * missingKeys.size() / BATCH_SIZE);
  }

  /** Returns false if this or an earlier report of the round has failed. */
  private boolean reportKeys(int shard, Collection<String> keys) {
    if (!failedShards.contains(shard)
        && !senders
            .apply(shard)
            .sendLines(holderShard, keys.stream().map(key -> "+" + key).toList())) {
      failedShards.add(shard);
    }
    return !failedShards.contains(shard);
  }
}
