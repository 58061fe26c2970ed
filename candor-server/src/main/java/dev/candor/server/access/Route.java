package dev.candor.server.access;

import dev.candor.server.config.RouteConfig;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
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
