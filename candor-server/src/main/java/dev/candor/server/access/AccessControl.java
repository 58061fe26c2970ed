package dev.candor.server.access;

import dev.candor.core.node.Role;
import dev.candor.server.config.AccessConfig;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.JwtConfig;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.Ports;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.security.FileReloader;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may read, write and administer. Each check throws a {@link ProblemException} with 401
 * or 403, and takes keys that are already normalized. Thread-safe.
 *
 * <p>A port on loopback is open wherever no rule is configured; any other port is closed there.
 */
public final class AccessControl implements AutoCloseable {
  /** Allows everything, like a loopback node without settings. */
  public static final AccessControl OPEN = create(ConfigLoader.parse("{}"));

  private static final String BEARER_PREFIX = "Bearer ";
  private static final List<AsciiString> PROXY_FIELD_NAMES =
      Stream.of("forwarded", "x-forwarded-for", "x-real-ip", "via")
          .map(AsciiString::cached)
          .toList();
  private static final Pattern LOOPBACK_ORIGIN =
      Pattern.compile("https?://(?:localhost|127(?:\\.[0-9]+){3}|\\[::1])(?::[0-9]+)?");

  private record Route(RouteConfig config, int index, int ownerSegment) {}

  private final @Nullable JwtConfig jwt;
  private final InstantSource clock;
  private final @Nullable String cookieName;

  private final boolean clientPortIsLoopback;
  private final boolean adminPortIsLoopback;
  private final @Nullable FileReloader<TokenSet> writeTokens;
  private final @Nullable FileReloader<TokenSet> adminTokens;
  private volatile Route[] routes;
  private volatile boolean hasPrivateRoutes;
  private volatile @Nullable FileReloader<JwtVerifier> verifier;

  AccessControl(NodeConfig config, InstantSource clock) {
    AccessConfig access = config.access();
    routes = compileRoutes(config.routes());
    hasPrivateRoutes = !listClaims(config.routes()).isEmpty();
    clientPortIsLoopback = Ports.isLoopback(config.getHttpBindAddress());
    adminPortIsLoopback = Ports.isLoopback(config.getAdminBindAddress());
    ConfigException.require(
        access.writeTokenFile() != null || clientPortIsLoopback || config.role() != Role.ORIGIN,
        "access.write_token_file",
        "is required for an origin that listens beyond loopback; create the file with `openssl rand -hex 32`");
    jwt = access.jwt();
    this.clock = clock;
    cookieName = jwt == null ? null : jwt.cookie();
    writeTokens = loadTokens("access.write_token_file", access.writeTokenFile());
    adminTokens = loadTokens("access.admin_token_file", access.adminTokenFile());
    verifier = loadVerifier(config.routes());
  }

  /**
   * Loads the node's credentials and watches their files until closed.
   *
   * @throws ConfigException if credentials are missing or unreadable
   */
  public static AccessControl create(NodeConfig config) {
    return new AccessControl(config, InstantSource.system());
  }

  /**
   * Replaces the routes. No thread may be checking a read meanwhile, because a request consults
   * them more than once.
   *
   * @param commit runs its argument under that condition, or throws
   * @throws ConfigException if the routes need credentials that are missing
   */
  public void replaceRoutes(List<RouteConfig> configs, Consumer<Runnable> commit) {
    Route[] newRoutes = compileRoutes(configs);
    FileReloader<JwtVerifier> oldVerifier = verifier;
    FileReloader<JwtVerifier> newVerifier = loadVerifier(configs);
    try {
      commit.accept(
          () -> {
            routes = newRoutes;
            hasPrivateRoutes = !listClaims(configs).isEmpty();
            verifier = newVerifier;
          });
    } finally {
      Stream.of(oldVerifier, newVerifier)
          .filter(unused -> unused != null && !unused.equals(verifier))
          .forEach(FileReloader::close);
    }
  }

  /** Returns the subject of a JWT that this node has verified, for a log. */
  public @Nullable String findSubject(@Nullable String authorization) {
    FileReloader<JwtVerifier> current = verifier;
    return current == null || authorization == null
        ? null
        : current.getValue().findSubject(authorization);
  }

  /** Authorizes a read of all {@code keys}, and returns a check that it is still authorized. */
  public Runnable authorizeWatch(List<String> keys, HttpHeaders headers) {
    Runnable check =
        new Runnable() {
          private Route @Nullable [] checkedRoutes;
          private List<String> privateKeys = List.of();

          @Override
          @SuppressWarnings("ReferenceEquality")
          public void run() {
            if (checkedRoutes != routes) {
              privateKeys = keys.stream().filter(key -> checkRead(key, headers) != null).toList();
              checkedRoutes = routes;
            } else if (!privateKeys.isEmpty()) {
              checkRead(privateKeys.getFirst(), headers);
            }
          }
        };
    check.run();
    return check;
  }

  /** Returns the first route that matches {@code key}, or null if none does. */
  public @Nullable RouteConfig findRoute(String key) {
    Route route = matchRoute(key);
    return route == null ? null : route.config();
  }

  /** Authorizes a read. Returns the reader's principal on a JWT route, and null on a public one. */
  public @Nullable String checkRead(String key, HttpHeaders headers) {
    if (isOpenOnlyLocally(key) && isRelayed(headers::get)) {
      throw createNoRoute(key);
    }
    return checkRead(key, getAuthorization(headers));
  }

  public @Nullable String checkRead(String key, DirectRequest request) {
    if (isOpenOnlyLocally(key) && isRelayed(request::getField)) {
      throw createNoRoute(key);
    }
    return checkRead(key, getAuthorization(request));
  }

  /** Authorizes a read, given the result of {@link #getAuthorization}. */
  public @Nullable String checkRead(String key, @Nullable String authorization) {
    return checkPath(key, key, authorization);
  }

  /**
   * Authorizes every reading of a path, and returns the principal if one of them is on a JWT route.
   *
   * @param forwardedPath the spelling of the normalized {@code path} that an application receives
   */
  public @Nullable String checkPath(
      String path, String forwardedPath, @Nullable String authorization) {
    Route route = requireRoute(path);
    boolean isProxied = route != null && route.config().upstream() != null;
    String principal = authorizeReader(route, path, authorization);
    if (PathReadings.isAmbiguous(path)) {
      for (String reading : PathReadings.listReadings(path, isProxied)) {
        Route match = matchRoute(reading);
        if (match == null && isProxied && (hasPrivateRoutes || !clientPortIsLoopback)) {
          throw createNoRoute(reading);
        }
        principal = joinPrincipals(principal, authorizeReader(match, reading, authorization));
        if (isProxied) {
          principal =
              joinPrincipals(principal, authorizeLooseMatches(match, reading, authorization));
        }
      }
    } else if (isProxied) {
      principal = joinPrincipals(principal, authorizeLooseMatches(route, path, authorization));
    }
    // Some routers compare their literals with the undecoded path.
    return forwardedPath.equals(path)
        ? principal
        : joinPrincipals(
            principal, authorizeReader(matchRoute(forwardedPath), forwardedPath, authorization));
  }

  /** Returns a read's Authorization field, or without one its JWT cookie in the same form. */
  public @Nullable String getAuthorization(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    return authorization != null || cookieName == null
        ? authorization
        : parseCookie(String.join("; ", headers.getAll(HttpHeaderNames.COOKIE)));
  }

  public @Nullable String getAuthorization(DirectRequest request) {
    String authorization = request.getField(HttpHeaderNames.AUTHORIZATION);
    return authorization != null || cookieName == null
        ? authorization
        : parseCookie(request.getField(HttpHeaderNames.COOKIE));
  }

  /** Requires a route for a key that is about to be written, unless the port is on loopback. */
  public void checkRouted(String key) {
    var _ = requireRoute(key);
  }

  /** Authorizes a write, a batch or a purge. */
  public void checkWrite(HttpHeaders headers) {
    checkToken(writeTokens, clientPortIsLoopback, "access.write_token_file", headers);
  }

  public void checkAdmin(HttpHeaders headers) {
    checkToken(adminTokens, adminPortIsLoopback, "access.admin_token_file", headers);
  }

  @Override
  public void close() {
    Stream.of(writeTokens, adminTokens, verifier)
        .filter(Objects::nonNull)
        .forEach(FileReloader::close);
  }

  private static Route[] compileRoutes(List<RouteConfig> configs) {
    return IntStream.range(0, configs.size())
        .mapToObj(
            index -> new Route(configs.get(index), index, configs.get(index).findOwnerSegment()))
        .toArray(Route[]::new);
  }

  private static Set<String> listClaims(List<RouteConfig> configs) {
    return configs.stream()
        .filter(route -> route.access() == RouteConfig.Access.JWT)
        .map(RouteConfig::claim)
        .collect(Collectors.toSet());
  }

  private @Nullable FileReloader<JwtVerifier> loadVerifier(List<RouteConfig> configs) {
    Set<String> claimNames = listClaims(configs);
    ConfigException.require(
        jwt != null || claimNames.isEmpty(),
        "access.jwt",
        "needs jwks_file, issuer and audience, because a route has access: jwt");
    return jwt == null
        ? null
        : loadFile(
            "access.jwt.jwks_file", jwt.jwksFile(), () -> new JwtVerifier(jwt, claimNames, clock));
  }

  private @Nullable Route matchRoute(String key) {
    for (Route route : routes) {
      if (route.config().path().matches(key)) {
        return route;
      }
    }
    return null;
  }

  private @Nullable Route requireRoute(String key) {
    Route route = matchRoute(key);
    if (route == null && !clientPortIsLoopback) {
      throw createNoRoute(key);
    }
    return route;
  }

  /** On a node with private data, a key without a route may be private too. */
  private boolean isOpenOnlyLocally(String key) {
    return clientPortIsLoopback && hasPrivateRoutes && matchRoute(key) == null;
  }

  private static ProblemException createNoRoute(String key) {
    return createForbidden("no_route", "no entry of routes matches " + key);
  }

  /**
   * An application might choose another of two cookies than the one that selects the cached page.
   */
  private @Nullable String parseCookie(@Nullable String cookies) {
    if (cookies == null) {
      return null;
    }
    List<String> tokens =
        ServerCookieDecoder.LAX.decodeAll(cookies).stream()
            .filter(cookie -> cookie.name().equals(cookieName))
            .map(Cookie::value)
            .distinct()
            .toList();
    return tokens.size() == 1 ? BEARER_PREFIX + tokens.getFirst() : null;
  }

  /** Applies the routes before {@code exact} that match but for case, escapes or a final slash. */
  private @Nullable String authorizeLooseMatches(
      @Nullable Route exact, String path, @Nullable String authorization) {
    String principal = null;
    for (int index = 0; index < (exact == null ? routes.length : exact.index()); index++) {
      Route route = routes[index];
      if (route.config().access() == RouteConfig.Access.JWT) {
        String alias = path.endsWith("/") ? path.substring(0, path.length() - 1) : path + "/";
        PathPattern pattern = route.config().path();
        if (pattern.matchesLoosely(path) || pattern.matchesLoosely(alias)) {
          principal = joinPrincipals(principal, authorizeReader(route, path, authorization));
        }
      }
    }
    return principal;
  }

  /**
   * Routes can use different claims. A page that several of them govern belongs to all their
   * values.
   */
  private static @Nullable String joinPrincipals(@Nullable String joined, @Nullable String next) {
    if (joined == null || next == null) {
      return joined == null ? next : joined;
    }
    return List.of(joined.split("/", -1)).contains(next) ? joined : joined + "/" + next;
  }

  private @Nullable String authorizeReader(
      @Nullable Route route, String key, @Nullable String authorization) {
    if (route == null || route.config().access() == RouteConfig.Access.PUBLIC) {
      return null;
    }
    JwtVerifier currentVerifier = Objects.requireNonNull(verifier).getValue();
    String fieldValue = Objects.requireNonNullElse(authorization, "");
    JwtVerifier.VerifiedJwt verified = currentVerifier.findVerified(fieldValue);
    if (verified == null) {
      String token = parseBearerToken(fieldValue, "a JWT");
      // A rendered page belongs to a principal, and a write token names none.
      if (route.config().upstream() == null
          && writeTokens != null
          && writeTokens.getValue().contains(token)) {
        return "";
      }
      verified = currentVerifier.verify(token, fieldValue);
    }
    String claim = route.config().claim();
    String principal = verified.segments().get(claim);
    if (principal == null) {
      throw createForbidden("claim_mismatch", "the JWT has no string or integer claim " + claim);
    }
    if (route.ownerSegment() >= 0
        && !isSameSegment(principal, PathPattern.getSegment(key, route.ownerSegment()))) {
      throw createForbidden(
          "claim_mismatch", "the JWT's claim " + claim + " does not match " + key);
    }
    return principal;
  }

  private static boolean isSameSegment(String first, String second) {
    return first.equals(second)
        || PathPattern.decodeSegment(first).equals(PathPattern.decodeSegment(second));
  }

  /** A local proxy or browser connects from loopback on behalf of anyone. */
  private static boolean isRelayed(Function<AsciiString, @Nullable String> fields) {
    if (PROXY_FIELD_NAMES.stream().anyMatch(name -> fields.apply(name) != null)) {
      return true;
    }
    String origin = fields.apply(HttpHeaderNames.ORIGIN);
    return origin != null && !LOOPBACK_ORIGIN.matcher(origin).matches();
  }

  private static void checkToken(
      @Nullable FileReloader<TokenSet> tokens,
      boolean isLoopback,
      String setting,
      HttpHeaders headers) {
    if (tokens == null) {
      if (!isLoopback) {
        throw createForbidden(
            "no_tokens_configured",
            "this port listens beyond loopback and " + setting + " is unset");
      }
      if (isRelayed(headers::get)) {
        throw createForbidden(
            "no_tokens_configured",
            "the request comes through a proxy or from another site's page, and "
                + setting
                + " is unset");
      }
    } else if (!tokens
        .getValue()
        .contains(
            parseBearerToken(
                headers.get(HttpHeaderNames.AUTHORIZATION), "a token from " + setting))) {
      throw new Problem(
              HttpResponseStatus.UNAUTHORIZED, "invalid_token", "the token is not in " + setting)
          .toException();
    }
  }

  private static String parseBearerToken(@Nullable String authorization, String expectedKind) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new Problem(
              HttpResponseStatus.UNAUTHORIZED,
              "missing_token",
              "this request needs Authorization: Bearer with " + expectedKind)
          .toException();
    }
    return authorization.substring(BEARER_PREFIX.length()).strip();
  }

  private static ProblemException createForbidden(String cause, String detail) {
    return new Problem(HttpResponseStatus.FORBIDDEN, cause, detail).toException();
  }

  private static @Nullable FileReloader<TokenSet> loadTokens(String setting, @Nullable Path file) {
    return file == null
        ? null
        : loadFile(setting, file, () -> Files.exists(file) ? TokenSet.load(file) : TokenSet.EMPTY);
  }

  private static <T> FileReloader<T> loadFile(
      String setting, Path file, FileReloader.Loader<T> loader) {
    ConfigException.require(Files.isReadable(file), setting, file + " is missing or unreadable");
    try {
      return new FileReloader<>(List.of(file), loader);
    } catch (IOException e) {
      throw new ConfigException(setting, String.valueOf(e.getMessage()));
    }
  }
}
