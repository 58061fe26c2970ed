package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.failover.HostCheck;
import dev.candor.server.postgres.failover.ReplicationSlot;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.ServerCheck;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds what one shard's database lacks, and changes nothing. {@code candor postgres check} prints
 * the findings, and an origin runs the same check whenever it connects.
 */
public final class DatabaseCheck {
  private final List<Finding> findings = new ArrayList<>();
  private final List<Finding> shardErrors = new ArrayList<>();

  DatabaseCheck(SqlConnection connection, Database database, List<PostgresConfig.Table> mappings)
      throws SQLException {
    Finding versionError =
        ServerCheck.findVersionError(
            Integer.parseInt(connection.queryText("SHOW server_version_num")));
    if (versionError != null) {
      addShardError(versionError);
      return;
    }
    new ServerCheck(connection, findings)
        .checkServer(ReplicationSlot.queryPrefix(connection, database));
    shardErrors.addAll(Finding.selectErrors(findings));
    Publication publication = new Publication(connection, database);
    List<TableSchema> tables = new ArrayList<>();
    for (PostgresConfig.Table mapping : mappings) {
      TableCheck check = new TableCheck(publication, mapping);
      check.getFindings().stream()
          .filter(finding -> !findings.contains(finding))
          .forEach(findings::add);
      findings.addAll(check.checkCollections());
      Optional.ofNullable(check.findSchema()).ifPresent(tables::add);
    }
    Optional.ofNullable(publication.findProblem(tables)).ifPresent(this::addShardError);
  }

  /** Returns the findings of each shard, including those of {@link PlacementCheck}. */
  public static List<List<Finding>> checkShards(TableMapping mapping) {
    List<List<Finding>> findings =
        IntStream.range(0, mapping.postgres().shards().size())
            .parallel()
            .<List<Finding>>mapToObj(shard -> new ArrayList<>(checkShard(mapping, shard)))
            .toList();
    mapping
        .postgres()
        .tables()
        .forEach(table -> new PlacementCheck(mapping, table, findings).checkRows());
    return findings;
  }

  /** Connects and returns the findings. A failure to connect is a finding too. */
  static List<Finding> checkShard(TableMapping mapping, int shard) {
    Database database = new Database(mapping.postgres(), shard);
    try (SqlConnection connection = database.openConnection()) {
      List<Finding> findings =
          new DatabaseCheck(connection, database, mapping.listTables(shard)).findings;
      findings.addAll(HostCheck.checkHosts(connection, mapping.postgres(), shard));
      return findings;
    } catch (SQLException e) {
      return List.of(
          Finding.createError(
              "connection",
              String.valueOf(e.getMessage()),
              "-- check the server, pg_hba.conf and the postgres settings"));
    }
  }

  /** Returns the errors that stop every table. */
  List<Finding> getShardErrors() {
    return shardErrors;
  }

  private void addShardError(Finding error) {
    findings.add(error);
    shardErrors.add(error);
  }
}
