package dev.candor.server.postgres;

import java.util.Locale;

/** Committed data that cannot be served as it is. The rest of the shard is unaffected. */
enum DataError {
  WRONG_SHARD,
  INVALID_KEY,
  ROW_TOO_LARGE,
  INCOMPLETE_ROW,
  INVALID_ENCODING,
  DUPLICATE_KEY,
  INVALID_DEPENDENCY;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
