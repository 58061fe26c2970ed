package dev.candor.server.config;

import dev.candor.client.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds keys from a {@link PathPattern} that has only literals and variables. */
public final class KeyTemplate {
  private final PathPattern pattern;

  /** The normalized segments; null for a variable. */
  private final List<@Nullable String> segments = new ArrayList<>();

  public KeyTemplate(PathPattern pattern) {
    this.pattern = pattern;
    for (String segment : pattern.toString().substring(1).split("/", -1)) {
      segments.add(segment.startsWith("{") ? null : Keys.normalizePath("/" + segment).substring(1));
    }
  }

  /**
   * Returns the normalized key in which each variable is one escaped segment.
   *
   * @param valueByIndex returns the value of a variable, given its index among the variables
   * @throws InvalidKeyException if no URL can name the result
   */
  public String formatKey(IntFunction<String> valueByIndex) {
    StringBuilder key = new StringBuilder();
    int variableIndex = 0;
    for (String segment : segments) {
      key.append('/')
          .append(
              segment != null ? segment : Keys.encodeSegment(valueByIndex.apply(variableIndex++)));
    }
    return Keys.normalize(key.toString());
  }

  public boolean matches(String key) {
    return pattern.matches(key) && !Keys.isReserved(key);
  }

  /** Returns the text before the first variable. */
  public String getPrefix() {
    return segments.stream()
        .takeWhile(Objects::nonNull)
        .map(segment -> segment + "/")
        .collect(Collectors.joining("", "/", ""));
  }

  /** Returns the normalized pattern with {@code *} for each variable. */
  public String formatWildcards() {
    return segments.stream()
        .map(segment -> "/" + Objects.requireNonNullElse(segment, "*"))
        .collect(Collectors.joining());
  }

  /** Returns whether {@code other} matches any key of this template. */
  public boolean overlaps(PathPattern other) {
    List<@Nullable String> otherSegments = new KeyTemplate(other).segments;
    StringBuilder key = new StringBuilder();
    for (int index = 0; index < segments.size(); index++) {
      String segment = segments.get(index);
      if (segment == null && index < otherSegments.size()) {
        segment = otherSegments.get(index);
      }
      key.append('/').append(Objects.requireNonNullElse(segment, "*"));
    }
    return other.matches(key.toString());
  }
}
