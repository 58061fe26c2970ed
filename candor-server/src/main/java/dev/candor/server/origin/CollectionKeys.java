package dev.candor.server.origin;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.MemberTree;
import dev.candor.server.config.CollectionRules;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.Problem;
import dev.candor.server.postgres.catalog.TableCollections;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The collections of this origin's settings. Only a key's shard has the committed ones, but its
 * refusal would come after the other parts of a batch are written. Thread-safe.
 */
final class CollectionKeys {
  private final List<PostgresConfig.Table> tables;
  private volatile List<CollectionDefinition> definitions = List.of();

  CollectionKeys(@Nullable PostgresConfig postgres) {
    tables = postgres == null ? List.of() : postgres.tables();
  }

  void setRoutes(List<RouteConfig> routes) {
    definitions =
        Stream.concat(
                CollectionRules.listDefinitions(routes).stream(),
                tables.stream().flatMap(table -> TableCollections.defineUnordered(table).stream()))
            .toList();
  }

  /** Returns about how many bytes the indexes rewrite for changes of {@code keys}. */
  long estimateIndexBytes(List<String> keys) {
    long byteCount = 0;
    for (CollectionDefinition definition : definitions) {
      for (String key : keys) {
        byteCount +=
            definition.members().matches(key) ? MemberTree.estimateChangeBytes(key.length()) : 0;
      }
    }
    return byteCount;
  }

  /** Throws a {@code ProblemException} if one of {@code keys} is a collection. */
  void checkBatch(List<String> keys) {
    for (CollectionDefinition definition : definitions) {
      for (String key : keys) {
        if (definition.keys().matches(key)) {
          String detail = "key " + key + " is a collection, which only its members change";
          throw new Problem(HttpResponseStatus.CONFLICT, "collection_key", detail).toException();
        }
      }
    }
  }
}
