package dev.candor.server.postgres;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.Placement;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Relates the mapped tables to the shards, by their settings and the placement rules. */
public record TableMapping(PostgresConfig postgres, List<RouteConfig> routes) {
  /** Returns the tables that the database of {@code shard} must have. */
  List<PostgresConfig.Table> listTables(int shard) {
    return postgres.tables().stream()
        .filter(
            table ->
                (table.shards().isEmpty() || table.shards().contains(shard))
                    && mayOwnKeys(table, shard))
        .toList();
  }

  List<String> listKeyPatterns(int shard) {
    return listTables(shard).stream().map(table -> table.key().toString()).toList();
  }

  /** Returns the templates of the tables that {@code shard} does not follow. */
  List<String> listMarkerPatterns(int shard) {
    List<String> followed = listKeyPatterns(shard);
    return postgres.tables().stream()
        .map(table -> table.key().toString())
        .filter(pattern -> !followed.contains(pattern))
        .toList();
  }

  /**
   * Hashes all templates, and the names, columns and collections of the tables of {@code shard}, in
   * any order.
   */
  long computeFingerprint(int shard) {
    return Hashing.komihash5_0()
        .hashCharsToLong(
            Stream.concat(
                    listTables(shard).stream()
                        .map(
                            table ->
                                table.key()
                                    + "\0"
                                    + table.table()
                                    + "\0"
                                    + new TreeSet<>(table.columns())
                                    + (table.collections().isEmpty() ? "" : table.collections())),
                    listMarkerPatterns(shard).stream())
                .sorted()
                .collect(Collectors.joining("\0")));
  }

  ToIntFunction<String> createPlacement() {
    return new Placement(postgres.shards().size(), routes);
  }

  boolean hasPlacementRule(PostgresConfig.Table table) {
    return listRoutes(table).stream().anyMatch(route -> route.placement() != null);
  }

  /** Returns a text that changes whenever a key of {@code table} moves to another shard. */
  String describePlacement(PostgresConfig.Table table) {
    return listRoutes(table).reversed().stream()
        .dropWhile(route -> route.placement() == null)
        .map(route -> route.path() + " " + route.placement())
        .collect(Collectors.joining(" ", postgres.shards().size() + " ", ""));
  }

  private boolean mayOwnKeys(PostgresConfig.Table table, int shard) {
    for (RouteConfig route : listRoutes(table)) {
      Integer fixedShard = route.placement() == null ? null : route.placement().shard();
      if (fixedShard == null || fixedShard == shard) {
        return true;
      } else if (route.path().matches(table.key().toString())) {
        return false; // Only a wildcard matches "{column}", so the route covers every key.
      }
    }
    return true;
  }

  private List<RouteConfig> listRoutes(PostgresConfig.Table table) {
    return routes.stream()
        .filter(route -> new KeyTemplate(table.key()).overlaps(route.path()))
        .toList();
  }
}
