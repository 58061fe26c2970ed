package dev.candor.server.page;

import dev.candor.core.page.Field;
import dev.candor.core.page.PageRequest;
import dev.candor.server.upstream.ProxyHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Decides whether a response may be stored and for how long (RFC 9111, 3 and 4.2). */
final class StoragePolicy {
  private static final Set<Integer> CACHEABLE_BY_DEFAULT =
      Set.of(200, 203, 204, 300, 301, 308, 404, 405, 410, 414, 501);

  /** These statuses answer the fields or the sender of one request. */
  private static final Set<Integer> NEVER_STORED = Set.of(206, 304, 412, 416, 428, 429, 431, 511);

  private static final Set<String> METHOD_OVERRIDE_NAMES =
      Set.of("x-http-method-override", "x-http-method", "x-method-override");

  private StoragePolicy() {}

  /**
   * Returns the lifetime of a response, or nothing if it must not be stored.
   *
   * @param defaultMillis what its inputs or tags allow if it names no lifetime; 0 without them
   */
  static OptionalLong findLifetimeMillis(
      HttpResponse response, long defaultMillis, long nowMillis) {
    HttpHeaders headers = response.headers();
    CacheDirectives directives = CacheDirectives.select(headers);
    List<String> varyNames = parseVaryNames(headers);
    boolean isCacheableByDefault = CACHEABLE_BY_DEFAULT.contains(response.status().code());
    if (NEVER_STORED.contains(response.status().code())
        || CacheDirectives.forbidsStorage(headers)
        || (directives.contains("must-understand") && !isCacheableByDefault)
        || headers.contains(HttpHeaderNames.SET_COOKIE)
        || varyNames.contains("*")
        || varyNames.contains(ProxyHeaders.FORWARDED_FOR)) {
      return OptionalLong.empty();
    }
    OptionalLong explicitMillis = findExplicitLifetimeMillis(headers, directives, nowMillis);
    if (explicitMillis.isEmpty() && !directives.contains("public") && !isCacheableByDefault) {
      return OptionalLong.empty();
    }
    if (explicitMillis.isPresent()) {
      return directives.contains("no-cache") ? OptionalLong.of(0) : explicitMillis;
    }
    // A CDN-Cache-Control without a lifetime must not let the default exceed the other fields' one.
    CacheDirectives others = CacheDirectives.selectWithoutCdn(headers);
    return OptionalLong.of(
        !isCacheableByDefault || directives.contains("no-cache") || others.contains("no-cache")
            ? 0
            : Math.min(
                defaultMillis,
                findExplicitLifetimeMillis(headers, others, nowMillis).orElse(defaultMillis)));
  }

  /** Returns whether a response says that a request's cookies cannot make it personal. */
  static boolean isSharedWithCookies(HttpHeaders headers, List<String> varyNames) {
    return varyNames.contains("cookie")
        || CacheDirectives.parseCacheControl(headers).contains("public")
        || CacheDirectives.select(headers).contains("public");
  }

  /**
   * Returns whether a field of {@code request} may have changed the response without being in its
   * key: a method override, or another spelling of a name in {@code varyNames}.
   */
  static boolean hasUnkeyedField(PageRequest request, List<String> varyNames) {
    for (Field field : request.fields()) {
      String name = ProxyHeaders.canonicalizeName(field.name());
      if (!varyNames.contains(field.name())
          && (METHOD_OVERRIDE_NAMES.contains(name)
              || (!varyNames.isEmpty()
                  && varyNames.stream()
                      .map(ProxyHeaders::canonicalizeName)
                      .anyMatch(name::equals)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the age of a response that took {@code delayMillis} to arrive (RFC 9111, 4.2.3). */
  static long computeAgeMillis(HttpHeaders headers, long delayMillis, long nowMillis) {
    long wholeSecondMillis = nowMillis - nowMillis % 1_000;
    long apparentMillis =
        wholeSecondMillis
            - HttpTimes.parseDateMillis(headers, HttpHeaderNames.DATE).orElse(nowMillis);
    String firstAge = headers.get(HttpHeaderNames.AGE, "").split(",", 2)[0].strip();
    return Math.max(apparentMillis, HttpTimes.parseDurationMillis(firstAge) + delayMillis);
  }

  static List<String> parseVaryNames(HttpHeaders headers) {
    List<String> names = ProxyHeaders.parseNames(headers, HttpHeaderNames.VARY);
    return names.size() < 2 ? names : names.stream().distinct().sorted().toList();
  }

  static boolean hasValidator(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.ETAG)
        || headers.contains(HttpHeaderNames.LAST_MODIFIED);
  }

  private static OptionalLong findExplicitLifetimeMillis(
      HttpHeaders headers, CacheDirectives directives, long nowMillis) {
    String seconds =
        directives.values().get(directives.contains("s-maxage") ? "s-maxage" : "max-age");
    if (seconds != null) {
      return OptionalLong.of(HttpTimes.parseDurationMillis(seconds));
    }
    if (directives.isTargeted() || !headers.contains(HttpHeaderNames.EXPIRES)) {
      return OptionalLong.empty();
    }
    long dateMillis = HttpTimes.parseDateMillis(headers, HttpHeaderNames.DATE).orElse(nowMillis);
    long expiresMillis =
        HttpTimes.parseDateMillis(headers, HttpHeaderNames.EXPIRES).orElse(dateMillis);
    return OptionalLong.of(Math.max(0, expiresMillis - dateMillis));
  }
}
