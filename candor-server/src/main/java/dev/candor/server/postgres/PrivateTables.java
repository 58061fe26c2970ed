package dev.candor.server.postgres;

import dev.candor.core.collection.RowSource;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.TableAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sources of the private tables that this origin follows. A reload replaces the routes but not
 * the tables, so a table keeps the routes of the last file that listed it unchanged. Thread-safe.
 */
final class PrivateTables {
  private final List<PostgresConfig.Table> tables;
  private final boolean allowsAnonymous;
  private final Map<PostgresConfig.Table, @Nullable RowSource> sourcesByTable = new HashMap<>();
  private volatile List<RowSource> sources = List.of();

  PrivateTables(NodeConfig node) {
    tables =
        new TableMapping(Objects.requireNonNull(node.postgres()), node.routes())
            .listTables(node.origin().shard());
    allowsAnonymous = node.access().allowAnonymous();
    applySettings(node);
  }

  synchronized void applySettings(NodeConfig node) {
    var access = new TableAccess(node.routes(), node.postgres(), allowsAnonymous);
    for (PostgresConfig.Table table : tables) {
      if (access.hasTable(table)) {
        sourcesByTable.put(table, access.findSource(table, node.origin().shard()));
      }
    }
    sources = tables.stream().map(sourcesByTable::get).filter(Objects::nonNull).toList();
  }

  List<RowSource> listSources() {
    return sources;
  }
}
