package dev.candor.server.postgres;

import dev.candor.core.fill.Value;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredRecord;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.rows.RowMapper;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SqlConnection;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a row in the wrong shard's database from answering 404. The origin that sees it sends its
 * key to the key's own shard, as a logical message in that shard's database. That shard refuses the
 * key unless it has a row too, as for a reference table.
 *
 * <p>A message is the sender's shard, then one line for each event: {@code +KEY} or {@code -KEY}
 * for a row that the sender has or has deleted, and {@code ?PATTERN} to request a table's keys
 * again. Nothing is queued durably: after a restart, an overflow or a failure, the table is
 * scanned. While an origin is down, an {@link OriginMonitor} of another shard sends its messages.
 */
public final class MisplacedRows implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MisplacedRows.class);
  private static final String REASON_PREFIX = "it is misplaced in the database of shard ";
  private static final Pattern REASON_PATTERN = Pattern.compile(REASON_PREFIX + "([0-9]{1,4})");
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final SourceContext context;
  private final PrimaryLocator locator;
  private final int ownShard;
  private final ToIntFunction<String> placement;
  private final Thread thread;
  private final MarkerVerifier verifier;
  private final Map<Integer, MessageSender> sendersByShard = new HashMap<>();
  private final List<OriginMonitor> monitors = new ArrayList<>();
  private final Set<PostgresConfig.Table> tablesToScan = ConcurrentHashMap.newKeySet();
  private final Set<PostgresConfig.Table> tablesToRequest = ConcurrentHashMap.newKeySet();
  private final Set<PostgresConfig.Table> tablesWithForeignRows = ConcurrentHashMap.newKeySet();

  /** The tables that are scanned again within {@link #RETRY_DELAY}. */
  private final Set<PostgresConfig.Table> tablesToRetry = ConcurrentHashMap.newKeySet();

  MisplacedRows(SourceContext context) {
    this.context = context;
    ownShard = context.node().origin().shard();
    placement = context.node().toTopology()::getShard;
    thread = Thread.ofPlatform().name("postgres-placement").daemon().unstarted(this::runRounds);
    locator = new PrimaryLocator(context.primaries()::getConfig);
    verifier = new MarkerVerifier(context, locator, tablesToRequest::add);
    int shardCount = context.config().shards().size();
    for (int shard = 0; shard < shardCount; shard++) {
      sendersByShard.put(shard, new MessageSender(context, locator, shard, this::scheduleRetry));
    }
    for (int distance = 1; distance < shardCount; distance++) {
      int shard = (ownShard + distance) % shardCount;
      monitors.add(
          new OriginMonitor(
              locator,
              shard,
              context.config().fenceInterval(),
              monitors.isEmpty() ? null : monitors.getLast(),
              () -> new ForeignKeyScanner(context, locator, this::getSender, shard)));
    }
    context.config().tables().forEach(this::exchangeKeys);
  }

  /** Returns whether {@code key} is stored only because another shard's database has its row. */
  public static boolean isMarker(StoreView view, String key) {
    return findHolder(view, key) != null;
  }

  /** Returns the shard that the marker of {@code key} names, or null if it has none. */
  static @Nullable Integer findHolder(StoreView view, String key) {
    StoredRecord stored = StoredRecord.find(view, key);
    if (stored == null || !stored.content().contentType().equals(Value.WITHHELD_CONTENT_TYPE)) {
      return null;
    }
    Matcher reason =
        REASON_PATTERN.matcher(
            new String(Objects.requireNonNull(stored.content().body()), StandardCharsets.UTF_8));
    // Loading the truncations for every row of a scan would cost more than this second lookup.
    return reason.matches() && StoredRecord.findUntruncated(view, key) != null
        ? Integer.valueOf(reason.group(1))
        : null;
  }

  /**
   * Deletes the markers of the templates that have left the settings, and returns the checkpoint
   * without them. No HTTP write may be accepted meanwhile.
   */
  static Checkpoint deleteUnmappedMarkers(
      SourceContext context, ShardWriter writer, Checkpoint stored) throws InterruptedException {
    List<PathPattern> mapped =
        context.config().tables().stream().map(PostgresConfig.Table::key).toList();
    List<String> removedPatterns =
        new ArrayList<>(Objects.requireNonNullElse(stored.markerPatterns(), List.of()));
    List<String> retainedPatterns = new ArrayList<>(removedPatterns);
    mapped.forEach(pattern -> removedPatterns.remove(pattern.toString()));
    if (!retainedPatterns.removeAll(removedPatterns)) {
      return stored;
    }
    RowCopier copier = new RowCopier(context, writer);
    try (StoreSnapshot view = writer.openSnapshot()) {
      for (String pattern : removedPatterns) {
        copier.deleteKeys(
            view,
            new KeyTemplate(new PathPattern(pattern)),
            (key, _) ->
                !isMarker(view, key) || mapped.stream().anyMatch(other -> other.matches(key)));
      }
    }
    copier.flushChanges();
    Checkpoint updated =
        stored.withMapping(stored.keyPatterns(), retainedPatterns, stored.mappingFingerprint());
    writer.writeChanges(List.of(), List.of(), updated);
    writer.awaitSealed();
    return updated;
  }

  static void emitMessage(Database database, PostgresConfig config, String message)
      throws SQLException {
    try (SqlConnection connection = database.openConnection()) {
      connection.execute("SET synchronous_commit = local");
      connection.queryText(
          "SELECT pg_logical_emit_message(true, ?::text, ?::text)", formatPrefix(config), message);
    }
  }

  /** The slot must exist, so that it retains the answers to this session's requests. */
  void startThread() {
    if (context.config().shards().size() > 1) {
      thread.start();
      sendersByShard.values().forEach(MessageSender::startThread);
      verifier.startThreads();
      monitors.forEach(OriginMonitor::startThread);
    }
  }

  String getPrefix() {
    return formatPrefix(context.config());
  }

  /** Records a change of the row or the marker of one of this shard's keys. Thread-safe. */
  void recordChange(Change change) {
    if (change.body() == null) {
      verifier.recordDelete(change.key());
    }
  }

  /** Compares {@code table} with the other shards again. A copy has deleted its markers. */
  void exchangeKeys(PostgresConfig.Table table) {
    tablesToRequest.add(table);
    if (context.listTables().contains(table)) {
      tablesToScan.add(table);
    }
  }

  /** Records that this database has gained or lost the row of another shard's {@code key}. */
  void recordRow(PostgresConfig.Table table, String key, boolean isPresent) {
    tablesWithForeignRows.add(table);
    if (!getSender(placement.applyAsInt(key)).offerLine((isPresent ? "+" : "-") + key)
        && !tablesToRetry.contains(table)) {
      tablesToScan.add(table);
    }
  }

  /** Stores another shard's message. A withheld table requests its keys afterward. */
  void applyMessage(String content, Predicate<String> isSkipped, TransactionBuffer transaction)
      throws InterruptedException {
    List<String> lines = content.lines().filter(line -> !line.isEmpty()).toList();
    int sender =
        lines.isEmpty() || !lines.getFirst().matches("[0-9]{1,4}")
            ? Integer.MAX_VALUE
            : Integer.parseInt(lines.getFirst());
    if (sender >= context.config().shards().size()) {
      return; // Any role of the database can emit a message.
    }
    for (String line : lines.stream().skip(1).toList()) {
      String key = line.substring(1);
      PostgresConfig.Table mapping =
          context.config().tables().stream()
              .filter(table -> table.key().matches(key))
              .findFirst()
              .orElse(null);
      if (line.startsWith("?")) {
        tablesWithForeignRows.stream()
            .filter(table -> table.key().toString().equals(key))
            .forEach(tablesToScan::add);
      } else if (mapping != null && placement.applyAsInt(key) == ownShard && !isSkipped.test(key)) {
        Change marker = RowMapper.createMarker(key, REASON_PREFIX + sender);
        verifier.recordHolder(mapping, sender);
        Change stored = transaction.findContent(key);
        byte[] storedBody = stored == null ? null : stored.body();
        if (line.startsWith("+") && storedBody == null) {
          transaction.addChange(marker);
          transaction.runWhenSealed(() -> verifier.recordMarker(mapping));
        } else if (line.startsWith("-") && Arrays.equals(storedBody, marker.body())) {
          transaction.addChange(Change.createDelete(key));
        }
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    sendersByShard.values().forEach(MessageSender::stopThread);
    verifier.close();
    monitors.forEach(OriginMonitor::stopThread);
  }

  private void runRounds() {
    long nextPollNanos = System.nanoTime();
    long nextRetryNanos = System.nanoTime();
    try {
      while (true) {
        var scanner = new ForeignKeyScanner(context, locator, this::getSender, ownShard);
        // Another shard whose database is down scans its tables when its origin reconnects.
        for (PostgresConfig.Table table : takeAll(tablesToRequest)) {
          monitors.forEach(monitor -> getSender(monitor.getShard()).addRequest("?" + table.key()));
        }
        boolean isRetryDue = System.nanoTime() >= nextRetryNanos;
        if (isRetryDue) {
          tablesToScan.addAll(takeAll(tablesToRetry));
        }
        for (PostgresConfig.Table table : takeAll(tablesToScan)) {
          if (!scanTable(scanner, table)) {
            tablesToRetry.add(table);
          }
        }
        long startNanos = System.nanoTime();
        if (startNanos >= nextPollNanos) {
          List<PostgresConfig.Table> followed = context.listTables();
          scanner.listTables().stream()
              .filter(table -> !followed.contains(table))
              .forEach(table -> scanTable(scanner, table));
          nextPollNanos = System.nanoTime() + MarkerVerifier.computePause(startNanos).toNanos();
        }
        if (scanner.hasFailedReports()) {
          scheduleRetry();
        }
        if (isRetryDue) {
          nextRetryNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        }
        Thread.sleep(MessageSender.SEND_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void scheduleRetry() {
    tablesToRetry.addAll(tablesWithForeignRows);
  }

  private MessageSender getSender(int shard) {
    return Objects.requireNonNull(sendersByShard.get(shard));
  }

  /** Returns false if the scan must be repeated. The copy of a missing table requests its own. */
  private boolean scanTable(ForeignKeyScanner scanner, PostgresConfig.Table table) {
    try {
      scanner.scanTable(context.database(), table, () -> tablesWithForeignRows.add(table));
      return true;
    } catch (SQLException e) {
      (context.listTables().contains(table) ? LOGGER.atWarn() : LOGGER.atDebug())
          .log("Cannot scan the keys of {}: {}", table.table(), e.getMessage());
      return false;
    }
  }

  private static String formatPrefix(PostgresConfig config) {
    return "candor.rows." + config.name();
  }

  private static List<PostgresConfig.Table> takeAll(Set<PostgresConfig.Table> tables) {
    return List.copyOf(tables).stream().filter(tables::remove).toList();
  }
}
