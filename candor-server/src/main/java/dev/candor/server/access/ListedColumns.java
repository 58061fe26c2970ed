package dev.candor.server.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.client.JsonText;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.JsonRow;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.PatternIndex;
import dev.candor.server.config.PostgresConfig;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares rows with the {@code columns} of {@code postgres.tables}. Thread-safe. */
final class ListedColumns {
  /** A smaller body is scanned at each read, which costs no memory. */
  private static final int MIN_CACHED_BODY_BYTES = 1024;

  private final List<PostgresConfig.Table> tables;
  private final PatternIndex templates;
  private final List<Set<String>> columnsByTable;
  private final Cache<byte[], Boolean> resultsByBody = Caffeine.newBuilder().weakKeys().build();

  ListedColumns(List<PostgresConfig.Table> allTables) {
    tables = allTables.stream().filter(table -> !table.columns().isEmpty()).toList();
    templates = new PatternIndex(tables.stream().map(PostgresConfig.Table::key).toList());
    columnsByTable = tables.stream().map(table -> Set.copyOf(table.columns())).toList();
  }

  /** Returns false if the table of {@code key} lists its columns, and {@code body} has another. */
  boolean permitsRow(String key, byte[] body) {
    Set<String> columns = findColumns(key);
    return columns == null || testBody(body, row -> hasOnlyColumns(row, 0, columns));
  }

  /** Returns what {@link #permitsRow} says of all members, as a test of a collection's body. */
  Predicate<byte[]> createTest(CollectionDefinition definition) {
    String members = definition.members().text();
    if (definition.rows() == null) {
      PathPattern pattern = new PathPattern(members);
      return tables.stream().anyMatch(table -> new KeyTemplate(table.key()).overlaps(pattern))
          ? body -> testBody(body, this::permitsEntries)
          : _ -> true;
    }
    Set<String> columns = findColumns(members);
    // A table is withheld while its columns change, so the first member has those of all.
    return body -> columns == null || testBody(body, rows -> hasOnlyColumns(rows, 1, columns));
  }

  private @Nullable Set<String> findColumns(String key) {
    int index = tables.isEmpty() ? -1 : templates.findFirst(key);
    return index < 0 ? null : columnsByTable.get(index);
  }

  private boolean testBody(byte[] body, Predicate<byte[]> test) {
    return body.length < MIN_CACHED_BODY_BYTES
        ? test.test(body)
        : resultsByBody.get(body, test::test);
  }

  /** A collection of stored keys can list rows too. */
  private boolean permitsEntries(byte[] body) {
    for (String text : JsonText.splitArray(body)) {
      JsonRow entry = new JsonRow(text.getBytes(StandardCharsets.UTF_8));
      Set<String> columns = findColumns(Objects.requireNonNull(entry.findText("key")));
      String value = entry.findText("value");
      if (columns != null
          && value != null
          && !hasOnlyColumns(value.getBytes(StandardCharsets.UTF_8), 0, columns)) {
        return false;
      }
    }
    return true;
  }

  /** Until the shard maps the table, the key can hold any bytes from an HTTP write. */
  private static boolean hasOnlyColumns(byte[] body, int offset, Set<String> columns) {
    try {
      return JsonRow.hasOnlyColumns(body, offset, columns);
    } catch (UncheckedIOException | IndexOutOfBoundsException _) {
      return false;
    }
  }
}
