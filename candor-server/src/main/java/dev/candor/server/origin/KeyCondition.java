package dev.candor.server.origin;

import dev.candor.client.Version;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of {@code If-Match} and {@code If-None-Match} for one key; null if not given. */
record KeyCondition(@Nullable String ifMatch, @Nullable String ifNoneMatch)
    implements Predicate<@Nullable Version> {
  static final KeyCondition NONE = new KeyCondition(null, null);

  static KeyCondition parse(HttpHeaders headers) {
    return new KeyCondition(
        parseField(headers, HttpHeaderNames.IF_MATCH),
        parseField(headers, HttpHeaderNames.IF_NONE_MATCH));
  }

  /**
   * Returns {@code text} as {@code *} or a list of entity tags. A version may omit its quotes,
   * which JSON would have to escape.
   *
   * @throws ProblemException for any other text, which {@code If-None-Match} would always pass
   */
  static String parseTags(CharSequence name, String text) {
    if (text.strip().equals("*")) {
      return "*";
    }
    if (EntityTags.containsAnyTag(text)) {
      return text;
    }
    try {
      return EntityTags.format(Version.parse(text.strip()));
    } catch (IllegalArgumentException e) {
      String detail = name + " must be * or entity tags such as \"0:1799387000120:0\"";
      throw Problem.createBadRequest("malformed_condition", detail).toException();
    }
  }

  @Override
  public boolean test(@Nullable Version current) {
    if (current == null) {
      return ifMatch == null;
    }
    String tag = EntityTags.format(current);
    return (ifMatch == null || EntityTags.containsTag(List.of(ifMatch), tag, false))
        && (ifNoneMatch == null || !EntityTags.isNotModified(List.of(ifNoneMatch), tag));
  }

  private static @Nullable String parseField(HttpHeaders headers, CharSequence name) {
    return headers.contains(name) ? parseTags(name, String.join(",", headers.getAll(name))) : null;
  }
}
