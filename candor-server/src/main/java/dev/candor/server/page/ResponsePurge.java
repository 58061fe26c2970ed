package dev.candor.server.page;

import dev.candor.client.InvalidKeyException;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.PurgeIntent;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.read.ReadResult;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.metrics.Meters;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The purges that follow a successful unsafe request (RFC 9111, 4.4). An edge has no disk, so the
 * application's answer leaves only once they are durable at their origins.
 */
final class ResponsePurge {

  private static final Logger LOGGER = LoggerFactory.getLogger(ResponsePurge.class);
  private static final Set<RouteConfig> LOGGED_ROUTES = ConcurrentHashMap.newKeySet();
  private static final long POLL_MILLIS = 2;

  /**
   * The host, port and path of a URI reference (RFC 3986, B). {@code URI} rejects many real ones.
   */
  private static final Pattern REFERENCE =
      Pattern.compile("(?:[^:/?#]+:)?(?://(?:[^/?#]*@)?([^/?#]*))?([^?#]*)");

  /** Clients escape these in a location's path, also if they are not UTF-8. */
  private static final Pattern UNESCAPED_BYTE = Pattern.compile("[ \\x80-\\xFF]");

  private final PageServices services;
  private final HttpExchange exchange;

  /** The keys that the response names, besides that of the request's path. */
  private final Set<String> keys = new LinkedHashSet<>();

  private final Queue<Version> versions = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();
  private final @Nullable String tagError;

  /** Starts the purges that {@code response} calls for, and completes {@code intent}. */
  ResponsePurge(
      PageServices services, RoutedRequest routed, PurgeIntent intent, HttpHeaders response) {
    this.services = services;
    exchange = routed.exchange();
    for (CharSequence name : List.of(HttpHeaderNames.LOCATION, HttpHeaderNames.CONTENT_LOCATION)) {
      for (String location : response.getAll(name)) {
        addLocation(routed.path(), location);
        // A browser reads a backslash as a slash, and other clients escape it.
        addLocation(routed.path(), location.replace('\\', '/'));
      }
    }
    List<String> tags = Tags.listInvalidations(response);
    tags.forEach(tag -> keys.add(PurgeKeys.forTag(tag)));
    logUndeclaredTag(routed, tags);
    keys.remove(intent.getKey());
    tagError = Tags.findInvalidationError(response);
    if (tagError != null) {
      services.metrics().recordPurge(false);
    }
    sendPurges(services, intent, List.copyOf(keys), versions);
  }

  /**
   * Calls back with null once the shards of its path and tags have {@code intent}, and otherwise
   * with a 503. The callback runs on any thread.
   */
  static void registerIntent(
      PageServices services, PurgeIntent intent, Consumer<@Nullable Problem> callback) {
    List<Integer> shards =
        Stream.concat(Stream.of(intent.getKey()), intent.listTagKeys().stream())
            .map(services.topology()::getShard)
            .distinct()
            .toList();
    List<Integer> unleasedShards =
        shards.stream().filter(shard -> !services.hasLease(shard)).toList();
    Consumer<ReadResult.@Nullable Cause> causeListener =
        cause ->
            callback.accept(
                cause == null
                    ? null
                    : describeRefusal(cause, unleasedShards.isEmpty() ? shards : unleasedShards));
    if (unleasedShards.isEmpty()) {
      services.executeOnMesh(
          nowNanos -> services.pages().registerIntent(intent, causeListener, nowNanos));
    } else {
      causeListener.accept(ReadResult.Cause.SHARD_UNREACHABLE);
    }
  }

  /**
   * Calls {@code onDurable} once the purges are durable and have reached this edge, so that the
   * client's next read shows the change. At the timeout, being durable is enough.
   */
  void awaitResult(Consumer<VersionVector> onDurable, Consumer<Problem> onFailure) {
    List<Version> confirmed = List.copyOf(versions);
    boolean hasTimedOut = System.nanoTime() - startNanos > EdgePages.PURGE_TIMEOUT_NANOS;
    if (confirmed.size() == 1 + keys.size()
        && (hasTimedOut || confirmed.stream().allMatch(this::isReceived))) {
      if (tagError == null) {
        onDurable.accept(new VersionVector(confirmed));
      } else {
        onFailure.accept(
            describeProblem(
                HttpResponseStatus.BAD_GATEWAY,
                "its Cache-Group-Invalidation is invalid, and only the recognizable tags were purged: "
                    + tagError));
      }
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

  private static void logUndeclaredTag(RoutedRequest routed, List<String> tags) {
    List<String> declaredTags = routed.listDeclaredTags();
    for (String tag : tags) {
      if (!declaredTags.contains(tag) && LOGGED_ROUTES.add(routed.route())) {
        LOGGER.warn(
            "A response on the route {} purges the tag '{}', which its purged_tags lack; if such a response is lost, that tag's pages stay until they expire",
            routed.route().path(),
            tag);
      }
    }
  }

  /** The callback can outlive the exchange by minutes, so it must not refer to it. */
  private static void sendPurges(
      PageServices services, PurgeIntent intent, List<String> keys, Queue<Version> versions) {
    Consumer<@Nullable Version> callback =
        version -> {
          if (version != null) {
            services.metrics().recordPurge(true);
            versions.add(version);
          }
        };
    services.executeOnMesh(
        nowNanos -> services.pages().completeIntent(intent, keys, callback, nowNanos));
  }

  /** Adds the page that {@code location} names, if it may be on the request's host. */
  private void addLocation(String basePath, String location) {
    Matcher reference = REFERENCE.matcher(location);
    if (!reference.lookingAt()) {
      return;
    }
    String authority = reference.group(1);
    String path =
        UNESCAPED_BYTE
            .matcher(reference.group(2))
            .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
    if (authority == null
        ? path.isEmpty()
        : !Authorities.mayHaveSameHost(
            authority, exchange.getHeaders().get(HttpHeaderNames.HOST, ""))) {
      return;
    }
    String directory =
        authority == null ? basePath.substring(0, basePath.lastIndexOf('/') + 1) : "/";
    try {
      keys.add(
          PurgeKeys.forPath(Keys.normalizeUrlPath(path.startsWith("/") ? path : directory + path)));
    } catch (InvalidKeyException e) {
      // No page is stored at a malformed path.
    }
  }

  private boolean isReceived(Version version) {
    return services.state().getStream(version.shard()).getReceivedTick() >= version.tick();
  }

  private static Problem describeRefusal(ReadResult.Cause cause, List<Integer> shards) {
    String reason =
        cause == ReadResult.Cause.OVERLOADED
            ? "this edge's unconfirmed purges are at their limit"
            : "shard "
                + shards.stream().map(String::valueOf).collect(Collectors.joining(" or "))
                + " cannot take the purge of this path or of its purged_tags";
    return Problem.createRefusal(
        Meters.formatLabel(cause), reason + ", so the request was not forwarded");
  }

  private static Problem describeProblem(HttpResponseStatus status, String reason) {
    return new Problem(
        status, "purge_unconfirmed", "the application accepted the request, but " + reason);
  }
}
