package dev.candor.server.config;

import dev.candor.client.Keys;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a table's rows under further keys. See docs/collections.md.
 *
 * @param key a template over the table's columns, such as {@code /accounts/{account}/orders}
 * @param orderBy column names, each of which {@code asc} or {@code desc} may follow
 * @param limit the number of rows in a body
 * @param columns the columns that it shows, to any reader of {@code key}; empty for the row's body
 */
public record CollectionConfig(
    PathPattern key,
    @Default("[]") List<String> orderBy,
    @NonEmpty @Nullable Integer limit,
    @NonEmpty @Default("[]") List<String> columns) {
  private static final int MAX_LIMIT = 10_000;
  private static final Pattern ORDER_TERM = Pattern.compile("(?is)(.*?)(?:\\s+(asc|desc))?");

  /** One element of {@code order_by}. */
  public record OrderTerm(String column, boolean isDescending) {}

  public CollectionConfig {
    key.checkSpelling("key");
    ConfigException.require(
        !key.toString().contains("*"), "key", "must have no *; write {column} for a variable");
    ConfigException.require(
        !Keys.isReserved(key.toString()), "key", "must not start with " + Keys.RESERVED_PREFIX);
    if (limit != null) {
      ConfigException.requireRange(limit, 1, MAX_LIMIT, "limit");
    }
  }

  public List<OrderTerm> parseOrder() {
    return orderBy.stream().map(CollectionConfig::parseTerm).toList();
  }

  /** Returns every column that these settings name. */
  public List<String> listUsedColumns() {
    return Stream.of(
            key.getVariables(), parseOrder().stream().map(OrderTerm::column).toList(), columns)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static OrderTerm parseTerm(String text) {
    Matcher term = ORDER_TERM.matcher(text.strip());
    var _ = term.matches();
    return new OrderTerm(term.group(1), "desc".equalsIgnoreCase(term.group(2)));
  }
}
