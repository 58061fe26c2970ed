package dev.candor.server.access;

import dev.candor.server.config.PathPattern;
import dev.candor.server.config.RouteConfig;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An entry of {@code routes}, with what authorization derives from it.
 *
 * @param ownerSegment the index of the segment that the claim must equal, or -1
 * @param claimPrefix precedes the claim's value in a principal, and ends with a character that no
 *     encoded segment contains
 * @param prefix null without an upstream
 * @param corsOrigins those of {@code config}, for lookups in constant time
 */
record Route(
    RouteConfig config,
    int index,
    int ownerSegment,
    String claimPrefix,
    @Nullable UpstreamPrefix prefix,
    Set<String> corsOrigins) {
  static Route compile(RouteConfig config, int index) {
    return new Route(
        config,
        index,
        config.findOwnerSegment(),
        URLEncoder.encode(config.claim(), StandardCharsets.UTF_8) + '#',
        config.upstream() == null ? null : UpstreamPrefix.parse(config.upstream()),
        Set.copyOf(config.corsOrigins()));
  }

  boolean isProxied() {
    return config.upstream() != null;
  }

  /** Returns whether {@code other} has the same upstream and the same restrictions. */
  boolean agreesWith(Route other) {
    return index == other.index
        || (Objects.equals(config.upstream(), other.config.upstream())
            && config.isAsStrictAs(other.config)
            && other.config.isAsStrictAs(config));
  }

  boolean isPrivate() {
    return config.access() == RouteConfig.Access.JWT;
  }

  /** Returns the claim and the value that a reader of {@code key} needs, or "" if there is none. */
  String formatOwner(String key) {
    return isPrivate() && ownerSegment >= 0
        ? claimPrefix + PathPattern.decodeSegment(PathPattern.getSegment(key, ownerSegment))
        : "";
  }

  /** Returns whether the pattern matches {@code path} but for case, escapes or a final slash. */
  boolean matchesLoosely(String path) {
    String alias = path.endsWith("/") ? path.substring(0, path.length() - 1) : path + "/";
    return config.path().matchesLoosely(path) || config.path().matchesLoosely(alias);
  }

  /** Returns whether both routes have upstreams with one host and port. */
  boolean sharesServerWith(Route other) {
    return config.upstream() != null
        && other.config.upstream() != null
        && config
            .upstream()
            .getAuthority()
            .equalsIgnoreCase(other.config.upstream().getAuthority());
  }

  /** Returns the path of the upstream's URL, which is empty without an upstream. */
  String getPathPrefix() {
    return prefix == null ? "" : prefix.path();
  }

  /**
   * Returns the path, if any, by which this route reaches what {@code other} does by {@code path}.
   */
  @Nullable String translatePath(Route other, String path) {
    return prefix == null ? null : prefix.translatePath(other.prefix, path);
  }
}
