package dev.candor.server.postgres.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logical message of the {@link DdlTrigger}: a partition was attached, or a relation rewritten.
 * Every role can emit such a message, so no message may cancel the effect of another.
 *
 * @param tableOids the tables whose rows include those of {@code relationOids}
 * @param relationOids the attached or rewritten relation, followed by the former's own partitions
 * @param rewriteReasons the bits of {@code pg_event_trigger_table_rewrite_reason}; 0 for an
 *     attachment
 * @param isEmpty whether the attached relations were empty, logged and of the heap's access method
 */
public record DdlMessage(
    List<Long> tableOids, List<Long> relationOids, int rewriteReasons, boolean isEmpty) {
  public static final String PREFIX = "candor.ddl";

  /** A rewrite reason: a column was added, or a generated column got a new expression. */
  public static final int DEFAULT_VALUE = 2;

  /** A rewrite reason: a column's values were converted. */
  public static final int COLUMN_TYPE = 4;

  /** Candor's own rewrite reason: the relation was published with a row filter or a column list. */
  public static final int RESTRICTED_ENTRY = 256;

  /** Returns null if {@code content} names no relation, as the message for other DDL does. */
  public static @Nullable DdlMessage parse(String content) {
    JsonNode fields;
    try {
      fields = Json.MAPPER.readTree(content);
    } catch (IOException _) {
      return null;
    }
    List<Long> relationOids = readOids(fields.path("relations"));
    return relationOids.isEmpty()
        ? null
        : new DdlMessage(
            readOids(fields.path("tables")),
            relationOids,
            fields.path("rewrite_reasons").intValue(),
            fields.path("is_empty").booleanValue());
  }

  private static List<Long> readOids(JsonNode array) {
    List<Long> oids = new ArrayList<>();
    array.forEach(element -> oids.add(element.longValue()));
    return oids;
  }
}
