package dev.candor.server.config;

import dev.candor.client.InvalidKeyException;
import dev.candor.client.Keys;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pattern over normalized keys. A segment is a literal, {@code *} or {@code {name}} (one
 * non-empty segment), or a final {@code **} (any number of segments, also none). Matching does not
 * allocate.
 */
public final class PathPattern {
  /** A space or invisible character at either end of a segment, or a decoder's replacement. */
  private static final Pattern STRAY_CHARACTER =
      Pattern.compile("^[\\p{Z}\\p{Cf}]|[\\p{Z}\\p{Cf}]$|\\uFFFD");

  /** A variable, a regular expression or a query, as other routers write them. */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile(":\\w.*|\\(.*\\)|.*(<.*>|\\[.*]|\\?).*");

  private final String text;
  private final List<String> segments;
  private final boolean matchesSuffix;

  public PathPattern(String text) {
    ConfigException.require(text.startsWith("/"), "", "pattern '" + text + "' must start with /");
    List<String> parts = List.of(text.substring(1).split("/", -1));
    this.text = text;
    matchesSuffix = parts.getLast().equals("**");
    List<String> fixedParts = matchesSuffix ? parts.subList(0, parts.size() - 1) : parts;
    for (String segment : fixedParts) {
      ConfigException.require(
          segment.matches("\\*|\\{\\w+}|[^*{}]*"),
          "",
          "segment '" + segment + "' must be a literal, *, {name} or a final **");
      ConfigException.require(
          !segment.startsWith("{") || Collections.frequency(fixedParts, segment) == 1,
          "",
          "variable " + segment + " occurs twice");
    }
    segments = fixedParts.stream().map(PathPattern::normalizeSegment).toList();
  }

  private PathPattern(List<String> segments, boolean matchesSuffix) {
    this.segments = segments;
    this.matchesSuffix = matchesSuffix;
    text =
        Stream.concat(segments.stream(), Stream.ofNullable(matchesSuffix ? "**" : null))
            .collect(Collectors.joining("/", "/", ""));
  }

  /**
   * Refuses a pattern that reads like another one, and so would not match the keys that its author
   * meant. A pattern in a store need not pass.
   */
  void checkSpelling(String setting) {
    for (String segment : text.split("/", -1)) {
      Matcher stray = STRAY_CHARACTER.matcher(segment);
      if (stray.find()) {
        throw new ConfigException(
            setting,
            "segment '%s' has the invisible or undecodable character U+%04X; remove it, or percent-encode the segment"
                .formatted(segment, stray.group().codePointAt(0)));
      }
      ConfigException.require(
          !FOREIGN_SYNTAX.matcher(segment).matches(),
          setting,
          "segment '"
              + segment
              + "' would match only that text; write {name} for a variable. To mean the text, use a wildcard, or percent-encode ?, < and [");
      ConfigException.require(
          Normalizer.isNormalized(segment, Normalizer.Form.NFC),
          setting,
          "segment '"
              + segment
              + "' is not in Unicode's composed form (NFC); type it again, or percent-encode it");
    }
  }

  public boolean matches(String key) {
    return matchSegments(key, false);
  }

  /** Returns whether a server that ignores case and decodes every escape would find a match. */
  public boolean matchesLoosely(String path) {
    return matchSegments(path, true);
  }

  private boolean matchSegments(String key, boolean isLoose) {
    int offset = 0;
    for (int i = 0; i < segments.size(); i++) {
      if (offset >= key.length()) {
        return false;
      }
      String segment = segments.get(i);
      int end = findSegmentEnd(key, offset);
      int length = end - offset - 1;
      if (isWildcard(segment)
          ? length == 0
          : isLoose
              ? !decodeSegment(segment)
                  .equalsIgnoreCase(decodeSegment(key.substring(offset + 1, end)))
              : (length != segment.length() || !key.startsWith(segment, offset + 1))) {
        return false;
      }
      offset = end;
    }
    return matchesSuffix || offset == key.length();
  }

  /**
   * Returns a pattern that matches {@code foldPath(prefix + path)} whenever this one {@linkplain
   * #matchesLoosely loosely matches} {@code path}.
   */
  public PathPattern foldPattern(String prefix) {
    return new PathPattern(
        Stream.concat(
                Stream.of(prefix.split("/", -1)).map(PathPattern::foldSegment),
                segments.stream().map(segment -> isWildcard(segment) ? "*" : foldSegment(segment)))
            .filter(segment -> !segment.isEmpty())
            .toList(),
        matchesSuffix);
  }

  /** Returns the non-empty segments of {@code path}, decoded and case-folded. */
  public static String foldPath(String path) {
    StringBuilder folded = new StringBuilder(path.length());
    int end;
    for (int offset = 0; offset < path.length(); offset = end) {
      end = findSegmentEnd(path, offset);
      if (end > offset + 1) {
        folded.append('/').append(foldSegment(path.substring(offset + 1, end)));
      }
    }
    return folded.toString();
  }

  /** Folds case as {@link String#equalsIgnoreCase} does, and replaces a pattern's syntax. */
  private static String foldSegment(String segment) {
    String text = segment.indexOf('%') < 0 ? segment : decodeSegment(segment);
    StringBuilder folded = new StringBuilder(text.length());
    for (int offset = 0; offset < text.length(); offset = text.offsetByCodePoints(offset, 1)) {
      int code = text.codePointAt(offset);
      folded.appendCodePoint(
          code == '/' || code == '*' || code == '{'
              ? '_'
              : Character.toLowerCase(Character.toUpperCase(code)));
    }
    return folded.toString();
  }

  List<String> getSegments() {
    return segments;
  }

  boolean matchesSuffix() {
    return matchesSuffix;
  }

  /** Returns text with which every matching key starts. */
  String getLiteralPrefix() {
    return segments.stream()
        .takeWhile(segment -> !isWildcard(segment))
        .collect(Collectors.joining("/", "/", ""));
  }

  /** Returns the names of the variables, in path order. */
  public List<String> getVariables() {
    return segments.stream()
        .filter(segment -> segment.startsWith("{"))
        .map(segment -> segment.substring(1, segment.length() - 1))
        .toList();
  }

  /** Returns the index of the segment {@code {name}}, or -1 if the pattern has none. */
  public int findVariable(String name) {
    return segments.indexOf("{" + name + "}");
  }

  /** Returns the segment at {@code index}, still percent-encoded, of a key that has that many. */
  public static String getSegment(String key, int index) {
    int offset = 0;
    for (int i = 0; i < index; i++) {
      offset = findSegmentEnd(key, offset);
    }
    return key.substring(offset + 1, findSegmentEnd(key, offset));
  }

  /** Returns the text of a percent-encoded segment. */
  public static String decodeSegment(String segment) {
    return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  /** A literal that is not in normal form would match no key, and so protect none. */
  private static String normalizeSegment(String segment) {
    if (isWildcard(segment)) {
      return segment;
    }
    try {
      String normalized = Keys.normalizePath("/" + segment).substring(1);
      ConfigException.require(
          segment.isEmpty() || !normalized.isEmpty(),
          "",
          "segment '" + segment + "' matches no key");
      return normalized;
    } catch (InvalidKeyException e) {
      throw new ConfigException("", String.valueOf(e.getMessage()));
    }
  }

  static boolean isWildcard(String segment) {
    return segment.startsWith("*") || segment.startsWith("{");
  }

  static int findSegmentEnd(String key, int slashOffset) {
    int end = key.indexOf('/', slashOffset + 1);
    return end < 0 ? key.length() : end;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PathPattern pattern && text.equals(pattern.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
