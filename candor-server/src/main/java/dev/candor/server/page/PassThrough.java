package dev.candor.server.page;

import dev.candor.client.VersionVector;
import dev.candor.core.page.PageFailure;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.HttpExchange;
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
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Set;

/**
 * Streams a request that cannot use the cache to the application, and its response back: another
 * method than GET or HEAD, a read with a body, or a WebSocket.
 */
final class PassThrough implements UpstreamCall.Listener {
  private static final Set<HttpMethod> SAFE_METHODS =
      Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS, HttpMethod.TRACE);

  private final PageServices services;
  private final RoutedRequest routed;
  private final HttpExchange exchange;

  private boolean isAborted;

  PassThrough(PageServices services, RoutedRequest routed) {
    this.services = services;
    this.routed = routed;
    exchange = routed.exchange();
  }

  void start() {
    if (!SAFE_METHODS.contains(exchange.getMethod())) {
      ResponsePurge.checkReachable(services, routed.path());
    }
    HttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            exchange.getMethod(),
            routed.target(),
            PageTags.restoreTags(ProxyHeaders.createForwarded(exchange)));
    if (exchange.getHeaders().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      HttpUtil.setTransferEncodingChunked(request, true);
    } else if (exchange.getMethod().equals(HttpMethod.GET)
        && HttpUtil.getContentLength(request, 0L) == 0
        && ProxyHeaders.isWebSocketUpgrade(exchange.getHeaders())) {
      ProxyHeaders.addWebSocketUpgrade(request.headers());
    }
    UpstreamCall call =
        routed
            .upstream()
            .send(
                request,
                routed.getResponseTimeout(services.getConfig()),
                exchange.getEventLoop(),
                this);
    exchange.setAbortListener(
        () -> {
          isAborted = true;
          // A complete request may take effect, and then its purge is due.
          if (!call.isRequestSent()) {
            call.cancel();
          }
        });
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
    exchange.respond(PageServices.describeFailure(failure));
  }

  @Override
  public void onResponse(HttpResponse head, ResponseBody body) {
    services.metrics().recordForwarded(null);
    if (SAFE_METHODS.contains(exchange.getMethod()) || head.status().code() >= 400) {
      sendResponse(head, body, VersionVector.EMPTY);
      return;
    }
    new ResponsePurge(services, routed, head.headers())
        .awaitResult(
            versions -> sendResponse(head, body, versions),
            problem -> {
              body.cancel();
              exchange.respond(problem);
            });
  }

  @Override
  public void onUpgraded(HttpResponse head, Channel channel) {
    services.metrics().recordForwarded(null);
    if (isAborted) {
      var _ = channel.close();
    } else {
      exchange.switchProtocols(ProxyHeaders.addWebSocketUpgrade(head.headers()), channel);
      StreamGuard.guardWebSocket(services, routed, channel);
    }
  }

  private void sendResponse(HttpResponse head, ResponseBody body, VersionVector purgeVersions) {
    if (isAborted) {
      body.cancel();
      return;
    }
    HttpHeaders headers = head.headers();
    PageFields.prepareForClient(
        headers,
        PageFields.hasInputsOrTags(headers),
        routed.principal() != null && Requests.isRead(exchange.getMethod()));
    headers.add(
        CandorHeaders.CACHE_STATUS,
        Requests.isRead(exchange.getMethod()) ? "candor; fwd=bypass" : "candor; fwd=method");
    if (!purgeVersions.isEmpty()) {
      headers.add(CandorHeaders.VERSION, purgeVersions.toString());
    }
    StreamGuard.guardResponse(services, routed, head, body);
    body.streamTo(exchange, head, () -> {});
  }
}
