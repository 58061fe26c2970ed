package dev.candor.server.page;

import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.config.TagTemplates;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.upstream.UpstreamServer;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request on an upstream route.
 *
 * @param path normalized
 * @param target the path and query that the application receives
 * @param principal the reader on a JWT route; null on a public one
 * @param revision the number of times that the routes had been loaded
 * @param checkMillis the wall-clock time of the request's authorization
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
    long checkMillis,
    Runnable originCheck) {
  private static final int OVERHEAD_BYTES = 3 << 10;
  private static final int FIELD_OVERHEAD_BYTES = 192;

  /** Returns the approximate heap size of the request, with the copies that a waiting read has. */
  int getWeight() {
    int weight = OVERHEAD_BYTES + 5 * target.length();
    for (var fields = exchange.getHeaders().iteratorCharSequence(); fields.hasNext(); ) {
      var field = fields.next();
      weight += FIELD_OVERHEAD_BYTES + 2 * (field.getKey().length() + field.getValue().length());
    }
    return weight;
  }

  boolean isAuthorized() {
    return principal != null || exchange.getHeaders().contains(HttpHeaderNames.AUTHORIZATION);
  }

  /** Returns the route's {@code purged_tags} for this path, as normalized and as forwarded. */
  List<String> listDeclaredTags() {
    return route.purgedTags().stream()
        .flatMap(
            template ->
                Stream.of(path, target.split("[?#]", 2)[0])
                    .flatMap(
                        spelling -> TagTemplates.expandVariables(template, route.path(), spelling)))
        .filter(tag -> tag.length() <= Tags.MAX_LENGTH)
        .distinct()
        .toList();
  }

  Duration getResponseTimeout(PagesConfig config) {
    return Objects.requireNonNullElse(route.responseTimeout(), config.responseTimeout());
  }
}
