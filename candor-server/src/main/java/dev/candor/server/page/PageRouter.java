package dev.candor.server.page;

import dev.candor.client.Keys;
import dev.candor.core.page.PageRequest;
import dev.candor.server.access.AccessControl;
import dev.candor.server.config.JwtConfig;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.PatternIndex;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import dev.candor.server.upstream.ProxyHeaders;
import dev.candor.server.upstream.UpstreamServer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the upstream of a request, authorizes it, and derives its cache key. Thread-safe. */
final class PageRouter {
  /**
   * The spellings that servers read in more ways than their normal form: a raw backslash, and dots
   * between separators of any kind, which some servers resolve only if they are not escaped.
   */
  private static final Pattern AMBIGUOUS_SPELLING =
      Pattern.compile("(?i)\\\\|(?:/|%2f|%5c)(?:\\.|%2e){1,2}(?:[/;%]|$)");

  private static final Pattern PATH_AND_UPSTREAM = Pattern.compile("(/[^? ]*+)[^ ]*+ ([^ ]++)");

  private final AccessControl access;
  private final PagesConfig config;
  private final boolean isSecurePort;
  private final String issuerKey;
  private final int port;
  private final int maxConnections;
  private final List<String> ownAuthorities;
  private volatile Map<URI, UpstreamServer> upstreams = Map.of();
  private volatile Predicate<String> keyFilter = _ -> false;
  private final AtomicInteger revision = new AtomicInteger();

  PageRouter(NodeConfig node, AccessControl access) {
    this.access = access;
    config = node.pages();
    maxConnections = HttpOptions.create(node.http()).maxConnections();
    isSecurePort = node.hasClientTls();
    JwtConfig jwt = node.access().jwt();
    issuerKey =
        jwt == null
            ? ""
            : "?" + URLEncoder.encode(jwt.issuer() + "\n" + jwt.audience(), StandardCharsets.UTF_8);
    port = node.getHttpBindAddress().getPort();
    ownAuthorities =
        Stream.of("127.0.0.1:", "localhost:", "[::1]:").map(host -> host + port).toList();
  }

  /**
   * Returns an action that switches to the upstreams of {@code routes}, keeping those that remain.
   */
  Runnable prepareUpstreams(List<RouteConfig> routes) {
    Map<URI, UpstreamServer> servers = new HashMap<>();
    Predicate<String> filter = createKeyFilter(routes);
    for (RouteConfig route : routes) {
      if (route.upstream() != null) {

        servers.computeIfAbsent(
            route.upstream(),
            url ->
                Objects.requireNonNullElseGet(
                    upstreams.get(url), () -> new UpstreamServer(url, config, maxConnections)));
      }
    }
    return () -> {
      upstreams = servers;
      keyFilter = filter;
      revision.incrementAndGet();
    };
  }

  /**
   * Returns the authorized request, or null if its path has no upstream.
   *
   * @throws ProblemException if the request is malformed or not authorized
   */
  @Nullable RoutedRequest routeRequest(HttpExchange exchange) {
    String rawPath = exchange.getPath();
    String path = Requests.parseUrlPath(rawPath);
    RouteConfig route = findUpstreamRoute(path);
    if (route == null) {
      return null;
    }
    String forwardedPath =
        !path.equals(rawPath) && AMBIGUOUS_SPELLING.matcher(rawPath).find() ? path : rawPath;
    // Read before the check, because pending routes can change during it.
    int checkedRevision = getRevision();
    long checkMillis = access.getCheckMillis();
    String principal = access.checkPath(path, forwardedPath, getAuthorization(exchange, route));
    String query = exchange.getTarget().substring(rawPath.length());
    // HTTP/2 can carry characters that would end an HTTP/1.1 request line.
    if ((query + exchange.getHeaders().get(HttpHeaderNames.HOST, ""))
        .chars()
        .anyMatch(code -> code <= ' ' || code == 0x7F)) {
      throw Problem.createBadRequest(
              "malformed_request", "the query or Host has a space or a control character")
          .toException();
    }
    return new RoutedRequest(
        exchange,
        route,
        Objects.requireNonNull(upstreams.get(route.upstream())),
        path,
        forwardedPath + query,
        principal,
        checkedRevision,
        checkMillis,
        access.createOriginCheck(List.of(path), exchange.getHeaders()));
  }

  /**
   * As {@link #routeRequest}, but returns {@code routed} itself unless a reload has followed it. A
   * JWT that has expired since the request's arrival still counts.
   */
  @Nullable RoutedRequest updateRoute(RoutedRequest routed) {
    if (routed.revision() == getRevision()) {
      return routed;
    }
    return access
        .callAsOf(routed.checkMillis(), () -> Optional.ofNullable(routeRequest(routed.exchange())))
        .orElse(null);
  }

  /** Returns a number that grows with each applied or pending reload. */
  private int getRevision() {
    return revision.get() + access.getPendingRevision();
  }

  @Nullable RouteConfig findUpstreamRoute(String path) {
    RouteConfig route = access.findRoute(path);
    return route == null || route.upstream() == null || Keys.isReserved(path) ? null : route;
  }

  String createKey(RoutedRequest routed) {
    HttpHeaders headers = routed.exchange().getHeaders();
    return createKey(
        routed.route(),
        routed.target(),
        routed.principal(),
        headers.get(ProxyHeaders.FORWARDED_PROTO),
        headers.get(HttpHeaderNames.HOST));
  }

  /**
   * Only the last part of a key can contain a space, so different requests have different keys. In
   * a loopback Host, the edge's own port becomes {@code *}, so that the edges of a local cluster
   * share their pages. The key has every setting that decides who renders or shares a page, because
   * edges with different settings exchange pages during a rollout.
   */
  String createKey(
      RouteConfig route,
      String target,
      @Nullable String principal,
      @Nullable String forwardedProto,
      @Nullable String host) {
    String authority = Objects.requireNonNullElse(host, "");
    boolean isOwnAuthority = ownAuthorities.contains(authority);
    return (route.consistency() == RouteConfig.Consistency.TTL ? PageRequest.TTL_KEY_PREFIX : "")
        + target
        + " "
        + route.upstream()
        + (principal == null ? " " : " " + principal + issuerKey)
        + (ProxyHeaders.isHttps(isSecurePort, forwardedProto) ? " s" : " -")
        + (route.cacheWithCookies() ? 'c' : '-')
        + (isOwnAuthority ? '*' : '-')
        + (isOwnAuthority ? authority.substring(0, authority.lastIndexOf(':')) : authority);
  }

  /**
   * Returns the test whether a text that contains a {@link #createKey key} names the upstream that
   * the present routes give its path.
   */
  Predicate<String> getKeyFilter() {
    return keyFilter;
  }

  private static Predicate<String> createKeyFilter(List<RouteConfig> routes) {
    var patterns = new PatternIndex(routes.stream().map(RouteConfig::path).toList());
    return key -> {
      Matcher parts = PATH_AND_UPSTREAM.matcher(key);
      int index = parts.find() ? patterns.findFirst(Keys.normalizeUrlPath(parts.group(1))) : -1;
      return index >= 0 && parts.group(2).equals(String.valueOf(routes.get(index).upstream()));
    };
  }

  /** Returns whether a response depends on a port in Host that {@link #createKey} has left out. */
  boolean dependsOnOmittedPort(PageRequest request, HttpHeaders response, byte[] body) {
    return ownAuthorities.contains(Objects.requireNonNullElse(request.getField("host"), ""))
        && PortReferences.mayContainPort(response, body, port);
  }

  /**
   * A browser attaches cookies to the forms and WebSockets of any site, so the JWT cookie counts
   * only for reads, and for WebSockets from this host or from one of the route's origins.
   */
  private @Nullable String getAuthorization(HttpExchange exchange, RouteConfig route) {
    HttpHeaders headers = exchange.getHeaders();
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    boolean isForeignSocket =
        origin != null
            && ProxyHeaders.isWebSocketUpgrade(headers)
            && !origin.endsWith("://" + headers.get(HttpHeaderNames.HOST))
            && !route.corsOrigins().contains(origin);
    return Requests.isRead(exchange.getMethod()) && !isForeignSocket
        ? access.getAuthorization(headers)
        : headers.get(HttpHeaderNames.AUTHORIZATION);
  }
}
