package dev.candor.server.access;

import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes one request for a page, so that one route decides its upstream, access, CORS and
 * caching, whichever reading of its path the application applies.
 */
final class PageReadings {
  private final RouteTable table;
  private final Route route;
  private final BiFunction<Route, String, @Nullable String> authorizer;
  private @Nullable String principal;

  /**
   * Creates the check.
   *
   * @param route the route of the normalized path
   * @param authorizer authorizes a path on a route, and returns its principal or null
   */
  PageReadings(
      RouteTable table, Route route, BiFunction<Route, String, @Nullable String> authorizer) {
    this.table = table;
    this.route = route;
    this.authorizer = authorizer;
  }

  /**
   * Returns the principal, if any, of the normalized {@code path} that is sent as {@code
   * forwardedPath}.
   *
   * @throws ProblemException with {@code ambiguous_path}, or from {@code authorizer}
   */
  @Nullable String authorizeReadings(String path, String forwardedPath) {
    if (PathReadings.isAmbiguous(path)) {
      checkSeparators(path);
    } else {
      checkAliases(route, path);
      authorizeReading(route, path);
    }
    // Some routers compare their literals with the undecoded path.
    Route undecoded = forwardedPath.equals(path) ? null : table.findRoute(forwardedPath);
    if (undecoded != null) {
      checkAlias(undecoded, forwardedPath);
    }
    return principal;
  }

  private void checkSeparators(String path) {
    Set<String> readings = PathReadings.listReadings(path, true);
    for (String reading : readings) {
      Route match = table.findRoute(reading);
      if (match == null || !route.agreesWith(match)) {
        throw createAmbiguity(reading);
      }
      checkAliases(match, reading);
      authorizeReading(match, reading);
    }
    if (!route.getPathPrefix().isEmpty() && readings.stream().anyMatch(PathReadings::leavesRoot)) {
      throw Problem.createBadRequest(
              "ambiguous_path", "a reading of the path has a .. that leaves the upstream's prefix")
          .toException();
    }
  }

  /** Checks the routes before {@code exact} that may lead to the same resource as {@code path}. */
  private void checkAliases(Route exact, String path) {
    for (Route earlier : table.listAliasCandidates(exact, path)) {
      if (earlier.matchesLoosely(path)) {
        checkAlias(earlier, path);
      }
      // Two hosts may be one application. That justifies refusing a whole prefix only for a JWT.
      String translated =
          earlier.isPrivate() || earlier.sharesServerWith(exact)
              ? earlier.translatePath(exact, path)
              : null;
      if (translated != null && earlier.matchesLoosely(translated)) {
        checkAlias(earlier, translated);
      }
    }
  }

  /** An application often serves a JWT route under an alias, such as with a final slash. */
  private void checkAlias(Route other, String path) {
    if (!route.config().sharesNoMoreThan(other.config())) {
      throw createAmbiguity(path);
    }
    authorizeReading(other, path);
  }

  /** A page belongs to one claim. */
  private void authorizeReading(Route match, String reading) {
    String next = authorizer.apply(match, reading);
    if (principal == null) {
      principal = next;
    } else if (next != null && !next.equals(principal)) {
      throw createAmbiguity(reading);
    }
  }

  private ProblemException createAmbiguity(String reading) {
    return Problem.createBadRequest(
            "ambiguous_path",
            "the path has the route %s, but a server may read it as %s and give it another"
                .formatted(route.config().path(), reading))
        .toException();
  }
}
