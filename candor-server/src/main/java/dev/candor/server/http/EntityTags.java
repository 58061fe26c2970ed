package dev.candor.server.http;

import dev.candor.client.Version;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Entity tags and the conditions that list them (RFC 9110, 8.8.3 and 13.1). */
public final class EntityTags {
  private static final Pattern TAG = Pattern.compile("(W/)?(\"[^\"]*\")");

  private static final Pattern VERSION_TAG =
      Pattern.compile("\"([0-9]{1,9}:[0-9]{1,18}:[0-9]{1,18})\"");

  private EntityTags() {}

  /**
   * Returns the lowest version in If-None-Match that is a later version of the shard than {@code
   * served}. The client then holds a newer value, and the read must wait for that version.
   */
  public static @Nullable Version findNewerVersion(List<String> ifNoneMatch, Version served) {
    return ifNoneMatch.stream()
        .flatMap(condition -> VERSION_TAG.matcher(condition).results())
        .map(tag -> Version.parse(tag.group(1)))
        .filter(listed -> listed.shard() == served.shard() && listed.compareTo(served) > 0)
        .min(Version::compareTo)
        .orElse(null);
  }

  /** Returns the tag of a stored version: the version in double quotes. */
  public static String format(Version version) {
    return "\"" + version + "\"";
  }

  /** Returns whether If-None-Match lists {@code tag} or {@code *}, by weak comparison. */
  public static boolean isNotModified(List<String> ifNoneMatch, String tag) {
    String opaqueTag = tag.startsWith("W/") ? tag.substring(2) : tag;
    return containsTag(ifNoneMatch, opaqueTag, true);
  }

  /** Returns whether If-Match is absent, or lists {@code tag} or {@code *} by strong comparison. */
  public static boolean satisfiesIfMatch(HttpHeaders requestHeaders, String tag) {
    List<String> conditions = requestHeaders.getAll(HttpHeaderNames.IF_MATCH);
    return conditions.isEmpty() || containsTag(conditions, tag, false);
  }

  public static boolean containsAnyTag(String condition) {
    return TAG.matcher(condition).find();
  }

  /** Returns whether {@code conditions} list {@code tag} or {@code *}. */
  public static boolean containsTag(List<String> conditions, String tag, boolean acceptsWeak) {
    for (String condition : conditions) {
      if (condition.equals("*")) {
        return true;
      }
      for (Matcher matcher = TAG.matcher(condition); matcher.find(); ) {
        if (matcher.group(2).equals(tag) && (acceptsWeak || matcher.group(1) == null)) {
          return true;
        }
      }
    }
    return false;
  }
}
