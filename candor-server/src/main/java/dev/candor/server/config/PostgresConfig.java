package dev.candor.server.config;

import dev.candor.client.Keys;
import dev.candor.core.cache.HeapShare;
import dev.candor.server.ProcessHeap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * Makes PostgreSQL the source of the keys that {@code tables} map. See docs/postgres.md.
 *
 * @param shards one JDBC URL per shard; may contain passwords
 * @param tables may be empty, but not omitted, because the rows of unlisted tables are deleted
 * @param name distinguishes the slots and publications of clusters that follow the same database
 * @param ignoredStandbys the application names of standbys that never replace a running primary, or
 *     {@code *}
 * @param systemIdentifiers by shard, the system that it must follow in place of the stored one
 * @param fenceInterval the interval between the transactions that prove freshness
 * @param transactionBuffer a larger transaction is stored in parts while its tables are refused
 */
public record PostgresConfig(
    List<String> shards,
    @Default("null") List<Table> tables,
    @Default("main") String name,
    List<String> ignoredStandbys,
    Map<String, String> systemIdentifiers,
    @Default("25ms") Duration fenceInterval,
    @Nullable ByteSize transactionBuffer) {

  /** After a wrong separator, the password is part of a name that messages print. */
  private static final Pattern MISPLACED_PASSWORD = Pattern.compile("(?i)(^[^?]*|=[^&]*)password=");

  /**
   * Maps each row of {@code table} to a key.
   *
   * @param table a name in SQL syntax
   * @param key a template such as {@code /prices/{symbol}}, whose variables are column names
   * @param columns the columns of the body; empty for all
   * @param shards the shards whose databases have the table; empty for all that can own its keys
   */
  public record Table(
      String table,
      PathPattern key,
      @NonEmpty List<String> columns,
      List<Integer> shards,
      @Default("[]") List<CollectionConfig> collections) {
    public Table {
      ConfigException.require(
          !key.getVariables().isEmpty() && !key.toString().contains("*"),
          "key",
          "must have a {column} segment and no *, such as /prices/{symbol}");
      ConfigException.require(
          !Keys.isReserved(key.toString()), "key", "must not start with " + Keys.RESERVED_PREFIX);
      ConfigException.require(
          columns.isEmpty() || columns.containsAll(key.getVariables()),
          "columns",
          "must include the key's columns " + key.getVariables());
      for (CollectionConfig collection : collections) {
        ConfigException.require(
            columns.isEmpty() || columns.containsAll(collection.listUsedColumns()),
            "columns",
            "must include the columns "
                + collection.listUsedColumns()
                + " of the collection "
                + collection.key());
      }
    }
  }

  public PostgresConfig {
    for (int shard = 0; shard < shards.size(); shard++) {
      String url = shards.get(shard);
      // The driver logs a URL whose path is malformed, including its password.
      ConfigException.require(
          url.matches("jdbc:postgresql://[^/?@]+/[^/?]*(\\?.*)?")
              && !MISPLACED_PASSWORD.matcher(url).find()
              && Driver.parseURL(url, null) != null,
          "shards[" + shard + "]",
          "must have the form jdbc:postgresql://HOST:PORT/DATABASE?user=NAME&password=TEXT, with percent-encoded parameters");
      ConfigException.require(
          shards.indexOf(url) == shard,
          "shards[" + shard + "]",
          "repeats the database of shard " + shards.indexOf(url));
    }
    for (int index = 0; index < tables.size(); index++) {
      for (int shard : tables.get(index).shards()) {
        ConfigException.requireRange(shard, 0, shards.size() - 1L, "tables[" + index + "].shards");
      }
      for (Table earlier : tables.subList(0, index)) {
        ConfigException.require(
            !new KeyTemplate(earlier.key()).overlaps(tables.get(index).key()),
            "tables[" + index + "].key",
            "can produce the same keys as " + earlier.key());
      }
    }
    systemIdentifiers.forEach(
        (shard, identifier) ->
            ConfigException.require(
                shard.matches("0|[1-9][0-9]{0,3}")
                    && Integer.parseInt(shard) < shards.size()
                    && String.valueOf(identifier).matches("[1-9][0-9]{0,19}"),
                "system_identifiers",
                "must map shard numbers to the identifiers that pg_controldata prints, such as {0: 7412345678901234567}"));
    ConfigException.require(
        name.matches("[a-z0-9]{1,32}"), "name", "must be 1 to 32 lower-case letters or digits");
    ConfigException.require(
        fenceInterval.toMillis() >= 5 && fenceInterval.toMillis() <= 500,
        "fence_interval",
        "must be from 5ms to 500ms");
    if (transactionBuffer != null) {
      ConfigException.requireRange(
          transactionBuffer.bytes(), 1 << 20, 256 << 20, "transaction_buffer");
    }
  }

  /**
   * Returns {@code transactionBuffer}, or by default 1/16 of the heap, up to 16 MiB. The result is
   * at most 1/8 of the heap, which holds several copies of a write while it is replicated.
   */
  public long getTransactionBufferBytes() {
    long shareBytes = ProcessHeap.getSize(1).getShareBytes(HeapShare.SOURCE_TRANSACTION);
    return transactionBuffer != null
        ? Math.min(transactionBuffer.bytes(), 2 * shareBytes)
        : Math.min(16 << 20, shareBytes);
  }

  public boolean isIgnored(String standbyName) {
    return ignoredStandbys.contains(standbyName) || ignoredStandbys.contains("*");
  }

  /** Returns the entry of {@code shard} in {@code systemIdentifiers}, or else {@code defaultId}. */
  public String getSystemId(int shard, String defaultId) {
    return systemIdentifiers.getOrDefault(Integer.toString(shard), defaultId);
  }

  /**
   * Returns these settings with those of {@code reloaded} that may change while an origin runs.
   *
   * @throws ConfigException if a shard's database name differs
   */
  public PostgresConfig withHostsOf(@Nullable PostgresConfig reloaded) {
    if (reloaded == null || !reloaded.listDatabaseNames().equals(listDatabaseNames())) {
      throw new ConfigException(
          "postgres.shards", "the shards and their database names can change only with a restart");
    }
    return new PostgresConfig(
        reloaded.shards,
        tables,
        name,
        reloaded.ignoredStandbys,
        reloaded.systemIdentifiers,
        fenceInterval,
        transactionBuffer);
  }

  List<String> listDatabaseNames() {
    return shards.stream().map(url -> url.replaceFirst(".*?//[^/]+/([^?]*).*", "$1")).toList();
  }

  /** Omits the URLs. */
  @Override
  public String toString() {
    return "PostgresConfig" + tables;
  }
}
