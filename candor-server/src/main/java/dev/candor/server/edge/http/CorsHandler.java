package dev.candor.server.edge.http;

import dev.candor.server.access.AccessControl;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Lets the scripts of a route's {@code cors_origins} read it. Other routes are left untouched. */
public final class CorsHandler implements HttpHandler {

  private static final String EXPOSED_NAMES =
      "Cache-Status, Candor-Inputs, Candor-Version, ETag, Retry-After";
  private static final int PREFLIGHT_LIFETIME_SECONDS = 7_200;

  private final AccessControl access;
  private final HttpHandler next;
  private final boolean hasPages;

  /** The {@code cors_origins} of all routes. */
  private final Set<String> listedOrigins;

  private CorsHandler(AccessControl access, HttpHandler next, List<RouteConfig> sharedRoutes) {
    this.access = access;
    this.next = next;
    hasPages = sharedRoutes.stream().anyMatch(route -> route.upstream() != null);
    listedOrigins =
        sharedRoutes.stream()
            .flatMap(route -> route.corsOrigins().stream())
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns {@code next} itself if no route has {@code cors_origins}. */
  public static HttpHandler create(
      List<RouteConfig> routes, AccessControl access, HttpHandler next) {
    List<RouteConfig> shared =
        routes.stream().filter(route -> !route.corsOrigins().isEmpty()).toList();
    return shared.isEmpty() ? next : new CorsHandler(access, next, shared);
  }

  static boolean haveCorsOrigins(AccessControl access, List<String> paths) {
    return !paths.isEmpty() && paths.stream().map(access::getCorsOrigins).noneMatch(Set::isEmpty);
  }

  /** Returns the origin that the response will allow, or null if it allows none. */
  static @Nullable String addFieldsToResponse(
      HttpExchange exchange, AccessControl access, List<String> paths) {
    String allowed = access.findAllowedOrigin(paths, getOrigin(exchange));
    exchange.setHeadDecorator(response -> addFields(response, allowed));
    return allowed;
  }

  @Override
  public void handle(HttpExchange exchange) {
    String requestedMethod =
        exchange.getMethod().equals(HttpMethod.OPTIONS)
            ? exchange.getHeaders().get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD, "")
            : "";
    if (requestedMethod.equals("POST") && exchange.getPath().equals(WatchHandler.PATH)) {
      // The keys follow in the body, so their routes decide only on the response to the POST.
      String origin = getOrigin(exchange);
      String fallback =
          listedOrigins.contains(AccessControl.ANY_ORIGIN) ? AccessControl.ANY_ORIGIN : null;
      String allowed = listedOrigins.contains(origin) ? origin : fallback;
      exchange.setHeadDecorator(response -> addFields(response, allowed));
      answerPreflight(exchange, allowed, "POST");
      return;
    }
    boolean isPreflight = Set.of("GET", "HEAD").contains(requestedMethod);
    List<String> paths =
        isPreflight || Requests.isRead(exchange.getMethod()) ? listPaths(exchange) : List.of();
    if (!haveCorsOrigins(access, paths)) {
      next.handle(exchange);
      return;
    }
    String allowed = addFieldsToResponse(exchange, access, paths);
    if (isPreflight) {
      answerPreflight(exchange, allowed, "GET, HEAD");
    } else {
      next.handle(exchange);
    }
  }

  /** A page needs Vary even without Origin. A stored key does not, since browsers validate it. */
  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    boolean hasOrigin = request.hasField(HttpHeaderNames.ORIGIN);
    try {
      if (request.getPath().equals(EdgeHandler.SNAPSHOT_PATH)) {
        return;
      }
      RouteConfig route =
          hasOrigin || hasPages ? access.findRoute(Requests.parsePath(request.getPath())) : null;
      if (route == null
          || route.corsOrigins().isEmpty()
          || (!hasOrigin && route.upstream() == null)) {
        next.respondDirectly(request, response);
      }
    } catch (ProblemException e) {
      // handle() finds the same problem and reports it.
    }
  }

  private static List<String> listPaths(HttpExchange exchange) {
    String path = Requests.parseUrlPath(exchange.getPath());
    return switch (path) {
      case EdgeHandler.SNAPSHOT_PATH -> EdgeHandler.parseKeys(exchange);
      case WatchHandler.PATH -> WatchHandler.parseKeys(exchange.getParameters());
      default -> List.of(path);
    };
  }

  private static String getOrigin(HttpExchange exchange) {
    return exchange.getHeaders().get(HttpHeaderNames.ORIGIN, "");
  }

  private static void answerPreflight(
      HttpExchange exchange, @Nullable String allowedOrigin, String methods) {
    if (allowedOrigin == null) {
      exchange.respond(AccessControl.describeForbiddenOrigin(getOrigin(exchange)));
      return;
    }
    FullHttpResponse response = Responses.create(HttpResponseStatus.NO_CONTENT);
    response
        .headers()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, methods)
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            exchange.getHeaders().getAll(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS))
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_LIFETIME_SECONDS);
    exchange.respond(response);
  }

  private static void addFields(HttpHeaders response, @Nullable String allowedOrigin) {
    response
        .add(HttpHeaderNames.VARY, "Origin")
        .remove(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN)
        .remove(HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS);
    if (allowedOrigin != null) {
      response
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, allowedOrigin)
          .add(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED_NAMES);
      if (!allowedOrigin.equals(AccessControl.ANY_ORIGIN)) {
        response.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_CREDENTIALS, "true");
      }
    }
  }
}
