package dev.candor.server.postgres;

import dev.candor.core.lease.Stamps;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.DataError;
import dev.candor.server.postgres.sql.Database;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The source's log lines, metrics and part of {@code /status}. Thread-safe. */
final class SourceStatus {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSource.class);
  private static final long ERROR_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long ERROR_DISPLAY_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int MAX_ERROR_LENGTH = 1_300;

  enum State {
    /** Another replica leads. */
    STANDBY,
    CONNECTING,
    SNAPSHOT,
    STREAMING,
    FAILED;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Database database;
  private final LongSupplier clock;
  private final Counter rowChanges;
  private final Counter snapshots;
  private final Counter tableCopies;
  private final Counter splitTransactions;
  private final Counter dataErrors;
  private final Map<DataError, Long> loggedNanosByError = new EnumMap<>(DataError.class);
  private final NavigableMap<String, String> problemsByKeyPattern = new ConcurrentSkipListMap<>();
  private volatile @Nullable DatabaseLoss loss;
  private State state = State.STANDBY;
  private String activity = "";
  private @Nullable String missingStandby;
  private String lastError = "";
  private long lastErrorNanos = Stamps.NONE;

  SourceStatus(Database database, LongSupplier clock, PrometheusRegistry registry) {
    this.database = database;
    this.clock = clock;
    rowChanges =
        buildCounter("row_changes", "Inserts, updates and deletes read from the WAL")
            .register(registry);
    snapshots = buildCounter("snapshots", "Snapshots started").register(registry);
    tableCopies = buildCounter("table_copies", "Copies of one table started").register(registry);
    GaugeWithCallback.builder()
        .name("candor_postgres_withheld_tables")
        .help("At the leader, the tables whose keys are refused")
        .callback(callback -> callback.call(problemsByKeyPattern.size()))
        .register(registry);
    GaugeWithCallback.builder()
        .name("candor_postgres_standby_missing")
        .help("1 while a host does not answer as a standby, or a standby is not listed")
        .callback(callback -> callback.call(isStandbyMissing() ? 1 : 0))
        .register(registry);
    splitTransactions =
        buildCounter("split_transactions", "Transactions above postgres.transaction_buffer")
            .register(registry);
    dataErrors =
        buildCounter("data_errors", "Rows and dependencies that cannot be used")
            .labelNames("cause")
            .register(registry);
    for (DataError error : DataError.values()) {
      dataErrors.initLabelValues(error.getLabel());
    }
  }

  /** Logs {@code newActivity} unless it repeats the current one. */
  void setState(State newState, String newActivity) {
    synchronized (this) {
      if (state == newState && activity.equals(newActivity)) {
        return;
      }
      state = newState;
      activity = newActivity;
    }
    (newState == State.FAILED ? LOGGER.atError() : LOGGER.atInfo()).log(describeActivity());
  }

  /** Records the loss for whose acceptance the session waits, or with null that there is none. */
  void setLoss(@Nullable DatabaseLoss newLoss) {
    loss = newLoss;
    if (newLoss != null) {
      setState(State.FAILED, newLoss.getDescription());
    }
  }

  @Nullable DatabaseLoss findLoss() {
    return loss;
  }

  void setStreaming() {
    setState(State.STREAMING, "following the WAL");
  }

  /** Records why the database proves no freshness, or with null that it does. */
  synchronized void setMissingStandby(@Nullable String problem) {
    missingStandby = problem;
  }

  private synchronized boolean isStandbyMissing() {
    return state == State.STREAMING && missingStandby != null;
  }

  void recordRowChanges(long count) {
    rowChanges.inc(count);
  }

  void recordSnapshot(String reason) {
    snapshots.inc();
    setState(
        State.SNAPSHOT, "starts when the open transactions have ended; needed because " + reason);
  }

  void recordTableCopy(PostgresConfig.Table table, String cause) {
    tableCopies.inc();
    setTableProblem(table, "needs a copy, because " + cause);
  }

  /** Records why the keys of {@code table} are refused, or with null that they are served. */
  void setTableProblem(PostgresConfig.Table table, @Nullable String problem) {
    String pattern = table.key().toString();
    String message = "table " + table.table() + " " + problem;
    if (problem == null && problemsByKeyPattern.remove(pattern) != null) {
      LOGGER.info("PostgreSQL {}: table {} is served again", database, table.table());
    } else if (problem != null && !message.equals(problemsByKeyPattern.put(pattern, message))) {
      LOGGER.warn("PostgreSQL {}: {}", database, message);
    }
  }

  void clearTableProblems() {
    problemsByKeyPattern.clear();
  }

  void recordSplitTransaction() {
    splitTransactions.inc();
  }

  void recordError(DataError error, String detail) {
    dataErrors.labelValues(error.getLabel()).inc();
    long nowNanos = clock.getAsLong();
    String message;
    synchronized (this) {
      if (nowNanos - loggedNanosByError.getOrDefault(error, Stamps.NONE)
          < ERROR_LOG_INTERVAL_NANOS) {
        return;
      }
      loggedNanosByError.put(error, nowNanos);
      message =
          error.getLabel()
              + ": "
              + detail
                  .substring(0, Math.min(detail.length(), MAX_ERROR_LENGTH))
                  .replaceAll("\\p{Cc}", "?");
      lastError = message;
      lastErrorNanos = nowNanos;
    }
    LOGGER.error("PostgreSQL {}: {}", database, message);
  }

  synchronized String describeActivity() {
    return "PostgreSQL "
        + database
        + ": "
        + state.getLabel()
        + ": "
        + (isStandbyMissing() ? missingStandby : activity);
  }

  synchronized @Nullable String findRecentError() {
    Map.Entry<String, String> tableProblem = problemsByKeyPattern.firstEntry();
    if (tableProblem != null) {
      return tableProblem.getValue();
    } else if (isStandbyMissing()) {
      return missingStandby;
    }
    return clock.getAsLong() - lastErrorNanos < ERROR_DISPLAY_NANOS ? lastError : null;
  }

  synchronized Map<String, Object> getDetails() {
    return new TreeMap<>(
        Map.of(
            "database",
            database.toString(),
            "state",
            state.getLabel(),
            "activity",
            activity,
            "withheld_tables",
            List.copyOf(problemsByKeyPattern.values()),
            "last_data_error",
            lastError));
  }

  private static Counter.Builder buildCounter(String name, String help) {
    return Counter.builder()
        .name("candor_postgres_" + name + "_total")
        .help(help)
        .withoutExemplars();
  }
}
