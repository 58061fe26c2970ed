package dev.candor.server.page;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.greenbytes.http.sfv.ListElement;
import org.greenbytes.http.sfv.Parser;

/**
 * The directives of a response that apply to this cache.
 *
 * @param values by lower-case name; a directive without an argument has the empty string
 * @param isTargeted whether they replace Cache-Control and Expires (RFC 9213)
 */
record CacheDirectives(Map<String, String> values, boolean isTargeted) {
  static final String CDN_CACHE_CONTROL = "cdn-cache-control";
  static final String SURROGATE_CONTROL = "surrogate-control";

  private static final Pattern DIRECTIVE =
      Pattern.compile("([^\\s,;=\"]++)(?:=(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^\\s,;]*+)))?");

  private static final FieldCache<Map<String, String>> PARSED_LINES =
      new FieldCache<>(CacheDirectives::parseLine);

  /** Returns the first of CDN-Cache-Control, Surrogate-Control and Cache-Control that applies. */
  static CacheDirectives select(HttpHeaders headers) {
    Map<String, String> targeted =
        headers.contains(CDN_CACHE_CONTROL)
            ? parseDictionary(headers.getAll(CDN_CACHE_CONTROL))
            : Map.of();
    if (!targeted.isEmpty()) {
      return new CacheDirectives(targeted, true);
    }
    return selectWithoutCdn(headers);
  }

  /** Returns the first of Surrogate-Control and Cache-Control that applies. */
  static CacheDirectives selectWithoutCdn(HttpHeaders headers) {
    Map<String, String> surrogate = parse(headers, SURROGATE_CONTROL);
    return surrogate.containsKey("max-age")
        ? new CacheDirectives(surrogate, true)
        : parseCacheControl(headers);
  }

  /**
   * Returns whether any of the three fields says no-store or private. RFC 9213 would let a targeted
   * field override the others, but one that a server adds to all responses would then publish
   * personal ones.
   */
  static boolean forbidsStorage(HttpHeaders headers) {
    return Stream.of(CDN_CACHE_CONTROL, SURROGATE_CONTROL, HttpHeaderNames.CACHE_CONTROL)
        .map(name -> parse(headers, name))
        .anyMatch(values -> values.containsKey("no-store") || values.containsKey("private"));
  }

  static CacheDirectives parseCacheControl(HttpHeaders headers) {
    return new CacheDirectives(parse(headers, HttpHeaderNames.CACHE_CONTROL), false);
  }

  boolean contains(String name) {
    return values.containsKey(name);
  }

  private static Map<String, String> parse(HttpHeaders headers, CharSequence name) {
    if (!headers.contains(name)) {
      return Map.of();
    }
    List<String> lines = headers.getAll(name);
    if (lines.size() == 1) {
      return PARSED_LINES.getResult(lines.getFirst());
    }
    Map<String, String> values = new HashMap<>();
    lines.forEach(line -> PARSED_LINES.getResult(line).forEach(values::putIfAbsent));
    return values;
  }

  private static Map<String, String> parseLine(String line) {
    Map<String, String> values = new HashMap<>();
    for (Matcher matcher = DIRECTIVE.matcher(line); matcher.find(); ) {
      String argument = matcher.group(2) != null ? matcher.group(2) : matcher.group(3);
      values.putIfAbsent(
          matcher.group(1).toLowerCase(Locale.ROOT), Objects.requireNonNullElse(argument, ""));
    }
    return Map.copyOf(values);
  }

  /** A field that is malformed, or whose max-age is no integer, counts as absent. */
  private static Map<String, String> parseDictionary(List<String> lines) {
    Map<String, String> values = new HashMap<>();
    try {
      for (Map.Entry<String, ListElement<?>> member :
          Parser.parseDictionary(String.join(",", lines)).get().entrySet()) {
        Object value = member.getValue().get();
        if (member.getKey().equals("max-age") && !(value instanceof Long)) {
          return Map.of();
        }
        if (!value.equals(false)) {
          values.put(member.getKey(), value instanceof Long ? value.toString() : "");
        }
      }
    } catch (IllegalArgumentException e) {
      return Map.of();
    }
    return values;
  }
}
