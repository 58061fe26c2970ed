package dev.candor.server.page;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.greenbytes.http.sfv.ListElement;
import org.greenbytes.http.sfv.Parser;
import org.greenbytes.http.sfv.StringItem;
import org.jspecify.annotations.Nullable;

/**
 * The header fields that name tags. All of them share one case-sensitive namespace. A comma
 * separates tags in each, because proxies and libraries join repeated fields with it.
 */
public final class Tags {
  public static final int MAX_COUNT = 256;
  public static final int MAX_LENGTH = 1_024;

  private static final String SURROGATE_KEY = "surrogate-key";
  private static final String XKEY = "xkey";
  private static final String CACHE_TAG = "cache-tag";
  private static final String CACHE_GROUPS = "cache-groups";
  private static final String GROUP_INVALIDATION = "cache-group-invalidation";
  static final List<String> FIELD_NAMES = List.of(SURROGATE_KEY, XKEY, CACHE_TAG, CACHE_GROUPS);

  private static final Pattern COMMA = Pattern.compile(", *");
  private static final Pattern SPACES_OR_COMMAS = Pattern.compile("[ \t,]+");
  private static final Pattern UNESCAPED_QUOTE_OR_COMMA = Pattern.compile("(?<!\\\\)\"|,");
  private static final Pattern WORD_SEPARATORS = Pattern.compile("[\\s,;\"'()\\[\\]]+");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([\"\\\\])");

  private Tags() {}

  /**
   * Returns the distinct tags of a response or of a purge.
   *
   * @throws IllegalArgumentException if a field is malformed or a limit is exceeded
   */
  public static List<String> parse(HttpHeaders headers) {
    return hasTagField(headers)
        ? checkLimits(
            Stream.concat(parsePlainTags(headers), parseGroups(headers, CACHE_GROUPS).stream()))
        : List.of();
  }

  static boolean areValid(HttpHeaders headers) {
    try {
      var _ = parse(headers);
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Returns the tags of a response that a purge can name, however many. */
  static List<String> listPurgeable(HttpHeaders headers) {
    return hasTagField(headers)
        ? selectPurgeable(
            Stream.concat(parsePlainTags(headers), recognizeGroups(headers, CACHE_GROUPS)))
        : List.of();
  }

  static boolean hasTagField(HttpHeaders headers) {
    return headers.contains(SURROGATE_KEY)
        || headers.contains(XKEY)
        || headers.contains(CACHE_TAG)
        || headers.contains(CACHE_GROUPS);
  }

  /** As {@link #listPurgeable}, for those that an unsafe request invalidates (RFC 9875, 3). */
  static List<String> listInvalidations(HttpHeaders headers) {
    return selectPurgeable(recognizeGroups(headers, GROUP_INVALIDATION));
  }

  /** Returns why {@link #listInvalidations} may lack a tag, or null if it is complete. */
  static @Nullable String findInvalidationError(HttpHeaders headers) {
    try {
      checkLengths(parseGroups(headers, GROUP_INVALIDATION));
      return null;
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static List<String> selectPurgeable(Stream<String> tags) {
    return tags.filter(tag -> !tag.isEmpty() && tag.length() <= MAX_LENGTH).distinct().toList();
  }

  /**
   * Returns the groups of a valid field. Of a malformed one, it returns every text between quotes
   * and commas, and every word with and without its punctuation, since a needless purge costs only
   * a render.
   */
  private static Stream<String> recognizeGroups(HttpHeaders headers, String name) {
    try {
      return parseGroups(headers, name).stream();
    } catch (IllegalArgumentException e) {
      return headers.getAll(name).stream()
          .flatMap(
              value ->
                  Stream.of(UNESCAPED_QUOTE_OR_COMMA, SPACES_OR_COMMAS, WORD_SEPARATORS)
                      .flatMap(separator -> separator.splitAsStream(value)))
          .map(text -> ESCAPE.matcher(text.strip()).replaceAll("$1"));
    }
  }

  private static Stream<String> parsePlainTags(HttpHeaders headers) {
    return Stream.of(SURROGATE_KEY, XKEY, CACHE_TAG)
        .flatMap(name -> headers.getAll(name).stream())
        .flatMap(SPACES_OR_COMMAS::splitAsStream);
  }

  private static List<String> parseGroups(HttpHeaders headers, String name) {
    return Parser.parseList(String.join(",", headers.getAll(name))).get().stream()
        .map(member -> toGroup(member, name))
        .flatMap(COMMA::splitAsStream)
        .toList();
  }

  private static String toGroup(ListElement<?> member, String name) {
    if (member instanceof StringItem group) {
      return group.get();
    }
    throw new IllegalArgumentException(name + " has a member that is not a quoted string");
  }

  private static List<String> checkLimits(Stream<String> parsed) {
    List<String> tags = parsed.filter(tag -> !tag.isEmpty()).distinct().toList();
    if (tags.size() > MAX_COUNT) {
      throw new IllegalArgumentException(tags.size() + " tags exceed the limit of " + MAX_COUNT);
    }
    checkLengths(tags);
    return tags;
  }

  private static void checkLengths(List<String> tags) {
    if (tags.stream().anyMatch(tag -> tag.length() > MAX_LENGTH)) {
      throw new IllegalArgumentException("a tag exceeds the limit of " + MAX_LENGTH + " bytes");
    }
  }
}
