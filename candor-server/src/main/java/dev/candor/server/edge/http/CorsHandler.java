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
import org.jspecify.annotations.Nullable;

/** Lets the scripts of a route's {@code cors_origins} read it. Other routes are left untouched. */
public final class CorsHandler implements HttpHandler {

  private static final String EXPOSED_NAMES =
      "Cache-Status, Candor-Inputs, Candor-Version, ETag, Retry-After";
  private static final int PREFLIGHT_LIFETIME_SECONDS = 7_200;

  private final AccessControl access;
  private final HttpHandler next;
  private final boolean hasPages;

  private CorsHandler(AccessControl access, HttpHandler next, boolean hasPages) {
    this.access = access;
    this.next = next;
    this.hasPages = hasPages;
  }

  /** Returns {@code next} itself if no route has {@code cors_origins}. */
  public static HttpHandler create(
      List<RouteConfig> routes, AccessControl access, HttpHandler next) {
    List<RouteConfig> shared =
        routes.stream().filter(route -> !route.corsOrigins().isEmpty()).toList();
    return shared.isEmpty()
        ? next
        : new CorsHandler(
            access, next, shared.stream().anyMatch(route -> route.upstream() != null));
  }

  @Override
  public void handle(HttpExchange exchange) {
    HttpHeaders request = exchange.getHeaders();
    boolean isPreflight =
        exchange.getMethod().equals(HttpMethod.OPTIONS)
            && Set.of("GET", "HEAD")
                .contains(request.get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD, ""));
    List<String> paths =
        isPreflight || Requests.isRead(exchange.getMethod()) ? listPaths(exchange) : List.of();
    if (paths.isEmpty() || paths.stream().map(access::getCorsOrigins).anyMatch(Set::isEmpty)) {
      next.handle(exchange);
      return;
    }
    String origin = request.get(HttpHeaderNames.ORIGIN, "");
    String allowed = access.findAllowedOrigin(paths, origin);
    exchange.setHeadDecorator(response -> addFields(response, allowed));
    if (!isPreflight) {
      next.handle(exchange);
    } else if (allowed == null) {
      exchange.respond(AccessControl.describeForbiddenOrigin(origin));
    } else {
      FullHttpResponse response = Responses.create(HttpResponseStatus.NO_CONTENT);
      response
          .headers()
          .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD")
          .set(
              HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
              request.getAll(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS))
          .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_LIFETIME_SECONDS);
      exchange.respond(response);
    }
  }

  /** A page needs Vary even without Origin. A stored key does not, since browsers validate it. */
  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    boolean hasOrigin = request.hasField(HttpHeaderNames.ORIGIN);
    try {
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
    return path.equals(EdgeHandler.SNAPSHOT_PATH) || path.equals(WatchHandler.PATH)
        ? EdgeHandler.parseKeys(exchange)
        : List.of(path);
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
