package dev.candor.server.postgres;

import dev.candor.core.collection.RowSource;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.TableAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The sources of the private tables that this origin follows. A reload replaces the routes but not
 * the tables, so a table keeps the routes of the last file that listed it unchanged, and named no
 * other system than that of its rows. Thread-safe.
 */
final class PrivateTables {
  private final int shard;
  private final List<PostgresConfig.Table> tables;
  private final boolean allowsAnonymous;

  /** The last file for each value of {@link TableAccess#getSystemId}, the newest first. */
  private final Map<PostgresConfig.Table, List<TableAccess>> accessesByTable = new HashMap<>();

  private final Map<String, List<RowSource>> sourcesBySystemId = new HashMap<>();

  PrivateTables(NodeConfig node) {
    shard = node.origin().shard();
    tables =
        new TableMapping(Objects.requireNonNull(node.postgres()), node.routes()).listTables(shard);
    allowsAnonymous = node.access().allowAnonymous();
    applySettings(node);
  }

  synchronized void applySettings(NodeConfig node) {
    var access = new TableAccess(node.routes(), node.postgres(), allowsAnonymous);
    for (PostgresConfig.Table table : tables) {
      if (access.hasTable(table)) {
        List<TableAccess> accesses = accessesByTable.computeIfAbsent(table, _ -> new ArrayList<>());
        accesses.removeIf(earlier -> earlier.getSystemId(shard).equals(access.getSystemId(shard)));
        accesses.addFirst(access);
      }
    }
    sourcesBySystemId.clear();
  }

  /** Returns the sources of rows from the system {@code systemId}. */
  synchronized List<RowSource> listSources(String systemId) {
    return sourcesBySystemId.computeIfAbsent(
        systemId,
        _ ->
            tables.stream()
                .map(table -> selectAccess(table, systemId).findSource(table, shard, systemId))
                .filter(Objects::nonNull)
                .toList());
  }

  private TableAccess selectAccess(PostgresConfig.Table table, String systemId) {
    List<TableAccess> accesses = Objects.requireNonNull(accessesByTable.get(table));
    return accesses.stream()
        .filter(access -> List.of("", systemId).contains(access.getSystemId(shard)))
        .findFirst()
        .orElse(accesses.getLast());
  }
}
