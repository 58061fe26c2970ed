package dev.candor.core.page;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The header fields of a request. */
@FunctionalInterface
public interface FieldSource {
  /** Returns the combined value of the field with the lower-case {@code name}, or null. */
  @Nullable String getField(String name);

  /** Returns the cache key of the variant of {@code pageKey} that these fields select. */
  default String getVariantKey(String pageKey, List<String> varyNames) {
    if (varyNames.isEmpty()) {
      return pageKey;
    }
    StringBuilder key = new StringBuilder(pageKey);
    for (String name : varyNames) {
      String value = getField(name);
      key.append('\n').append(name).append(value == null ? "" : ":" + value);
    }
    return key.toString();
  }

  default boolean hasCookie() {
    return getField("cookie") != null;
  }
}
