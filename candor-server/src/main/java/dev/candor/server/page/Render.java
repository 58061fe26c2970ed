package dev.candor.server.page;

import dev.candor.client.VersionVector;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.Field;
import dev.candor.core.page.Page;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.page.SealedTicks;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.HttpDate;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.upstream.ResponseBody;
import dev.candor.server.upstream.UpstreamCall;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request to the application for a page, up to its outcome. It runs on the client's loop. */
final class Render implements UpstreamCall.Listener {
  /** A body that ends within this time is sent from the cache, with its length and an ETag. */
  private static final long STREAM_DELAY_MILLIS = 50;

  private final PageServices services;
  private final RoutedRequest routed;
  private final @Nullable PageRequest request;
  private final SealedTicks ticks;
  private final Renderer.Callback callback;
  private final Consumer<List<Dependency>> slowBodyListener;
  private final long startNanos = System.nanoTime();
  private @Nullable Page expired;
  private @Nullable Page renewed;
  private @Nullable HttpResponse head;
  private @Nullable ResponseBody body;
  private @Nullable Future<?> bufferTimeout;
  private List<Dependency> inputs = List.of();
  private List<Dependency> dependencies = List.of();
  private int reservedBytes;
  private boolean isStreaming;

  /**
   * Creates a render whose response may be stored only if {@code request} is not null.
   *
   * @param slowBodyListener gets the dependencies of a storable response whose body is slow to
   *     arrive
   */
  Render(
      PageServices services,
      RoutedRequest routed,
      @Nullable PageRequest request,
      SealedTicks ticks,
      Renderer.Callback callback,
      Consumer<List<Dependency>> slowBodyListener) {
    this.slowBodyListener = slowBodyListener;
    this.services = services;
    this.routed = routed;
    this.request = request;
    this.ticks = ticks;
    this.callback = callback;
  }

  void start(HttpHeaders forwardedHeaders, @Nullable Page expiredPage) {
    HttpMethod method = request == null ? routed.exchange().getMethod() : HttpMethod.GET;
    HttpHeaders headers = forwardedHeaders.copy().remove(HttpHeaderNames.CONTENT_LENGTH);
    headers.set(CandorHeaders.AFTER, ticks.toVector().toString());
    if (request != null) {
      // Other reads may share the response, so this edge evaluates the client's conditions.
      headers.remove(HttpHeaderNames.IF_NONE_MATCH).remove(HttpHeaderNames.IF_MODIFIED_SINCE);
      headers.set(
          PageFields.ACCEPT_ENCODING,
          Objects.requireNonNullElse(request.getField(PageFields.ACCEPT_ENCODING), "identity"));
    }
    if (expiredPage != null) {
      HttpHeaders stored = PageFields.toHeaders(expiredPage);
      headers.add(HttpHeaderNames.IF_NONE_MATCH, stored.getAll(HttpHeaderNames.ETAG));
      headers.add(HttpHeaderNames.IF_MODIFIED_SINCE, stored.getAll(HttpHeaderNames.LAST_MODIFIED));
      expired = StoragePolicy.hasValidator(stored) ? expiredPage : null;
    }
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            method,
            routed.target(),
            Unpooled.EMPTY_BUFFER,
            headers,
            new DefaultHttpHeaders());
    routed
        .upstream()
        .send(
            message,
            routed.getResponseTimeout(services.getConfig()),
            routed.exchange().getEventLoop(),
            this);
  }

  boolean isBuffering() {
    return bufferTimeout != null;
  }

  boolean isNotModified() {
    return renewed != null;
  }

  /** Sends the response to the client as it arrives. */
  void sendUnshared(VersionVector versions, String cacheStatus) {
    HttpExchange exchange = routed.exchange();
    HttpResponse received = Objects.requireNonNull(head);
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, received.status(), received.headers().copy());
    HttpHeaders headers = response.headers();
    boolean hasInputsOrTags = !versions.isEmpty() || PageFields.hasInputsOrTags(headers);
    PageFields.prepareForClient(
        headers,
        hasInputsOrTags,
        routed.principal() != null || (hasInputsOrTags && routed.isAuthorized()));
    PageHead.addResult(headers, versions, cacheStatus);
    FullHttpResponse complete =
        request == null && versions.isEmpty()
            ? null
            : Conditions.findNotModified(exchange.getHeaders(), response);
    if (complete == null && renewed != null) {
      complete =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(renewed.body()));
      complete.headers().set(headers);
    }
    if (complete == null) {
      isStreaming = true;
      ResponseBody streamed = Objects.requireNonNull(body);
      StreamGuard.guardResponse(services, routed, response, streamed);
      streamed.streamTo(exchange, response, this::releaseBytes);
    } else {
      discard();
      exchange.respondFromCache(complete);
    }
  }

  /** Drops the response, unless the client is receiving it. */
  void discard() {
    if (isStreaming) {
      return;
    }
    releaseBytes();
    if (body != null) {
      body.cancel();
    }
  }

  @Override
  public void onInterim(HttpResponse interim) {
    routed.exchange().sendInterim(interim.status(), interim.headers());
  }

  @Override
  public void onFailure(PageFailure failure) {
    discard();
    report(new RenderOutcome.Failed(failure));
  }

  @Override
  public void onResponse(HttpResponse received, ResponseBody receivedBody) {
    body = receivedBody;
    if (!received.headers().contains(HttpHeaderNames.DATE)) {
      received.headers().set(HttpHeaderNames.DATE, HttpDate.getCurrent());
    }
    renewed = received.status().equals(HttpResponseStatus.NOT_MODIFIED) ? expired : null;
    HttpResponse response =
        renewed == null ? received : PageFields.renew(renewed, received.headers());
    head = response;
    try {
      inputs =
          DeclaredInputs.parse(
              response.headers(),
              renewed == null ? List.of() : renewed.dependencies(),
              services.topology());
    } catch (IllegalArgumentException e) {
      onFailure(PageFailure.MALFORMED_INPUTS);
      return;
    }
    Function<byte[], RenderOutcome> toOutcome =
        request == null ? null : planStorage(request, response);
    if (toOutcome == null) {
      report(new RenderOutcome.Unshared(inputs));
      return;
    }
    receivedBody.startBuffering(() -> onBodyProgress(receivedBody, toOutcome));
    bufferTimeout =
        routed
            .exchange()
            .getEventLoop()
            .schedule(this::onSlowBody, STREAM_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void onSlowBody() {
    long timeoutNanos = routed.getResponseTimeout(services.getConfig()).toNanos();
    bufferTimeout =
        routed
            .exchange()
            .getEventLoop()
            .schedule(
                () -> report(new RenderOutcome.Unshared(inputs)),
                timeoutNanos,
                TimeUnit.NANOSECONDS);
    slowBodyListener.accept(dependencies);
  }

  /** Returns the function from the body to a storable outcome, or null if it cannot be stored. */
  private @Nullable Function<byte[], RenderOutcome> planStorage(
      PageRequest shared, HttpResponse response) {
    HttpHeaders headers = response.headers();
    List<String> tags;
    try {
      tags = Tags.parse(headers);
    } catch (IllegalArgumentException e) {
      // A page that lacked one of its tags would survive that tag's purge.
      return null;
    }
    dependencies = listDependencies(tags);
    long defaultMillis =
        !tags.isEmpty()
            ? services.getConfig().taggedLifetime().toMillis()
            : dependencies.size() > 1 ? Page.UNLIMITED_LIFETIME_MILLIS : 0;
    OptionalLong lifetimeMillis =
        StoragePolicy.findLifetimeMillis(response, defaultMillis, System.currentTimeMillis());
    List<String> varyNames = StoragePolicy.parseVaryNames(headers);
    boolean isSharedWithCookies =
        routed.route().cacheWithCookies() || StoragePolicy.isSharedWithCookies(headers, varyNames);
    if (lifetimeMillis.isEmpty()
        || (shared.hasCookie() && !isSharedWithCookies)
        || StoragePolicy.hasUnkeyedField(shared, varyNames)
        || HttpUtil.getContentLength(response, 0L) > services.getConfig().maxPageSize().bytes()
        || (computeAgeMillis(headers) >= lifetimeMillis.getAsLong()
            && !StoragePolicy.hasValidator(headers))) {
      return null;
    }
    String variantKey = shared.getVariantKey(shared.key(), varyNames);
    List<Field> fields = PageFields.toStored(headers);
    int status = response.status().code();
    return bytes ->
        new RenderOutcome.Storable(
            new Page(
                variantKey,
                varyNames,
                dependencies,
                lifetimeMillis.getAsLong(),
                status,
                fields,
                bytes,
                isSharedWithCookies),
            computeAgeMillis(headers));
  }

  /** A key can occur several times, and the page is then current only while each occurrence is. */
  private List<Dependency> listDependencies(List<String> tags) {
    List<Dependency> all = new ArrayList<>(inputs);
    Set<String> keys = new HashSet<>();
    inputs.forEach(input -> keys.add(input.key()));
    List<String> purgeKeys = new ArrayList<>(List.of(PurgeKeys.forPath(routed.path())));
    tags.forEach(tag -> purgeKeys.add(PurgeKeys.forTag(tag)));
    for (String key : purgeKeys) {
      if (keys.add(key)) {
        all.add(ticks.createDependency(key, services.topology()));
      }
    }
    return List.copyOf(all);
  }

  private long computeAgeMillis(HttpHeaders headers) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return StoragePolicy.computeAgeMillis(headers, delayMillis, System.currentTimeMillis());
  }

  private void onBodyProgress(ResponseBody buffered, Function<byte[], RenderOutcome> toOutcome) {
    PageFailure failure = buffered.getFailure();
    if (failure != null) {
      onFailure(failure);
    } else if (buffered.getByteCount() > services.getConfig().maxPageSize().bytes()
        || !services.bufferedBytes().tryAcquire((int) buffered.getWeight() - reservedBytes)) {
      report(new RenderOutcome.Unshared(inputs));
    } else {
      reservedBytes = (int) buffered.getWeight();
      if (buffered.isComplete()) {
        if (!isStreaming) {
          releaseBytes();
        }
        report(toOutcome.apply(renewed != null ? renewed.body() : buffered.copyBytes()));
      }
    }
  }

  private void report(RenderOutcome outcome) {
    if (bufferTimeout != null) {
      bufferTimeout.cancel(false);
      bufferTimeout = null;
      Objects.requireNonNull(body).stopBuffering();
    }
    services.metrics().recordRender(outcome, isNotModified());
    services.executeOnMesh(nowNanos -> callback.onRendered(outcome, nowNanos));
  }

  private void releaseBytes() {
    services.bufferedBytes().release(reservedBytes);
    reservedBytes = 0;
  }
}
