package dev.candor.server.access;

import dev.candor.client.Keys;
import dev.candor.server.http.Problem;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The paths that servers and proxies may take one path for. Each applies some of the steps below,
 * in an order of its own, and a chain of them can repeat a step. The readings are therefore the
 * closure of the path under those steps.
 */
final class PathReadings {
  private static final int MAX_READING_COUNT = 256;
  private static final int MAX_TOTAL_BYTES = 256 << 10;

  /**
   * Whitespace that ends the target of a request line (RFC 9112, 3). Servers that read the line as
   * Latin-1 also split it at 0x85 and 0xA0; within a UTF-8 character, those leave a stray lead
   * byte.
   */
  private static final String TARGET_END =
      "(?:%20|(?<!%[C-F].|%[EF].%..|%F.%..%..)%(?:85|A0))(?:HTTP/.*)?$";

  /** Decoded, these end a request line, or are dropped by URL parsers. NUL ends the path. */
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("%(?:0[1-9A-F]|1)");

  private static final Pattern AMBIGUITY =
      Pattern.compile(";|//|%(?:2F|5C|3B|25|3F|23|[01])|" + TARGET_END);

  private static final List<UnaryOperator<String>> SEPARATOR_STEPS =
      List.of(
          createReplacement("%2F", "/"),
          createReplacement("%5C", "/"),
          createReplacement(";[^/]*", ""),
          createReplacement("//+", "/"),
          Keys::normalizeUrlPath);

  private static final List<UnaryOperator<String>> APPLICATION_STEPS =
      Stream.concat(
              SEPARATOR_STEPS.stream(),
              Stream.of(
                  // A proxy decodes the path, and the next server parses the result.
                  createReplacement("%3B", ";"),
                  createReplacement("%(?:3F|23|00).*", ""),
                  createReplacement(TARGET_END, ""),
                  createReplacement("%25(?=\\p{XDigit}{2})", "%"),
                  // A URL parser takes the first segment of //a/b for a host.
                  createReplacement("^//+[^/]*/?", "/")))
          .toList();

  private PathReadings() {}

  /** Returns false if a normalized path is its own only reading. */
  static boolean isAmbiguous(String path) {
    return (path.indexOf('%') >= 0 || path.indexOf(';') >= 0 || path.contains("//"))
        && AMBIGUITY.matcher(path).find();
  }

  /**
   * Returns the readings of a normalized path, which include that path.
   *
   * @param isProxied whether an application server parses the path, and not only outer caches
   */
  static Set<String> listReadings(String path, boolean isProxied) {
    Set<String> readings = new LinkedHashSet<>(List.of(path));
    Queue<String> unexpanded = new ArrayDeque<>(readings);
    int maxCount = Math.min(MAX_READING_COUNT, MAX_TOTAL_BYTES / path.length());
    while (!unexpanded.isEmpty()) {
      String reading = unexpanded.remove();
      if (isProxied && CONTROL_CHARACTER.matcher(reading).find()) {
        throw Problem.createBadRequest(
                "ambiguous_path",
                "the path has an escaped control character, which a proxy may decode into its request line")
            .toException();
      }
      for (UnaryOperator<String> step : isProxied ? APPLICATION_STEPS : SEPARATOR_STEPS) {
        String next = step.apply(reading);
        if (readings.add(next)) {
          unexpanded.add(next);
        }
      }
      if (readings.size() > maxCount) {
        throw Problem.createBadRequest(
                "ambiguous_path",
                "the path's escapes and separators have more than " + maxCount + " readings")
            .toException();
      }
    }
    return readings;
  }

  /**
   * Returns whether a {@code ..} of {@code reading} would remove a segment of a prefix before it.
   */
  static boolean leavesRoot(String reading) {
    return !Keys.normalizeUrlPath("/prefix" + reading)
        .equals("/prefix" + Keys.normalizeUrlPath(reading));
  }

  private static UnaryOperator<String> createReplacement(String regex, String replacement) {
    Pattern pattern = Pattern.compile(regex);
    return path -> pattern.matcher(path).replaceAll(replacement);
  }
}
