package dev.candor.server.postgres;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up this shard's keys in the databases that have reported {@link MisplacedRows}. A deleted
 * key needs a marker if one of them still has its row. A marker must go once its row has, which a
 * TRUNCATE, a copy or a snapshot does not report. Each result is sent as that database's message.
 */
final class MarkerVerifier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerVerifier.class);
  private static final int MAX_PENDING_COUNT = 65_536;
  private static final int BATCH_SIZE = 256;
  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(100);
  private static final Duration MIN_SCAN_INTERVAL = Duration.ofSeconds(3);

  /** The pause after a scan of the store, as a multiple of its duration. */
  private static final int SCAN_PAUSE_FACTOR = 20;

  /** The table in the database of another {@code shard}. */
  private record Holder(PostgresConfig.Table table, int shard) {}

  private record Lookup(Holder holder, String key) {}

  private interface Step {
    Duration runStep() throws InterruptedException;
  }

  private final SourceContext context;
  private final PrimaryLocator locator;
  private final Consumer<PostgresConfig.Table> lossListener;
  private final Set<Holder> holders = ConcurrentHashMap.newKeySet();
  private final Set<PostgresConfig.Table> tablesWithMarkers = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Lookup> deletedKeys = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
  private final List<Thread> threads =
      List.of(createThread(this::verifyDeletes), createThread(this::verifyMarkers));

  /** {@code lossListener} must request all keys of a table whose deletes were not verified. */
  MarkerVerifier(
      SourceContext context, PrimaryLocator locator, Consumer<PostgresConfig.Table> lossListener) {
    this.context = context;
    this.locator = locator;
    this.lossListener = lossListener;
    tablesWithMarkers.addAll(context.config().tables());
  }

  void startThreads() {
    threads.forEach(Thread::start);
  }

  /** Records that the database of {@code shard} has a row of this shard's {@code table}. */
  void recordHolder(PostgresConfig.Table table, int shard) {
    holders.add(new Holder(table, shard));
  }

  /** The marker must be sealed. */
  void recordMarker(PostgresConfig.Table table) {
    tablesWithMarkers.add(table);
  }

  void recordDelete(String key) {
    for (Holder holder : holders) {
      if (holder.table.key().matches(key) && !deletedKeys.offer(new Lookup(holder, key))) {
        lossListener.accept(holder.table);
      }
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private Duration verifyDeletes() throws InterruptedException {
    List<Lookup> lookups = new ArrayList<>(List.of(deletedKeys.take()));
    deletedKeys.drainTo(lookups, BATCH_SIZE);
    if (!sendCorrections(lookups, false)) {
      lookups.forEach(lookup -> lossListener.accept(lookup.holder.table));
      return MIN_SCAN_INTERVAL;
    }
    return deletedKeys.size() < BATCH_SIZE ? LOOKUP_INTERVAL : Duration.ZERO;
  }

  private Duration verifyMarkers() throws InterruptedException {
    long startNanos = System.nanoTime();
    for (PostgresConfig.Table table : List.copyOf(tablesWithMarkers)) {
      tablesWithMarkers.remove(table);
      List<Lookup> lookups = new ArrayList<>();
      try (StoreSnapshot view = context.leader().log().openSnapshot()) {
        ShardWriter.scanKeys(
            view,
            new KeyTemplate(table.key()),
            (key, _) -> {
              if (Thread.interrupted()) {
                throw new InterruptedException();
              }
              Integer shard = MisplacedRows.findHolder(view, key);
              if (shard != null) {
                tablesWithMarkers.add(table);
                recordHolder(table, shard);
                lookups.add(new Lookup(new Holder(table, shard), key));
              }
              if (lookups.size() == BATCH_SIZE) {
                var _ = sendCorrections(lookups, true);
                lookups.clear();
              }
            });
        var _ = sendCorrections(lookups, true);
      } catch (RuntimeException e) {
        tablesWithMarkers.add(table);
        LOGGER.warn("Cannot verify the misplaced rows of {}: {}", table.table(), e.toString());
      }
    }
    return computePause(startNanos);
  }

  /** Returns the pause after a scan that began at {@code startNanos}. */
  static Duration computePause(long startNanos) {
    return MIN_SCAN_INTERVAL.plusNanos(SCAN_PAUSE_FACTOR * (System.nanoTime() - startNanos));
  }

  /** Reports the rows whose presence is not {@code isExpected}. Returns false after a failure. */
  private boolean sendCorrections(List<Lookup> lookups, boolean isExpected) {
    Map<Holder, List<String>> keysByHolder = new HashMap<>();
    lookups.forEach(
        lookup ->
            keysByHolder.computeIfAbsent(lookup.holder, _ -> new ArrayList<>()).add(lookup.key));
    boolean isComplete = true;
    for (Map.Entry<Holder, List<String>> entry : keysByHolder.entrySet()) {
      Holder holder = entry.getKey();
      try {
        Database database = locator.findDatabase(holder.shard);
        Set<String> presentKeys =
            isExpected
                ? PlacementCheck.verifyKeys(database, holder.table, entry.getValue())
                : PlacementCheck.queryKeys(database, holder.table, entry.getValue());
        String lines =
            entry.getValue().stream()
                .filter(key -> presentKeys.contains(key) != isExpected)
                .map(key -> (isExpected ? "\n-" : "\n+") + key)
                .collect(Collectors.joining());
        if (!lines.isEmpty()) {
          MisplacedRows.emitMessage(context.database(), context.config(), holder.shard + lines);
        }
      } catch (SQLException | RuntimeException e) {
        isComplete = false;
        LOGGER.warn(
            "Cannot look up rows of {} in shard {}: {}",
            holder.table.table(),
            holder.shard,
            e.getMessage());
      }
    }
    return isComplete;
  }

  /** The thread repeats {@code step}, which returns the pause after it. */
  private static Thread createThread(Step step) {
    return Thread.ofPlatform()
        .name("postgres-markers")
        .daemon()
        .unstarted(
            () -> {
              try {
                while (true) {
                  Thread.sleep(step.runStep());
                }
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              }
            });
  }
}
