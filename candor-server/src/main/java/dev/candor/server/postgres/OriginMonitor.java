package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.CopyLocks;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans another shard's database for {@link MisplacedRows} while that shard's origin writes no
 * fences. The shards form a ring, in which an origin monitors its successors up to the first one
 * with fences. Each database thus has one monitor, and normally each origin one connection.
 */
final class OriginMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(OriginMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECONNECT_INTERVAL = Duration.ofSeconds(1);

  /** How long a fence, or the poll that shows it, may be overdue. */
  private static final Duration FENCE_TIMEOUT = Duration.ofMillis(300);

  /** The pause after a round of scans, as a multiple of its duration. It limits their load. */
  private static final int SCAN_PAUSE_FACTOR = 4;

  private final PrimaryLocator locator;
  private final int shard;
  private final Duration maxFenceAge;
  private final @Nullable OriginMonitor predecessor;
  private final Supplier<ForeignKeyScanner> scanners;
  private final Thread pollThread;
  private @Nullable Thread scanThread;

  /** When a poll last showed a recent fence. */
  private volatile long fenceNanos = System.nanoTime();

  /** {@code predecessor} monitors the previous shard of the ring; null if that is the own one. */
  OriginMonitor(
      PrimaryLocator locator,
      int shard,
      Duration fenceInterval,
      @Nullable OriginMonitor predecessor,
      Supplier<ForeignKeyScanner> scanners) {
    this.locator = locator;
    this.shard = shard;
    maxFenceAge = fenceInterval.plus(FENCE_TIMEOUT);
    this.predecessor = predecessor;
    this.scanners = scanners;
    pollThread = Thread.ofVirtual().name("postgres-monitor").unstarted(this::runPolls);
  }

  int getShard() {
    return shard;
  }

  void startThread() {
    pollThread.start();
  }

  void stopThread() {
    pollThread.interrupt();
  }

  private boolean isResponsible() {
    return predecessor == null
        || (System.nanoTime() - predecessor.fenceNanos > FENCE_TIMEOUT.toNanos()
            && predecessor.isResponsible());
  }

  private void runPolls() {
    try {
      while (true) {
        try {
          if (isResponsible()) {
            pollFences(locator.findDatabase(shard));
          } else {
            stopScans();
          }
        } catch (SQLException | RuntimeException e) {
          LOGGER.debug("Cannot poll the fences of shard {}: {}", shard, e.toString());
          stopScans();
          Thread.sleep(RECONNECT_INTERVAL);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      stopScans();
    }
  }

  /** Returns after {@link #RECONNECT_INTERVAL} without fences, since the primary may have moved. */
  private void pollFences(Database database) throws SQLException, InterruptedException {
    try (SqlConnection connection = database.openConnection()) {
      long deadlineNanos = System.nanoTime() + RECONNECT_INTERVAL.toNanos();
      do {
        if (PrimaryLocator.hasRecentFence(connection, database, maxFenceAge, true)) {
          fenceNanos = System.nanoTime();
          deadlineNanos = fenceNanos + RECONNECT_INTERVAL.toNanos();
          stopScans();
        } else {
          startScans();
          // The missing origin would end a scan that blocks the application's DDL.
          CopyLocks.terminateBlockingScans(connection, database);
        }
        Thread.sleep(POLL_INTERVAL);
      } while (isResponsible() && System.nanoTime() < deadlineNanos);
    }
  }

  private void startScans() {
    if (scanThread == null) {
      scanThread = Thread.ofPlatform().name("postgres-placement").daemon().start(this::runScans);
    }
  }

  private void stopScans() {
    if (scanThread != null) {
      scanThread.interrupt();
      scanThread = null;
    }
  }

  private void runScans() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        ForeignKeyScanner scanner = scanners.get();
        for (PostgresConfig.Table table : scanner.listTables()) {
          if (Thread.interrupted()) {
            return;
          }
          try {
            scanner.scanTable(locator.findDatabase(shard), table, () -> {});
          } catch (SQLException | RuntimeException e) {
            LOGGER.debug("Cannot scan {} in shard {}: {}", table.table(), shard, e.toString());
          }
        }
        Thread.sleep(POLL_INTERVAL.plusNanos(SCAN_PAUSE_FACTOR * (System.nanoTime() - startNanos)));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
