package dev.candor.server.postgres;

import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.failover.FenceAuthority;
import dev.candor.server.postgres.failover.PrimaryWatcher;
import dev.candor.server.postgres.rows.RowMapper;
import dev.candor.server.postgres.sql.Database;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What the sessions of one leadership share.
 *
 * @param clock the node's lease clock, in nanoseconds
 */
record SourceContext(
    NodeConfig node,
    PostgresConfig config,
    Database database,
    PrimaryWatcher primaries,
    LongSupplier clock,
    ShardLeader leader,
    FenceAuthority authority,
    SourceStatus status,
    ChangeWeigher weigher,
    PrivateTables privateTables) {
  /** Returns the tables that this shard follows. */
  List<PostgresConfig.Table> listTables() {
    return new TableMapping(config, node.routes()).listTables(node.origin().shard());
  }

  TableSignature createSignature(TableSchema table) {
    return TableSignature.of(
        table, new TableMapping(config, node.routes()).describePlacement(table.mapping()));
  }

  List<String> listKeyPatterns() {
    return new TableMapping(config, node.routes()).listKeyPatterns(node.origin().shard());
  }

  List<String> listMarkerPatterns() {
    return new TableMapping(config, node.routes()).listMarkerPatterns(node.origin().shard());
  }

  long computeMappingFingerprint() {
    return new TableMapping(config, node.routes()).computeFingerprint(node.origin().shard());
  }

  RowMapper.Context createMapperContext() {
    return new RowMapper.Context(
        node.origin().shard(), node.toTopology()::getShard, status::recordError);
  }
}
