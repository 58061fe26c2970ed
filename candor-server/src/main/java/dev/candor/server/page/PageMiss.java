package dev.candor.server.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.page.CachedPage;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.Page;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.page.SealedTicks;
import dev.candor.core.read.ReadResult;
import dev.candor.server.edge.http.EdgeHandler;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.ProblemException;
import dev.candor.server.upstream.ProxyHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects a GET or HEAD that was no hit to its read on the mesh thread, and answers it. */
final class PageMiss implements Renderer {
  private final PageServices services;
  private final RoutedRequest routed;
  private final @Nullable PageRequest request;
  private final HttpExchange exchange;
  private final HttpHeaders forwardedHeaders;
  private final boolean checksRange;
  private @Nullable Render lastRender;
  private List<Version> after = List.of();

  /** Whether the client has gone, or its response has begun. */
  private volatile boolean isFinished;

  /** Whether the client has gone, or has at least closed its side. */
  private volatile boolean isDisconnected;

  private volatile boolean hasFollowers;

  /** Creates a read that bypasses the cache if {@code request} is null. */
  PageMiss(PageServices services, RoutedRequest routed, @Nullable PageRequest request) {
    this.services = services;
    this.routed = routed;
    this.request = request;
    exchange = routed.exchange();
    forwardedHeaders = PageTags.restoreTags(ProxyHeaders.createForwarded(exchange));
    checksRange = PageTags.restoreRangeTag(forwardedHeaders);
  }

  /**
   * Starts the read, and runs {@code endListener} on the mesh thread when it ends.
   *
   * @param tagVersions the versions in If-None-Match. A browser cannot drop its entity tag, so
   *     those that the live streams do not know are ignored.
   */
  void start(List<Version> after, List<Version> tagVersions, Runnable endListener) {
    // A render goes on without its client, because other reads may be waiting for it.
    exchange.setAbortListener(() -> isFinished = true);
    exchange.setDisconnectListener(
        () -> {
          isDisconnected = true;
          updateAbandoned();
        });
    List<Version> required = concatenateVersions(after, tagVersions);
    this.after = required;
    Consumer<PageResult> callback =
        result -> {
          List<Version> knownVersions =
              result instanceof PageResult.Refused(ReadResult.Refused refusal)
                      && refusal.isVersionRefused()
                  ? tagVersions.stream().filter(version -> !isRefused(version, refusal)).toList()
                  : tagVersions;
          if (knownVersions.size() < tagVersions.size()) {
            exchange.getEventLoop().execute(() -> start(after, knownVersions, endListener));
          } else {
            endListener.run();
            exchange.execute(() -> onResult(result));
          }
        };
    services.executeOnMesh(
        nowNanos -> services.pages().read(request, required, this, callback, nowNanos));
  }

  /** Keeps every version, because a later one covers an earlier one only if neither is lost. */
  static List<Version> concatenateVersions(List<Version> after, List<Version> tagVersions) {
    return tagVersions.isEmpty()
        ? after
        : Stream.concat(after.stream(), tagVersions.stream()).toList();
  }

  /** Returns whether {@code version} alone would get such a refusal. Runs on the mesh thread. */
  private boolean isRefused(Version version, ReadResult.Refused refusal) {
    return services.state().isLost(version)
        || (refusal.cause() == ReadResult.Cause.UNKNOWN_VERSION
            && !services.state().isApplied(version)
            && (version.shard() == refusal.shard() || services.hasLease(version.shard())));
  }

  @Override
  public void render(SealedTicks ticks, @Nullable Page expired, Renderer.Callback callback) {
    exchange.execute(
        () -> {
          discardRender();
          RoutedRequest current = updateRoute();
          if (current == null) {
            services.executeOnMesh(
                nowNanos -> callback.onRendered(new RenderOutcome.Unshared(List.of()), nowNanos));
            return;
          }
          boolean isShared =
              request != null
                  && (current.revision() == routed.revision()
                      || services.router().createKey(current).equals(request.key()));
          lastRender =
              new Render(
                  services,
                  current,
                  isShared ? request : null,
                  ticks,
                  callback,
                  this::startStreaming);
          lastRender.start(forwardedHeaders, isShared ? expired : null);
          updateAbandoned();
        });
  }

  /** A client that has only closed its side is served while that delays no other. */
  @Override
  public boolean isClientGone() {
    return isFinished || (isDisconnected && routed.upstream().isContended());
  }

  @Override
  public void setHasFollowers(boolean hasFollowers) {
    this.hasFollowers = hasFollowers;
    if (isDisconnected) {
      exchange.execute(this::updateAbandoned);
    }
  }

  private void updateAbandoned() {
    if (lastRender != null && isDisconnected) {
      lastRender.setAbandoned(!hasFollowers);
    }
  }

  /** Answers from a stored page, and counts the read. */
  static void sendPage(
      PageServices services,
      RoutedRequest routed,
      CachedPage page,
      VersionVector versions,
      ReadResult.Source source) {
    PageHead head =
        source == ReadResult.Source.HIT
            ? PageHead.of(page, routed.isAuthorized())
            : PageHead.createDetached(page, routed.isAuthorized());
    FullHttpResponse response =
        head.createResponse(
            services.pages(), routed.exchange().getHeaders(), services.node().clock().readNanos());
    PageHead.addResult(response.headers(), versions, EdgeHandler.getCacheStatus(source));
    services.keyHandler().getMetrics().recordServed(source);
    routed.exchange().respondFromCache(Conditions.apply(routed.exchange().getHeaders(), response));
  }

  /**
   * Returns the request under the present routes, or answers it and returns null if they no longer
   * forward it. A render covers the purges before it, so it must not use an upstream from before
   * them.
   */
  private @Nullable RoutedRequest updateRoute() {
    try {
      RoutedRequest current = services.router().updateRoute(routed);
      if (current != null) {
        return current;
      }
      if (!isFinished) {
        services.keyHandler().handle(exchange);
      }
    } catch (ProblemException e) {
      exchange.respond(e.getProblem());
    }
    isFinished = true;
    return null;
  }

  /**
   * Sends a storable response before its body has ended, if a second read finds its dependencies
   * current. Otherwise the client waits for the result of the first read.
   */
  private void startStreaming(List<Dependency> dependencies) {
    Render render = Objects.requireNonNull(lastRender);
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    Renderer replay =
        (_, _, callback) -> {
          RenderOutcome outcome =
              isFirstCall.getAndSet(false)
                  ? new RenderOutcome.Unshared(dependencies)
                  : new RenderOutcome.Failed(PageFailure.STALE_RENDER);
          services.executeOnMesh(nowNanos -> callback.onRendered(outcome, nowNanos));
        };
    Consumer<PageResult> callback =
        result ->
            exchange.execute(
                () -> {
                  if (!isFinished
                      && render.equals(lastRender)
                      && render.isBuffering()
                      && result instanceof PageResult.Served served
                      // Only the first read knows when the render began.
                      && !(served.isPathUnverified()
                          && DeclaredInputs.mayMissPurge(dependencies))) {
                    isFinished = true;
                    sendServed(served);
                  }
                });
    services.executeOnMesh(
        nowNanos -> services.pages().read(null, after, replay, callback, nowNanos));
  }

  private void onResult(PageResult result) {
    if (isFinished || !(result instanceof PageResult.Served unshared && unshared.page() == null)) {
      discardRender();
    }
    if (isFinished) {
      return;
    }
    isFinished = true;
    if (result instanceof PageResult.Served served) {
      sendServed(served);
    } else {
      services.sendFailure(exchange, result);
    }
  }

  private void sendServed(PageResult.Served served) {
    ReadResult.Source source =
        lastRender != null && lastRender.isNotModified()
            ? ReadResult.Source.REVALIDATED
            : served.source();
    if (served.page() != null) {
      sendPage(services, routed, served.page(), served.versions(), source);
      return;
    }
    String cacheStatus =
        request == null ? "candor; fwd=bypass" : EdgeHandler.getCacheStatus(source);
    if (Objects.requireNonNull(lastRender)
        .sendUnshared(
            served, cacheStatus, checksRange && forwardedHeaders.contains(HttpHeaderNames.RANGE))) {
      services.keyHandler().getMetrics().recordServed(source);
    } else {
      forwardedHeaders.remove(HttpHeaderNames.RANGE).remove(HttpHeaderNames.IF_RANGE);
      isFinished = false;
      start(after, List.of(), () -> {});
    }
  }

  private void discardRender() {
    if (lastRender != null) {
      lastRender.discard();
    }
  }
}
