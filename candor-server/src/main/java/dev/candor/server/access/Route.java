package dev.candor.server.access;

import dev.candor.server.config.RouteConfig;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An entry of {@code routes}, with what authorization derives from it.
 *
 * @param ownerSegment the index of the segment that the claim must equal, or -1
 * @param claimPrefix precedes the claim's value in a principal, and ends with a character that no
 *     encoded segment contains
 * @param pathPrefix what the upstream's URL puts before each forwarded path
 */
record Route(
    RouteConfig config, int index, int ownerSegment, String claimPrefix, String pathPrefix) {
  static Route compile(RouteConfig config, int index) {
    return new Route(
        config,
        index,
        config.findOwnerSegment(),
        URLEncoder.encode(config.claim(), StandardCharsets.UTF_8) + '#',
        config.upstream() == null ? "" : RouteConfig.getPathPrefix(config.upstream()));
  }

  boolean isProxied() {
    return config.upstream() != null;
  }

  /**
   * Returns the path by which this route reaches what {@code other} reaches by {@code path}, or
   * null unless the two have different prefixes on one server, and this route's prefix contains it.
   */
  @Nullable String translatePath(Route other, String path) {
    URI upstream = config.upstream();
    URI otherUpstream = other.config.upstream();
    if (pathPrefix.equals(other.pathPrefix)
        || upstream == null
        || otherUpstream == null
        || !upstream.getRawAuthority().equalsIgnoreCase(otherUpstream.getRawAuthority())) {
      return null;
    }
    String forwarded = other.pathPrefix + path;
    return forwarded.regionMatches(true, 0, pathPrefix + "/", 0, pathPrefix.length() + 1)
        ? forwarded.substring(pathPrefix.length())
        : null;
  }
}
