package dev.candor.server.access;

import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.RowSource;
import dev.candor.server.config.CollectionRules;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.config.TableAccess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Permits the rows of a private table if this node's settings list that table, or show them to no
 * further reader. Routes that were written for another table thus never open it. Thread-safe.
 */
final class RowSourcePolicy {
  private final TableAccess access;
  private final CollectionRules rules;
  private final boolean allowsAnonymous;
  private final Map<Integer, Set<String>> originSystemIds;
  private final Map<String, Boolean> resultsByContentType = new ConcurrentHashMap<>();

  RowSourcePolicy(
      List<RouteConfig> routes,
      @Nullable PostgresConfig postgres,
      boolean allowsAnonymous,
      Map<Integer, Set<String>> originSystemIds) {
    this.originSystemIds = originSystemIds;
    access = new TableAccess(routes, postgres, allowsAnonymous);
    rules = new CollectionRules(routes, postgres);
    this.allowsAnonymous = allowsAnonymous;
  }

  /** Returns true for a value that is neither a private row nor a collection of such rows. */
  boolean permitsType(String contentType) {
    if (!RowSource.isRowType(contentType) && !CollectionType.isCollection(contentType)) {
      return true;
    }
    Boolean result = resultsByContentType.get(contentType);
    return result != null
        ? result
        : resultsByContentType.computeIfAbsent(contentType, this::checkType);
  }

  private boolean checkType(String contentType) {
    try {
      boolean isRow = RowSource.isRowType(contentType);
      List<RowSource> sources =
          isRow
              ? List.of(RowSource.parseType(contentType))
              : CollectionType.parseSources(contentType);
      boolean hasMembersReaders =
          isRow
              || rules.permitsMembers(CollectionType.parseDefinition(contentType), allowsAnonymous);
      return sources.stream()
          .allMatch(
              source ->
                  access.listsTable(source, originSystemIds)
                      || (hasMembersReaders && access.keepsAccess(source)));
    } catch (RuntimeException _) {
      // An earlier release let an HTTP write use any type.
      return false;
    }
  }
}
