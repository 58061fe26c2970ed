package dev.candor.server.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.page.Dependency;
import dev.candor.core.page.Page;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageResult;
import dev.candor.core.page.PurgeIntent;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.page.Renderer;
import dev.candor.core.page.SealedTicks;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import dev.candor.server.upstream.ProxyHeaders;
import dev.candor.server.upstream.ResponseBody;
import dev.candor.server.upstream.UpstreamCall;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a request that cannot use the cache to the application, and its response back: another
 * method than GET or HEAD, a read with a body, or a WebSocket. Its inputs are validated like those
 * of any page, but it can be sent only once.
 */
final class PassThrough implements UpstreamCall.Listener, Renderer {
  private static final Set<HttpMethod> SAFE_METHODS =
      Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS, HttpMethod.TRACE);

  /** With these, a proxy of the application says that it has lost the response too. */
  private static final Set<Integer> GATEWAY_ERRORS = Set.of(502, 504);

  /** A 503 would tell the client that the request had no effect. */
  private static final Problem INPUTS_UNCONFIRMED =
      new Problem(
          HttpResponseStatus.BAD_GATEWAY,
          "inputs_unconfirmed",
          "the application processed the request, but its Candor-Inputs are malformed, outdated or on an unreachable shard");

  /** The application's answer, with its purge if the request took effect. */
  private record Response(HttpResponse head, ResponseBody body, @Nullable ResponsePurge purge) {}

  private final PageServices services;
  private final RoutedRequest routed;
  private final HttpExchange exchange;

  private final boolean isSafe;
  private final PurgeIntent intent;
  private Renderer.@Nullable Callback renderCallback;
  private @Nullable UpstreamCall call;
  private @Nullable Response response;

  private SealedTicks sentTicks = SealedTicks.of();
  private boolean isAborted;

  PassThrough(PageServices services, RoutedRequest routed) {
    this.services = services;
    this.routed = routed;
    exchange = routed.exchange();
    isSafe = SAFE_METHODS.contains(exchange.getMethod());
    intent =
        new PurgeIntent(
            routed.path(),
            routed.getResponseTimeout(services.getConfig()),
            isSafe ? List.of() : routed.listDeclaredTags());
  }

  boolean isSafe() {
    return isSafe;
  }

  /**
   * Starts the request, and runs {@code endListener} when its read on the mesh thread has ended.
   */
  void start(List<Version> after, Runnable endListener) {
    exchange.setAbortListener(this::onAborted);
    Consumer<PageResult> resultListener =
        result -> {
          endListener.run();
          exchange.execute(() -> onResult(result));
        };
    Consumer<@Nullable Problem> refusalListener =
        refusal -> {
          if (refusal == null) {
            services.executeOnMesh(
                nowNanos -> services.pages().read(null, after, this, resultListener, nowNanos));
          } else {
            endListener.run();
            exchange.respond(refusal);
          }
        };
    if (isSafe) {
      refusalListener.accept(null);
    } else {
      ResponsePurge.registerIntent(services, intent, refusalListener);
    }
  }

  @Override
  public void render(SealedTicks ticks, @Nullable Page expired, Renderer.Callback callback) {
    exchange.execute(
        () -> {
          renderCallback = callback;
          if (call != null || isAborted) {
            report(new RenderOutcome.Failed(PageFailure.STALE_RENDER));
          } else {
            sendRequest(ticks);
          }
        });
  }

  private void sendRequest(SealedTicks ticks) {
    sentTicks = ticks;
    HttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            exchange.getMethod(),
            routed.target(),
            PageTags.restoreTags(ProxyHeaders.createForwarded(exchange)));
    request.headers().set(CandorHeaders.AFTER, ticks.toVector().toString());
    if (exchange.getHeaders().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      HttpUtil.setTransferEncodingChunked(request, true);
    } else if (exchange.getMethod().equals(HttpMethod.GET)
        && HttpUtil.getContentLength(request, 0L) == 0
        && ProxyHeaders.isWebSocketUpgrade(exchange.getHeaders())) {
      ProxyHeaders.addWebSocketUpgrade(request.headers());
    }
    UpstreamCall sent =
        routed
            .upstream()
            .send(
                request,
                routed.getResponseTimeout(services.getConfig()),
                exchange.getEventLoop(),
                this);
    call = sent;
    // An unsafe request needs its response even without a client, for the purges that it names.
    if (isSafe) {
      exchange.setDisconnectListener(() -> sent.setAbandoned(true));
    }
  }

  private void onAborted() {
    isAborted = true;
    // A complete request may take effect, and then its purge is due.
    if (call != null && !call.isRequestComplete()) {
      call.cancel();
      report(RenderOutcome.Unshared.WITHOUT_INPUTS);
    }
  }

  @Override
  public void onConnected(UpstreamCall call) {
    exchange.streamBody(
        (chunk, isLast) -> {
          exchange.setBodyPaused(true);
          HttpContent content =
              isLast
                  ? new DefaultLastHttpContent(chunk.retain())
                  : new DefaultHttpContent(chunk.retain());
          var _ = call.writeBody(content).addListener(_ -> exchange.setBodyPaused(false));
        });
  }

  @Override
  public void onInterim(HttpResponse head) {
    exchange.sendInterim(head.status(), head.headers());
  }

  @Override
  public void onFailure(PageFailure failure) {
    services.metrics().recordForwarded(failure);
    report(new RenderOutcome.Failed(failure));
  }

  @Override
  public void onResponse(HttpResponse head, ResponseBody body) {
    services.metrics().recordForwarded(null);
    boolean hasEffect = !isSafe && head.status().code() < 400;
    response =
        new Response(
            head,
            body,
            hasEffect ? new ResponsePurge(services, routed, intent, head.headers()) : null);
    try {
      report(new RenderOutcome.Unshared(listDependencies(head.headers())));
    } catch (IllegalArgumentException e) {
      report(new RenderOutcome.Failed(PageFailure.MALFORMED_INPUTS));
    }
  }

  /**
   * An unsafe request may itself purge its tags and then write its inputs, so only those are
   * checked.
   */
  private List<Dependency> listDependencies(HttpHeaders headers) {
    List<Dependency> inputs = DeclaredInputs.parse(headers, List.of(), services);
    List<String> tags = Tags.listPurgeable(headers);
    List<Dependency> all =
        DeclaredInputs.addPurges(inputs, routed.path(), tags, sentTicks, services);
    return isSafe && DeclaredInputs.mayMissPurge(all) ? all : inputs;
  }

  @Override
  public void onUpgraded(HttpResponse head, Channel channel) {
    services.metrics().recordForwarded(null);
    report(RenderOutcome.Unshared.WITHOUT_INPUTS);
    if (isAborted) {
      var _ = channel.close();
    } else {
      exchange.switchProtocols(ProxyHeaders.addWebSocketUpgrade(head.headers()), channel);
      StreamGuard.guardWebSocket(services, routed, channel);
    }
  }

  /** Ends the present render, unless it has an outcome already. */
  private void report(RenderOutcome outcome) {
    Renderer.Callback callback = renderCallback;
    renderCallback = null;
    if (callback != null) {
      services.executeOnMesh(nowNanos -> callback.onRendered(outcome, nowNanos));
    }
  }

  /** Ends the intent, unless the response's purge does. */
  private void releaseIntent() {
    boolean isAnswered =
        response != null && !GATEWAY_ERRORS.contains(response.head.status().code());
    if (!isAnswered && call != null && call.isRequestComplete()) {
      services.executeOnMesh(nowNanos -> services.pages().abandonIntent(intent, nowNanos));
    } else if (!isAnswered && call != null && call.isHeadSent()) {
      // The application may have acted on a part of the request. Any client can cause this, so it
      // gets one purge only.
      services.executeOnMesh(
          nowNanos ->
              services.pages().completeIntent(intent, intent.listTagKeys(), _ -> {}, nowNanos));
    } else if (response == null || response.purge == null) {
      services.executeOnMesh(nowNanos -> services.pages().cancelIntent(intent, nowNanos));
    }
  }

  private void onResult(PageResult result) {
    if (!isSafe) {
      releaseIntent();
    }
    Response received = response;
    if (received == null) {
      services.sendFailure(exchange, result);
    } else if (!(result instanceof PageResult.Served served)) {
      received.body.cancel();
      if (isSafe) {
        services.sendFailure(exchange, result);
      } else {
        exchange.respond(INPUTS_UNCONFIRMED);
      }
    } else if (received.purge == null) {
      sendResponse(received.head, received.body, served.versions());
    } else {
      received.purge.awaitResult(
          versions -> sendResponse(received.head, received.body, served.versions().merge(versions)),
          problem -> {
            received.body.cancel();
            exchange.respond(problem);
          });
    }
  }

  private void sendResponse(HttpResponse head, ResponseBody body, VersionVector versions) {
    if (isAborted) {
      body.cancel();
      return;
    }
    HttpHeaders headers = head.headers();
    if (PageFields.hasInputsOrTags(headers)) {
      // The application would confirm its own tag after a write or purge that it does not cover.
      PageTags.addRandomSuffix(headers);
    }
    PageFields.prepareForClient(
        headers,
        PageFields.hasInputsOrTags(headers),
        routed.principal() != null && Requests.isRead(exchange.getMethod()));
    headers.add(
        CandorHeaders.CACHE_STATUS,
        Requests.isRead(exchange.getMethod()) ? "candor; fwd=bypass" : "candor; fwd=method");
    if (!versions.isEmpty()) {
      headers.add(CandorHeaders.VERSION, versions.toString());
    }
    StreamGuard.guardResponse(services, routed, head, body);
    body.streamTo(exchange, head, () -> {});
  }
}
