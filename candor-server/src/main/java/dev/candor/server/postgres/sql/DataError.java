package dev.candor.server.postgres.sql;

import java.util.Locale;

/** Committed data that cannot be served as it is. The rest of the shard is unaffected. */
public enum DataError {
  WRONG_SHARD,
  INVALID_KEY,
  ROW_TOO_LARGE,
  INCOMPLETE_ROW,
  INVALID_ENCODING,
  DUPLICATE_KEY,
  INVALID_DEPENDENCY;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
