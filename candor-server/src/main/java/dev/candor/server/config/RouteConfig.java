package dev.candor.server.config;

import dev.candor.core.fill.PushPolicy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The handling of the keys that match {@code path}. The first matching route applies.
 *
 * @param upstream the application server that renders these paths; null for stored keys
 * @param access who may read them
 * @param claim with {@code access: jwt}, the claim that must equal the path's variable; by default
 *     {@code sub}
 * @param variable which variable that is; needed only if the path has several
 * @param push when new values of these keys are sent to a region before it asks
 * @param corsOrigins the origins whose scripts may read these paths, or {@code *} for any origin
 *     without cookies
 * @param responseTimeout replaces {@code pages.response_timeout}
 * @param cacheWithCookies whether the application's responses are known not to depend on Cookie
 * @param collection whether each of these keys lists the stored keys one segment below it
 * @param consistency whether pages without inputs or tags need a lease
 * @param purgedTags the {@link TagTemplates} that are purged if the response to an unsafe request
 *     is lost
 */
public record RouteConfig(
    PathPattern path,
    @Nullable URI upstream,
    Access access,
    @Nullable String claim,
    @Nullable String variable,
    @Nullable PlacementConfig placement,
    @Default("recent") PushPolicy push,
    @Default("[]") List<String> corsOrigins,
    @Nullable Duration responseTimeout,
    @Default("false") boolean cacheWithCookies,
    @Default("false") boolean collection,
    @Default("strict") Consistency consistency,
    @Default("[]") List<String> purgedTags) {
  /** Who may read a route. */
  public enum Access {
    PUBLIC,
    JWT
  }

  /** What a route's pages without inputs or tags need in order to be served. */
  public enum Consistency {
    STRICT,
    TTL
  }

  public RouteConfig {
    ConfigException.require(
        upstream != null || consistency == Consistency.STRICT,
        "consistency",
        "ttl needs an upstream");
    path.checkSpelling("path");
    ConfigException.require(
        upstream != null || purgedTags.isEmpty(), "purged_tags", "needs an upstream");
    TagTemplates.checkTemplates(purgedTags, path, "purged_tags");
    for (String origin : corsOrigins) {
      ConfigException.require(
          origin.matches("\\*|[a-z][a-z0-9+.-]*://[a-z0-9._:\\[\\]-]+")
              && !origin.matches("http:.*:80|https:.*:443"),
          "cors_origins",
          "expected * or a lower-case origin without a path or a default port, such as https://app.example.com, but found '"
              + origin
              + "'");
    }
    ConfigException.require(
        upstream != null || !cacheWithCookies, "cache_with_cookies", "needs an upstream");
    ConfigException.require(
        !collection
            || (upstream == null && !path.matchesSuffix() && !path.toString().endsWith("/")),
        "collection",
        "needs a route without an upstream, whose path ends with neither ** nor /");
    if (responseTimeout != null) {
      ConfigException.require(upstream != null, "response_timeout", "needs an upstream");
      PagesConfig.requireTimeout(responseTimeout, "response_timeout");
    }
    ConfigException.require(claim == null || access == Access.JWT, "claim", "needs access: jwt");
    claim = Objects.requireNonNullElse(claim, "sub");
    if (variable != null) {
      ConfigException.require(access == Access.JWT, "variable", "needs access: jwt");
      ConfigException.require(
          path.findVariable(variable) >= 0, "variable", path + " has no {" + variable + "}");
    } else if (access == Access.JWT) {
      int variableCount = path.getVariables().size();
      ConfigException.require(
          variableCount <= 1, "variable", "must name one of " + path.getVariables());
      ConfigException.require(
          variableCount == 1 || upstream != null,
          "path",
          "needs a variable for the claim to match, as in /accounts/{id}/**");
    }
  }

  @Override
  public String claim() {
    return Objects.requireNonNull(claim);
  }

  /**
   * Returns whether this route keeps every restriction of {@code other} on readers, scripts and
   * caching, apart from the segment that the claim must equal.
   */
  public boolean isAsStrictAs(RouteConfig other) {
    return (other.access == Access.PUBLIC
            || (access == Access.JWT && claim().equals(other.claim())))
        && sharesNoMoreThan(other);
  }

  /** Returns whether this route keeps the restrictions of {@code other} on scripts and caching. */
  public boolean sharesNoMoreThan(RouteConfig other) {
    return other.corsOrigins.containsAll(corsOrigins)
        && (!cacheWithCookies || other.cacheWithCookies)
        && (consistency == Consistency.STRICT || other.consistency == Consistency.TTL);
  }

  /** Returns the index of the segment that the claim must equal, or -1 if the path has none. */
  public int findOwnerSegment() {
    List<String> names = variable == null ? path.getVariables() : List.of(variable);
    return names.isEmpty() ? -1 : path.findVariable(names.getFirst());
  }

  /** Returns the function that finds the push policy of a key among {@code routes}. */
  public static Function<String, PushPolicy> createPushPolicies(List<RouteConfig> routes) {
    if (routes.stream().allMatch(route -> route.push == PushPolicy.RECENT)) {
      return _ -> PushPolicy.RECENT;
    }
    PatternIndex patterns = new PatternIndex(routes.stream().map(RouteConfig::path).toList());
    return key -> {
      int index = patterns.findFirst(key);
      return index < 0 ? PushPolicy.RECENT : routes.get(index).push;
    };
  }
}
