package dev.candor.server.page;

import dev.candor.client.VersionVector;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.Field;
import dev.candor.core.page.Page;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageRequest;
import dev.candor.core.page.PageResult;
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
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request to the application for a page, up to its outcome. It runs on the client's loop. */
final class Render implements UpstreamCall.Listener {
  /** A body that ends within this time is sent from the cache, with its length and an ETag. */
  private static final long STREAM_DELAY_MILLIS = 50;

  /** Bounds how long a former deployment's page outlives the failure of its upstream's lookups. */
  private static final long UNCONFIRMED_LIFETIME_MILLIS = 1_000;

  private final PageServices services;
  private final RoutedRequest routed;
  private final @Nullable PageRequest request;
  private final SealedTicks ticks;
  private final Renderer.Callback callback;
  private final Consumer<List<Dependency>> slowBodyListener;
  private long startNanos;

  /** The fields that were sent, while they have a Range. */
  private @Nullable HttpHeaders rangeHeaders;

  private @Nullable UpstreamCall call;
  private @Nullable Page expired;
  private @Nullable Page renewed;
  private @Nullable HttpResponse head;
  private @Nullable ResponseBody body;
  private @Nullable Future<?> bufferTimeout;
  private List<Dependency> inputs = List.of();

  /** The inputs, path and tags. */
  private List<Dependency> dependencies = List.of();

  private long maxBodyBytes;
  private int reservedBytes;
  private int waitingBytes;
  private boolean wasAbandoned;
  private boolean isStreaming;
  private boolean isOverloaded;
  private boolean hasValidTags;
  private boolean omitsPurges;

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
    startNanos = readNanos();
  }

  void start(HttpHeaders forwardedHeaders, @Nullable Page expiredPage) {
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
    sendRequest(headers);
  }

  private void sendRequest(HttpHeaders headers) {
    HttpMethod method = request == null ? routed.exchange().getMethod() : HttpMethod.GET;
    rangeHeaders =
        request != null && headers.contains(HttpHeaderNames.RANGE) ? headers.copy() : null;
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            method,
            routed.target(),
            Unpooled.EMPTY_BUFFER,
            headers,
            new DefaultHttpHeaders());
    call =
        routed
            .upstream()
            .send(
                message,
                routed.getResponseTimeout(services.getConfig()),
                routed.exchange().getEventLoop(),
                this);
  }

  /** Sets whether no read awaits the response. */
  void setAbandoned(boolean isAbandoned) {
    wasAbandoned |= isAbandoned;
    Objects.requireNonNull(call).setAbandoned(isAbandoned);
  }

  boolean isBuffering() {
    return bufferTimeout != null;
  }

  boolean isNotModified() {
    return renewed != null;
  }

  /**
   * Sends the response to the client as it arrives.
   *
   * @param checksRange whether the application has evaluated only a part of the tag in If-Range
   * @return false, having sent nothing, if the response is a range of another version than the
   *     client has
   */
  boolean sendUnshared(PageResult.Served served, String cacheStatus, boolean checksRange) {
    HttpExchange exchange = routed.exchange();
    if (isOverloaded) {
      exchange.respond(PageServices.describeFailure(PageFailure.UPSTREAM_OVERLOADED));
      return true;
    }
    VersionVector versions = served.versions();
    HttpResponse received = Objects.requireNonNull(head);
    HttpResponse response =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, received.status(), received.headers().copy());
    HttpHeaders headers = response.headers();
    boolean hasInputsOrTags = !versions.isEmpty() || PageFields.hasInputsOrTags(headers);
    PageFields.prepareForClient(
        headers,
        hasInputsOrTags,
        routed.principal() != null || (hasInputsOrTags && routed.isAuthorized()));
    // The body's hash is unknown, so the tag changes with a purge only through the versions.
    if (hasInputsOrTags && (omitsPurges || !hasValidTags || served.isPathUnverified())) {
      PageTags.addRandomSuffix(headers);
    } else if (hasInputsOrTags) {
      PageTags.addKeysHash(headers, dependencies);
    }
    boolean lacksValidator = !versions.isEmpty() && PageTags.addMissingTag(headers);
    PageHead.addResult(headers, versions, cacheStatus);
    if (checksRange
        && response.status().equals(HttpResponseStatus.PARTIAL_CONTENT)
        && !Conditions.satisfiesIfRange(exchange.getHeaders(), headers)) {
      discard();
      return false;
    }
    FullHttpResponse complete =
        lacksValidator || (request == null && versions.isEmpty())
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
      releaseWaitingBytes();
      ResponseBody streamed = Objects.requireNonNull(body);
      StreamGuard.guardResponse(services, routed, response, streamed);
      streamed.streamTo(exchange, response, this::releaseBytes);
    } else {
      discard();
      exchange.respondFromCache(complete);
    }
    return true;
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

  /** The page will cover each purge up to {@link #ticks}, which may follow a move of the name. */
  @Override
  public boolean needsCurrentAddress() {
    return request != null;
  }

  /** The wait for a permit and a connection is no part of the response's age. */
  @Override
  public void onConnected(UpstreamCall connected) {
    startNanos = readNanos();
  }

  @Override
  public void onInterim(HttpResponse interim) {
    routed.exchange().sendInterim(interim.status(), interim.headers());
  }

  @Override
  public void onFailure(PageFailure failure) {
    discard();
    // A read that has joined since the render lost its permit gets a render of its own.
    boolean isPreempted = wasAbandoned && failure == PageFailure.UPSTREAM_OVERLOADED;
    report(
        isPreempted ? new RenderOutcome.Abandoned() : new RenderOutcome.Failed(failure),
        readNanos());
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
              response.headers(), renewed == null ? List.of() : renewed.dependencies(), services);
    } catch (IllegalArgumentException e) {
      onFailure(PageFailure.MALFORMED_INPUTS);
      return;
    }
    List<String> tags = Tags.listPurgeable(response.headers());
    hasValidTags = Tags.areValid(response.headers());
    dependencies = DeclaredInputs.addPurges(inputs, routed.path(), tags, ticks, services);
    if (tryRequestWholeBody(response, tags)) {
      return;
    }
    maxBodyBytes =
        services.getMaxBodyBytes(
            renewed == null ? HttpUtil.getContentLength(response, 0L) : renewed.body().length);
    // A page that lacked one of its tags would survive that tag's purge.
    Function<byte[], RenderOutcome> toOutcome =
        request == null || !hasValidTags || mayAnswerRange(response)
            ? null
            : planStorage(request, response, tags);
    if (toOutcome == null) {
      reportUnshared();
      return;
    }
    receivedBody.startBuffering(() -> onBodyProgress(receivedBody, toOutcome));
    bufferTimeout =
        routed
            .exchange()
            .getEventLoop()
            .schedule(this::onSlowBody, STREAM_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Repeats the request without its range, if the part shows that the whole can be stored. Such a
   * response is for any reader, so asking twice is safe.
   */
  private boolean tryRequestWholeBody(HttpResponse part, List<String> tags) {
    HttpHeaders headers = rangeHeaders;
    HttpResponse whole = headers == null ? null : Conditions.findWholeHead(part);
    if (headers == null
        || whole == null
        || !hasValidTags
        || HttpUtil.getContentLength(whole)
            > services.bufferedBytes().getLimitBytes() - services.bufferedBytes().getUsedBytes()
        || planStorage(Objects.requireNonNull(request), whole, tags) == null
        || computeAgeMillis(whole.headers()) >= findLifetimeMillis(whole, tags).orElse(0)) {
      return false;
    }
    Objects.requireNonNull(body).cancel();
    body = null;
    sendRequest(headers.remove(HttpHeaderNames.RANGE).remove(HttpHeaderNames.IF_RANGE));
    return true;
  }

  /** Returns whether the request's range may have caused the status, which is then its own. */
  private boolean mayAnswerRange(HttpResponse response) {
    return rangeHeaders != null && !response.status().equals(HttpResponseStatus.OK);
  }

  private OptionalLong findLifetimeMillis(HttpResponse response, List<String> tags) {
    long defaultMillis =
        !tags.isEmpty()
            ? services.getConfig().taggedLifetime().toMillis()
            : dependencies.size() > 1 ? Page.UNLIMITED_LIFETIME_MILLIS : 0;
    return StoragePolicy.findLifetimeMillis(response, defaultMillis, System.currentTimeMillis());
  }

  private void onSlowBody() {
    long timeoutNanos = routed.getResponseTimeout(services.getConfig()).toNanos();
    bufferTimeout =
        routed
            .exchange()
            .getEventLoop()
            .schedule(this::reportUnshared, timeoutNanos, TimeUnit.NANOSECONDS);
    // A range is cut from the complete body.
    if (!routed.exchange().getHeaders().contains(HttpHeaderNames.RANGE)) {
      slowBodyListener.accept(dependencies);
    }
  }

  /** Returns the function from the body to a storable outcome, or null if it cannot be stored. */
  private @Nullable Function<byte[], RenderOutcome> planStorage(
      PageRequest shared, HttpResponse response, List<String> tags) {
    HttpHeaders headers = response.headers();
    OptionalLong lifetimeMillis = findLifetimeMillis(response, tags);
    long contentLength = HttpUtil.getContentLength(response, 0L);
    List<String> varyNames = StoragePolicy.parseVaryNames(headers);
    boolean isSharedWithCookies =
        routed.route().cacheWithCookies() || StoragePolicy.isSharedWithCookies(headers, varyNames);
    if (lifetimeMillis.isEmpty()
        || (shared.hasCookie() && !isSharedWithCookies)
        || StoragePolicy.hasUnkeyedField(shared, varyNames)
        || contentLength > services.getMaxBodyBytes(contentLength)
        || (computeAgeMillis(headers) >= lifetimeMillis.getAsLong()
            && !StoragePolicy.hasValidator(headers))) {
      return null;
    }
    List<Field> fields = PageFields.toStored(headers);
    int status = response.status().code();
    boolean hasCurrentAddress = Objects.requireNonNull(call).hasCurrentAddress();
    return bytes -> {
      long ageMillis = computeAgeMillis(headers);
      List<String> keyNames =
          services.router().dependsOnOmittedPort(shared, headers, bytes)
              ? Stream.concat(varyNames.stream(), Stream.of("host")).distinct().sorted().toList()
              : varyNames;
      return new RenderOutcome.Storable(
          new Page(
              shared.getVariantKey(shared.key(), keyNames),
              keyNames,
              dependencies,
              hasCurrentAddress
                  ? lifetimeMillis.getAsLong()
                  : Math.min(lifetimeMillis.getAsLong(), ageMillis + UNCONFIRMED_LIFETIME_MILLIS),
              status,
              fields,
              bytes,
              isSharedWithCookies,
              bytes.length > services.getConfig().maxPageSize().bytes()),
          ageMillis);
    };
  }

  private long computeAgeMillis(HttpHeaders headers) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(readNanos() - startNanos);
    return StoragePolicy.computeAgeMillis(headers, delayMillis, System.currentTimeMillis());
  }

  private void onBodyProgress(ResponseBody buffered, Function<byte[], RenderOutcome> toOutcome) {
    PageFailure failure = buffered.getFailure();
    if (failure != null) {
      onFailure(failure);
    } else if (buffered.getByteCount() > maxBodyBytes
        || !services.bufferedBytes().tryReserve((int) buffered.getWeight() - reservedBytes)) {
      reportUnshared();
    } else {
      reservedBytes = (int) buffered.getWeight();
      if (buffered.isComplete()) {
        // The reservation covers the page until its read ends.
        long endNanos = readNanos();
        report(toOutcome.apply(renewed != null ? renewed.body() : buffered.copyBytes()), endNanos);
        if (!isStreaming) {
          buffered.cancel();
        }
      }
    }
  }

  /**
   * A new render follows the purges before it. Unless an input may follow a later one, their
   * versions are only for its entity tag, and so are not worth a refusal.
   */
  private void reportUnshared() {
    HttpResponse response = Objects.requireNonNull(head);
    omitsPurges =
        !DeclaredInputs.mayMissPurge(dependencies)
            && (!hasValidTags
                || dependencies.size() < 2
                || !(isBuffering() || response.headers().contains(HttpHeaderNames.ETAG))
                || !dependencies.stream()
                    .allMatch(dependency -> services.hasLease(dependency.version().shard())));
    report(
        RenderOutcome.Unshared.forStatus(
            response.status().code(), omitsPurges ? inputs : dependencies),
        readNanos());
    Objects.requireNonNull(body).setChunkListener(this::reserveWaitingBytes);
    reserveWaitingBytes();
  }

  /** Counts the part of an unshared body that arrives while its dependencies are validated. */
  private void reserveWaitingBytes() {
    int byteCount =
        (int) Objects.requireNonNull(body).getUnsentBytes() - reservedBytes - waitingBytes;
    if (isStreaming || byteCount <= 0) {
      return;
    }
    if (services.waitingBytes().tryReserve(byteCount)) {
      waitingBytes += byteCount;
    } else {
      isOverloaded = true;
      discard();
    }
  }

  /** Passes on {@code outcome}, whose age is that at {@code endNanos} or later. */
  private void report(RenderOutcome outcome, long endNanos) {
    if (bufferTimeout != null) {
      bufferTimeout.cancel(false);
      bufferTimeout = null;
      Objects.requireNonNull(body).stopBuffering();
    }
    services.metrics().recordRender(outcome, isNotModified());
    services.executeOnMesh(
        nowNanos -> callback.onRendered(outcome.addAge(readNanos() - endNanos), nowNanos));
  }

  /** Returns a time for ages, which includes all of a suspend. */
  private long readNanos() {
    return services.node().clock().readNanos() + services.node().clock().getUncountedNanos();
  }

  private void releaseBytes() {
    services.bufferedBytes().release(reservedBytes);
    reservedBytes = 0;
    releaseWaitingBytes();
  }

  private void releaseWaitingBytes() {
    services.waitingBytes().release(waitingBytes);
    waitingBytes = 0;
  }
}
