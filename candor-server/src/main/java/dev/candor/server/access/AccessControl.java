package dev.candor.server.access;

import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.routes.RuleSet;
import dev.candor.server.config.AccessConfig;
import dev.candor.server.config.CollectionRules;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.JwtConfig;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PathPattern;
import dev.candor.server.config.Ports;
import dev.candor.server.config.PostgresConfig;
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
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may read, write and administer. Each check throws a {@link ProblemException} with 401
 * or 403, and takes keys that are already normalized. Thread-safe.
 *
 * <p>Wherever no rule is configured, a request is denied unless {@code access.allow_anonymous} is
 * set. Its address proves nothing, since a local proxy forwards anyone's requests from loopback.
 */
public final class AccessControl implements AutoCloseable {
  /** Replaces the clock for the checks within {@link #callAsOf}. */
  private static final ScopedValue<Long> CHECK_MILLIS = ScopedValue.newInstance();

  /** Allows everything, like a node with {@code --dev}. */
  public static final AccessControl OPEN =
      create(ConfigLoader.parse("access: {allow_anonymous: true}"));

  /** The entry of {@code cors_origins} that admits every origin, without cookies. */
  public static final String ANY_ORIGIN = "*";

  private static final String BEARER_PREFIX = "Bearer ";

  /** Indexing thousands of another node's routes must not delay the stream. */
  private static final Executor VOTES_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("peer-routes").factory());

  private final InstantSource clock;
  private final @Nullable String cookieName;

  private final LocalSenders localSenders;
  private final boolean allowsAnonymous;

  private final @Nullable FileReloader<TokenSet> writeTokens;
  private final @Nullable FileReloader<TokenSet> adminTokens;
  private final @Nullable FileReloader<JwtVerifier> verifier;
  private final int accessHash;
  private volatile RouteTable routes;
  private volatile BodyPolicy bodyPolicy;

  /** The routes of a reload that is not applied yet. A request must pass them too. */
  private volatile @Nullable RouteTable pendingRoutes;

  private final AtomicInteger pendingRevision = new AtomicInteger();

  /** The part of {@link #bodyPolicy} that belongs to {@link #routes}. */
  private BodyPolicy appliedBodyPolicy;

  private final PeerRoutes peerRoutes = new PeerRoutes();

  /** What other nodes restrict beyond {@link #routes}, or null. A request must pass that too. */
  private volatile @Nullable PeerRestrictions peerRestrictions;

  private AccessRules appliedRules;

  /** The rules that other nodes are told: the pending ones, or else {@link #appliedRules}. */
  private volatile RuleSet ruleSet;

  AccessControl(NodeConfig config, InstantSource clock) {
    AccessConfig access = config.access();
    routes = createTable(config.routes(), config.postgres());
    allowsAnonymous = access.allowAnonymous();
    PostgresConfig postgres = config.postgres();
    new CollectionRules(config.routes(), postgres).checkAccess(allowsAnonymous);
    appliedBodyPolicy = new BodyPolicy(config.routes(), postgres, allowsAnonymous);
    bodyPolicy = appliedBodyPolicy;
    appliedRules = AccessRules.create(config.routes(), postgres);
    ruleSet = appliedRules.encode();
    ConfigException.require(
        !allowsAnonymous || config.isLoopbackOnly(),
        "access.allow_anonymous",
        "needs listen.host and listen.admin_host on loopback");
    ConfigException.require(
        access.writeTokenFile() != null
            || Ports.isLoopback(config.getHttpBindAddress())
            || config.role() != Role.ORIGIN,
        "access.write_token_file",
        "is required for an origin that listens beyond loopback; create the file with `openssl rand -hex 32`");
    localSenders = new LocalSenders(config);
    JwtConfig jwt = access.jwt();
    ConfigException.require(
        jwt != null || !routes.hasPrivateRoutes,
        "access.jwt",
        "needs jwks_file, issuer and audience, because a route has access: jwt");
    accessHash = SettingsHashes.hashAccess(access);
    this.clock = clock;
    cookieName = jwt == null ? null : jwt.cookie();
    writeTokens = loadTokens("access.write_token_file", access.writeTokenFile());
    adminTokens = loadTokens("access.admin_token_file", access.adminTokenFile());
    verifier = jwt == null ? null : loadVerifier(jwt);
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
   * @param reloadedPostgres the section beside {@code configs}. Its tables are those that the
   *     routes were written for, even if the running ones differ
   * @param commit runs its argument under that condition, or throws
   * @throws ConfigException if the routes need credentials that are missing, or let a collection
   *     leak
   */
  public void replaceRoutes(
      List<RouteConfig> configs,
      @Nullable PostgresConfig reloadedPostgres,
      Consumer<Runnable> commit) {
    new CollectionRules(configs, reloadedPostgres).checkAccess(allowsAnonymous);
    RouteTable newRoutes = createTable(configs, reloadedPostgres);
    ConfigException.require(
        verifier != null || !newRoutes.hasPrivateRoutes,
        "access.jwt",
        "is needed for a route with access: jwt, and takes effect only with a restart");
    BodyPolicy newPolicy = new BodyPolicy(configs, reloadedPostgres, allowsAnonymous);
    AccessRules newRules = createRules(configs, reloadedPostgres);
    RuleSet newRuleSet = newRules.encode();
    commit.accept(
        () -> {
          synchronized (this) {
            routes = newRoutes;
            appliedBodyPolicy = newPolicy;
            bodyPolicy = newPolicy.withOriginSystemIds(peerRoutes.getOriginSystemIds());
            pendingRoutes = null;
            appliedRules = newRules;
            ruleSet = newRuleSet;
            peerRestrictions = peerRoutes.findRestrictions(newRules);
          }
        });
  }

  /**
   * Refuses what {@code configs} would refuse too, until {@link #replaceRoutes} succeeds. That
   * permits nothing new, so reads may be checked meanwhile.
   */
  public synchronized void setPendingRoutes(
      List<RouteConfig> configs, @Nullable PostgresConfig postgres) {
    bodyPolicy =
        new BodyPolicy(configs, postgres, allowsAnonymous, appliedBodyPolicy)
            .withOriginSystemIds(peerRoutes.getOriginSystemIds());
    ruleSet = createRules(configs, postgres).encode();
    pendingRoutes = createTable(configs, postgres);
    pendingRevision.incrementAndGet();
  }

  /** Returns the rules that this process's nodes tell the others. */
  public RuleSet getRuleSet() {
    return ruleSet;
  }

  /**
   * Also refuses what a quorum of {@code votes} refuses, soon after this call returns.
   *
   * @param node the node of this process that has collected them
   */
  public void setRouteVotes(Address node, RouteVotes votes) {
    VOTES_THREAD.execute(() -> applyRouteVotes(node, votes));
  }

  /** Reads may be checked meanwhile. */
  synchronized void applyRouteVotes(Address node, RouteVotes votes) {
    peerRoutes.setVotes(node, votes);
    bodyPolicy = bodyPolicy.withOriginSystemIds(peerRoutes.getOriginSystemIds());
    PeerRestrictions restrictions = peerRoutes.findRestrictions(appliedRules);
    if (!Objects.equals(restrictions, peerRestrictions)) {
      peerRestrictions = restrictions;
      pendingRevision.incrementAndGet();
    }
  }

  /** Returns the number of changes of the pending routes and of other nodes' restrictions. */
  public int getPendingRevision() {
    return pendingRevision.get();
  }

  /** Returns why credential files are not in force. */
  public Stream<String> listProblems() {
    return Stream.of(writeTokens, adminTokens, verifier)
        .flatMap(file -> Stream.ofNullable(file == null ? null : file.getProblem()));
  }

  /** Returns the policy of the present routes, which every served value must pass. */
  public BodyPolicy getBodyPolicy() {
    return bodyPolicy;
  }

  /** Returns the hashes of the routes, the settings and the verification keys in force. */
  public SettingsHashes getHashes() {
    RouteTable table = routes;
    return new SettingsHashes(
        table.routesHash,
        table.upstreamsHash,
        accessHash + (verifier == null ? 0 : verifier.getValue().keysHash));
  }

  /** Returns the wall-clock time at which a JWT must be valid. */
  public long getCheckMillis() {
    return CHECK_MILLIS.isBound() ? CHECK_MILLIS.get() : clock.millis();
  }

  /**
   * Runs {@code checks} with the present routes and keys, at an earlier {@link #getCheckMillis}.
   */
  public <T> T callAsOf(long checkMillis, Supplier<T> checks) {
    return ScopedValue.where(CHECK_MILLIS, checkMillis).call(checks::get);
  }

  /** Returns the subject of a JWT that this node has verified, for a log. */
  public @Nullable String findSubject(@Nullable String authorization) {
    return verifier == null || authorization == null
        ? null
        : verifier.getValue().findSubject(authorization);
  }

  /** Authorizes a read of all {@code keys}, and returns a check that it is still authorized. */
  public Runnable authorizeWatch(List<String> keys, HttpHeaders headers) {
    Runnable originCheck = createOriginCheck(keys, headers);
    Runnable check =
        new Runnable() {
          private @Nullable RouteTable checkedRoutes;
          private int checkedRevision;
          private List<String> privateKeys = List.of();

          @Override
          @SuppressWarnings("ReferenceEquality")
          public void run() {
            int revision = getPendingRevision();
            if (checkedRoutes != routes || checkedRevision != revision) {
              originCheck.run();
              privateKeys = keys.stream().filter(key -> checkRead(key, headers) != null).toList();
              checkedRoutes = routes;
              checkedRevision = revision;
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
    Route route = routes.findRoute(key);
    return route == null ? null : route.config();
  }

  /**
   * Returns the value of Access-Control-Allow-Origin that the routes of all {@code paths} permit
   * for {@code origin}, or null if there is none.
   */
  public @Nullable String findAllowedOrigin(List<String> paths, String origin) {
    List<Set<String>> originLists = paths.stream().map(this::getCorsOrigins).toList();
    if (originLists.stream().allMatch(origins -> origins.contains(origin))) {
      return origin;
    }
    return originLists.stream()
            .allMatch(origins -> origins.contains(origin) || origins.contains(ANY_ORIGIN))
        ? ANY_ORIGIN
        : null;
  }

  /**
   * Returns a check that {@code cors_origins} still grants the request's origin what it does now. A
   * browser applies CORS only to a response's head, and would go on reading its body.
   */
  public Runnable createOriginCheck(List<String> paths, HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String grantedOrigin = origin == null ? null : findAllowedOrigin(paths, origin);
    if (origin == null || grantedOrigin == null) {
      return () -> {};
    }
    return () -> {
      String allowedOrigin = findAllowedOrigin(paths, origin);
      if (!origin.equals(allowedOrigin) && !grantedOrigin.equals(allowedOrigin)) {
        throw describeForbiddenOrigin(origin).toException();
      }
    };
  }

  public Set<String> getCorsOrigins(String path) {
    Set<String> origins = routes.getCorsOrigins(path);
    RouteTable pending = pendingRoutes;
    return pending == null
        ? origins
        : origins.stream()
            .filter(pending.getCorsOrigins(path)::contains)
            .collect(Collectors.toSet());
  }

  public static Problem describeForbiddenOrigin(String origin) {
    return new Problem(
        HttpResponseStatus.FORBIDDEN,
        "origin_not_allowed",
        "the route's cors_origins does not list " + origin);
  }

  /**
   * Authorizes a read of a stored key. Returns the reader's principal, or null if the key is
   * public.
   */
  public @Nullable String checkRead(String key, HttpHeaders headers) {
    return checkStoredKey(key, headers::get, getAuthorization(headers));
  }

  public @Nullable String checkRead(String key, DirectRequest request) {
    return checkStoredKey(key, request::getField, getAuthorization(request));
  }

  /**
   * Authorizes every reading of a page's path. On a JWT route, it returns the principal: the name
   * and value of the route's claim.
   *
   * @param forwardedPath the spelling of the normalized {@code path} that an application receives
   */
  public @Nullable String checkPath(
      String path, String forwardedPath, @Nullable String authorization) {
    String principal = authorizePage(routes, path, forwardedPath, authorization);
    RouteTable pending = pendingRoutes;
    if (pending != null) {
      // The applied route would store and share the page, whatever the pending one says.
      String pendingPrincipal = authorizePage(pending, path, forwardedPath, authorization);
      RouteConfig applied = findRoute(path);
      Route next = pending.findRoute(path);
      if ((pendingPrincipal != null && !pendingPrincipal.equals(principal))
          || (applied != null
              && next != null
              && !(next.isProxied() && applied.sharesNoMoreThan(next.config())))) {
        throw createPendingRefusal();
      }
    }
    PeerRestrictions peers = peerRestrictions;
    return peers == null
        ? principal
        : peers.authorizeRequest(
            principal, rules -> authorizePeerPage(rules, path, forwardedPath, authorization));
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

  /** Requires a route for a key that is about to be written, unless anonymous access is allowed. */
  public void checkRouted(String key) {
    var _ = requireRoute(routes, key);
    RouteTable pending = pendingRoutes;
    if (pending != null) {
      var _ = requireRoute(pending, key);
    }
  }

  /**
   * Refuses a value for a member of a collection if a reading of {@code key} has other readers. The
   * collection would show it to those of the literal key.
   */
  public void checkNewValue(String key) {
    RouteTable table = routes;
    Route route =
        PathReadings.isAmbiguous(key) && table.isShownMember(key) ? table.findRoute(key) : null;
    if (route == null) {
      return;
    }
    for (String reading : PathReadings.listReadings(key, false)) {
      Route match = table.findRoute(reading);
      if (match != null
          && !match.isProxied()
          && match.isPrivate()
          && !match.formatOwner(reading).equals(route.formatOwner(key))) {
        throw Problem.createBadRequest(
                "ambiguous_path",
                "a collection lists %s, but its reading %s is for other readers"
                    .formatted(key, reading))
            .toException();
      }
    }
  }

  /** Authorizes a write, a batch or a purge. */
  public void checkWrite(HttpHeaders headers) {
    checkToken(
        writeTokens,
        allowsAnonymous,
        localSenders::isLocalRequest,
        "access.write_token_file",
        headers::get);
  }

  public void checkAdmin(HttpHeaders headers) {
    checkToken(
        adminTokens,
        allowsAnonymous,
        localSenders::isLocalAdminRequest,
        "access.admin_token_file",
        headers::get);
  }

  @Override
  public void close() {
    Stream.of(writeTokens, adminTokens, verifier)
        .filter(Objects::nonNull)
        .forEach(FileReloader::close);
  }

  private static RouteTable createTable(
      List<RouteConfig> configs, @Nullable PostgresConfig postgres) {
    return new RouteTable(configs, new CollectionRules(configs, postgres).listShownMembers());
  }

  private FileReloader<JwtVerifier> loadVerifier(JwtConfig jwt) {
    Path file = jwt.jwksFile();
    return loadFile(
        "access.jwt.jwks_file",
        file,
        () -> new JwtVerifier(jwt, KeySets.loadKeys(file), this::getCheckMillis),
        previous ->
            new JwtVerifier(
                jwt, KeySets.retainListedKeys(previous.keys, file), this::getCheckMillis));
  }

  private @Nullable String authorizePage(
      RouteTable table, String path, String forwardedPath, @Nullable String authorization) {
    Route route = requireRoute(table, path);
    return route == null
        ? null
        : new PageReadings(
                table, route, (match, reading) -> authorizeReader(match, reading, authorization))
            .authorizeReadings(path, forwardedPath);
  }

  private @Nullable Route requireRoute(RouteTable table, String key) {
    Route route = table.findRoute(key);
    if (route == null && !allowsAnonymous) {
      throw createNoRoute(key);
    }
    return route;
  }

  private @Nullable String checkStoredKey(
      String key, Function<AsciiString, @Nullable String> fields, @Nullable String authorization) {
    String principal = checkStoredKey(routes, key, fields, authorization);
    RouteTable pending = pendingRoutes;
    String pendingPrincipal =
        pending == null ? null : checkStoredKey(pending, key, fields, authorization);
    principal = principal == null ? pendingPrincipal : principal;
    PeerRestrictions peers = peerRestrictions;
    return peers == null
        ? principal
        : peers.authorizeRequest(
            principal, rules -> authorizePeerKey(rules, key, fields, authorization));
  }

  /** A path that another node has never had a route for is open, since it may be new here. */
  private @Nullable String authorizePeerPage(
      PeerTable peer, String path, String forwardedPath, @Nullable String authorization) {
    Route route = peer.routes.findRoute(path);
    if ((route == null || !route.isProxied()) && peer.isFormerPage(path)) {
      throw createNoRoute(path);
    }
    return route == null ? null : authorizePage(peer.routes, path, forwardedPath, authorization);
  }

  private @Nullable String authorizePeerKey(
      PeerTable peer,
      String key,
      Function<AsciiString, @Nullable String> fields,
      @Nullable String authorization) {
    Route route = peer.routes.findRoute(key);
    if (route != null && route.isProxied()) {
      return route.isPrivate() || peer.isFormerKey(key)
          ? authorizeWriter(route, key, fields)
          : null;
    }
    if (route == null && peer.isFormerKey(key)) {
      throw createNoRoute(key);
    }
    // Without the peer's collections, only this node's say which keys have one reading.
    return routes.isShownMember(key)
        ? authorizeReader(route, key, authorization)
        : authorizeReadings(peer.routes, route, key, authorization);
  }

  /** With anonymous access, a path stays public when its route is removed. */
  private synchronized AccessRules createRules(
      List<RouteConfig> configs, @Nullable PostgresConfig postgres) {
    AccessRules rules = AccessRules.create(configs, postgres);
    return allowsAnonymous ? rules : rules.withFormerRoutes(appliedRules);
  }

  private @Nullable String checkStoredKey(
      RouteTable table,
      String key,
      Function<AsciiString, @Nullable String> fields,
      @Nullable String authorization) {
    Route route = requireRoute(table, key);
    if (route != null && route.isProxied()) {
      return authorizeWriter(route, key, fields);
    }
    if (route == null && localSenders.hasForeignHost(fields)) {
      throw createForbidden(
          "no_route",
          "no entry of routes matches "
              + key
              + ", and Host is a public name that is not in listen or shards");
    }
    // On a node with private data, a key without a route may be private too.
    if (route == null && table.hasPrivateRoutes && !localSenders.isLocalRequest(fields)) {
      throw createNoRoute(key);
    }
    return authorizeReadings(table, route, key, authorization);
  }

  /**
   * The {@code access} of an upstream route is about its pages, and admits nobody to stored keys.
   */
  private String authorizeWriter(
      Route route, String key, Function<AsciiString, @Nullable String> fields) {
    try {
      checkToken(writeTokens, false, _ -> false, "access.write_token_file", fields);
    } catch (ProblemException e) {
      throw createForbidden(
          "no_route",
          "the route "
              + route.config().path()
              + " has an upstream, so the stored key "
              + key
              + " needs an earlier route or a write token");
    }
    return "";
  }

  /**
   * Authorizes every reading of a stored key, whose own route is {@code route}. A collection shows
   * its members by their literal keys, so these have no other reading.
   */
  private @Nullable String authorizeReadings(
      RouteTable table, @Nullable Route route, String key, @Nullable String authorization) {
    String principal = authorizeReader(route, key, authorization);
    if (PathReadings.isAmbiguous(key) && !table.isShownMember(key)) {
      for (String reading : PathReadings.listReadings(key, false)) {
        String other = authorizeReader(table.findRoute(reading), reading, authorization);
        principal = principal == null ? other : principal;
      }
    }
    return principal;
  }

  private static ProblemException createPendingRefusal() {
    return Problem.createRefusal(
            "reload_pending", "new settings restrict this path, and this node has not applied them")
        .toException();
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

  private @Nullable String authorizeReader(
      @Nullable Route route, String key, @Nullable String authorization) {
    if (route == null || route.config().access() == RouteConfig.Access.PUBLIC) {
      return null;
    }
    if (verifier == null) {
      throw createPendingRefusal();
    }
    JwtVerifier currentVerifier = verifier.getValue();
    String fieldValue = Objects.requireNonNullElse(authorization, "");
    JwtVerifier.VerifiedJwt verified = currentVerifier.findVerified(fieldValue);
    if (verified == null) {
      String token = parseBearerToken(fieldValue, "a JWT");
      // A rendered page belongs to a principal, and a write token names none.
      if (!route.isProxied() && writeTokens != null && writeTokens.getValue().contains(token)) {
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
    return route.claimPrefix() + principal;
  }

  private static boolean isSameSegment(String first, String second) {
    return first.equals(second)
        || PathPattern.decodeSegment(first).equals(PathPattern.decodeSegment(second));
  }

  private static void checkToken(
      @Nullable FileReloader<TokenSet> tokens,
      boolean allowsAnonymous,
      Predicate<Function<AsciiString, @Nullable String>> isLocal,
      String setting,
      Function<AsciiString, @Nullable String> fields) {
    if (tokens == null) {
      if (!allowsAnonymous) {
        throw createForbidden(
            "no_tokens_configured",
            setting
                + " is unset. Set it, or on a development machine pass --dev or set access.allow_anonymous");
      }
      if (!isLocal.test(fields)) {
        throw createForbidden(
            "no_tokens_configured",
            "the request comes from another site's page or to the admin port under an unknown host name, and "
                + setting
                + " is unset");
      }
    } else if (!tokens
        .getValue()
        .contains(
            parseBearerToken(
                fields.apply(HttpHeaderNames.AUTHORIZATION), "a token from " + setting))) {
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
        : loadFile(
            setting,
            file,
            () -> Files.exists(file) ? TokenSet.load(file) : TokenSet.EMPTY,
            _ -> TokenSet.loadValidLines(file));
  }

  private static <T> FileReloader<T> loadFile(
      String setting, Path file, FileReloader.Loader<T> loader, UnaryOperator<T> fallback) {
    ConfigException.require(Files.isReadable(file), setting, file + " is missing or unreadable");
    try {
      return new FileReloader<>(List.of(file), loader, fallback);
    } catch (IOException e) {
      throw new ConfigException(setting, String.valueOf(e.getMessage()));
    }
  }
}
