package dev.candor.server.page;

import dev.candor.client.InvalidKeyException;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.page.PurgeKeys;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The purges that follow a successful unsafe request (RFC 9111, 4.4). An edge has no disk, so the
 * application's answer leaves only once they are durable at their origins.
 */
final class ResponsePurge {
  /** Covers the election of an origin's leader. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long POLL_MILLIS = 2;

  /**
   * The authority and path of a URI reference (RFC 3986, B). {@code URI} rejects many real ones.
   */
  private static final Pattern REFERENCE =
      Pattern.compile("(?:[^:/?#]+:)?(?://([^/?#]*))?([^?#]*)");

  private final PageServices services;
  private final HttpExchange exchange;
  private final Set<String> keys = new LinkedHashSet<>();
  private final Queue<Version> versions = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();
  private @Nullable Problem problem;

  /** Starts the purges that {@code response} calls for. */
  ResponsePurge(PageServices services, RoutedRequest routed, HttpHeaders response) {
    this.services = services;
    exchange = routed.exchange();
    keys.add(PurgeKeys.forPath(routed.path()));
    for (CharSequence name : List.of(HttpHeaderNames.LOCATION, HttpHeaderNames.CONTENT_LOCATION)) {
      response.getAll(name).forEach(location -> addLocation(routed.path(), location));
    }
    try {
      Tags.parseInvalidations(response).forEach(tag -> keys.add(PurgeKeys.forTag(tag)));
    } catch (IllegalArgumentException e) {
      services.metrics().recordPurge(false);
      problem =
          describeProblem(
              HttpResponseStatus.BAD_GATEWAY,
              "its Cache-Group-Invalidation is invalid: " + e.getMessage());
    }
    keys.forEach(key -> sendPurge(services, key, versions));
  }

  /** Throws a 503 if this edge could not purge the normalized {@code path} now. */
  static void checkReachable(PageServices services, String path) {
    int shard = services.topology().getShard(PurgeKeys.forPath(path));
    if (!services.state().getStream(shard).isLeaseLive(services.node().clock().readNanos())) {
      throw Problem.createRefusal(
              "shard_unreachable",
              "shard "
                  + shard
                  + " cannot take the purge of this path, so the request was not forwarded")
          .toException();
    }
  }

  /**
   * Calls {@code onDurable} once the purges are durable and have reached this edge, so that the
   * client's next read shows the change. At the timeout, being durable is enough.
   */
  void awaitResult(Consumer<VersionVector> onDurable, Consumer<Problem> onFailure) {
    List<Version> confirmed = List.copyOf(versions);
    boolean hasTimedOut = System.nanoTime() - startNanos > TIMEOUT_NANOS;
    if (problem != null) {
      onFailure.accept(problem);
    } else if (confirmed.size() == keys.size()
        && (hasTimedOut || confirmed.stream().allMatch(this::isReceived))) {
      onDurable.accept(new VersionVector(confirmed));
    } else if (hasTimedOut) {
      onFailure.accept(
          describeProblem(
              HttpResponseStatus.GATEWAY_TIMEOUT, "no origin confirmed the purge of its pages"));
    } else {
      var _ =
          exchange
              .getEventLoop()
              .schedule(
                  () -> awaitResult(onDurable, onFailure), POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** The callback can outlive the exchange by minutes, so it must not refer to it. */
  private static void sendPurge(PageServices services, String key, Queue<Version> versions) {
    Consumer<@Nullable Version> callback =
        version -> {
          services.metrics().recordPurge(version != null);
          if (version != null) {
            versions.add(version);
          }
        };
    services.executeOnMesh(nowNanos -> services.pages().purge(key, callback, nowNanos));
  }

  /** Adds the page that {@code location} names, if it is on the request's host. */
  private void addLocation(String basePath, String location) {
    Matcher reference = REFERENCE.matcher(location);
    if (!reference.lookingAt()) {
      return;
    }
    String authority = reference.group(1);
    String path =
        new String(
            reference.group(2).getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
    if (authority == null
        ? path.isEmpty()
        : !removePort(authority)
            .equalsIgnoreCase(removePort(exchange.getHeaders().get(HttpHeaderNames.HOST, "")))) {
      return;
    }
    String directory =
        authority == null ? basePath.substring(0, basePath.lastIndexOf('/') + 1) : "/";
    try {
      keys.add(
          PurgeKeys.forPath(
              Keys.normalizeUrlPath(
                  (path.startsWith("/") ? path : directory + path).replace(" ", "%20"))));
    } catch (InvalidKeyException e) {
      // No page is stored at a malformed path.
    }
  }

  private static String removePort(String authority) {
    return authority.replaceFirst(":[0-9]*$", "");
  }

  private boolean isReceived(Version version) {
    return services.state().getStream(version.shard()).getReceivedTick() >= version.tick();
  }

  private static Problem describeProblem(HttpResponseStatus status, String reason) {
    return new Problem(
        status, "purge_unconfirmed", "the application accepted the request, but " + reason);
  }
}
