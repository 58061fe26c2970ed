package dev.candor.server.config;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The entries of a route's {@code purged_tags}: tags with variables of its path, as in {@code
 * account-{id}}.
 */
public final class TagTemplates {
  private static final int MAX_COUNT = 32;
  private static final int MAX_LENGTH = 1_024;
  private static final Pattern VARIABLE = Pattern.compile("\\{(\\w+)}");

  /**
   * Printable ASCII, as in Cache-Group-Invalidation, without what separates tags or resembles a
   * pattern.
   */
  private static final Pattern LITERAL_TEXT = Pattern.compile("[!-~&&[^,{}*]]*");

  private TagTemplates() {}

  /**
   * Returns the tags of {@code template} for a {@code path} without dot segments whose normal form
   * matches {@code pattern}. An application may use a segment as it is sent, or its decoded bytes.
   */
  public static Stream<String> expandVariables(String template, PathPattern pattern, String path) {
    return Stream.<UnaryOperator<String>>of(
            UnaryOperator.identity(), TagTemplates::decodeToFieldValue)
        .map(
            decoder ->
                VARIABLE
                    .matcher(template)
                    .replaceAll(
                        variable ->
                            Matcher.quoteReplacement(
                                decoder.apply(
                                    PathPattern.getSegment(
                                        path, pattern.findVariable(variable.group(1)))))));
  }

  static void checkTemplates(List<String> templates, PathPattern pattern, String setting) {
    ConfigException.require(
        templates.size() <= MAX_COUNT,
        setting,
        "has " + templates.size() + " tags; the limit is " + MAX_COUNT);
    for (String template : templates) {
      ConfigException.require(
          !template.isEmpty()
              && template.length() <= MAX_LENGTH
              && LITERAL_TEXT.matcher(VARIABLE.matcher(template).replaceAll("")).matches(),
          setting,
          "expected one tag of up to "
              + MAX_LENGTH
              + " ASCII characters without a space, comma or *, such as account-{id}, but found '"
              + template
              + "'");
      VARIABLE
          .matcher(template)
          .results()
          .forEach(
              variable ->
                  ConfigException.require(
                      pattern.findVariable(variable.group(1)) >= 0,
                      setting,
                      pattern + " has no " + variable.group()));
    }
  }

  private static String decodeToFieldValue(String segment) {
    return new String(
        PathPattern.decodeSegment(segment).getBytes(StandardCharsets.UTF_8),
        StandardCharsets.ISO_8859_1);
  }
}
