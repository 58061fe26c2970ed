package dev.candor.server.page;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.PurgeKeys;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The suffixes that an edge adds to an application's entity tag. That tag alone can stay the same
 * across versions of the inputs, and does not tell another edge how new the client's copy is.
 */
final class PageTags {
  private static final String MARKER = "-candor-";
  private static final String GZIP = "gzip";
  private static final String VERSIONS = "at";
  private static final Pattern SUFFIXES = Pattern.compile(MARKER + "[^\"]*\"");
  private static final Pattern VERSION =
      Pattern.compile(
          "(?:" + MARKER + VERSIONS + "|\\G(?<!^))_([0-9]{1,9}:[0-9]{1,18}:[0-9]{1,18})");

  private PageTags() {}

  /** Makes the tag change with {@code body}, and creates one if there is none. */
  static void addBodyHash(HttpHeaders response, byte[] body) {
    if (!response.get(HttpHeaderNames.ETAG, "").endsWith("\"")) {
      response.set(HttpHeaderNames.ETAG, "\"\"");
    }
    addSuffix(response, HexFormat.of().toHexDigits(Hashing.komihash5_0().hashBytesToLong(body)));
  }

  /**
   * Makes the tag change with the set of a page's inputs and tags. The versions omit the write or
   * purge of one that has left the page.
   */
  static void addKeysHash(HttpHeaders response, List<Dependency> dependencies) {
    // A path is listed with or without its order key.
    String keys =
        dependencies.stream()
            .map(dependency -> PurgeKeys.toOrderKey(dependency.key()))
            .distinct()
            .sorted()
            .collect(Collectors.joining("\n"));
    addSuffixOrRemoveTag(
        response, HexFormat.of().toHexDigits(Hashing.komihash5_0().hashCharsToLong(keys)));
  }

  /** Makes the tag differ from every other, for a body whose purges this edge cannot tell. */
  static void addRandomSuffix(HttpHeaders response) {
    addSuffixOrRemoveTag(
        response, HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong()));
  }

  /**
   * Gives a response without a tag a weak one, to carry its versions, and returns whether it did.
   * That tag says nothing about the body.
   */
  static boolean addMissingTag(HttpHeaders response) {
    boolean isMissing = !response.get(HttpHeaderNames.ETAG, "").endsWith("\"");
    if (isMissing) {
      response.set(HttpHeaderNames.ETAG, "W/\"\"");
    }
    return isMissing;
  }

  /**
   * Restores the application's tag in If-Range. The caller must check a 206 against the client's.
   */
  static boolean restoreRangeTag(HttpHeaders request) {
    Matcher suffixes = SUFFIXES.matcher(request.get(HttpHeaderNames.IF_RANGE, ""));
    boolean hasSuffix = suffixes.find();
    if (hasSuffix) {
      request.set(HttpHeaderNames.IF_RANGE, suffixes.replaceAll("\""));
    }
    return hasSuffix;
  }

  static void addGzip(HttpHeaders response) {
    addSuffix(response, GZIP);
  }

  static void addVersions(HttpHeaders response, VersionVector versions) {
    StringBuilder suffix = new StringBuilder(VERSIONS);
    versions.versions().forEach(version -> suffix.append('_').append(version));
    addSuffixOrRemoveTag(response, suffix);
  }

  /** Returns the versions of this cluster's shards that the tags in If-None-Match name. */
  static List<Version> parseVersions(HttpHeaders request, int shardCount) {
    List<Version> versions = new ArrayList<>();
    for (String condition : request.getAll(HttpHeaderNames.IF_NONE_MATCH)) {
      for (Matcher matcher = VERSION.matcher(condition); matcher.find(); ) {
        versions.add(Version.parse(matcher.group(1)));
      }
    }
    versions.removeIf(version -> version.shard() >= shardCount);
    return versions;
  }

  /**
   * Restores the application's tags in a request's conditions. If-None-Match keeps the hash and the
   * versions, so that the application cannot answer 304 for a page whose inputs have changed.
   */
  static HttpHeaders restoreTags(HttpHeaders request) {
    if (request.contains(HttpHeaderNames.IF_MATCH)) {
      String tags = String.join(", ", request.getAll(HttpHeaderNames.IF_MATCH));
      request.set(HttpHeaderNames.IF_MATCH, SUFFIXES.matcher(tags).replaceAll("\""));
    }
    if (request.contains(HttpHeaderNames.IF_NONE_MATCH)) {
      String tags = String.join(", ", request.getAll(HttpHeaderNames.IF_NONE_MATCH));
      request.set(HttpHeaderNames.IF_NONE_MATCH, tags.replace(MARKER + GZIP + '"', "\""));
    }
    return request;
  }

  /** An unquoted tag takes no suffix, and without one it would validate an outdated page. */
  private static void addSuffixOrRemoveTag(HttpHeaders response, CharSequence suffix) {
    if (!addSuffix(response, suffix)) {
      response.remove(HttpHeaderNames.ETAG);
    }
  }

  private static boolean addSuffix(HttpHeaders response, CharSequence suffix) {
    String tag = response.get(HttpHeaderNames.ETAG, "");
    boolean isQuoted = tag.endsWith("\"");
    if (isQuoted) {
      response.set(
          HttpHeaderNames.ETAG, tag.substring(0, tag.length() - 1) + MARKER + suffix + '"');
    }
    return isQuoted;
  }
}
