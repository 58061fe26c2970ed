package dev.candor.server.page;

import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.upstream.UpstreamServer;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request on an upstream route.
 *
 * @param path normalized
 * @param target the path and query that the application receives
 * @param principal the reader on a JWT route; null on a public one
 * @param revision the number of times that the routes had been loaded
 * @param originCheck throws once {@code cors_origins} no longer admits the request's origin
 */
record RoutedRequest(
    HttpExchange exchange,
    RouteConfig route,
    UpstreamServer upstream,
    String path,
    String target,
    @Nullable String principal,
    int revision,
    Runnable originCheck) {
  boolean isAuthorized() {
    return principal != null || exchange.getHeaders().contains(HttpHeaderNames.AUTHORIZATION);
  }

  Duration getResponseTimeout(PagesConfig config) {
    return Objects.requireNonNullElse(route.responseTimeout(), config.responseTimeout());
  }
}
